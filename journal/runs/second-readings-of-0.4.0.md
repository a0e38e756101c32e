# Second readings of 0.4.0

> 2027-01-10, `f31abb93`. **A record.**

The reader is a model that wrote none of this, so the verdicts are model-labelled. It ran the traps of `retired.rs`, eight probes of its own in the simulator, and the paying opening's model with one property changed. The probes were not kept. All else was only read, and nothing ran on real processes.

| What | Verdict |
|---|---|
| [Two checks on checkpoints](#two-checks-on-checkpoints) (Z7670) | Accepted, with flaws. They harm nobody, but the bug is only partly fixed |
| [A paying opening](#a-paying-opening) | Accepted, with flaws. Its advice stands, and "One ledger" does not |
| [Sealing retired keys](#sealing-retired-keys) | Accepted, with flaws |
| [K9, J4 and Z71](#four-proofs) as limits | Refused |
| [KN7](#four-proofs) as a limit | Accepted, with flaws |
| [Finishing's share](#finishings-share) | Refused as it stands. It is safe, but breaks D5 |
| [Changed tests](#changed-tests) | Accepted, but one may be weaker. No edited script of Z5203 was found |

## Two checks on checkpoints

This is the commit "Refuse a checkpoint that only retired keys could have made", read before it landed. Its nine traps pass.

**An earlier committee's true checkpoint is never needed.** A change of keys raises a floor, and `begin_attempt` holds cuts to the floors. So the honest seat that two checkpoints share signed the earlier committee's first, and that one is not the larger.
Only a larger one is ever shown or installed, even in place of a damaged one. One with no checkpoint passes over nothing.

**A true checkpoint cannot miss the supply.** Every build has asserted the same sum since `09d38c22`, before any release. Lanes, held money and stakes are all in the rows' balances. A network that is founded again has its own genesis and signatures. The sum takes each chunk once, and all have been read before it is compared.

**Once a validator has a later committee's checkpoint, no forgery gets in.** `Follower::tick` drops it before anything in that tick can start a download or adopt a candidate. A download cannot outlast a move of the snapshot: it drops the candidate, and a build drops it.

Before that, forgeries do more than the commit's pages say:

1. **They still stop every validator.** A claim of `u64::MAX` accounts overflows `is_far_behind`, before any blob is fetched or added up. The probe panicked there, whether or not the supply was right, and release builds check for overflow too. Under a later committee's checkpoint it did nothing.
2. **Rows are not checked for order.** A state that lists one row twice adds up, and was installed. A later build panicked, in `jobs/build.rs`. That cause was not traced.
3. By reading, `adopt_candidate` takes retired keys' signatures on a validator's own candidate. So a liar that is quick can keep it on the earlier committee.

So Z7670 is *partly* fixed, and `docs/rosters.md` must keep "stop every validator". A saturating product mends only the first.

## A paying opening

The advice not to build it stands, and each rule has a planted mistake that shows its need.

- **"One ledger" compares only what was paid and debited.** With `next` added it breaks in five steps. A payment and a list of it are both certified: `next` is 1 where the payment settles first, and 0 where the list does. Rows that differ give no checkpoint. The page asks about `next`, but its heading claims that ledgers do not split. A tenth rule must set it.
- By reading, what the new lane is given differs by order too, and is not compared. A paying opening gives that lane nothing in the model, so "No overdraft" tests only openings of today.
- "Nothing is held" leaves out every state with a recovery or an opening, and so says little.
- **Limit 1 is forced,** by runs 0 and B of [the proof for held money](../decisions/held-money.md): what pays A after a split also pays it beside a hidden receipt for B. It also sits badly with the brief's one transfer for each slot.

## Sealing retired keys

The evidence bears out "not shipped": flaw 14 has no cure, and those of 11 and 12 are not all built. It shows no more than that, as Z4804's page says. Its models were not run again.

- The attacker who plans is no reason against the seal, since retired keys split ledgers today with no plan. Flaw 14 is the reason, and it harms only a network that makes a seal.
- The signature in every receipt *passes* the page's test for shipping, for committees yet to be formed. It loses on a new format, and on what it leaves.
- "No money is made" is true of each ledger. Split ledgers can still show one sum at two payees.

What `docs/rosters.md` says of a retired key is true. It leaves out that split ledgers stop checkpoints, so that disks fill **with no liar in office.** The page saw 40 turns with none. `docs/security.md` is true, but names only theft, and links to the rest.

## Four proofs

The standard is that of [the first check](checking-the-proofs.md).

| Bug | Verdict | Why |
|---|---|---|
| [K9](../bugs/K9-frozen-accounts-fill-disks.md) | Refused | Points 1 to 3 stand, but "enough of them" does not. The supply is finite, so there are at most `supply / reserve` accounts. The brief asks for neither runs nor thaws. With one lock for each account, 40 million take about 6.4 GB at 160 bytes each, and a start could demand that room |
| [J4](../bugs/J4-cramped-seeds.md) | Refused | It shows only that the state cannot be left, as it admits. The same design never gets there |
| [Z71](../bugs/Z71-a-flood-from-many-addresses.md) | Refused, but for a part | Proved: more funded accounts than 30 s can carry do not all get a receipt in 30 s. But the brief asks only for a bound. To serve accounts in turn gives one, of 267 s for 40 million at 150,000 a second. So "without bound" is our choice |
| [KN7](../bugs/KN7-a-reboot-and-a-lost-disk-among-four.md) | Accepted, with flaws | A, B and L are a quorum that must pay without C, so no design can leave a trace at C, and the two histories look alike. Any slot may be T's, so no part of the work can go on. It holds only with no record off the disk, and only for `f` lost stores. It needs the rule that an old disk never costs a right answer, which is the customer's and not the brief's, and which KN1 does not keep |

## Finishing's share

`de783ba5` only delays or drops work that is tried again, so it is safe. But it narrowed D131 alone. **D5 and D17 still say 30 s, and D131 still forbids breaking them beside a flood.**

Among four, one is dark. Validator 0 alone holds 30,000 abandoned transfers, in runs of 30.

| Gateways wait | All have settled after | A read of their one recipient |
|---|---|---|
| 39 ms at all three, just short of the share | 2.2 s | 1.5 s |
| 50 ms at all three | **48.5 s** | No answer in the 9 s that it waited |
| 50 ms at the holder, and the others are idle | **38.6 s** | Not run |

The simulator sets that wait, and no payments ran. By arithmetic it is the same below 32,000 payments a second, where 19,200 locks take 30 s. At 150,000 it takes 90,000. A read lifts the head start, but not the limit.
[Its own runs](../bugs/Z5503-finishing-has-no-share.md) showed no gain in p99. Lift the limit for locks that are old or awaited, or take the share out. To drop stale hand-overs is sound.

## Changed tests

These are the entries of [the list](../replaced-tests.md) after its verdicts up to `be6311f2`, as far as `3f5fd31c`.

| Change | Verdict | Why |
|---|---|---|
| The guard in `hostile.test.ts` | **As strict** | It counts both kinds of read |
| `the_earliest_receipt_is_that_of_a_quorum_…` | **Stricter** | The old 410 was the bug. The answer is still exact, 410 is still demanded where it is true, and a case is added |
| `a_small_withdrawal_does_not_hang_…` | **As strict** | The same 120 s, and one exact answer |
| `a_shop_counts_a_closed_committees_receipt_…`, and its twin | **Stricter** | The same assertions, on amounts that a sum cannot tell apart. Both records are now made before either receipt is handed in, which the list does not say |
| The dashboard's login | **As strict** | Each redirect is still exact |
| The expected failures of Z7071 and Z1823, and Z4900's, which is not listed | **Stricter** | They must pass, with no assertion lost. Z1823's also demands the payment |
| `…in_a_report_between_two_that_doubt` | **The same assertions, and perhaps weaker** | It now swaps the disk as soon as the copy has caught up. Its trap needs validator 0 to have followed that copy's feed by then, which nothing asserts. It should wait for that too |
| Z6006's script | **As strict** | The copy adds `--not-paid-before` to one payment of its set-up, which the product now demands. Its control and its verdict are the same. The shop's script needed no edit |
| Z5203's script | **Not judged** | No copy was found. The original stops in its set-up, since the first try now fails as `unanswered` |

To accept that failure would not be as strict, since nothing is signed, and the two ids never meet. A copy must let the marker through first. `markers.rs` does so, and stops at each later point too, but against a fake gateway, and not through the command.

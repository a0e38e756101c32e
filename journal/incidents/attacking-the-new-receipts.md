# Attacking the new receipts

> 2027-01-02, `5282f4b`. **Holds.**

A reviewing model that wrote none of it attacked [whole-run receipts, depth and recovery](../decisions/paying-for-locks.md), finishing and the payment feed: first by reading, then in the
simulator and against real processes. The feed and finishing were attacked only by reading, and by the runs under load. No attack spent twice, lost a confirmed payment or made a read stale. Six things broke, and were mended. One is left.

## What broke

| Attack | What happened | The mend | Test |
|---|---|---|---|
| Settle a run through its last receipt alone | The other recipients were paid, got no receipt, and were told of a gap. So was every subscriber that shared their poll | A receipt also has the path of its run's first transfer | `regressions.rs`, and `pockets.rs` on real processes |
| Fill your own batch with senders that have no money | Every vote lists 8,191 shortfalls. With 100 validators the receipt is 21 MB of JSON. It verified offline, and a gateway answered 413. It takes no Byzantine validator | A gateway takes 24 MiB | `a_receipt_whose_votes_refuse_all_else…`, on a real gateway |
| Deliver one settled receipt of 229 KB again and again | A delivery had a flat price, so one client had 500 a second sent to every validator. That is 115 MB a second on each link that carries batches | A delivery is charged by its bytes: 4 MB a second | `one_client_cannot_flood_every_validator…` |
| Add a field to a transfer, write an empty path as `""`, or pad the certificate | TypeScript verified the receipt, and no gateway would take it | It refuses what Rust refuses, and delivers only the fields that it checked | `vectors.test.ts`, `client.test.ts` |
| Pay a browser wallet a long run of dust | It stored each receipt with its whole run: 4.9 MB for 256 payments, and the square of that for more | It stores bundles | `browser.test.ts` |
| Sign three transfers for a slot, and wait for any recovery | Every account's list said for ever that a payment of any size might be missing | The list says how large | `a_sender_casts_doubt_on_no_more…`, and `pockets.rs` |

## A receipt for every transfer of a run

A receipt proved its predecessors, but had no Merkle path for them. We looked at three ways to give their recipients something to keep:

- **Hand over the later transfer's receipt.** Then a receipt no longer names the payment that it is for, and every client's check of the recipient changes.
- **Let a receipt run on past its transfer.** That is a second kind of receipt, and a second list for bundles to share.
- **Add the first transfer's path.** A run's leaves are consecutive, and the receipt gives them all. Whatever else a path between them needs lies to the left of the first or to the right
  of the last, and so is in one of those two paths. The receipts that come out are the very ones that the batch would give.

We chose the third. It costs a lone payment 4 bytes, and a run at most 416. The path must be checked by everyone, since the case that matters is a hostile sender's.

## The warning on every read

Could it name the accounts that it concerns? A sender can have each of 100 validators lock a different recipient in each of its 16 slots, and any of those may be the
certified one as far as a quorum's reports can show. That is about 1,500 recipients for one reserve, with 4 KB left of the 16. By arithmetic:

| Kept for each recipient | For each reserve | Reserves to warn every account |
|---|---|---|
| Nothing | 0 | 1 |
| 16 bits of its hash | 3 KB | about 60 |
| 32 bits, and an index for reads | 12 KB or more | millions |

The one that fits buys next to nothing, and one Byzantine reporter defeats either. So the warning stays on every read, and gains a bound. A certified transfer was funded at its
honest voters, and recovery follows the reporter's feed before it adopts a lock. So no forgotten transfer is larger than what its sender can spend. The attacker with one
reserve now makes wallets say that a payment "of up to 0.01" may be missing. To cast doubt on 1,000 it must leave 1,000 in a contested account, and an account with nothing to spend warns nobody.

A read's `undecided` is still a bare flag, so the browser wallet's short note still appears for everyone.

## What held

- **Recovery, on real processes** (`crates/cli/tests/validator/pockets.rs`). A staked run of 32 is certified in a pocket. One of its two honest voters is wiped, and the other is rolled back.
  Each hears a Byzantine peer first, whose reports are in turn too deep, endless, and full of decoys. Both join, refuse every rival, and admit what they forgot. The receipt then settles everywhere.
- **Under load, after the mends.** 1,500 seeds with hoarders broke no promise. Nor did two runs of seven real validators, one each, from a debug build on a busy machine, at 1,500 a second with
  a staked sender and reads. One had `--faulty 1:lies-in-recovery --abuse hoard --wipe-at 15`, and confirmed all 60,000. The other had `--faulty 1:lying --chaos 7`, with 35 faults, and confirmed all 90,000.
- **Refusing an honest report,** which would stall a recovery for ever. We found no way, by reading: a report is judged only after its feed has been followed, and neither a stake nor a sequence ever falls.
- **More than 32 transfers for a reserve.** Votes count depth from the start of the run, reports from the ledger, and a stake belongs to one account.
- **Bundles that Rust, TypeScript and the checker read differently.** They rebuild a run in different ways, but each ends at a root that honest validators signed, so they agree on all but the JSON above.
- **Quadratic work in decoding or verifying a bundle.** A run that starts again pays for its own bytes.
- **The merchant service and the Rust wallet** already stored bundles.

## What is left

**A run can be delivered one receipt at a time.** Each receipt is news, so it is logged whole, and every peer fetches it. In the simulator a run of 1,024 put 30 MB in each
validator's log. By arithmetic, one of 4,096 puts 470 MB there. The sender needs the stake, and one Byzantine vote to keep every slot from being finished, and it must upload each byte once.
Nothing of it outlasts a checkpoint.

Through a gateway that is now 4 MB a second for each client. From a Byzantine validator's feed, nothing limits it but the link. Charging it as waste would slow the following of honest peers, which relay it,
and reads wait for that. Listing receipts by slot would let followers skip to the last, but not stop a liar that feeds each of them itself. A batch with one good transfer among 8,191 bad ones
costs the log as much, though it takes honest votes each time. We did not find a simple remedy for either.

**The merchant service takes 2 MiB from a payer.** It refuses a longer receipt, which must go through a gateway. `lantern watch --json` prints each receipt whole, and so the square of a long run.

# Sealing retired keys

> 2027-01-10, `7632d766`. **Tried, and not shipped.** [Z4804](../bugs/Z4804-retired-keys-keep-their-power.md) stays open. Models designed, read and ran all of this.

A quorum of one committee's retired keys can spend anyone's money, at any later time. A hidden receipt must settle however late it comes, and nobody can tell when a signature was made.
We tried two cures, each in a model and against the real rules. One would ship only if it harmed no network in which nothing has leaked.

| Option | After a leak | With no leak | Verdict |
|---|---|---|---|
| The seal | No theft from an account that never signed twice. One frozen account splits ledgers, and stops checkpoints | A listed slot can be barred with nobody to finish it. Admissions wait for one more file | No |
| The signature, from a validator's own locks | No theft by an entry | A newcomer cannot vote | No |
| The signature, from any peer | No theft by an entry | A true receipt can be refused for ever | No |
| The signature, in every receipt | No theft by an entry. Any sender can spend any slot twice | No receipt so far has one | No |
| [Two checks on checkpoints](#smaller-steps) | No money is made. Theft is as before | Nothing changes | Built |

The code is the commit "Try the seal and the sender's signature", which the next one takes out. [The patch](sealing-trials.patch) is the same. Its tests are `seals` in `crates/model`, which takes 10 minutes on six cores and over 7 GB, and `seals::` among the simulator's traps, which takes 2 s.

## The seal

A *seal* is a roster that says all that closed committees may still settle. It names a *base*, which is a checkpoint, and a *list* of the signed transfers that were still open.

1. After the closing, each voter logs its *stock*: its locks, and its log's end.
2. It backs a seal only if the list and the base cover that, and the list is signed, funded and within depth.
3. It first logs the list. In a listed slot it then votes only for what the list admits.
4. Once the seal is final, a sealed committee's entry is taken only if each transfer is listed, or its slot has passed. A listed lock with `has_more` also admits whatever it could have dropped.
5. A sealed committee's checkpoint is never installed.
6. One that hears late replays its log on the base, under rule 4. If that refuses an entry, its store is lost.

A true certificate's voters and the seal's backers share an honest seat, which had the transfer locked or settled. So it is listed or in the base, and rule 4 takes it however late.

An earlier model checked the core, with up to three committees (108 million states). It also refuted three simpler rules:

| Rule | Why it lost |
|---|---|
| Take what was locked before the closing | A liar reports any signed transfer as old, at any later recovery, and so displaces a new receipt |
| Take what `f + 1` keys in office list | One fooled laggard and `f` liars spread a theft |
| Take nothing, and certify it again | One rival lock and a silent liar leave a true receipt unpaid, with no leak |

### The second reading's flaws

A second reader then found seven flaws that need no leak, by argument. **All seven are real in the new model, and each cure removes its own.** That of 7 needs 11's too. That has four seats, a liar, a hostile drafter and one change of keys.

| | Flaw | Cure | What fails without it | States that hold with it | In the simulator |
|---|---|---|---|---|---|
| 1 | Backers took the list on as locks. Three rivals then flag every read, for good | The list only bars votes | No new flag | 2.9 million | Yes |
| 2 | A delivery was `Settled` only while the transfer was remembered | Leave deliveries alone | True deliveries end | 1.2 million | As today |
| 3 | A sealed receipt was an error, so a shop never delivered it | It is only a label | True receipts are paid | The same | As today |
| 4 | On a network of 0.1.1, a lock may have dropped its heaviest rival | There, `has_more` admits any amount | True receipts are paid | 32.7 million | Built, and not run |
| 5 | One voter must have a lock listed that has become unfunded, which the others refuse | Excuse what is out of reach | Never stuck | 57.1 million | Yes |
| 6 | Passed locks bloat the list, and a restart takes a later stock | Leave those out, and log the stock | The list is bounded; approvals last | 1.2 million | The stock |
| 7 | A build deletes the list, and no admission waits for it | Keep it, and commit and admit only with it | True receipts are paid | 12.7 million | Yes, but nothing fetches it |

The properties for 2 and for the bloat say little more than their cures do. Neither has paging. With a leak and a lost disk, 16.7 million states hold, but for [the limit](#the-attacker-who-plans).
In the simulator we took out the cures of 1, 5 and 6, the logging of the list, the rule for `has_more` and the cure of 10. Each time a test failed.

### The cures had flaws of their own

| | Flaw | Found by | Cure |
|---|---|---|---|
| 9 | If the list bars votes as a lock would, two listed rivals bar each other. A payment that every honest voter could still finish is held | Argument, and then the model | Bar only what the list does not admit |
| 10 | With no lock, a backer that is fooled before it hears gets a permit for the forged transfer, and votes for it. So a rival that is signed *after* the seal is certified | The model. We had not seen it | The list bars votes in settled slots too |
| 11 | Both honest backers lose their disks while the bond is hidden. Nobody can then commit without the list, and, by reading, the bond bars any other roster | Argument, and then the model | A report carries every list that its sender has backed. Not built |
| 12 | An opening can cut off a listed payment that nobody has locked | Building it | The list counts in a reach. The converse, for a listed opening, is not built |
| 13 | A backer cannot tell whether the base has passed a slot, since those rows are not in memory | Building it | It marks where its log ended when each lock of its stock passed |
| 14 | **A listed transfer that no voter has locked is never finished.** Its slot refuses any other, and reads show it as free. A liar can list whatever the sender has signed | Argument, and then the simulator | None. To lock it brings back flaw 1 |

A liar can send such a transfer to everyone today, but it is then paid, and the account moves on. Under 14 the owner must pay it or thaw, and only a refusal says so.
One rule fell away: since the list holds no slot of the base, an entry need not wait for the base.

### The attacker who plans

**It works, in the model and against the real rules.** Before the seal, the attacker signs two payments of 1 for one slot, and shows each to two validators. It needs no receipt, and no validator's help. Both must be listed, since either may be certified.

After the leak it forges a receipt for each, and hands each to two validators. All four are honest, and know of the seal.

| At validator | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| One payee has | 1 | 1 | 0 | 0 |
| The other has | 0 | 0 | 1 | 1 |

Others' payments went on. But **40 turns made no checkpoint,** so no log is ever pruned, and no later seal can have a base. Two more attacks ran as well:

- A shop holds a true receipt that is not yet delivered. A forged one for its listed rival settles first, and the shop's delivery is answered `Settled`, with nothing paid.
- The drafter sets `has_more` on an honest owner's pair, which nobody can refute. The retired keys then pay the lighter amount, 10, to whom they like. 11 is refused. This is the reader's flaw 8.

Nobody in office can tell which rival was certified: the world where a replaced seat voted for one looks just like that where its leaked key did. To list one winner loses a true receipt. To hold both stalls reads.
What is left is a second round of votes that overrides hidden ones, which is consensus on that slot. We did not try it.

### What was built

About 450 lines in the rules: the stock, backing, the list in the log, the bar, rules 4 and 5, and the waits of cure 7. The theft of `traps/retired.rs` is refused, across pruning, a restart and a wipe. A true hidden receipt settles after the seal, even one that every lock has dropped.
A seal opens under load, and a sleeper rejoins. A validator that was cut off is fooled, and spreads nothing. All the other traps passed.

Not built: rule 6, fetching and paging, version 3, the commands, clients, and the record's golden bytes. Nothing was timed. Once a list exists, each vote costs a search of it for each transfer, where the design had promised one comparison for each entry.

## The sender's signature

**Nothing keeps it.** A certificate shows that an honest validator checked it, so it is dropped at once.

| Where | Has it? | How we know |
|---|---|---|
| A voter's lock, and its record in the log | Until the slot settles, and until that is pruned | Searched the bytes |
| The log of one that did not vote | No | Searched the bytes |
| A receipt | No. Its header has one hash of all the batch's signatures | Searched the bytes |
| An entry, and so a feed, an archive and a vault | No | The types |
| A short receipt | No. It is never delivered, so it would not need one | The types |
| A checkpoint | No, and it could not: it has only counters | The types |

It could be demanded only of a closed committee's certificates. But it must be *kept* for all, since nobody knows which will come late. By arithmetic, at 150,000 a second:

| | Today | With it |
|---|---|---|
| A transfer in an entry | 96 bytes | 160 |
| Each copy of the history | | 9.6 MB more a second, or 830 GB a day |
| A receipt with 67 votes | 5,204 bytes | 5,268, and 64 more for each earlier transfer of its run |
| The longest run | 229 KB | 491 KB |
| Checking, for closed committees only | | Nothing on an ordinary day. For all, 0.2 to 0.5 of a core, at [1.3 to 3.4 µs](what-a-signature-costs.md) |

So the cost is bearable. The trouble is where an old receipt would get one from.

| From | What happened |
|---|---|
| The validator's own locks, which changes no format | The theft is refused. But after one honest payment and one change of keys, the newcomer cannot settle its peers' feeds. It had not voted after 60 s. It needs a base, as the seal does, and then the model leaves a true receipt unpaid |
| Any peer, with a base | It holds with two rivals (3.4 million states). With three, each recovery keeps the two heaviest, so the certified one's signature can be gone everywhere. In the simulator, three changes of keys left it on no disk, and today's rules still paid that receipt |
| The receipt | It holds with no leak (5.8 million states), and stops theft from an honest owner. But every verifier must then refuse a receipt without one, and old receipts verify for ever. So it could bind only committees that are formed after a switch, and never a key that is in office today |

In the last form a sender and the retired keys still spend any slot twice, with rivals that are signed after the leak. That splits ledgers with no planning at all.
And no form touches checkpoints: with signatures demanded, a forged one still gave an account 1,000,000. That is [Z7670](../bugs/Z7670-a-forged-checkpoint-makes-money.md).

## Smaller steps

| Step | What it takes from retired keys | With no leak | Outcome |
|---|---|---|---|
| Pass over a checkpoint whose committee is earlier than that of one's own | Rewriting the ledger of a validator that has a later committee's checkpoint | Checkpoints form a chain in the order of committees, so such a one is never larger, and was never installed | [Built](../bugs/Z7670-a-forged-checkpoint-makes-money.md) |
| Refuse a checkpoint whose rows do not add up to the supply | Making money, at any validator | Every honest signer has checked that sum | The same |
| Refuse a closed committee's receipt if the log shows another transfer in its slot | A false `Settled`, while the slot is remembered | A lookup on disk for each old delivery, which anyone can ask for | Not built. It stops no payment, and a read already shows the lack |
| Refuse a closed committee's entry once a later one has a checkpoint | Theft | A hidden receipt is never paid | No |

## Wrong guesses

- That the second reading's cures were independent. That of flaw 1 alone caused 9, 10, 12 and 14: a lock does four jobs, and the cure kept one.
- That a checkpoint was the lesser risk. It is the only way in which retired keys can make money.
- That two recoveries would lose a signature. It took three in the simulator, where one disk still had it after two.

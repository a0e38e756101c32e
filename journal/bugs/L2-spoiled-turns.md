# L2: Byzantine validators spoil every checkpoint, until disks fill and nobody votes

> 2027-01-02, `c8c5713`. **Partly fixed.**

## How it showed

`f` validators sign nothing useful, so a checkpoint needs every honest one. Shortly before each cut, one signer is shown more certified news than the proposer can fetch in time.
It has then held that news for too long to undo it, and signs a different state. No checkpoint is made, the budgets fill, and all stop voting.
That does not end the attack, since certificates that were put by need no new vote. Outside testing saw no payment for four minutes among four real validators, until the attack stopped.

In the simulator, each of these lost all of the six turns that were played:

- one padded batch's certificate, delivered in 256 parts;
- forty padded batches from a stranger;
- a liar's feed of padded batches, which only one validator is shown;
- a listed gateway that shows fresh parts to one voter, and needs no stock.

No money is lost, and no answer is wrong. It breaks P5 and P9.

## The cause

A validator takes in any certified entry from anyone, at once and without limit. A checkpoint needs a quorum to hold the same transfers, but for their last 3 s.
So attackers can keep honest ledgers apart for as long as their stock lasts. A rate limit does not help, since an honest peer that passes news on looks just like a liar that brings it.

## The fix

News that few others hold is taken only *on credit*. If disks fill all the same, all *go quiet*, and share out what there is through one validator. [The design](../../docs/design.md#when-attackers-keep-ledgers-apart) has the rules and the bounds.
It differs from [the first attempt](../proposals/news-on-credit.md) in these ways:

- **Credit is never suspended.** Whoever cut one link could bring that about. A validator that is cut off or recovering now gets a fixed amount more, and a trickle.
- **Lean entries have their own, large accounts,** and each address has its own small one. So honest news spreads quickly, and a stranger's padded batches block no ordinary receipt. A lean certificate for a fresh vote needs no credit.
- **Payments earn no credit,** with which a hostile gateway could have brought any amount.
- **Older validators are not asked** what they know, and count as knowing it.
- **Only a validator that is out of room calls for quiet,** and the rest only second it. So raising its budget brings votes back.

## What is left

- Attackers with many addresses can still spoil turns until a disk is full, and so pause payments and reads, again and again. Each pause ends, but it breaks P5. The bound is argued, and not proved.
- A pause ends only if the file systems have room for all that must be shared ([Z10](Z10-no-room-to-catch-up.md)).
- Four addresses can keep other strangers from delivering entries that are not lean. With a stock of some thousands of certified transfers, they can hold up lean ones too. A listed gateway has its own credit for those.
- If no checkpoint can be made for another reason, a liar's call can keep up a quiet that has begun (`and_does_though_a_liar…`, expected to fail).
- A stranger's padded batches slow reads by seconds (`a_few_padded_batches…`, expected to fail). The figures are below.

## What it cost

- Version 4 of the wire has a new request, `Knows`. It is sent only while credit is short.
- News that `f` or fewer hold spreads more slowly: 21 MiB took under 4 s in the simulator, over round trips of 150 ms. If it is not lean, each feed gives about 512 KiB in two round trips.
- With less than a quorum up, a laggard takes 64 MiB of what `f` or fewer hold, and then 256 KB a second.
- A stranger that delivers faster than feeds follow gets `Busy`. With less than a quorum up, that lasts until one is back, once it has delivered 2 MiB that is not lean.

## Tests

[`stocks.rs`](../../crates/sim/tests/stocks.rs) plays the four attacks, which were expected to fail, and four stronger ones. Only that from forty addresses spoils a turn. `nor_can_they_make_payments_pause` shows what is left, and is expected to fail.
[`credit.rs`](../../crates/sim/tests/credit.rs) has validators that are dark, cut off, restarted, recovering and older, hostile strangers beside honest ones, and the end of a quiet. [Some older set-ups changed](../replaced-tests.md#set-ups-that-put-more-on-a-validator-than-credit-allows).

## The independent attack

An independent reviewer found two ways in which quiet stopped payments that could have gone on. Both are mended.

- **One liar's call and one abandoned transfer stopped all votes after two lost turns, though every honest disk had room.** By then everyone pleads, and the roll call left out all who plead. For seconding it now leaves out only those who call (`nor_do_they_beside_a_wallet…`).
- **With one validator dark and one slow, quiet ended the leeway after four turns, and could bring no checkpoint.** A validator with leeway left now calls only if it has lately run short of credit (`leeway_is_not_given_up…`).

**Credit makes a small attack stronger, and caps a large one.** A validator takes 8 MiB from strangers at once, and its feed passes that on at 512 KiB a time. In the simulator, with one of four validators dark and round trips of 300 ms:

| Batches of 512 KiB given to one validator | A read, without credit | With it | Turns lost of four, without | With |
|---|---|---|---|---|
| None | 1.0 s | 1.0 s | | |
| 4, from one address | 1.2 s | 3.7 s | | 0 |
| 8, from two | 1.8 s | 5.4 s | 0 | 1 |
| 16, from four | 3.1 s | 8.4 s | 0 | 4 |
| 32 | | | 4 | |
| 64, from sixteen | 8.3 s | 8.9 s | | |

About 6,000 lean entries from eight addresses spread in 10 s either way, and an ordinary delivery beside them was answered at once.

By reading: a cursor passes only what the feed knows, and what is set aside or refused never gets there, so reads and recovery are as safe as before. To make honest peers seem older, or to restart them, only loosens credit.

## With real processes

**Before the fix.** `spoiled-turns` ran once on `fd7c3d1`, in a release build on four shared cores. The attacker had its twelve batches after 9 s, and spoiled all ten turns that it played.
The disks filled, and **no payment was confirmed from 122 s until 343 s**, the first turn after the attack. P5 was broken, with 1.6 million payments late. The checker found no other promise broken.

`spoiled-turns-far` ran once on the same build, beside other tests. All eight turns that were played were spoiled. No payment was confirmed from 155 s to the end of the run, so 146,000 of 300,000 broke P5. Its 1,500 reads kept P8.

**With the fix,** in release builds on six busy cores:

| Run | Result |
|---|---|
| `spoiled-turns`, three times | Showed nothing: the attacker failed to lay in its stock. Its requests wait too long on a busy machine |
| `spoiled-turns`, twice more, by the reviewer, on ten busy cores | Both passed at full length. Eleven and ten turns were attacked, and no payment took over 0.7 s |
| The same, cut to 190 s | Passed. It attacked six turns, and each made a checkpoint. No payment took over 0.2 s |
| `spoiled-turns-far`, first | No payment took over 0.7 s, but P1 was reported broken, since [the attacker's record was short](../replaced-tests.md#set-ups-that-put-more-on-a-validator-than-credit-allows) |
| Second | Showed nothing: the attacker failed to lay in its stock |
| Third | Passed. It attacked five turns, and every cut made a checkpoint. No payment took over 0.7 s, and no read over 1.9 s |
| `spoiled-turns` at 1,000 a second for 100 s, with two validators of `8fbde3f` | Passed, and the older two logged no invalid message. No checkpoint was due |

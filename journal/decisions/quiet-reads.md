# Quiet reads: one round before an order is paid

> 2027-01-10, `fad04b55`. **Holds.**

## The problem

At full size a tap took 740 to 810 ms at the median, and 1.1 to 2.9 s at p99, where a signed transfer took 270 to 300, and 0.4 to 1.3 s. Under attack it took 3.4 to 4.1 s.
An order [must read first](paying-with-no-read.md), and a read has two rounds. Its path is a triangle of 230 to 235 ms from every region. But it also waits for the gateway's pace (up to 80 ms), the next push (up to 50), three ticks and two syncs.
And with `f` dark, every validator must reach every other's barrier. So a read feels each slow machine twice, and any entry that any validator has to fetch.

## What a payer needs from a read

| It needs | Must it be fresh? |
|---|---|
| That no other copy of the key has used the next slot, or closed the lane | Yes |
| That the funds cover the payment | No. Credits only grow, so the last read proves that |

The second round is only for credits. They are a sum, of which each voter may have settled another part, which is why [one round is unsound](compact-reads.md#one-round-is-unsound) for a balance. The next slot is a maximum, and one honest ledger bounds it.

## The argument

The wallet states what its outbox expects: `next`, `debited`, and the least `credited`. A validator agrees only if its highest row says so, and it holds no lock of the account in any lane. A proof is a quorum that all agree, over the wallet's nonce, under one lineup.

1. Take any transfer from the account, or opening, that was certified before the nonce was drawn. Its voters and the witnesses are two quorums, so they share an honest seat.
2. That seat's witness is the life that voted, or a later one. It cannot be an earlier one: the voter's life was admitted, so `r` seats sign under no lineup that names a lower, and all witnesses sign one lineup. **That is why the lineup is in the signed bytes,** as in a list of undecided transfers. A `ReadResult` can do without, since its second round counts barriers under one lineup.
3. A later life has inherited the lock, or the vote is void. Where it dropped a rival, it keeps two others in that slot, which are locks too. With an anchor, it looks only after a round that began after the request came, as for any read.
4. A lock goes only when its slot settles, or its lane is spent. The witness had none. So the transfer had settled there, and lies before `next`, or in a closed lane.
5. An honest ledger had that row, so `next`, `debited` and the least `credited` are true.

The wallet asks only while all its closed rows are spent, so none of those can pay anything more. It then takes the confirmed rows as the result of its read, and all that follows is unchanged: seals, tills, the review, and the look for a transfer that took its slot.
So the one thing that it does not learn is a later credit. It makes a whole read if the last does not cover the payment, or if a check of funds fails after all, as when two tasks pay at once.

Any other answer leads to a whole read: no quorum, an old gateway, a bad proof. If none has come in 800 ms (1.5 s in TypeScript), that read begins beside it.

**Its tests.** [`traps/quiet_reads.rs`](../../crates/sim/tests/traps/quiet_reads.rs) plays a gateway that asks under every lineup, beside a liar that agrees with anything. It has pocketed payments and openings, a displaced twin, and seeded mixes of restarts, lost disks and checkpoints. Five bugs are planted for it.
The simulator's seeded worlds make no quiet reads, since a new message would change every seed. `crates/model` does not have them either.

## The options

| Option | Verdict |
|---|---|
| Trim the two rounds' waits: a shorter pace, pushes at once, no ticks | Not built. By arithmetic it saves 70 ms of 450, every barrier still crosses every link, and the tail stays |
| An earlier barrier for an account that has long been untouched | Not built. It spares following the feeds, and needs a time for each row. The triangle and the pushes stay |
| Have validators check the slot as they vote | No. The signature has left by then, and a closed lane can pay it ([Z4621](../bugs/Z4621-a-closed-lane-pays-an-id-again.md)) |
| A `LaneRead` with a marked nonce, answered in one round | It needs no new message or proof, and we nearly built it. **It is unsound:** a `LaneResult` names no lineup, so a displaced process would count beside its successor's peers. `a-quiet-read-names-no-lineup` plants that |
| **A request and a proof of its own** | Built |

**The wire.** A validator of 0.3.0 leaves a link unread for 100 ms after each request that it does not know. By [the rule for formats](../../docs/releases.md#changing-a-format), a new request would wait for a second release. But a wallet can do without this one.
So 0.4.0 offers wires 7 and 6, and a gateway sends it only on links that agreed on 7. With fewer than a quorum of those it answers null at once, which costs a payer one near round trip. We did not go by a validator's stated build, since a link's version is exact.

## What it gained

    lantern-lab bench --wan --validators 16 --faulty 5:dark --gateways 4 --wallets 20000 --rate 200 --crash-rate 0.01 --sdk-wallets 20 --reads 40 --seconds 9

Three runs each, in turn, on eight cores of a shared Zen 5 with IFMA. Only 0.3.0 had LTO. A run has about 35 taps, so the second figure is the slowest. Times are in ms.

| Median / slowest | 0.3.0 | `fad04b55` | With quiet reads |
|---|---|---|---|
| **A tap** | 471 / 569; 508 / 542; 492 / 575 | 574 / 662; 533 / 607; 655 / 873 | **426 / 590; 385 / 528; 479 / 668** |
| A signed transfer, to its payer | 219; 219; 232 | 250; 234; 266 | 240; 236; 248 |
| From there to its merchant | 0; 4; 0 | 0; 2; 0 | 0; 0; 4 |
| The rest: the read, and the outbox | 252; 285; 260 | 324; 297; 389 | **186; 150; 227** |
| A whole read, by itself | 287; 287; 291 | 336; 295; 393 | 307; 287; 344 |

So the read costs 140 to 160 ms less, and is now a round trip. The feed costs nothing. The lab's order names itself, so it pays no marker, and 0.4.0's wallet takes the same steps as 0.3.0's. Its builds were slower here in every row, which we put down to LTO, and did not check.
With twice the gateways and five times the load, those cores were full, and a tap took 1,024 / 1,755, against 1,802 / 2,678 (the emulator fell behind) and 1,737 / 2,410. That is one run each.

**At full size,** one run of `2e467ad2` had a tap's median at 557 ms and its p99 at 893, where payments' p99 was 729, since one gateway was short of time. Under attack those were 664, 1,196 and 786, while whole reads took 7.9 s.

**Where it does not suit,** among four on one machine with no delay. These are one run each of `bench --validators 4 --faulty 1:dark --wallets 2000 --rate 100 --sdk-wallets 20 --seconds 6`, with real processes of both releases. None had a violation.

| Wallet, gateway, validators | New, new, new | New, new, 0.3.0 | New, 0.3.0, new | New, 0.3.0, 0.3.0 | 0.3.0, new, new | All 0.3.0 |
|---|---|---|---|---|---|---|
| A tap: median / slowest | 31 / 59 | 55 / 94 | 56 / 92 | 57 / 94 | 55 / 82 | 51 / 97 |
| A payment's p99 | 11 | 14 | 10 | 12 | 10 | 12 |

## What stands in the way

- A tap is two round trips to the farthest of the quorum, so 440 ms from Europe or Asia. One would need validators to refuse a payment whose lane has closed, which changes when they vote.
- A wallet makes a whole read for its first payment, for 16 after a restore or another device's, and when it spends a credit that it has not read. `lantern pay` reads too, since it warns of a frozen recipient. A keyring's reads are shared, and unchanged.
- A payment with both an id and a reference still pays a marker, which is a third round trip.

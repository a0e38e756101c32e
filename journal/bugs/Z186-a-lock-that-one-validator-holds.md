# Z186: A restored wallet missed a lock that one validator held, and froze its account

> 2027-01-03, `ab8ca85`. **Fixed,** but for a stated limit: see [the last section](#the-three-early-stops).

## How it showed

In an attack on [Z127](Z127-a-stranger-stops-a-wallet-again.md), with real processes, no liar and no flood. One validator of four had locked an account's transfers, as when a gateway dies while it sends a batch. A new or restored folder then paid.
In 11 runs of 48 it signed a rival. Three of those ended `contested`, and in one of the three the account was frozen.

## The cause

A wallet learns of such locks from account information, which a gateway gave once three of the four had replied, or five of a larger committee. A read needs only a quorum.
But the wallet's read makes the holder begin to finish its locks. So the old transfer and its rival reached the other validators together.

## The fix

A gateway now asks every validator, and waits for each that has been answering within a second, until its first retry after 500 ms (`awaits_a_holder`, in [`quorum_calls.rs`](../../crates/gateway-rules/src/quorum_calls.rs)).
Every wallet gains by this, and so does the command when it speaks straight to the validators. In 96 more runs with four validators, each folder finished the old transfers first.

In a committee of over seven it asks the nearest seven first. It goes on to the rest (`widen`) unless all seven show over 16 locks, since 100 such answers could take 64 MB. It also stops waiting once more than `f` have shown that many.
Fewer prove nothing, since a liar can show the account's old transfers.
A client is charged for each seven validators, so with 100 it can have no more questions put than before.

A wallet asks all its gateways, since one may hide a lock. In both SDKs it gives them a quarter of its timeout, but at least 2 s and at most 5 s (`account_info_from_all` and `locks`). If its time ends first, it signs nothing.
An honest gateway may wait a second for silent validators, and gives up after five. Rust used to wait at most 2 s, and neither SDK had a least wait.
By default the wait is 5 s, but 3.75 s in the command and 2.5 s in the browser wallet. The command's first payment after a restore has only a third of the timeout for the gateways, and so waits 2 s. If that third ends first, it [keeps what was shown](Z248-a-silent-gateway-made-a-wallet-forget-a-lock.md), and asks the validators itself.

## What is left

A lock that at most `f` validators hold is still missed if each of those is away, takes over 500 ms, or is too busy to answer. No wait can cure that. A holder that is paused looks like one that is dead and holds nothing, and a wallet must pay with `f` dead.
The holder may then wake just as the rival is sent, and the rest of [K4](K4-a-restore-signs-a-rival.md)'s argument applies.

The same holds of gateways. A wallet misses a lock that one hides, if every other takes longer than that wait, or refuses the question. A refusal is not tried again once another gateway has answered. To do so would help only with a brief overload.
No wait can cure the rest. The wallet sees one gateway that shows nothing, and others that say nothing. It sees just that when one is honest and the rest are hostile, and then it must pay.

With 22 validators or more, a lock is also missed if the nearest seven all lie, and show over 16 locks. We tried dropping that exception, so that only more than `f` long answers count.
The lock was then shown, but `long_account_information_is_not_fetched_from_all_of_a_large_committee` failed. The gateway hears the same seven answers in both cases, so it cannot pass both tests. We kept the limit, which spares it up to 64 MB a question.

In a committee of over seven a gateway also stops early if an honest validator truly holds over 16 locks, and `f` others say the same. A question that [waits for a turn](J8-questions-about-a-frozen-account.md) ends after five replies, in any committee, and that needs no liar.
Both need an account that truly has over 16 locks. No fix was tried for either.

## What it cost

Account information takes as long as the farthest prompt validator, and with over seven, one near round trip more. It takes 500 ms while one has just fallen silent, or is a liar that withholds it, and up to a second if three of the nearest seven do.
A wallet needs it only when it is new or behind. Just after a validator was paused, the TypeScript SDK got it with a timeout of 1 s, and said `unreachable` with one of 600 ms.
One near validator that shows fewer locks, or is silent, now has all the rest asked for a long answer. The gateway keeps at most `f + 1` of those.
With 100 validators a client may ask for it 333 times a second, where it was 5,000.

Each question now makes 14 times the work there, so a far smaller flood reaches that limit. It shows where the 100 share a machine. With 900 connections from five addresses, another client waited 0.6 to 4.7 s, or in two runs of three once got status 503. Before, it waited under 0.8 s.
Payments still went through, in 1.7 to 4.6 s against 1.3 to 2.0 s. The validators took 4 cores, and the gateway a sixth of one. A wallet may then hear no honest gateway in time, and by reading, a merchant instance may miss its heartbeats. We keep the fix, since its bug froze accounts.

A silent gateway costs a new folder more, and also a merchant instance that has just checked in. On real processes, behind one silent gateway, the command paid in 4.8 s where it took 3.0 s. Behind seven it took 8.9 s, up from 7.1 s.
Behind one, it paid with a timeout of 4 s, and with 2 s it ended `unanswered`, where it used to pay. Each was run once, on a loaded machine, and the newer binary was a debug build.

## Tests

Most are in `gateway-rules/tests/gateway/asking.rs`. `a_look_shows_a_lock_that_only_the_farthest_validator_holds` and `a_look_shows_the_farthest_validators_lock_in_a_larger_committee` each failed before its part of the fix.
Three more have 100 validators: with a third silent, with long answers, and under a flood. `three_near_liars_with_many_locks_hide_no_far_one` failed while three long answers of five stopped the gateway. `a_third_that_lie_hide_no_far_lock_unless_the_nearest_seven_all_lie` has up to `f` liars, among 10, 21 and 100.

`a_restored_wallet_waits_for_the_only_gateway_that_shows_a_lock` and `a_short_timeout_does_not_cut_that_wait_short`, in `client/tests/sdk/wallet.rs`, each signed a rival before the wallet's part. So did the latter's twin in TypeScript's `timeouts.test.ts`.

Six are expected to fail. In `asking.rs` they are `a_look_shows_a_lock_whose_only_holder_is_paused`, `the_nearest_seven_hide_no_far_lock_though_they_all_lie`, `one_honest_long_answer_beside_the_liars_hides_no_far_lock` and `a_look_that_waited_for_a_turn_shows_a_far_lock`.
In `wallet.rs` they are `a_restored_wallet_signs_no_rival_of_a_lock_that_only_a_paused_gateway_would_show`, and its twin for a busy gateway.

## The independent attack

The part for up to seven held. On real processes, one validator of four held the lock, another was paused, and a restored folder paid with a timeout of 15, 2 or 1 s. Each time it finished the old transfer first, within a second.
The same reviewing model wrote the part for larger committees, and saw the same with ten validators, in 12 runs of 12. For 20 s, 3,000 connections from 20 addresses then asked that committee's gateway 7,700 times a second, while a validator was paused again and again.
The gateway held at most 233 MiB, and `curl` at another address was always answered within 0.9 s.

Another reviewing model ran 100 real validators, on eleven cores that other work shared. With 33 paused, account information took 1 s once, and then at most 0.65 s. The gateway held at most 220 MiB, even after a flood.
That flood did harm, as "What it cost" says. By reading, the merchant service asks about once a second, far below the new rate. A flood about an account with many locks was not run.

A third attacked the count of long answers and the wallet's longer wait, and found [Z248](Z248-a-silent-gateway-made-a-wallet-forget-a-lock.md). The routes by a refusal, by one honest long answer and by a turn each proved real, and got their tests.
Each of the following was run once, on a loaded machine, and compared with a build from before those changes where both are given:

- Behind one silent gateway and behind seven, the command paid from a new folder and from a restored one, with the validators in reach or not, with timeouts of 15 s and 6 s. The slowest took 10.1 s of 15, before and after.
- The TypeScript SDK paid in those cases too, against its fake ledger, with timeouts of 20 s, 10 s (the browser wallet's) and 6 s. With 4 s, a new wallet ended `pending`.
- Behind seven, a merchant service was `learning` for about 5 s after its start, up from 3 s.
- With 45 real validators, of which 37 held 4,000 locks of one account, 150 questions about it from ten addresses were all answered. The gateway held at most 188 MiB, where it held 204, and used 4.0 s of processor time, where it used 2.3.
  That was not run with 100.

## Closed by thawing

2027-01-08. A wallet can still miss a lock in each of those ways, and the gateway's tests of them are still expected to fail. But a miss no longer freezes the account: the wallet [opens a new lane](../decisions/a-wallet-that-thaws.md),
which holds the larger rival and a reserve. A network that was founded before lanes still freezes. The wallet's two tests are now `a_lock_that_only_a_busy_gateway_would_show_costs…` and `a_lock_that_only_a_paused_gateway_would_show_costs…`.

## What a miss costs, and why some of it must stay

2027-01-08. The goal was that a miss costs at most what the lost wallet had signed. **That holds, but for a reserve, only if the restored wallet's rival is no larger, or if it opens a lane first.**

| The lost wallet signed | The restored one | Left behind | Test, in [`wallet.rs`](../../crates/client/tests/sdk/wallet.rs) |
|---|---|---|---|
| 100 | Pays 60 | 100 and a reserve | The two above |
| 20 | Pays 500 | 500 and a reserve | `a_small_hidden_transfer_holds_a_larger_payment_unless…` |
| 20 | Runs `thaw --lost-device`, misses the lock, and pays 500 | At most 20 and a reserve | The same |
| 100, on a network that cannot thaw | Pays 60 | All, until one wins | `where_no_account_can_thaw…` |

**No wallet can see every lock.** Take two histories. In the first, the lost wallet signed nothing more, and `f` validators are dead. In the second, it signed `A`, which only those `f` have locked, and they are paused.
Every message that the restored wallet gets is the same in both. It must pay in the first, so it signs in the second. The holders then wake, and steps 3 to 5 of [K4](K4-a-restore-signs-a-rival.md#why-no-wallet-can-mend-the-rest) give a deadlock.
The gateway's three other misses could be mended, at the price of longer answers. That would change the odds, and not the worst case.

**No wallet can meet the goal to the letter.** In the first history the goal allows no cost, so the wallet may open no lane. It must then sign its user's payment `B` in some slot of the old lane, perhaps after `k` payments to itself.
Let the lost wallet have signed `k + 1` small transfers, of which the last is hidden. That one can deadlock with `B`. `B` may be certified in secret, so it must be held, however large it is.

So a wallet must choose, and these were weighed by argument:

| After a restore | Costs when nothing is hidden | Costs at worst |
|---|---|---|
| Pay, as today | Nothing | The larger rival and a reserve |
| First pay oneself one unit | A slot and a round trip | The same. But if the lost wallet had only one transfer out, just that and a reserve. This was not built. |
| First open a lane, as `thaw --lost-device` does | A reserve, and it can deadlock a payment of a device that was not lost | What the lost wallet had signed, and a reserve for each opening |

## The verdict

A model that wrote none of the argument checked it, by reading. **That no wallet can see a paused holder's lock is proved,** and is now a stated limit.
The second argument holds for wallets under today's rules, and not for every design: it needs an opening to cost a reserve for good. The gateway's three other misses can be mended, so they stay a known issue.

## The three early stops

2027-01-08. All three had one cause. To hear a validator meant to fetch all its locks, so the gateway let long answers from some stand in for the rest.

It now waits for every prompt validator, whatever the others have shown. Once it has a long answer, it asks the rest with [`Unseen`](../../crates/protocol/src/wire/unseen.rs), which names by their hashes the stretches of 64 slots that it has.
A validator leaves those out, and the gateway [drops](../../crates/gateway-rules/src/seen.rs) any that come twice. A hash covers the very transfers, so a liar's old or rival transfers hide nothing.
In a turn, a validator that says it is busy has the whole turn of 1.5 s, and a silent one has 500 ms, as outside a turn. No tuning constant was added.

| Option | Why it lost, by argument |
|---|---|
| Fetch every whole answer | 64 MB and 400,000 signatures for one question, at worst. |
| Name a range of slots to leave out | It would hide a heavier rival, which an opening's base must cover. |
| One hash of all that was seen | A validator with one lock more or fewer would send everything. |
| Wait a turn for a busy validator outside turns too | One liar would make every question take 1.5 s, where it can cost 0.5 s. So a holder that is busy for 500 ms, while at most `f` are, counts as slow. |

**The cost.** In the scripted world of 100, with the farthest 300 ms away, a long answer takes under 400 ms, as a short one does. It took under 100.
Every validator's allowance is charged for it, where seven were. A liar that says it is busy could make each turn about account information last its 1.5 s ([Z692](Z692-a-busy-liar-made-every-turn-last.md)).
Whole answers are still fetched from validators of wire 4, when the first five answers are short, and at the start of a turn, as before.

**Tests.** The three expected failures pass with their bodies unchanged. Two tests demanded an answer within 100 ms from a committee whose farthest member is 300 ms away, which is the bug itself:
the gateway hears the same by then in `ninety_nine_long_answers_hide_no_far_lock`. They now allow 400 ms, and demand that only seven are asked for a whole answer.

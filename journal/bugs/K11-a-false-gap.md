# K11: The feed reported a gap to a subscriber that had missed nothing

> 2027-01-02, `41281c3`. **Partly fixed** on 2027-01-10, by changing who answers: [a gateway says only that a stretch was pruned](../decisions/a-feed-is-proved-by-its-client.md), and the SDK proves whether a payment is missing. A subscriber with no SDK gets more gaps than before. The rest of this page is history.

## How it showed

In runs with many faults, subscribers that had been shown every payment were told of a gap. The outside check still saw that on `41281c3`, with seed 8. It [saw one more](../runs/checking-every-promise-again.md#on-f223461) on `f223461`, with seed 32.
That is what is left, below. The subscriber had just come back after 4.7 s at a gateway that was cut off, and was about a second behind. Under a budget of 4 MiB, all five honest validators, a quorum, then made a checkpoint within 70 ms, with their budgets nearly spent.
Such a validator at once prunes records that are under a second old, and slow sources are read only every two. The gap came 0.9 s later, and the subscriber was shown every payment of those seconds. The record has no cursors, so the losses themselves are inferred.

## The cause

There were two.

**A gateway that was behind set cursors back.** A log of every cursor showed this. A gateway had been cut off for 13 s, so its own place in each feed was old. A subscriber came with a cursor beyond that, and was given the gateway's in return.
Validators then pruned the stretch between the two, which the subscriber had already been shown. It counted as lost at all of them.

**Losses at different validators add up** until an audit clears them, and the next audit could be a minute away. Once a quorum has a loss, too few are left for one to pass.

## The fix

A subscriber that is ahead keeps its own position, and shares none of the gateway's losses. Once the gateway has passed it, it is read from just there. If the validator says that its feed does not reach that far, or is another feed, the cursor is set back after all.

An audit follows each new loss at once, and is judged every half second. While `f` or fewer have losses, each validator can bring that about only once a minute, since it may be lying.

**What is left.** An audit takes up to about 3 s, and a loss may be found 2 s late. If a quorum lose unread stretches within that time, or too few others answer meanwhile, a gap is still reported. A reboot no longer loses anything ([Z33](Z33-a-reboot-was-a-gap.md)).
Faster audits would narrow this, and cannot close it. Validators settle in different orders, so one payment could lie in all those stretches, and the other `f` could be hiding it. To hold the gap back until that is known would be to hold it for ever, also when a payment was missed.

**Comparing totals was built, and hid a true gap,** so it was not kept. A gateway does not know what a subscriber was shown before it came. A liar can show an old receipt again, for the amount of a payment that was missed, and the totals then agree.
`an_old_receipt_for_the_same_amount_does_not_hide_a_gap` plays that. Only the subscriber, who has all its receipts, can compare.
So the attempt read `credited` when a subscriber began, and added up only receipts that were issued after that. It held a gap back for 3 s, read again, and dropped the losses if the totals agreed. Against four scripted validators:

- It spared a subscriber that had begun 3 s before its first payment. The feed's other tests still passed.
- `losses_in_quick_succession_do_not_add_up_to_a_gap` still failed. Its first payment is issued during the first read, and nothing tells on which side of that read it falls.
- With the gateway's clock 5 s behind, a liar's old receipt for 7 was counted as new. A payment of 7 was then missed, **and no gap was reported**. That is worse than a false one.

**Validators could keep the names of what they have just pruned,** for a few seconds. That would spare seed 32's subscriber only if it had been shown all of those, and does nothing for lost disks. It was not built: it matters only where a budget holds seconds of log.

## What it cost

One more poll of each validator at which a subscriber arrives ahead. After a loss, one or two quorum reads for each subscriber, and for each up to six more events with only a cursor.

## Tests

All are in `gateway-rules/tests/gateway/feed.rs`. `a_gateway_that_is_behind_does_not_set_a_cursor_back` and `what_a_gateway_lost_while_it_was_cut_off_is_a_gap_only_for_those_who_missed_it` failed with the first fix taken out, and
`losses_a_few_seconds_apart_do_not_add_up_to_a_gap` with the second. `between_gateways_that_fall_behind_a_payment_is_shown_or_followed_by_a_gap` looks at random for a silent miss.
`losses_in_quick_succession_do_not_add_up_to_a_gap` showed what was left, until losses were dated. [The outside check was run again](../runs/attacking-a-gateway.md#the-false-gap).

## The independent attack

A subscriber that changed gateways every 3 s was never audited, and an early audit did not cover later pages of the same loss. Both are mended: see `losses_do_not_add_up_for_a_subscriber_that_changes_gateway_every_three_seconds` and
`a_loss_that_goes_on_for_a_moment_is_audited_again`. A second reviewing model then traced the first cause, and mended it. A third attacked that.
On real processes it tried cursors beyond the end, of later and of former incarnations, and with the largest numbers. None hid a payment that lay after it. A random search with reboots and pauses found no silent miss. It found Z33.

## The SDKs' proof

A gateway's `gap` means *unproved*. The SDK looks for [a proof](../decisions/proving-the-books.md) before it reports one: see `a_subscriber_is_told_of_a_gateways_gap_only_if_it_lacks_a_payment`. A subscriber whose sum the SDK does not know, or that reads the feed without an SDK, still gets the gateway's gap.

## Dating the losses

On 2027-01-08 the outside check failed again, with seed 201, since it uses no SDK. Reading the code showed that the gateway threw away three things that it knew.

| What it knew | What it did | Now |
|---|---|---|
| A validator that has passed an audit can later lose only newer payments. | Unless `f + 1` passed at one heartbeat, nothing was kept, and any quorum of losses was a gap. | Each pass is kept as a *vouch*. A gap needs a quorum of losses that span one moment. [`vouches.rs`](../../crates/gateway-rules/src/feed/vouches.rs) has the argument. |
| A loss that is found in a hole is as old as that hole. | It was dated when found, so the losses in one cursor could need several audits. | It has the hole's date, and the first audit covers all. |
| An audit waits for a poll of each source. | The slow ones were polled up to 2 s later, and the subscriber might have left. | After a loss they are polled at once, but at most twice a second. |

No cursor or message changed, and no wall clock is read. The cost: a stranger who keeps subscribing with pruned cursors can have slow sources polled four times as often.

**That failure did not come again, so its own cause is unknown.** A seed fixes the faults, but not their timing. Seed 201 passed three runs on a loaded machine, with the usual two checks excused. The last two printed each subscriber's losses.

| Build | Gaps | Of which false |
|---|---|---|
| `f2658f26`, release | 6 | 3. The check excused one, since payments had been late, and does not judge the others' subscribers. |
| `f2658f26`, debug | 3 | 0 |
| With this change, debug | 4 | 0 |

That is too few to show a gain. Two of the true gaps had one shape: a gateway heard nothing for 5 s, and then found losses at five validators within 0.7 s. Had the account not been paid in those seconds, the gap would have been false, with this change too.

## What that left open

A quorum may lose unread stretches with no vouch between them, or a subscriber may take its losses to another gateway, which lacks the vouches.
`a_quorum_that_loses_its_feeds_at_once_is_no_gap_if_nothing_was_missed` was expected to fail.

**With a cursor of positions, no gateway can always be right.** Take a new gateway, and two pasts in which the account is paid `p`, and some other account `q`. In one, every validator settled `p` and then `q`, and in the other `q` and then `p`.
The subscriber left between the two, and both are now pruned, and too old to be placed. The cursors are equal, as are the ledgers and so all answers. The first subscriber has missed nothing, and the second has missed `p`. The second must be told, so the first is too.

**That does not excuse every case.** A gateway that knew the subscriber's sum could tell those apart, and could pass that test. It was not built:

- The sum must be proved before the loss, so each subscriber would cost a quorum read when it comes, and after its payments.
- For a busy account a sum is not enough. The next gateway must tell a repeat from a new payment, which takes the names of recent payments, or marks. Marks end when a validator restarts, which is when most losses come.
- Released gateways refuse a cursor with any further field. One release must learn to read it before the next may write it.
- A hostile gateway could write a sum that is too large, and so hide gaps at honest gateways afterwards.

## The verdict

A model that wrote none of the argument checked it, by reading. **It is sound, but only for a cursor that holds nothing but positions,** which is our own choice. The SDKs show that a subscriber who knows its sum can do better. So this stayed a known issue.

## Comparing sums

The first attempt compared one total with dates. This one compares each validator with itself, and reads no clock. `sums.rs` had the argument.

- When a validator vouches, its `credited` in that audit is kept as its *base*. The subscriber lacks nothing of it.
- After a loss it can vouch again: if its `credited` is the same, and not undecided, or has grown by just the payments that were shown and that it places between its two answers. An old receipt has an earlier place.
- A subscriber that resumes may state its sum as `held`. That is no part of the cursor, so old gateways ignore it and hostile ones cannot write it. It must equal `credited`, so a wrong one hides a loss only if it is too large by exactly what was missed.
- A gap waits up to 3 s for this. The losses stay in the cursor meanwhile.

| Option | Verdict |
|---|---|
| Add what is shown to `held` | Unsound: the subscriber may hold it already, and the gateway cannot know. |
| Count a payment as new if its certificate is, or if `f + 1` feeds name it | Not safe to assume: a payer can have an old transfer certified again. |
| Only compare equal sums | It passes the old test, but fails any shop that was paid in the last few seconds. |
| A second flag for a proved loss | Not built. A subscriber must do the same in either case. |
| Line up for the first audit at a heartbeat | Built first. Heartbeats go 40 at a time, so a thousand subscribers took two reads, and `a_thousand_idle_subscribers…` failed. |

**The cost.** At most one more quorum read in 3 s for a gateway, and none while nobody comes or is paid. A subscriber takes 64 bytes for each validator, and recent payments take 64 bytes each. A true gap comes up to 3 s later.
With 50,000 subscribers who are all being paid, each sum would be renewed only every 150 s. These figures are arithmetic. The rule is tested against scripted validators, and is not in the model.

`a_quorum_that_loses_its_feeds_at_once_is_no_gap_if_nothing_was_missed` now passes unchanged. The tests after it cover a busy shop, liars that vouch first, an old receipt, an undecided read, leaving while a gap is held back, `held`, and the cost.

## The limit

In each case two pasts give a gateway the same messages. In one a payment was missed, so both must be told.

1. **No sum.** This is [the argument above](#what-that-left-open). It covers a subscriber that resumes with no `held`, and one whose loss comes before its first audit has passed.
2. **A receipt that cannot be placed.** The base is `c`. The gateway then shows `p`, for 7. A quorum restart and lose a stretch, and say `c + 7`. In one past `p` was new. In the other it was settled before the subscriber came and
   certified again, and the stretch held another payment of 7. Places end at a restart, and no answer tells these apart. The same goes for a payment shown after `held`, which may be a repeat.
3. **No decided read.** A silent quorum looks the same whatever it has credited. An undecided sum may lack an old payment of 7, and hold a new one.

Three bounds are choices, and not necessities: how soon sums are taken, how many payments are kept, and the 3 s. Larger ones would narrow these cases at a price in reads, memory or delay, and none would close them.

## The verdict on the limit

A model that wrote none of this judged it. Each argument is sound for today's messages, but **most are limits of this design only.** So K11 is a known issue again.

| Remainder | Beyond any design? |
|---|---|
| No sum, on resuming | No. A cursor could carry the validators' signed sums, or a subscriber could name its latest receipts beside `held`. |
| A loss before the first audit | Only within the first read. The 2 s before that read are a choice. |
| A receipt that cannot be placed | No. Places could outlive a reboot. A count and a hash of each account's credits, kept in the ledger, would outlive a lost disk too. `a_reboot_just_after_a_payment_does_not_make_an_empty_stretch_a_gap` is expected to fail. |
| A silent quorum | Yes, if a true gap must be told within a bounded time. |
| An undecided sum | No. With no restart it is now mended ([Z691](Z691-an-undecided-account-had-false-gaps.md)). After one, it is the case of places. |

**No hidden payment was found.** `amid_random_losses_restarts_and_liars_sums_hide_no_payment` plays 160 spells of losses, reboots, wipes, old receipts, undecided reads and `f` liars, with every payment of one amount.
It fails if an old receipt is counted. Liars could still raise a false gap ([Z693](Z693-liars-took-turns-to-restart-an-audit.md)). Thaws, installed checkpoints and transfers that are certified again were only read.
A `held` that is too large by just what was missed hides it, and may also skip receipts that validators still keep. So it must never be copied from a read.

## Saying what is proved

The remainder was not mended: after a quorum reboot just after a payment, a gateway still sends `gap`. What changed is that an event now tells the two cases apart.

| Option | Verdict |
|---|---|
| Ask for each payment's place as it is shown | It narrows 3 s to a round trip, and costs every validator a signature for each page. |
| Take a later position in a validator's feed to mean a new payment | Unsound: an old transfer can be certified again in a new batch. |
| A count and a hash of credits in the ledger | Sound, but it changes every account's row, and what checkpoints sign. |
| Leave `gap` unset unless a loss is proved | Programs written for `8cf3c353` would miss payments in silence. |
| Keep `gap`, and add `missing` | Built. Old programs see what they saw. |

`missing` is a lower bound. A gateway takes each validator's gain since a decided base, less all that it showed since, and reports what more than `f` reach. An old receipt can only lower that. So can a payment that was on its way when the base was read: a busy shop's small loss stays unproved.
The SDKs drop the gateway's figure, and work out their own from a quorum read, but only if they were told the opening balance. `lantern watch` finds that in the network folder. The merchant service never read `gap`.
With a cursor and no word on what is held, an SDK can settle nothing, and says only that a loss cannot be ruled out.

`after_a_reboot_just_after_a_payment_only_a_true_loss_is_called_missing` shows that. It first replaced the test that is expected to fail, but it allows the `gap`, so we put that test back. The 160 random spells now also check that `missing` is never too large.

**What is left.** After a quorum lose unread stretches, a subscriber that missed nothing is warned of a `gap` if its sum is unknown, or if they restarted just after it was paid. No payment is hidden, and none is falsely called `missing`.

## Where it stands

[Real processes](../runs/checking-ac682283.md#the-false-gap-of-the-last-check) show that a subscriber at a paused gateway now gets gaps that 0.2.0 spared it.

`gap` means "a missed payment cannot be ruled out", and only `missing` says that one was. So what is left is a "not known" where 0.2.0 sometimes knew, and no wrong answer.

The lost tests are restored in two halves. `feed.rs` demands one gap from a gateway whose quorum has lost its feeds, and from one that lost a stretch of a busy shop's. `a_busy_shop_that_gives_no_sum_…`, in `cli/tests/credits.rs`, gives such a gap to an SDK that was told no sum, beside real validators. It demands no gap unless a payment is hidden.
That holds only for an account that had nothing before its feed began. `so_is_one_that_had_money_…` is expected to fail. No one test joins a wiped quorum to an SDK.

## Remembering the payees of what is pruned

A sixth try, on 2027-01-10. **It works for an idle account, and was not landed.** [The patch](../decisions/pruned-payees-trial.patch) has about 100 lines, with its test.

The lead was a Bloom filter for each pruned segment. The patch is simpler: a validator keeps 65,536 cells, by a payee's prefix, each with the index of the last entry that named it. If no account of a poll was named since the cursor, the answer is an empty page up to the end, and no disk is read.
That is the very page that the whole log would have given, so it trusts nobody more, and no message changes. A jump to a checkpoint is still a gap, and so is any cursor from before this start.

| On the real validator's rules, in the simulator, after a prune | Without it | With it |
|---|---|---|
| An account that was paid in the pruned stretch | Gap | Gap |
| One that was last paid before its cursor | Gap | **None** |
| The same, in one poll with a paid account | Not run | Gap |
| The same, after the validator restarts | Not run | Gap |

What that showed, by reading and arithmetic:

- **It does not mend the test that is expected to fail.** That shop is busy, and so were the subscribers of the false gaps that the outside check saw. Their payments *are* in the pruned stretch. They were shown them by another source, or before they left. Only a count and a hash of credits, or the SDK's sum, can tell that.
- **A page has one `gap` for all of its accounts,** and a gateway's watch names every subscriber's. One busy shop at that gateway spoils it for all. The gateway would have to ask again for each subscriber that lost a stretch, or the reply would have to name the accounts, which changes the wire. A filter for each segment has both flaws too.
- **The cells fill.** After `m` other payees, an idle account is spared with odds of `e^(-m / 65,536)`. A million payees would need about 80 MB for nine in ten. A filter for each segment is smaller, but must be stored to outlast a restart.
- It writes a cell for each transfer on the thread that votes, which is [the bottleneck](Z4400-an-attack-fills-gateways.md). That was not timed, and no second reader has seen the patch.

So it would add a mechanism on the hot path, and spare only a lone idle subscriber. It is worth taking up together with a `gap` for each account.

# K11: The feed reported a gap to a subscriber that had missed nothing

> 2027-01-02, `f95fbcd`. **Partly fixed.**

## How it showed

In runs with many faults, subscribers that had been shown every payment were told of a gap.

## The cause

Losses at different validators add up until an audit clears them, and the next audit could be a minute away. Once a quorum has a loss, too few are left for one to pass.

## The fix

An audit now follows each new loss. While `f` or fewer have losses, each validator can bring that about only once a minute, since it may be lying.

**What is left.** An audit takes up to about 3 s, and a loss may be found 2 s late. If a quorum lose stretches within that time, or too few others answer meanwhile, a gap is still reported. Validators settle in different orders, so the gateway cannot tell such losses from one
missed payment by their positions or times. Nor can it by totals, as is shown below.

## What it cost

One or two quorum reads for each subscriber after a loss, and for each up to six more events with only a cursor.

## Tests

`losses_a_few_seconds_apart_do_not_add_up_to_a_gap`, in `core/tests/gateway/feed.rs`, failed with the fix taken out. `losses_in_quick_succession_do_not_add_up_to_a_gap` shows what is left, and is expected to fail. The run that first showed it has not been repeated.

## The independent attack

**A subscriber that changed gateways every 3 s was never audited.** The first audit began after 4 s and was judged 2 s later, and the cursor carried the losses on. So they added up, however far apart they were.
An audit now begins as soon as a loss is found, and is judged every half second. `losses_do_not_add_up_for_a_subscriber_that_changes_gateway_every_three_seconds` failed before that.
So early an audit may not cover later pages that tell of the same loss. Then one more follows, as `a_loss_that_goes_on_for_a_moment_is_audited_again` shows.

An outside check saw one false gap on `d022a17`. Its subscriber changed gateways every 2 to 8 s. The gap came 1.6 s after a validator returned from an absence in which the logs had turned over, and two other subscribers were told within 0.4 s.
That fits this bug, by either route. Its record holds no cursors to say which, and the run has not been repeated.
With all of these fixes, on `693570f`, [one of two runs](../runs/checks-while-mending.md#after-the-last-fixes) saw two more, each beside a flood. They were not traced either.

**Comparing totals would hide true gaps,** so it was not built. A gateway does not know what a subscriber was shown before it came. A liar can show an old receipt again, for the amount of a payment that was missed, and the totals then agree.
`an_old_receipt_for_the_same_amount_does_not_hide_a_gap` plays that. Only the subscriber, who has all its receipts, can compare.

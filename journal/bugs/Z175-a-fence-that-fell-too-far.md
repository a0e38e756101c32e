# Z175: The fix for Z66 let a fence fall below a forgotten vote

> 2027-01-02, `6984430`. **Fixed.**

## How it showed

In the simulator, with four validators and one liar, as an attack on [Z66](Z66-clocks-at-the-edge.md)'s fix. The two honest peers' clocks were Δ apart. A validator whose clock was a day fast voted on a batch from 3Δ ahead, lost its disk, and started at once.
Six seconds later its clock was set 2.4 s behind, while a pause of 500 ms held up its peers' answers about the time. It took a fence below that batch, which could then still be certified, and so could a rival. **The money was spent twice.** No release had this.

## The cause

That fix excused a clock that seemed up to Δ too slow, if the validator had waited as long since it began to rejoin. It assumed that the 3Δ of quarantine had passed before that beginning.
But a start whose witness knows the old readings skips the quarantine. If its fence is far ahead, it serves the 3Δ afterwards, and then lets the fence fall. The same seconds were counted for both waits.

## The fix

Z66's fix is undone.

## What it cost

Z66 is open again. It is only a delay.

## Tests

`slow_answers_do_not_let_a_fence_fall_below_a_forgotten_vote`, in `traps/reboots.rs`, gave a second receipt with that fix in. Without it, the validator still recovers once its clock is right.

## The independent attack

An independent model compared the code with that before `f529ed8`. The clocks, the rest of the replica's part in that fix, and their unit tests are the same to the byte. `rejoin.rs` and `recovery.rs` differ only by [Z174](Z174-the-last-to-report.md) and Z176.
The test above passes. No new route through a falling fence was tried.

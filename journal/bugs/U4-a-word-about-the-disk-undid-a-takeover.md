# U4: `lantern trust` or `trust_disk` let a replaced process vote again

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

Models saw it twice by reading: in an attack on doubts and anchors, and as a tester of `619b9194`. The simulator then showed it. A standby votes, the row is emptied, and the old process doubts its disk.
Its operator says, truly, that the disk never went back. It votes for a rival.

## The cause

A doubt did not ask for a successor. It took a later fence than the standby's, so no peer objected afterwards either.

## The fix

An anchored doubt asks as a restart does, before it takes a fence. If too few deny a successor and one shows it, the validator recovers, and no word about the disk ends that.
Until then it shows no tenure that it has signed since it last joined.

To ignore the word whenever there is an anchor was turned down. Emptied rows beside one dead validator would then stop a network for good.

## The cost

With an anchor, `trust_disk` needs `n − f − 1` peers that do not doubt, or else all of them.

## Tests

`no_word_about_the_disk_brings_back_a_replaced_process` in `traps/denials.rs`, with the planted `a-doubt-fences-over-a-successor`.
`a_later_fence_of_its_own_hides_no_successor_from_a_doubter` has the takeover fall between the answers and the fence, with the planted `a-later-fence-hides-a-successor`.

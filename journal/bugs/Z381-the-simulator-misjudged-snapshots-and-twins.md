# Z381: The simulator misjudged a resumed snapshot, and a twin

> 2027-01-08, `355d385c`. **Fixed.**

All three faults were in the simulator's own records, and none in the rules. [A sweep of mixed modes](../runs/seeds-with-anchors.md) found them.

## A snapshot that thought that it voted

Seed 1057275, with anchors, reboots, lanes and the worst liars, reported that payments never ended. Among four validators, one lied and one recovered. That is more than `f`, so nothing is promised, and the calm should have begun with its truce.

The simulator counts a validator as away from the loss of its disk until it votes again with all its log synced. A resumed snapshot of memory looks like that at once, although its anchor lets no vote leave.
A later claim on the anchor usually marked it as away again. Here a peer exposed the old disk first, and the anchor was emptied, so the claim showed nothing.

A snapshot now counts as away until its anchor has confirmed a round. The seed's storm is the same, and its calm has a truce of 5 s.

## A twin that was blamed for the other machine's vote

Seed 1060163, with anchors and lanes, reported that a twin had forgotten a vote. That twin had never voted: it was recovering, and had fetched a certificate with a vote that the first machine gave.
The watch takes a validator's vote in a certificate that it logs for one that it has just cast, since a collector's vote shows nowhere else. The twin's anchor was then emptied, and it restarted with no lock for that vote.

A vote in a certificate is now put down to a machine only if no other was seen to give it. A vote in a reply is put down to its sender, as before. The seed's run is the same, event for event.

## A disk that a twin had made old

Seed 1109504, with anchors alone, reported that a recovery never ended. Among four validators, two doubted their disks, since their anchors had been emptied. A third had been displaced by its twin, and its anchor was emptied too.
A peer exposed its disk as old, so it recovered. The doubters then had two reports each, of the three that they need. That waits for an operator by design, and the calm gives the operator's word in such a case.
But it knew of a twin's work only from the row, so it took the third disk for whole, and gave no word.

The simulator now remembers which machine last ran on each anchor. Another that claims the row counts as away until it votes again.

## Tests

`every_seed_that_ever_failed_with_anchors_passes`, in `seeds.rs`, has the three seeds. None has a scripted test, so a change of timing can take them off these paths.

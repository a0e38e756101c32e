# Z608: An old word of leaving undid a later enrolment

> 2027-01-08, `e9f4cdf5`. **Fixed.**

## How it showed

It was listed as [a limit of Z402](Z402-a-key-file-from-before-enrolment.md#what-no-design-closes). A store is backed up just after `lantern anchor leave`, and the key then enrols in another anchor.
In the simulator, that backup **voted beside the anchored process,** though every peer was honest and knew of the enrolment.

## The fix

The record holds the time of the command, and lifts only an enrolment that is no later. The tenure that passes it on has that date too. A clock that was slow leaves the key barred, until the command is run again.
One that was fast makes the word last as much longer. The record's bytes changed, in a format that has not been released.

## Tests

`a_word_of_leaving_does_not_undo_a_later_enrolment`, in `traps/tenures.rs`, and a planted bug.

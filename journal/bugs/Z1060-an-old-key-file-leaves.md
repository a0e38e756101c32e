# Z1060: `anchor leave` with an old key file ended an enrolment in another anchor

> 2027-01-09, `820d1587`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of the fixes to `619b9194`. A validator moved to a second anchor. Its standby still named the first, and was told to run `lantern anchor leave`. With no anchor, the standby then voted beside the validator, as on `619b9194`. If it never started, the validator stopped voting at its next break, which was new.

## The cause

A tenure does not name its anchor. The command ended whichever enrolment the peers held, though its own row was a tombstone already.

## The fix

A tombstone records the time just after the enrolment that it ended. A second `leave` uses that time, and changes nothing if peers hold a later enrolment. An empty row ends no enrolment either. The old key file's start now says to replace that file.

To refuse every tombstone would be simpler, but a command that was killed halfway could then never finish.

## What it cost

While peers hold an enrolment, an empty row or a tombstone of `619b9194` takes `--lost`. So does a row that this build has never written.

## A restored row, and `--lost`

Each still ended a later enrolment. A row now holds the time of its last write, and ends no enrolment from after that. Nor does a key file that [peers show to be from before a move](Z1443-a-lost-tombstone-gives-two-voters.md).

`--lost` must work when the current key file and its anchor are both gone, so it cannot refuse an old key file. It refuses while a process answers at the validator's address. One that runs elsewhere is stopped by [its lookout](U2-a-twin-goes-unnoticed.md), unless it reaches no peer. That page has the proof for that case.

## Tests

`an_old_key_file_does_not_end_a_later_enrolment` in `crates/cli/tests/anchor/leaving.rs`.

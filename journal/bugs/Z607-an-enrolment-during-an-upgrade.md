# Z607: An enrolment during an upgrade bars no older key file

> 2027-01-08, `e9f4cdf5`. **Fixed.**

## How it showed

It was listed as [a limit of Z402](Z402-a-key-file-from-before-enrolment.md#what-no-design-closes). A enrols while C is dark and B runs `8cf3c353`, whose refusal counts as an answer.
An older key file then starts on an empty store, and hears from B, C and a liar. Both processes vote. That holds after B's upgrade too, until A next reaches it.

## The fix

An upgrade must pay, but need not enrol. No refusal counts until the enrolment is [established](Z606-an-old-disk-acknowledges-an-enrolment.md#the-fix), nor in an anchored recovery, which cannot know that it was.
An early enrolment would so take a validator out. `lantern anchor enrol` therefore refuses if it reaches an older peer, and fewer than `n − f − 1` upgraded ones.
If it reaches nobody it goes ahead, and the validator may then wait.

## Tests

`an_enrolment_during_an_upgrade_bars_an_old_key_file` and `an_established_enrolment_reboots_beside_an_older_peer_and_a_dark_one`, in `traps/tenures.rs`, the model, and three planted bugs. The command's refusal and its unit test went once no supported release was that old.

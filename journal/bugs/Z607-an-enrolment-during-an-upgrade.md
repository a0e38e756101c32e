# Z607: An enrolment during an upgrade bars no older key file

> 2027-01-08, `e9f4cdf5`. **Open.**

## How it showed

It was listed as [a limit of Z402](Z402-a-key-file-from-before-enrolment.md#what-no-design-closes). A enrols while C is dark and B runs `8cf3c353`, whose refusal counts as an answer.
An older key file then starts on an empty store, and hears from B, C and a liar. Both processes vote. That holds after B's upgrade too, until A next reaches it.

## Why it is open

A design can close it: an upgrade must pay, but need not enrol. The first joining after enrolment could count no refusal. Like [Z606](Z606-an-old-disk-acknowledges-an-enrolment.md), that needs a record of that joining.
`lantern anchor enrol` would also have to refuse beside older peers, or an early enrolment would take a validator out in the middle of an upgrade.

## Tests

`an_enrolment_during_an_upgrade_bars_an_old_key_file`, in `traps/tenures.rs`, is expected to fail.

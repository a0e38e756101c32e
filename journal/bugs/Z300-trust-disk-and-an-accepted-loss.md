# Z300: With `trust_disk`, an accepted loss did without the locks that survived

> 2027-01-08, `bab063bd`. **Fixed.** It was never released.

## How it showed

In the simulator, in [a review](../incidents/attacking-doubts-and-anchors.md). Two of four validators had `trust_disk = true`, and lost their disks. Their operators accepted the loss. The third still had the lock of a withheld payment, and was out of reach.
The two voted without it, and with the liar they certified a rival. The runbook risks only a payment that no surviving disk knows of.

## The cause

`recover --accept-loss` turns a recovery into a doubt, and `trust_disk` ends any doubt 3 s after its peers could first report. The setting was true: the disk had never gone back. It had been emptied.

## The fix

`doubt_disk` ignores the setting while the log holds an accepted loss. `lantern trust` still ends that doubt, since it is a word about this very store.

## Tests

`trust_disk_does_not_vouch_for_a_disk_whose_loss_was_accepted`, in `traps/doubts.rs`. It spent twice without the fix.

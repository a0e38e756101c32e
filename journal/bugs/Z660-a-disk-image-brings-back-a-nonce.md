# Z660: A disk image brought back a holder's nonce

> 2027-01-08, `031a41dc`. **Partly fixed.**

## How it showed

A nonce counted beside a file in the holder's folder, known by its inode. An image restores both, and three uses of one nonce give the share away.

## The fix

The file is now in `/dev/shm`, which must be a tmpfs. The cost: a holder needs Linux, and a reboot between its two visits restarts the request. A snapshot of memory still defeats it. Binding the nonce to the message would not help, since the other signers' commitments can still vary.

## Tests

`a_disk_that_goes_back_brings_back_no_nonce`, in which a link stands for the image.

## What is left

A snapshot of the whole machine, taken between a holder's two visits, has the same state as one that must sign. So it signs whichever request it is then shown, with the nonce that it has committed to. Only state outside the machine, or another signing scheme, could prevent that. `a_machine_that_goes_back_with_its_memory_brings_back_no_nonce` is expected to fail. In it, a ticket whose removal does nothing stands for the snapshot.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since a signing scheme that keeps a nonce between two visits is our choice.

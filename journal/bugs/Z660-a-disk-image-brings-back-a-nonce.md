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

## A snapshot whose clock is put right

A ticket now notes when its machine booted, by the clock, and is void once that has moved by over 2 s. A resumed snapshot has not run for as long as its clock has moved, so this catches each one whose hypervisor or operator sets the clock before the holder signs. Sleep does not move it.
The cost is a new start from the draft if the clock is set between the two visits. `a_ticket_is_void_once_the_clock_has_jumped` shows it, by dating a ticket back. No real hypervisor was tried.

## The proof, for a second reader

**Claim.** Let a holder commit to a nonce at one visit and answer at the next, and let the challenge depend on commitments that it cannot check to be the only ones possible for this message. If its whole state can go back, clock included, it gives its share away.

**Proof.** Image it between the visits. Its inputs at the second are that state and the request. It must answer any request in which the others' commitments are well formed, since each could be the only one. Show it three, putting the image back each time.
Each answer is `d + ρe + cλs`, where `d`, `e` and `s` are the same, and `ρ` and `c` differ and are public. Three such equations give `s`.

**What it does not prove.** It covers FROST, and any scheme with more nonces after as many more restores. A scheme in which each signer *proves* that its nonce is a fixed function of the message has one challenge for each message, and escapes it, as MuSig-DN does.
That needs a proof in zero knowledge of a hash. Such a scheme was not built, and no audited library for Ed25519 was looked for. So this stays a choice, and the bug stays open.

[A second reader](../runs/attacking-the-new-rules.md#the-proofs), which is a model, refused this as a limit.

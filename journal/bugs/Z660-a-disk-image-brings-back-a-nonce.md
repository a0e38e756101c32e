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

## A third try, within the library

> 2027-01-10, `6b8a55a2`. Rank 1. Still open.

It found and closed two other ways back to a nonce: [randomness that goes back](Z7740-a-snapshot-draws-the-same-nonce.md), and [hibernation](Z7741-hibernation-puts-a-ticket-on-disk.md). A holder who completes the threshold at its first sight of a transfer is now safe from any snapshot. For the others, these were worked through on paper, and none was built:

| Idea | Why it fails |
|---|---|
| Fix the others' commitments when the nonce is drawn | Someone draws first. If commitments are published ahead, at the ceremony, it is the message that varies |
| Each holder refuses a commitment that it has seen | Approvals must then be chained, or the carrier splices them. With two of three that leaves two answers, of the three needed. With three of five, each of three last holders gives one. And it binds only honest holders, while the thief who gains most from a share has one already |
| Encrypt each part to the other signers | That shuts out the carrier, but again no holder |
| Answer only a set of commitments that `q` others have signed | Two such sets must share an honest holder, when `t − 1` are not: `2q − (n − 1) ≥ t`. With `q = t − 1` that needs `t > n`. With two of three it takes all three, so one lost folder would lose the money |
| Nonces from a published polynomial of degree `N` in the message's hash | Others can check those with no proof, and it takes about `N` restores. But it is a scheme of our own, with no proof of security |
| Let validators fix the set | **This would work.** A nonce is drawn for one slot of another, funded account, and answers only with that slot's receipt, whose transfer bears the hash of the approvals. No slot has two receipts. But each payment would then need a hot account with money, and one more trip to a machine with a network, between two holders. Every documented way to sign would break |

**Claim, for a second reader.** With FROST, if any `t` holders can sign with no other party, and `t − 1` may be dishonest, then a snapshot of one honest holder can give its share away.

**Proof.** Let the other `t − 1` signers be the dishonest ones, and let them ask the honest holder to commit first. It must, or no request could begin with it. From then on, all its inputs come from them, and they can make any number of valid ones. So the proof above applies.
A rule that names a fixed holder to go last helps only that one.

So the cures are state outside the holders, or another scheme. Each is a choice, so this is no limit.

### The second reader's verdict

A model accepted that claim as one about FROST, and no limit, with these flaws:

1. This page and `nonce.rs` called the last holder to approve safe. But `approve` reuses a ready nonce for the same transfer, so one who was shown the draft before signs with that, and the carrier chooses the order. It ran this. Both texts are corrected.
2. Three equations give `s` only if the rows `(1, ρ, cλ)` are independent. That `ρ` and `c` differ is not enough. For a random hash it holds with overwhelming probability.
3. "It must, or no request could begin with it" does not follow, since a fixed order lets any `t` sign. Choose the honest holder after the order: with `t ≥ 2`, some signer is not last.
4. "All its inputs come from them" omits the person, who must agree three times to one transfer. Only the table covers commitments that are published ahead.
5. "This would work", of validators fixing the set, has no proof. The arithmetic of `2q − (n − 1) ≥ t` is right.

It also left a lead, not run: ceremonies use bare `OsRng`, so with replayed randomness two replacement plans may give a helper two deltas whose difference yields a share.

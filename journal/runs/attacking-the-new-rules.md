# Attacking the rules that came with the keyring

> 2027-01-10, `5e0e1951`. **A record.**

A model that wrote none of them read the changes since `61dad17d`, and tried its suspicions on the SDK's mock and in the simulator. It ran no real process. The verdicts are model-labelled.

## Finds

| Bug | What happens |
|---|---|
| [Z4622](../bugs/Z4622-a-restart-forgets-a-pause.md) | A restart ends a snapshot's pause, and there are two receipts for one slot |
| [Z4620](../bugs/Z4620-another-devices-receipt.md) | A wallet that spares its read reports another device's payment as its own |
| [Z4621](../bugs/Z4621-a-closed-lane-pays-an-id-again.md) | After a false glance, a closed lane pays an id again |

## Read, with no find and no test

- **The keyring:** `turn.rs`, paying, the outbox, the inbox and the audit. Two folders that sign one payment with a reference of the caller's, under two ids and at once, take one receipt for both, as two wallets do.
- **Reserves.** Accounts must be in strict order, so none counts twice. The checkpoint and the challenge both name the network, and the challenge has its own domain. An old checkpoint passes beside a new challenge, and only its printed date shows that.
- **Call-offs and screening:** the pairing of a payout with its call-off, and each place that clears a payout's problem. A deposit that waits when the screen is taken out of the settings is not let go by that, as payouts are.
- **The deletion of a former row,** in `former.rs`.

**Not read:** the anchor's stamp, the new count of withholders, U31, the replacement of keys, the move from a stolen key, and Python's bindings.

## The proofs

The test is [the last reader's](checking-the-proofs-again.md): a part is refused if some design always mends it.

| Bug | Verdict | Why |
|---|---|---|
| [Z4300](../bugs/Z4300-a-word-leaves-the-last-life-open.md) | Accepted | The image and the dark peer read the same bits in both histories. The only other design is to give no word, which an operator has, and the word is false here |
| [Z4305](../bugs/Z4305-twins-of-two-seats-outlast-life-0.md) | For a part | Accepted for the twins' votes, and for a verifier that has only the genesis. Refused for one that knows the roster: honest twins date their votes, so it could refuse a later receipt of life 0. A new format is a cost, and no limit |
| [Z4352](../bugs/Z4352-a-liar-frames-an-honest-seat.md) | Refused as written | Its first history lets an honest seat sign what it has refused, without telling that collector. The page's own fourth option forbids that. A proof would have to use a liar that plays dark. And naming is only one cure for L2 |
| [F26](../bugs/F26-an-old-folder-pays-again.md) | For a part | Accepted if the whole disk goes back, or the machine is another. The proof takes a folder that is put back for a disk that is. A durable note outside the folder outlasts a reboot, and needs no `/dev/shm` |
| [U26](../bugs/U26-old-shares-still-sign.md) | Refused | The steps are valid, but an account that can change its key mends it, as the page says |
| [Z660](../bugs/Z660-a-disk-image-brings-back-a-nonce.md) | Refused | The same, with a scheme whose nonces are proved to follow from the message |
| [U40](../bugs/U40-a-reboot-halts-the-treasury.md) | Refused | A halt can hold at once, and be called lasting once the ledger has a mark, as a call-off is. That nothing may then be signed is our choice |

Z3307 and Z118 have no new proof, so the last reader's verdicts stand.

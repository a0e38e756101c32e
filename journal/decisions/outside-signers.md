# Outside signers, and several holders

> 2027-01-08, `d6b11fbc`. **Partly holds.** [A review](../incidents/attacking-holders-and-tills.md) moved the tickets of nonces into memory.

## The problem

A trial launch found that one person with one passphrase signed for the cold account, that both SDKs needed the raw seed, and that a validator's key lay in the clear.

## An outside signer

The Rust wallet and the treasury sign inside the transaction that takes the slot. That is safe only because a rollback also unmakes the signature.

| Option | Verdict |
|---|---|
| Call the signer inside the transaction | A signer that signs and then fails leaves a transfer that the books forget, and the slot goes to another. A slow one holds the database's lock. Not built. |
| A separate journal of what was asked | It would need each of the treasury's defences again: plans, send logs and recall. Not built. |
| Store the transfer with a blank signature, and sign when sending | **Chosen.** No format changes, and every argument about slots holds as it is. TypeScript already worked so. |

The cost: a refusal cannot be told from a lost answer, so a declined prompt leaves a pending payment, which must be called off.

A payout of about 3,000 rows took 1.64, 2.14 and 2.07 s with SoftHSM, and 0.82, 0.68 and 0.71 s with a key at hand. These were alternate runs of a debug build, with four validators, on eight cores of a busy machine.

One thing besides signatures came from the seed: the salt of deposit links, which is the hash of a signature. The signer is asked twice. If the two agree, the salt is what the
same key always gave. If not, it is random, as for a service with no key. A failure stops the start, or a passing fault would fix the salt for ever.

## Several holders

- **A majority must sign.** With 2 of 4, two honest pairs could sign rivals for one slot.
- **Nonces.** Deriving them from the message is unsafe in FROST. Keeping them in memory fails on machines that are switched off between visits. Keeping them in the folder lets a backup
  bring one back. So each is tied to a file's inode and change time, and that file is destroyed before use. A disk image still defeats this.
- **Replacing** is the library's repair and refresh in the same rounds. The newcomer takes the leaver's identifier, so no further old share comes to exist. A general resharing could change the threshold too, but the library has none, and we write no arithmetic.
- **A third round confirms.** Without it one holder could drop an old share while another had no new one. For the same reason a holder confirms one ceremony at a time.
- **A wrong guess:** that three laps end any ceremony. Five holders need a fourth, and a trial that deleted the file after three left two of them with no share. Any holder can now write the file again.
- **Thawing** is by drafts, so a single offline key gained it too. The signer works out the base again from signed rivals, or the online machine could have all the money held.

No rule of the validators changed, and neither the model nor the simulator covers any of this.

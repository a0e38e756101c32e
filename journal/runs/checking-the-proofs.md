# Checking the proofs

> 2027-01-09, `02215460`. **A record.**

A model that wrote none of them tried to refute each claim that a bug cannot be fixed. It only read, so the verdicts are model-labelled. The cures that it names are sketches, and none was built or shown to be worth its price.

A bug is a limit only if its proof covers all that is left of it, and rests on nothing that is merely our design's choice. These may be assumed: `3f + 1` validators, one round of votes, a final certificate, no consensus, and that an old disk may never cost a right answer.

## Limits

| Bug | Why the proof stands |
|---|---|
| [U36](../bugs/U36-a-mass-reboot-beside-a-dark-validator.md) | The rebooted, the dark and `f` liars make a quorum, so they can have paid unseen under any protocol. To leave each vote with peers would not help. The cure is a record elsewhere, which this operator has declined. An anchored validator's wait is Z1674. |
| [U49](../bugs/U49-the-larger-rival-stays-held.md) | Of two rivals, the larger may be certified unless a quorum has locked the smaller. So no design can give that money back to its owner. It is not proved that the owner could not pay it to the payee, or that every hold among three or more rivals is needed. But the brief lets an equivocator be frozen. This does not excuse an honest owner's hold. |
| [U50](../bugs/U50-a-transfer-that-nobody-holds.md) | Nobody has the transfer, and nobody else can sign it. It was never confirmed, and only a holder is promised that it can finish one. |
| [J21](../bugs/J21-split-vote-read.md) | Each run has one liar, and the three answers are the same. A fourth answer leaves two against two. To wait would only be a slower "not known". A second round of votes, or more validators, is outside the brief. This covers only split votes. |

## Called limits, and now open

| Bug | What is proved | What is not |
|---|---|---|
| [K10](../bugs/K10-lost-disk-beside-f-silent.md) | With no other record of its votes, a lost disk beside `f` silent validators must wait. | That an anchored one must. Each of its votes already waits for a commit, and it is our choice that the anchor holds no locks. J22 is open for the same reason. |
| [U38](../bugs/U38-more-than-f-lost-disks.md) | With no other record, `f + 1` lost disks may be all of a payment's honest voters. | The same. |
| [Z50](../bugs/Z50-snapshot-of-the-whole-machine.md), [Z118](../bugs/Z118-a-log-that-was-used-elsewhere.md) | A service that can read only its own machine and the ledger cannot notice. | That validators could keep no mark of its log. Z118's second case claims no proof. |

## Still open

| Bug | Verdict |
|---|---|
| [U2](../bugs/U2-a-twin-goes-unnoticed.md) | The proof covers only a process that reaches no honest peer, and not the wait until a peer is asked, or a second `lantern init`. |
| [V1a](../bugs/V1a-a-witness-vouches-for-an-old-disk.md) | The proof covers only a snapshot of memory while no peer that saw more is in reach. |
| [U3](../bugs/U3-anchor-and-disk-go-back-together.md) | The proof covers only exact images while the other honest voter is out of reach, and not a base backup or a row with no stamp. |
| [Z400](../bugs/Z400-a-restored-row-and-a-whole-copy.md) | The proof covers only an exact image of the server, and not a copy of its files or a row with no stamp. |
| [U6](../bugs/U6-two-clocks-go-back-together.md) | To fence by time is our choice, an anchor's time goes unused, and the case of fast clocks has no proof. |
| [A10](../bugs/A10-a-restart-during-a-recovery.md) | The proof needs a validator that believes neither its clocks nor its witness about a short break, which is our choice. |
| [J22](../bugs/J22-second-signature.md) | The proof holds with no anchor, but an anchor could hold the locks. |
| [Z1672](../bugs/Z1672-a-stray-start-stops-payments.md) | The proof does not cover a twin that was ended before any report, or one that was stopped cleanly and could sign that it never voted. |
| [Z1674](../bugs/Z1674-a-switchover-stops-payments.md) | The proof does not cover a validator that can ask the old primary, or one that kept running through a short silence. |
| [Z1446](../bugs/Z1446-a-dump-from-before-setup.md) | It is our choice to decide from the key file and the table alone, without the store or the peers. |
| [Z72](../bugs/Z72-a-liar-fences-out-a-slow-link.md) | The proof shows only that some bound exists while recovery fences by time, and both that and the 5 s are our choices. |
| [O19](../bugs/O19-recover-on-a-bare-mount-point.md) | The two machines are alike only because `lantern init` does not note, outside the store, that this was on a volume of its own. |
| [K12](../bugs/K12-burst-over-budget.md) | The largest batch and the least budget are both our choices, so a start could refuse such a budget, and larger ones have no proof. |
| [J4](../bugs/J4-cramped-seeds.md) | The proof says nothing of avoiding that state, and overlooks that a lock could be made smaller without being dropped. |
| [U33](../bugs/U33-a-proxy-that-passes-the-header-on.md) | The proof holds for that header, but it is our choice to rely on it, and the PROXY protocol would tell the two apart. |
| [G2](../bugs/G2-ready-with-a-slow-clock.md) | The proof fails except for an idle gateway: a 503 breaks no promise, and a liar whose vote is needed can already bring one about by falling silent. |
| [U17](../bugs/U17-a-sum-that-is-too-large.md) | It is our choice that `held` is a sum, and a digest of the receipts could not be copied from a read. |
| [U23](../bugs/U23-an-old-opening-flags-a-payment.md) | The proof needs an honest peer that refuses a payment for an opening that can no longer be certified, which is our own rule. |
| [Z580](../bugs/Z580-a-replay-moves-a-link.md) | The proof covers only a flood that the machine cannot read, and not one that merely spends our allowance, or a copy that outruns its original. |
| [U18](../bugs/U18-every-list-is-incomplete.md) | The proof covers only very many rivals and a lock of bounded size, while three rivals are enough today. |
| [K4](../bugs/K4-a-restore-signs-a-rival.md), [W27](../bugs/W27-two-devices-split-the-votes.md), [U12](../bugs/U12-a-transfer-races-an-opening.md), [F32](../bugs/F32-cancel-and-a-late-payment-split.md) | The proof shows only that no wallet can avoid the split, and a ledger that credited the slot once might still let an honest owner pay the held money to its payee. |
| [F26](../bugs/F26-an-old-folder-pays-again.md) | The proof does not cover a folder that is put back without its machine. |
| [Z660](../bugs/Z660-a-disk-image-brings-back-a-nonce.md) | A signing scheme that keeps a nonce between two visits is our choice. |
| [U5](../bugs/U5-two-copies-sign-for-one-slot.md) | Two copies need no consensus to keep each other out: each could draw a number and claim the account at a quorum, and sign only if it saw no other claim. |
| [U7](../bugs/U7-every-record-goes-back-together.md) | It is our choice that a cancellation leaves no mark with validators, and the second case has no proof. |
| [U40](../bugs/U40-a-reboot-halts-the-treasury.md) | A mark of the log that validators kept would tell a reboot from a snapshot, though the wait for a log that is out of reach is sound. |
| [U19](../bugs/U19-older-builds-misread-a-thaw.md) | Released programs cannot be changed, but nothing shows that servers could not refuse them, as they refuse an old validator, so that they fail without a wrong answer. |
| [U20](../bugs/U20-a-payment-has-no-one-date.md) | The minute is our choice, and one date needs no consensus if the payer signs it in the transfer. |
| [U41](../bugs/U41-payouts-wait-for-a-write-off.md) | The held invoice follows from J21, but it is our choice that receipts are pruned and that a read gives only sums. |
| [Z170](../bugs/Z170-an-old-payment-hides-a-missing-one.md) | It is our choice that a read gives only a sum. |
| [Z1692](../bugs/Z1692-an-upgrade-refuses-old-statements.md) | The proof covers only a service that had no quorum's answer after the period, and does not show that other books hold no evidence, such as an invoice that expired since. |

The pages of [K9](../bugs/K9-frozen-accounts-fill-disks.md) and [Z71](../bugs/Z71-a-flood-from-many-addresses.md) also say that no fix is possible. They were not judged, and remain known issues.

## A second reading, on `70544a78`

Three pages answered the objections above, and F32's gained an argument. Another model, which wrote none of them, read the four pages by the same standard. It ran nothing, and the verdicts are model-labelled.

| Bug | Verdict | Why |
|---|---|---|
| [Z50](../bugs/Z50-snapshot-of-the-whole-machine.md) | Open | The three properties do exclude each other. But the first, that a cancellation is acknowledged while no other machine is in reach, is our choice. An operator who names files has declined a database, and still has the validators. A service could answer "not known yet" until a quorum holds its log's mark, and halt on a mark that is ahead of its log. That costs time, and no right answer. To call such a mark "the table" does not refute it. U36 differs, since there a record with peers would not help. |
| [Z118](../bugs/Z118-a-log-that-was-used-elsewhere.md) | Open | It rests on the same premise. Y can even tell that it holds a copy, so only a moved or restored service would wait for a mark. A mark needs no slot, so its operator could still cancel before any transfer is signed. The page does not claim its second case. |
| [U5](../bugs/U5-two-copies-sign-for-one-slot.md) | Proved for clones of a running machine. Open otherwise | Given one round of votes, reads that record nothing cannot tell a clone from a service that is alone. "Its next slot is the same" is our choice, but that is mended by letting P and Q each take the whole balance, so that they conflict on any ledger. This shows that both may sign, and not that the money must stay held (W27). It covers neither a copy with its own books, nor an image with `disk_never_goes_back`, which the expected failure plays: each starts, so claims would keep them apart. |
| [F32](../bugs/F32-cancel-and-a-late-payment-split.md) | Open | The argument from consensus shows only that payer and canceller cannot both always learn one outcome unaided. The page itself names a mend, in which the owner gives way, and a payment would still take one round. |

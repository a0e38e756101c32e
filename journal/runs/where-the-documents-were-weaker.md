# Where the documents were weaker

> 2027-01-09, `c4819b23`. **A record.**

A model listed 53 places, W34 to W86, where a document of `619b9194` weakened a promise, or two disagreed. W26 to W33 were listed earlier, after [W1 to W25](promises-as-they-stood.md#where-the-documents-weaken-or-contradict).
Another model held each against this commit's documents and the bugs' pages, and a few against the code. It ran nothing, and checked no proof itself.

| Outcome | Means |
|---|---|
| Fixed | The product or the documents changed, and now agree. |
| Open | It is one of [the known issues](../../README.md#known-issues). |
| Proved | No design avoids it, and a second model has [checked that](checking-the-proofs.md). |
| **Unresolved** | It is none of those. A guide admits it, and no more. |

Of the 61, 17 are unresolved in whole or in part.

## The earlier eight

| | What was said | What it has become |
|---|---|---|
| W26 | After a deadlock, new ids may need `--not-paid-before` for ever. | **Unresolved.** It is the price of the fix for [Z360](../bugs/Z360-an-id-paid-in-two-lanes.md). [Its argument](../decisions/ids-across-lanes.md) has not been judged as a limit's proof. The README's risks name it. |
| W27 | Devices in two regions can split the votes. | Open: [W27](../bugs/W27-two-devices-split-the-votes.md). |
| W28 | After a roster, there is no way back to `8cf3c353`. | **Unresolved.** [Z191](../bugs/Z191-no-way-back-one-release.md) lists only the store that going back costs. |
| W29 | In an upgrade from `8cf3c353`, requests for a checkpoint go unheard. | **Unresolved.** An upgrade from `619b9194` does not meet it. |
| W30 | A copy from before enrolment votes on, and so do two on two primaries. | Narrowed, since one stops once a peer shows it the other. Open: [W30a](../bugs/W30a-two-primaries.md), [W30b](../bugs/W30b-a-copy-from-before-enrolment-votes-on.md). |
| W31 | A `gap` may come though nothing was missed. | Open: [K11](../bugs/K11-a-false-gap.md). |
| W32 | A subscriber with no room for a witness relies on its lead. | Fixed: [W32](../bugs/W32-no-room-for-a-witness.md). It is told of a gap, and is still not shown the payment. |
| W33 | In a crowd, idle accounts overtake older payments. | The design's bound is corrected: [U48](../bugs/U48-the-bound-in-a-crowd.md). Open: [Z71](../bugs/Z71-a-flood-from-many-addresses.md). D162 keeps its narrower words. |

## A double spend, or a double payment

| | What was said | What it has become |
|---|---|---|
| W34 | With no anchors, old disks or a snapshot of memory spend twice. | Of 100 it takes 34 disks, and not 18: [V1b](../bugs/V1b-eighteen-old-disks.md). That is over `f`, and only the README's risks name it. Open: [V1a](../bugs/V1a-a-witness-vouches-for-an-old-disk.md), [U2](../bugs/U2-a-twin-goes-unnoticed.md). |
| W35 | Even with an anchor, two processes may vote. | Narrowed, and the anchors' page now opens with the conditions. Open: [U3](../bugs/U3-anchor-and-disk-go-back-together.md), [Z400](../bugs/Z400-a-restored-row-and-a-whole-copy.md), [W30a](../bugs/W30a-two-primaries.md), [W30b](../bugs/W30b-a-copy-from-before-enrolment-votes-on.md). |
| W36 | Enrolment has four exceptions, and two were listed. | Fixed: [Z764](../bugs/Z764-a-peers-fence-cleared-a-copy.md), [Z765](../bugs/Z765-a-lost-disk-hides-a-copy.md). All four exceptions stand. Open: [W30b](../bugs/W30b-a-copy-from-before-enrolment-votes-on.md). |
| W37 | A validator signs twice after a lost disk. | Open: [J22](../bugs/J22-second-signature.md). The status page can still accuse it. |
| W38 | Two wrong clocks lose a vote. | Narrowed among seven or more. Open: [U6](../bugs/U6-two-clocks-go-back-together.md). |
| W39 | An operator's word, or an old backup on 0.1.0, spends twice. | Fixed: [U4](../bugs/U4-a-word-about-the-disk-undid-a-takeover.md), [Z1451](../bugs/Z1451-trust-after-an-accepted-loss.md). Open, for an accepted loss: [U38](../bugs/U38-more-than-f-lost-disks.md). **Unresolved:** a false `lantern trust` or `trust_disk` is believed, as the README's risks say. 0.1.0 is unchanged. |
| W40 | After a loss, a payout or a refund is paid twice, or a cancelled one is sent. | Paying twice is fixed: [U1](../bugs/U1-resuming-after-a-loss-can-pay-twice.md), [U71](../bugs/U71-a-forgotten-refund-is-made-again.md). Open for cancellations: [Z50](../bugs/Z50-snapshot-of-the-whole-machine.md), [Z118](../bugs/Z118-a-log-that-was-used-elsewhere.md), [U7](../bugs/U7-every-record-goes-back-together.md). **Unresolved:** nobody waits for the log of an instance that a restored backup never knew. |
| W41 | Two instances sign one slot, or all records go back together. | Open: [U5](../bugs/U5-two-copies-sign-for-one-slot.md), [U7](../bugs/U7-every-record-goes-back-together.md). |
| W42 | Holders' old shares, snapshots and restores. | Open: [Z660](../bugs/Z660-a-disk-image-brings-back-a-nonce.md), [F26](../bugs/F26-an-old-folder-pays-again.md). The guide now opens with the old shares. **Unresolved:** those still sign with each other, a newcomer may learn the leaver's share, and it knows no earlier slot. |
| W43 | `f + 1` liars and a listed gateway spend anyone's money. | Fixed, in that the README says so: [U24](../bugs/U24-liars-and-a-listed-gateway.md). It is beyond the model. |

## Lost data or money

| | What was said | What it has become |
|---|---|---|
| W44 | By default, pruned receipts are lost. | Fixed: [K3](../bugs/K3-every-indexer-is-down.md). An operator must now choose, and may still decline both a vault and an archive. |
| W45 | The log is pruned while the vault is away. | Fixed: [K3](../bugs/K3-every-indexer-is-down.md), [Z1044](../bugs/Z1044-a-vault-that-hangs.md). The validator stops voting instead. |
| W46 | A send log in files loses what a snapshot took. | Open: [Z50](../bugs/Z50-snapshot-of-the-whole-machine.md), [Z118](../bugs/Z118-a-log-that-was-used-elsewhere.md). |
| W47 | Dust has no receipt. | The guide no longer says that every payment has one. `dust_below = 0` keeps them all. One harm is open: [Z1933](../bugs/Z1933-lost-dust-is-never-delivered.md). |
| W48 | The larger rival is held for ever, even for an honest owner. | Proved for an equivocator's two rivals: [U49](../bugs/U49-the-larger-rival-stays-held.md). Open for an honest one: [K4](../bugs/K4-a-restore-signs-a-rival.md), [W27](../bugs/W27-two-devices-split-the-votes.md), [U12](../bugs/U12-a-transfer-races-an-opening.md), [F32](../bugs/F32-cancel-and-a-late-payment-split.md). |
| W49 | With some signers, lost books change deposit links. | Fixed for new books: [U11](../bugs/U11-deposit-links-after-lost-books.md). Existing ones still need a backup or their log. |
| W50 | Going back gives up the store, and the guide both forbids and wants a backup. | Backups are fixed: [O18](../bugs/O18-recover-empties-a-backup.md), [Z1448](../bugs/Z1448-a-backup-after-an-interrupted-one.md). Going back to `619b9194` keeps the store. Open for earlier builds: [Z191](../bugs/Z191-no-way-back-one-release.md). |

## A wrong answer

| | What was said | What it has become |
|---|---|---|
| W51 | A read omits a withheld certificate, and the list may too. | Proved for split votes: [J21](../bugs/J21-split-vote-read.md). Open for the list, [U18](../bugs/U18-every-list-is-incomplete.md), and for the check's excuse, [U60](../bugs/U60-the-outside-check-excuses-too-much.md). |
| W52 | A second key's word confirms a payout. | The table of statuses now says so. Open, that a word is needed: [U41](../bugs/U41-payouts-wait-for-a-write-off.md). |
| W53 | A punctual payment's invoice expires, and a late one can be backdated. | Refunding it as late is fixed: [H13](../bugs/H13-goods-are-handed-over-and-refunded.md), [Z1832](../bugs/Z1832-paid-in-time-and-refunded-as-late.md). Open: [U15](../bugs/U15-blocked-payment-expires-its-invoice.md), [Z1875](../bugs/Z1875-a-liar-dates-a-payment-late.md), [U20](../bugs/U20-a-payment-has-no-one-date.md). **Unresolved:** after a stall, and with no liar, it can expire as `late` until its payer's receipt is posted. |
| W54 | A stalled read hides a frozen recipient. | Fixed for the service, [Z420](../bugs/Z420-a-gateway-hid-a-frozen-recipient.md), and where accounts cannot thaw, [F30](../bugs/F30-a-slow-gateway-hides-a-frozen.md). Where they can, the command warns that it could not check, and pays. |
| W55 | An indexer that is 15 s behind does not say so. | Fixed for statements: [U21](../bugs/U21-a-statement-lagged.md). **Unresolved** for pages and lookups. |
| W56 | `/ready` says 200 at a gateway that can pay nobody. | Open: [G2](../bugs/G2-ready-with-a-slow-clock.md). |
| W57 | A false `gap`. | Open: [K11](../bugs/K11-a-false-gap.md). |
| W58 | Old programs misread a thaw, though "clients need no change". | The rosters' page says to upgrade them. Open: [F27](../bugs/F27-the-wallet-of-8cf3c353-is-wrong.md), [U19](../bugs/U19-older-builds-misread-a-thaw.md). |

## Payments stop, or wait for an operator

| | What was said | What it has become |
|---|---|---|
| W59 | Heavy loss stops payments. | Open: [U37](../bugs/U37-heavy-loss.md). The check has that rate again. |
| W60 | With no anchors, reboots beside dark validators wait for an operator. | Proved: [U36](../bugs/U36-a-mass-reboot-beside-a-dark-validator.md). It became commoner, as the price of [V1b](../bugs/V1b-eighteen-old-disks.md), and D115 was narrowed to match. |
| W61 | With no anchors, quick power cuts stop payments. | Open: [Z200](../bugs/Z200-power-cuts-in-quick-succession.md). |
| W62 | Of `3f + 1`, a lost disk beside `f` silent stops payments. | Open: [K10](../bugs/K10-lost-disk-beside-f-silent.md). It is proved only with no anchor. |
| W63 | Catching up has no bound under attack. | Open: [L2](../bugs/L2-spoiled-turns.md), [Z10](../bugs/Z10-no-room-to-catch-up.md). [A fix failed](../decisions/taking-the-gate-out.md). |
| W64 | P5 needs spare capacity, near clocks and quick links. | Open: [Z700](../bugs/Z700-overload-halves-goodput.md), [Z701](../bugs/Z701-unconfirmed-after-overload.md), [J19](../bugs/J19-slow-drains.md), [Z72](../bugs/Z72-a-liar-fences-out-a-slow-link.md), [Z281](../bugs/Z281-all-reboot-on-a-fast-clock.md). **Unresolved:** a validator that is 2 s slow casts no vote, and `freeze` and `partition` [still fail](what-mending-619b9194-cost.md#anchors-and-outages-at-06b4fccd), on a machine that is too slow for them. |
| W65 | A mass reboot on fast clocks needs `lantern recover`, though "do nothing else". | The guide agrees with itself. Open: [Z281](../bugs/Z281-all-reboot-on-a-fast-clock.md). |
| W66 | An anchor's faults need commands. | Fixed: [Z462](../bugs/Z462-restores-look-like-a-twin.md). Open: [A6](../bugs/A6-a-dead-standby-and-an-emptied-row.md), [Z1674](../bugs/Z1674-a-switchover-stops-payments.md), [Z1446](../bugs/Z1446-a-dump-from-before-setup.md). **Unresolved:** a lost table needs `lantern anchor setup --lost`, as the price of [Q2](../bugs/Q2-two-roles-two-anchors.md). |
| W67 | A reboot halts the treasury, and so do other faults. | Open: [U40](../bugs/U40-a-reboot-halts-the-treasury.md). **Unresolved:** a table that has gone back needs an operator, and the service does not start while its HSM is down. |
| W68 | An indexer or a validator waits after faults of storage. | A damaged blob is narrowed, [A12](../bugs/A12-a-silent-peer-holds-up-a-refetch.md), and open: [Z1405](../bugs/Z1405-a-damaged-blob-takes-no-relay.md). **Unresolved:** a moved month gives 503, all shards must be up, and one hole that nobody can fill refuses every statement. A blob that no peer sends needs an operator. |
| W69 | On a network from `8cf3c353`, a validator that dropped a third rival refuses that account's openings. | **Unresolved.** The rule is still in `crates/safety/src/lanes.rs`. [Z321](../bugs/Z321-a-false-dropped-rival-blocks-a-thaw.md) is a different case. |
| W70 | The target was met by an older build, on easy terms. | The figures are corrected: [U45](../bugs/U45-the-figures-were-an-older-builds.md). Open: [Z702](../bugs/Z702-slow-reads-under-attack.md), [U47](../bugs/U47-a-hundred-on-an-ordinary-network.md). No later code has run at that size, as the README says. |

## Two pages disagreed

| | What was said | What it has become |
|---|---|---|
| W71 | The known limits "break no promise". | Fixed. They link to their bugs and proofs, and claim nothing of the rest. |
| W72 | Fourteen bugs had left the known issues. | Fixed: [Z66](../bugs/Z66-clocks-at-the-edge.md), [K3](../bugs/K3-every-indexer-is-down.md). Proved: [J21](../bugs/J21-split-vote-read.md). Open: [K10](../bugs/K10-lost-disk-beside-f-silent.md), [Z200](../bugs/Z200-power-cuts-in-quick-succession.md), [J22](../bugs/J22-second-signature.md), [G2](../bugs/G2-ready-with-a-slow-clock.md), [Z50](../bugs/Z50-snapshot-of-the-whole-machine.md), [Z118](../bugs/Z118-a-log-that-was-used-elsewhere.md). So are V1 as [V1a](../bugs/V1a-a-witness-vouches-for-an-old-disk.md), Z186 as [K4](../bugs/K4-a-restore-signs-a-rival.md), and Z192 and Z193 as [U40](../bugs/U40-a-reboot-halts-the-treasury.md). **Unresolved:** [Z169](../bugs/Z169-a-hidden-witness.md), with the log in files. |
| W73 | A wallet never signs twice, but `cancel` does, and so does taking back held money. | The guides name both. D46 and D152 were narrowed for `cancel`, whose race is open: [F32](../bugs/F32-cancel-and-a-late-payment-split.md). **Unresolved:** neither allows for the refund. |
| W74 | The shop's guide failed on a real network. | Fixed: [U53](../bugs/U53-the-shops-guide-failed.md). |
| W75 | On a full disk a validator stops, or else waits. | Fixed: [O9](../bugs/O9-a-full-file-system-ends-the.md). It waits. |
| W76 | One can go back a release, or cannot. | The guide says how far. Open: [Z191](../bugs/Z191-no-way-back-one-release.md). |
| W77 | To cast doubt on a sum costs that sum, or nothing. | Fixed. Both say that a sender pays, and a lying validator does not. Open: [U18](../bugs/U18-every-list-is-incomplete.md). |
| W78 | Devices choose the same gateway, or a near one. | Fixed. Both say that they agree only in one region. Open: [W27](../bugs/W27-two-devices-split-the-votes.md). |
| W79 | One honest gateway shows every payment, unless it is full. | Fixed: [W32](../bugs/W32-no-room-for-a-witness.md). Every guide names that case. |
| W80 | A batch's row gets what it would alone, or `unavailable`. | The guide names the exception. **Unresolved:** D145 does not allow it. Such a row is not taken, and may be repeated. |
| W81 | The statement adds up to the balance, or to more. | Fixed. Both guides add what closed lanes hold. |
| W82 | Python's example said "not paid" after `Unsure`. | Fixed: [Y7](../bugs/Y7-the-guide-said-not-paid.md). |
| W83 | A reboot halts refunds, or needs nothing. | Fixed. Both say that it halts them only with the log in files. |
| W84 | Receipts last for different times. | Fixed: [U52](../bugs/U52-untrue-documents.md). |
| W85 | The image kept the witness on a disk. | Fixed. The image is gone, and on a real network only a witness in memory vouches: [V1a](../bugs/V1a-a-witness-vouches-for-an-old-disk.md). |
| W86 | Five things were offered, and untried. | The image is withdrawn, with its half of D80: [J20](../bugs/J20-image-never-built.md). **Unresolved:** a ClickHouse server, Amazon's S3, a real HSM, and an indexer of 100 validators are still untried. |

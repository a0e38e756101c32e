# The bugs of `8fbde3f`

> 2027-01-02, `8fbde3f`. **Kept up to date.**

Outside testing of `8fbde3f` found these, but for those whose id begins with Z, which turned up while we mended the others. Each page says how the bug showed, what caused it,
how it was fixed, what that cost, and which test shows it. Those that are not wholly fixed are also under [Known issues](../../docs/known-issues.md).

Rank 1 loses money or data, lets an outsider stop the network or a gateway, or is severe and cheap to mend. Rank 2 is the other wrong answers, hangs and holes. Rank 3 is the rest.

| Id | Rank | What happened | Status |
|---|---|---|---|
| [V1](V1-old-disk.md) | 1 | An old disk that nobody declared votes again | Fixed with anchors |
| [V2](V2-slow-clock.md) | 1 | A recovery on a slow clock lets money be spent twice | Fixed |
| [N3](N3-fast-clock-remedy.md) | 1 | The runbook's remedy for a fast clock lets money be spent twice | Fixed |
| [V3](V3-watermark.md) | 1 | After a power cut, damage drops synced votes in silence | Fixed |
| [N7](N7-init-empties-a-store.md) | 1 | After one failed read, `init` empties a good store | Fixed |
| [N6](N6-not-a-store.md) | 1 | A validator deletes other programs' files, and `recover` succeeds where there is no store | Fixed |
| [V6](V6-fast-clock.md) | 1 | A clock that was once fast stops votes or checkpoints until that time comes | Fixed |
| [V8](V8-lost-feed.md) | 1 | A restart waits on a peer's lost feed for as long as payments flow | Fixed |
| [N9](N9-log-line.md) | 1 | A log line that cannot be written aborts the process | Fixed |
| [N10](N10-hidden-setting.md) | 1 | `genesis verify` passes a hidden setting that cripples the network | Fixed |
| [V7](V7-damaged-blob.md) | 2 | A damaged blob makes a validator delete its intact log | Fixed |
| [N8](N8-shown-as-voting.md) | 2 | A validator with a hung or spent disk is shown as voting | Fixed |
| [V9](V9-late-rival.md) | 2 | A late rival hides from a read a payment that every validator has locked | Fixed |
| [V11](V11-empty-genesis-account.md) | 2 | An empty genesis account closes at a checkpoint | Fixed |
| [V10](V10-liars-fence.md) | 3 | A liar's fence refuses batches that are within both bounds | Fixed |
| [J1](J1-committee-size.md) | 3 | In a large committee, one reply can exceed a frame | Fixed |
| [J2](J2-start-limit.md) | 3 | Ten starts in ten minutes leave a node down for good | Fixed |
| [V4](V4-lopsided-logs.md) | 1 | One wallet halts the network by filling only some logs | Fixed |
| [N2](N2-sockets-pile-up.md) | 1 | A stranger with no money kills a validator with sockets | Fixed |
| [V5](V5-overtaken-download.md) | 1 | A laggard downloads a deleted checkpoint for ever | Fixed |
| [K8](K8-full-validator-waits.md) | 1 | One full validator stops every payment for four turns | Fixed |
| [L2](L2-spoiled-turns.md) | 2 | Byzantine validators spoil every checkpoint, until disks fill and nobody votes | Partly fixed |
| [L3](L3-attackers-take-the-processor.md) | 2 | Attackers take two thirds of a validator, and the backlog grows without bound | Fixed |
| [L4](L4-indebted-by-liars.md) | 2 | Liars cut an honest validator off with its own debts | Fixed |
| [R1](R1-starved-laggard.md) | 2 | A laggard takes its peers for silent, and stays behind for minutes | Fixed |
| [X4](X4-dripped-checkpoint.md) | 2 | A liar drips a checkpoint, and keeps a validator from voting for hours | Fixed |
| [X5](X5-lying-backup.md) | 2 | A lying backup wastes an honest proposer's turn | Fixed |
| [L5](L5-sitting-on-fetches.md) | 2 | A liar holds each fetch for 10 s | Fixed |
| [J3](J3-abandoning-delays-reads.md) | 2 | Abandoning transfers faster than they are finished delays reads without bound | Partly fixed |
| [J4](J4-cramped-seeds.md) | 2 | With tiny budgets, or links only through relays, some seeds never settle | Partly fixed |
| [L6](L6-run-logged-by-its-square.md) | 3 | A run that is delivered one receipt at a time is logged by its square | Fixed |
| [K9](K9-frozen-accounts-fill-disks.md) | 3 | Frozen accounts fill the disks, and nobody votes again | Open |
| [J5](J5-default-budget.md) | 3 | Liars' own wasted turns outlast the default disk budget | Fixed |
| [J6](J6-tiny-tls-records.md) | 3 | Peers' TLS work is charged to nobody | Fixed |
| [K12](K12-burst-over-budget.md) | 3 | A store went 31% over its budget | Fixed |
| [G5](G5-memory-over-http2.md) | 1 | One anonymous address exhausted a gateway's memory over HTTP/2 | Fixed |
| [G6](G6-forged-transfers-piled-up.md) | 1 | Forged transfers piled up without limit | Fixed |
| [G7](G7-a-frame-decoded-to-gigabytes.md) | 1 | One frame from each liar decoded to gigabytes | Fixed |
| [G8](G8-asking-for-a-padded-receipt.md) | 1 | Asking for a padded receipt took gigabytes | Fixed |
| [G9](G9-a-hostile-first-gateway.md) | 1 | A wallet's hostile first gateway blocked its payment at every honest one | Fixed |
| [G1](G1-feed-missed-a-payment.md) | 1 | The feed could miss a payment, and report no gap | Fixed |
| [G10](G10-a-sibling-that-confirms-nothing.md) | 1 | A sibling that could confirm nothing stopped its share of all wallets | Fixed |
| [R2](R2-threads-outgrew-the-memory.md) | 2 | With 100 validators and no attack, a gateway's threads took it past 2 GB | Fixed |
| [G3](G3-overloaded-after-voting.md) | 2 | 429, "did not take the request", for a transfer that went out for votes | Fixed |
| [G2](G2-ready-with-a-slow-clock.md) | 2 | `/ready` said 200 at a gateway that could pay nobody | Partly fixed, and no fix is possible for the rest |
| [K11](K11-a-false-gap.md) | 2 | The feed reported a gap to a subscriber that had missed nothing | Partly fixed |
| [G4](G4-evicted-behind-a-proxy.md) | 2 | Behind a proxy, one address evicted the holders of tokens | Partly fixed |
| [G11](G11-padded-batches-stopped-a-feed.md) | 2 | A payer stopped a shop's feed with padded batches | Fixed |
| [J7](J7-past-the-http2-cap.md) | 2 | Past its cap on HTTP/2 connections, a gateway answered almost nobody | Fixed |
| [J8](J8-questions-about-a-frozen-account.md) | 2 | Questions about one frozen account made everyone's fail | Fixed |
| [J9](J9-a-slow-read-released-with-quick-ones.md) | 2 | A liar had a slow read released with the quick ones, and all of them failed | Fixed |
| [G12](G12-rivals-stopped-lookups.md) | 2 | One client with no money kept everyone from fetching receipts | Fixed |
| [J10](J10-errors-quoted-the-body.md) | 3 | A parse error quoted the body, and checking a receipt was charged to nobody | Fixed |
| [J11](J11-closing-withdrew-nothing.md) | 3 | Closing a stream withdrew nothing, and a sibling's refusal could be applied to a rival | Fixed |
| [K13](K13-no-bytes-for-withdrawing.md) | 3 | The protocol's page had no bytes for withdrawing | Fixed |
| [C2](C2-a-link-is-paid-twice.md) | 1 | A restored wallet pays an invoice twice | Fixed |
| [C4](C4-an-old-folder-pays-again.md) | 1 | An old folder pays an id twice | Fixed |
| [C3](C3-last-months-rows.md) | 1 | `--paid-before` reports rows as paid that never were | Fixed |
| [C5](C5-cancel-does-not-cancel.md) | 1 | Cancel in the browser wallet does not cancel | Fixed |
| [C1](C1-prune-drops-the-only-receipt.md) | 1 | `prune` deletes the only copy of a receipt | Fixed |
| [C6](C6-the-amount-changes.md) | 1 | A shop changes the amount under the payer's finger | Fixed |
| [C7](C7-nothing-was-paid.md) | 1 | TypeScript says "Nothing was paid" of a payment that was | Fixed |
| [C11](C11-silent-gateways.md) | 1 | Two silent gateways stop an account for ever | Fixed |
| [C12](C12-a-stranger-stops-a-wallet.md) | 1 | Any stranger can stop a chosen wallet from paying | Fixed |
| [C13](C13-shown-once.md) | 1 | A restored wallet is wedged by a transfer that is shown once | Fixed |
| [C9](C9-a-delivery-on-one-word.md) | 2 | One lying gateway makes `deliver` succeed | Fixed |
| [C8](C8-settled-but-called-pending.md) | 2 | A settled payment is called pending, or failed | Fixed |
| [C10](C10-unwritten-output.md) | 2 | A result that could not be written exits with 0 | Fixed |
| [C14](C14-empty-frames.md) | 2 | Empty frames hang a payout past its timeout | Fixed |
| [C15](C15-a-hostile-cursor.md) | 2 | One hostile cursor ends a feed at every honest gateway | Fixed |
| [C16](C16-a-padded-receipt.md) | 2 | A padded receipt makes every TypeScript payment throw | Fixed |
| [C17](C17-frozen-or-spinning.md) | 2 | The TypeScript SDK can be frozen, or spin | Fixed |
| [C18](C18-long-certificates.md) | 2 | A gateway exhausts a payout's memory | Fixed |
| [C19](C19-another-keys-outbox.md) | 2 | A new key inherits the old key's outbox | Fixed |
| [K4](K4-a-restore-signs-a-rival.md) | 3 | A wallet that lost its folder, and a hostile gateway, freeze an honest account | A limit in part; the rest is open |
| [J13](J13-links-read-differently.md) | 3 | Rust and TypeScript read some links differently | Fixed |
| [M1](M1-lost-send-log-on-sqlite.md) | 1 | On SQLite, a lost or renamed send log goes unnoticed | Fixed |
| [M2](M2-restores-that-wait-for-nobody.md) | 1 | Two kinds of PostgreSQL restore wait for nobody | Fixed |
| [M4](M4-restore-forgets-what-was-acknowledged.md) | 1 | A restore refunds twice, revives a cancelled invoice, and undoes a halt | Fixed |
| [M5](M5-feed-skips-forgotten-payments.md) | 1 | After a failover the feed skips the deposits that the database forgot | Fixed |
| [M3](M3-approval-ordered-by-the-clock.md) | 1 | A clock that is ahead lets a payout be paid twice | Fixed |
| [M6](M6-invoices-expire-after-an-outage.md) | 1 | After an outage, invoices that were paid in time expire | Fixed |
| [M8](M8-daily-limit-and-a-fast-clock.md) | 1 | A clock that was once ahead switches the daily limit off | Fixed |
| [M7](M7-database-vanishes.md) | 1 | If PostgreSQL's machine dies in a write, the service never writes again | Fixed |
| [K5](K5-forgotten-invoices.md) | 2 | A restored database forgets invoices that it acknowledged | Fixed |
| [K6](K6-answers-before-catching-up.md) | 2 | After a restore it calls confirmed payouts unsigned, and paid invoices open | Fixed |
| [M9](M9-backdated-unit.md) | 2 | One backdated unit turns a refunded invoice into paid in time | Fixed |
| [M11](M11-numbers-given-out-again.md) | 2 | After a restore, `?after=` hides new events | Fixed |
| [M10](M10-undelivered-receipt.md) | 2 | A receipt that validators lack is never delivered, and falsifies the books | Fixed |
| [M13](M13-keyless-balance.md) | 2 | A service with no key overstates its balance | Fixed |
| [M12](M12-leader-with-a-failing-log.md) | 2 | A leader whose send log fails keeps the lead | Fixed |
| [S2](S2-slow-indexer.md) | 2 | Restored books never learn from a slow indexer | Fixed |
| [S3](S3-dead-leader-with-a-fast-clock.md) | 2 | A dead leader whose clock was ahead keeps the lead | Fixed |
| [S4](S4-webhooks-put-off.md) | 2 | Webhooks that failed under a fast clock wait for that date | Fixed |
| [M14](M14-unsynced-settings.md) | 2 | `init` and `key` sync nothing | Fixed |
| [J12](J12-long-receipts.md) | 3 | The merchant service refuses a valid receipt of over 2 MiB | Fixed |
| [J14](J14-deposit-links-without-a-backup.md) | 3 | With no backup, deposit links cannot be made again | Fixed |
| [I1](I1-one-batch-stops-copying.md) | 1 | One batch makes every indexer impossible to copy | Fixed |
| [I6](I6-complete-but-not-synced.md) | 1 | SQLite calls complete what it never synced | Fixed |
| [I4](I4-lost-receipts-called-complete.md) | 1 | Lost receipts are called complete, and are never fetched again | Fixed |
| [I5](I5-one-damaged-entry-stops-repair.md) | 1 | One damaged entry at a peer stops all repair from it | Fixed |
| [I2](I2-searches-fill-the-disk.md) | 1 | Searches fill a SQLite indexer's disk | Fixed |
| [I7](I7-settings-erase-an-archive.md) | 1 | One start with the packaged settings erases an archive | Fixed |
| [I3](I3-wiped-shard-after-a-move.md) | 2 | After a move to a cold shard, a wiped shard is not mended | Fixed |
| [K3](K3-every-indexer-is-down.md) | 2 | If every indexer is down while validators prune, receipts are lost | Fixed |
| [J15](J15-clickhouse-that-cannot-sync.md) | 2 | A ClickHouse that cannot sync is accepted | Fixed |
| [I9](I9-answers-before-catching-up.md) | 2 | An old or empty indexer answers as if it had caught up | Fixed |
| [I8](I8-late-insert-stores-twice.md) | 2 | A late insert, or a second indexer, stores a payment twice | Fixed |
| [I12](I12-complete-on-an-undecided-read.md) | 2 | A lying indexer hides a payment, and `history` says complete | Fixed |
| [I11](I11-cursor-after-a-clock-error.md) | 2 | After a clock error and a restore, a cursor misses payments | Fixed |
| [I10](I10-statement-breaks-off.md) | 2 | Behind a default nginx, a statement that breaks off looks whole | Fixed |
| [I13](I13-a-checkpoint-nobody-holds.md) | 2 | One liar stops `lantern audit`, and an indexer's repair | Fixed |
| [I14](I14-no-alert-when-cut-off.md) | 3 | No alert fires while an indexer is cut off | Fixed |
| [I15](I15-export-dropped-and-status-aborts.md) | 3 | An export is dropped if the archive recovers, and `status` aborts without certificates | Fixed |
| [J16](J16-simulator-missed-the-faults.md) | 2 | The simulator left out the faults behind the worst bugs | Fixed |
| [J17](J17-too-many-in-doubt.md) | 2 | The lab cannot check ledgers when thousands of transfers are in doubt | Fixed |
| [J18](J18-three-faults-of-the-tests.md) | 3 | A shared cache, a wrong count, and a test that could miss its bug | Fixed |
| [J19](J19-slow-drains.md) | 3 | A backlog sometimes drains more slowly than its scenario allows | Open |
| [J20](J20-image-never-built.md) | 3 | The container image has never been built | Withdrawn |
| [J21](J21-split-vote-read.md) | 3 | A read does not count an equivocator's withheld certificate when the votes are split | No fix is possible |
| [J22](J22-second-signature.md) | 3 | After a lost disk, a validator may sign a second transfer where its first vote can never count | A limit, by a proof of 2027-01-10 |
| [K10](K10-lost-disk-beside-f-silent.md) | 3 | A lost disk beside `f` silent validators stops the network | A limit, by a proof of 2027-01-10 |
| [Z1](Z1-checking-a-scenario-took-ports.md) |  | Merely checking a scenario needed hundreds of free ports in a row | Fixed |
| [Z2](Z2-an-archive-stays-behind.md) |  | An archive that waited in vain for its receipts stayed behind | Fixed |
| [Z3](Z3-a-liar-keeps-an-archive-waiting.md) |  | A liar could keep an archive behind for ten minutes, and payments with it | Fixed |
| [Z4](Z4-an-export-with-no-room.md) |  | An archive wrote its peers' logs to a disk that had no room | Fixed |
| [Z5](Z5-a-control-with-nothing-to-spoil.md) |  | The outside check failed a short run in which no promise was broken | Fixed |
| [Z6](Z6-a-third-rival-after-a-reboot.md) |  | A validator in doubt dropped a third rival in silence | Fixed |
| [Z7](Z7-a-base-older-than-its-log.md) |  | A copy of a running store could recover without a confirmed payment | Fixed |
| [Z8](Z8-a-feed-in-doubt.md) |  | The feed of an old disk in doubt passed for the one that it had lost | Fixed |
| [Z9](Z9-back-from-the-wrong-disk.md) |  | A copy's feed passed for the whole disk's, once that was put back | Fixed |
| [Z10](Z10-no-room-to-catch-up.md) |  | Deliveries leave full validators no room to catch up, and the network halts for good | Partly fixed |
| [Z11](Z11-replay-by-the-square.md) |  | A short log could take a restart hundreds of times as long to replay | Fixed |
| [Z12](Z12-leeway-beyond-the-budget.md) |  | A validator votes beyond its disk budget, by up to another budget | Fixed |
| [Z13](Z13-newcomers-behind-a-flood.md) |  | One stranger kept newcomers out of a validator that was short of processor time | Fixed |
| [Z14](Z14-late-among-a-hundred.md) |  | A committee of 100 that was short of processor time made itself busier | Fixed |
| [Z15](Z15-finishing-stops-in-a-backlog.md) |  | One stranger stops all finishing, by leaving other locks at each validator | Fixed |
| [Z16](Z16-replaying-a-batch-in-parts.md) |  | A batch that was certified in parts is replayed by its square | Fixed |
| [Z17](Z17-shared-entries-when-short-of-room.md) |  | An answer whose entries share a batch overruns the room, and holds up the rules | Fixed |
| [Z18](Z18-a-killed-localnet-loses-its-genesis.md) |  | A localnet that is killed as it resumes loses its genesis | Fixed |
| [Z21](Z21-late-receipts-not-listed.md) |  | An indexer never got the receipts that an archive fetched late | Fixed |
| [Z30](Z30-a-shared-answer-was-copied.md) |  | One answer about a frozen account was copied for all who waited | Fixed |
| [Z31](Z31-a-wallet-that-rests.md) |  | A wallet that rested between its tries stayed at a sick sibling | Fixed |
| [Z32](Z32-a-busy-gateway-lost-its-links.md) |  | A gateway under many attacks lost its links, again and again | Fixed |
| [Z33](Z33-a-reboot-was-a-gap.md) |  | A reboot of a quorum was reported as a gap | Fixed |
| [Z34](Z34-a-cursor-skipped-its-backlog.md) |  | Just after a reboot, a subscriber's backlog could be skipped in silence | Fixed |
| [Z35](Z35-receipts-crowded-out-pages.md) |  | Requests for receipts could have a feed's pages dropped | Fixed |
| [Z36](Z36-a-cursor-delayed-new-payments.md) |  | One invented cursor delayed everyone's new payments | Fixed |
| [Z37](Z37-a-second-restore-hid-a-payment.md) |  | A second restore could hide a payment from a subscriber | Fixed |
| [Z40](Z40-a-paused-payout-pays-again.md) |  | A payout that was paused pays rows again | Fixed |
| [Z41](Z41-a-list-in-another-order.md) |  | The Rust SDK pays an id twice if a list has another order | Fixed |
| [Z42](Z42-a-pending-row-pays-again.md) |  | An old folder sends a pending row that another copy has paid | Fixed |
| [Z43](Z43-a-call-outlasts-its-timeout.md) |  | A wallet's call can outlast its timeout | Fixed |
| [Z44](Z44-tests-lose-their-ports.md) |  | Tests lost their ports while a server was down | Fixed |
| [Z45](Z45-depth-is-bought-twice.md) |  | A paused wallet buys depth that another copy has bought | Fixed |
| [Z46](Z46-nothing-signed-after-signing.md) |  | A payout that stops midway says that nothing was signed | Fixed |
| [Z47](Z47-an-indexers-cursor-skips.md) |  | An indexer's cursor that skips leaves a wallet unsure for good | Fixed |
| [Z4760](Z4760-wallets-stay-with-a-starved-gateway.md) | 2 | Payments waited many seconds at a starved gateway, beside others that had room | Fixed |
| [Z48](Z48-a-stored-cursor-hides-a-payment.md) |  | A liar's cursor that was stored hides a payment | Fixed |
| [Z49](Z49-finish-fails-while-pending.md) |  | `lantern finish` reports a failure while a payment is pending | Fixed |
| [Z50](Z50-snapshot-of-the-whole-machine.md) |  | A snapshot that takes the database and the send log back together goes unnoticed | Partly fixed |
| [Z51](Z51-a-beaten-signature-outranks-a-cancellation.md) |  | After a restore, a signature that lost its slot outranks a cancellation | Fixed |
| [Z52](Z52-a-refund-before-its-invoice.md) |  | A refund that comes back before its invoice is not counted | Fixed |
| [Z53](Z53-a-payout-whose-slot-was-taken.md) |  | A restore drops a payout whose slot was taken | Fixed |
| [Z54](Z54-shown-before-it-is-logged.md) |  | A write can be shown although its entry was never logged | Fixed |
| [Z55](Z55-a-cancellation-after-receipts-out-of-order.md) |  | A restore undoes a cancellation that came between two receipts | Fixed |
| [Z56](Z56-signing-said-while-learning.md) |  | The treasury is said to be whole while it is still learning | Fixed |
| [Z57](Z57-paid-in-another-slot.md) |  | A payout that a forgotten run paid in another slot is paid again | Fixed |
| [Z58](Z58-a-fourth-gateway-is-not-heard.md) |  | Three gateways can hide a payment from a busy shop, beside an honest fourth | Fixed |
| [Z60](Z60-a-statement-holds-up-a-repair.md) |  | A statement that nobody reads holds up a repair | Fixed |
| [Z61](Z61-damage-that-is-not-yet-found.md) |  | Until damage is found, answers repeat it or leave transfers out | Fixed |
| [Z62](Z62-a-negative-number-stops-the-scrub.md) |  | One negative number stops a SQLite indexer's checks | Fixed |
| [Z63](Z63-a-backup-stalls-an-indexer.md) |  | A backup stalls a SQLite indexer | Fixed |
| [Z64](Z64-healthy-before-it-knows.md) |  | The merchant service says that it is healthy before it knows | Fixed |
| [Z65](Z65-a-mutation-under-way.md) |  | A slow mutation on ClickHouse hides transfers from a statement | Fixed |
| [Z66](Z66-clocks-at-the-edge.md) |  | A validator whose clock is almost Δ slow does not come back from a reboot | Fixed with anchors; a stated limit without |
| [Z70](Z70-full-witness-disk.md) |  | A validator that has no room for its witness does not say that the disk is full | Fixed |
| [Z71](Z71-a-flood-from-many-addresses.md) |  | A flood from very many addresses starves honest payments | Open |
| [Z72](Z72-a-liar-fences-out-a-slow-link.md) |  | One liar can stop the payments of a gateway whose links take over five seconds | Open |
| [Z73](Z73-an-indexer-follows-a-copy.md) |  | An indexer took a copy's feed for the whole disk's | Fixed |
| [Z74](Z74-late-receipts-slow-a-gateway.md) |  | A liar and a sender could make a gateway hold back everyone's batches | Fixed |
| [Z80](Z80-judge-and-rival-runs.md) |  | The outside check reports invented money when one of two rival runs settles | Fixed |
| [Z81](Z81-judge-and-a-wallet-that-asks.md) |  | The outside check no longer knows when a restored wallet asks | Fixed |
| [Z82](Z82-a-late-receipt-is-given-up.md) |  | A wallet gives up on a receipt that was only late | Fixed |
| [Z83](Z83-a-killed-mutation.md) |  | A mutation that is killed on ClickHouse hides transfers from a statement | Fixed |
| [Z84](Z84-a-late-read-ends-the-alarm.md) |  | One instance's late read makes another say that it is healthy | Fixed |
| [Z85](Z85-slow-wallets-on-a-starved-machine.md) |  | Wallet commands were late on an overloaded machine, and made more reads than they needed | Fixed |
| [Z86](Z86-an-older-mutation-masks.md) |  | An older mutation on ClickHouse masks one that is killed | Fixed |
| [Z87](Z87-a-new-shard-is-called-damage.md) |  | Adding a ClickHouse shard is taken for damage | Fixed |
| [Z88](Z88-a-repair-waits-for-ever.md) |  | A repair on ClickHouse waits for ever if its own deletion is killed | Fixed |
| [Z89](Z89-a-full-validator-is-not-counted.md) |  | An indexer refuses statements while validators are full | Fixed |
| [Z90](Z90-complete-until-the-round-ends.md) |  | With no searches, an indexer says `complete` of a lost part until its scrub comes round | Fixed |
| [Z91](Z91-waiting-for-good.md) |  | After an outage and a repair, an indexer is never ready again | Fixed |
| [Z92](Z92-a-repair-covered-a-later-loss.md) |  | A repair covered up a loss that came after its survey | Fixed |
| [Z100](Z100-a-stale-merchant-witness.md) |  | A stale witness vouches for a merchant's old disk | Fixed |
| [Z101](Z101-a-pause-inside-a-write.md) |  | An instance that is paused inside a write commits it unchecked | Fixed |
| [Z102](Z102-the-survivor-needs-the-operator.md) |  | With one instance down, a restart or a pause of the other stops payouts | Fixed |
| [Z103](Z103-denying-what-may-be-forgotten.md) |  | After noticing an old disk, the service denies what it forgot | Fixed |
| [Z104](Z104-no-gateway-no-check-in.md) |  | An instance that reaches no gateway holds up the one that does | Fixed |
| [Z105](Z105-another-halt-hides-a-loss.md) |  | Another reason to halt hides a possible loss | Fixed |
| [Z106](Z106-a-repeat-revives-a-payout.md) |  | A repeated request shows a cancelled payout as pending | Fixed |
| [Z107](Z107-an-absence-across-a-pause.md) |  | An absence that is called across a pause spares a wait that is needed | Fixed |
| [Z108](Z108-a-wrong-clock-hides-a-loss.md) |  | A clock that is behind hides a loss | Fixed |
| [Z109](Z109-a-deleted-file-is-no-loss.md) |  | What only a deleted file of the send log held is denied | Fixed |
| [Z110](Z110-a-links-metadata-goes-back.md) |  | A restore with two instances takes a deposit link's metadata back | Fixed |
| [Z111](Z111-two-reboots-halt.md) |  | Rebooting both instances halts the treasury, although PostgreSQL ran on | Fixed |
| [Z112](Z112-a-dump-from-before-the-upgrade.md) |  | After a dump from before the upgrade is restored, the service cannot start | Fixed |
| [Z113](Z113-doubt-with-nothing-lost.md) |  | A service whose tail has brought back everything still says that it does not know | Fixed |
| [Z114](Z114-a-witness-in-a-full-folder.md) |  | A merchant's witness that could not be written vouches for an old disk | Fixed |
| [Z115](Z115-a-rehearsal-reaches-production.md) |  | A payout that was asked of a copy of the service is paid by the original | Fixed |
| [Z116](Z116-a-cancelled-sweep-is-sent.md) |  | An automatic sweep that was cancelled is sent after a restore | Fixed |
| [Z117](Z117-an-opening-balance-counted-twice.md) |  | A new shop's balance counts its opening balance twice | Fixed |
| [Z118](Z118-a-log-that-was-used-elsewhere.md) |  | A service that moved, and comes back to its old machine without its data, denies what it did on the new one | Fixed, but for a limit |
| [Z119](Z119-an-old-disk-forgets-an-instance.md) |  | An old disk forgets a second instance, and denies its invoices | Fixed |
| [Z120](Z120-finish-hides-a-beaten-payment.md) |  | `finish` succeeds, and never says that a payment was beaten | Fixed |
| [Z121](Z121-a-payment-is-listed-twice.md) |  | The browser wallet lists one payment twice | Fixed |
| [Z122](Z122-a-full-store-fails-a-paid-payment.md) |  | TypeScript reports a failure for a payment that it has a receipt for | Fixed |
| [Z123](Z123-a-word-covers-a-later-payment.md) |  | The user's word covers a payment that is made while the command waits | Fixed |
| [Z124](Z124-a-read-outlives-a-prompt.md) |  | A command signs on a read from before its passphrase prompt, and can freeze the account | Fixed |
| [Z125](Z125-a-full-store-spins.md) |  | A TypeScript wallet whose store is full sends one transfer again and again | Fixed |
| [Z126](Z126-a-history-newer-than-the-read.md) |  | A payment fails with "UNIQUE constraint failed" if the history is newer than its read | Fixed |
| [Z127](Z127-a-stranger-stops-a-wallet-again.md) |  | The flood of C12 stops a wallet again | Fixed |
| [Z145](Z145-a-new-opening-balance-expires-an-invoice.md) |  | Changing the opening balance expires an invoice that was paid in time | Fixed |
| [Z146](Z146-a-later-record-escapes-a-loss.md) |  | A record that comes back after a loss is not in doubt, if the clock was behind | Fixed |
| [Z147](Z147-an-altered-copy-of-a-month.md) |  | A month that is replaced by an altered copy on ClickHouse misleads searches until the scrub comes | Fixed |
| [Z148](Z148-a-witness-that-cannot-be-deleted.md) |  | A merchant runs without a witness that it can neither write nor delete | Fixed |
| [Z149](Z149-an-old-disk-brings-back-an-absence.md) |  | An old disk brings back an absence that has ended | Fixed |
| [Z150](Z150-no-download-to-interrupt.md) |  | The outside check sometimes had no download to interrupt | Fixed |
| [Z155](Z155-a-survey-sampled-the-keys.md) |  | On a large ClickHouse history, a survey overlooks a few lost keys | Fixed |
| [Z156](Z156-a-faithful-move-taken-for-damage.md) |  | On ClickHouse, a faithful move is taken for damage, and a merge holds up every search | Fixed |
| [Z157](Z157-a-lookalike-table.md) |  | A ClickHouse table that is swapped for a lookalike misleads searches | Fixed |
| [Z158](Z158-unseen-changes-on-an-old-clickhouse.md) |  | On ClickHouse 18.16, a cleared column or a lookalike table misleads searches until the scrub comes | Fixed |
| [Z159](Z159-a-stray-insert-hides-a-loss.md) |  | On ClickHouse, a stray insert hides a lost part until the scrub comes | Fixed |
| [Z160](Z160-an-archive-stops-looking.md) |  | An archive stops looking for receipts that a peer still has | Fixed |
| [Z161](Z161-three-lost-answers.md) |  | An archive gave up on a peer after three lost answers | Fixed |
| [Z162](Z162-a-damaged-list.md) |  | Damage to an archive's list ends its search | Fixed |
| [Z163](Z163-an-old-search-ends-a-new-one.md) |  | The end of an archive's old search could end its new one | Fixed |
| [Z165](Z165-a-forgotten-transfer-is-no-loss.md) |  | The service halts for a transfer that no log remembers, and still denies what it forgot | Fixed |
| [Z166](Z166-an-old-disk-forgets-a-return.md) |  | An old disk forgets that its instance has come back from an absence | Fixed |
| [Z167](Z167-two-more-ways-to-revive-a-payout.md) |  | Resolving, or a look that had to wait, shows a cancelled payout as pending | Fixed |
| [Z168](Z168-a-restore-forgets-what-was-counted-twice.md) |  | A restore forgets what was counted twice, and expires an invoice that was paid in time | Fixed |
| [Z169](Z169-a-hidden-witness.md) |  | A witness that was hidden for one run vouches for an old disk | Fixed |
| [Z170](Z170-an-old-payment-hides-a-missing-one.md) |  | A payment from before the shop opened can hide a missing one | Fixed |
| [Z171](Z171-a-write-off-is-no-loss.md) |  | After writing off a transfer that no log remembers, the service denies what it forgot | Fixed |
| [Z173](Z173-a-copys-feed-between-doubters.md) |  | A copy's feed passed for the whole disk's, between two validators in doubt | Fixed |
| [Z174](Z174-the-last-to-report.md) |  | After a reboot of all, two old disks spent twice with every honest voter in reach | Fixed |
| [Z175](Z175-a-fence-that-fell-too-far.md) |  | The fix for Z66 let a fence fall below a forgotten vote | Fixed |
| [Z176](Z176-a-voter-whose-clock-is-behind.md) |  | Two old disks did not wait for a voter whose clock was a little behind | Fixed |
| [Z179](Z179-a-stalled-link-counts-as-open.md) |  | A link that loses large packets, or is very slow, keeps a validator behind | Fixed |
| [Z180](Z180-copies-make-a-disk-seem-full.md) |  | A liar's copies of one entry make a disk seem fuller than it is | Fixed |
| [Z181](Z181-a-certificate-brings-its-batch.md) |  | A certificate or a receipt overruns the room by a whole batch | Fixed |
| [Z182](Z182-requests-that-never-arrive.md) |  | A link that loses large requests keeps a validator behind | Fixed |
| [Z183](Z183-requests-that-trickle.md) |  | A link that is very slow only towards the peer keeps a validator behind | Fixed |
| [Z185](Z185-a-loss-from-a-strangers-place.md) |  | A loss was recorded from a stranger's place, and the cursor skipped a payment | Fixed |
| [Z186](Z186-a-lock-that-one-validator-holds.md) |  | A restored wallet missed a lock that one validator held, and froze its account | Fixed, but for a stated limit |
| [Z191](Z191-no-way-back-one-release.md) |  | A validator cannot go back one release with its store | Open |
| [Z192](Z192-a-reboot-halts-the-treasury.md) |  | After a reboot, the merchant service sends nothing until its operator resumes it | Fixed |
| [Z193](Z193-an-instance-that-returns-alone.md) |  | A merchant instance that returns alone does not take over | Fixed |
| [Z194](Z194-every-gateway-hides-a-payment.md) |  | If every gateway hides a payment from a busy shop, its invoice expires | Fixed |
| [Z200](Z200-power-cuts-in-quick-succession.md) |  | Power cuts in quick succession leave no time to pay | Traced, and open |
| [Z201](Z201-each-install-begins-the-doubt-again.md) |  | With checkpoints every few seconds, a rebooted validator may never vote | Fixed |
| [Z205](Z205-a-link-that-closes-at-long-requests.md) |  | A link that is closed at each longer request keeps a validator behind | Fixed |
| [Z217](Z217-tests-that-look-too-soon.md) |  | Tests of the demo and of the browser wallet looked too soon | Fixed |
| [Z222](Z222-tests-that-failed-now-and-then.md) |  | Some tests' set-ups could fail now and then | Fixed |
| [Z223](Z223-a-test-that-needed-a-fast-disk.md) |  | The test of an overtaken download needed a fast disk | Fixed |
| [Z224](Z224-a-test-that-failed-on-the-hour.md) |  | A test failed if it ran across the full hour | Fixed |
| [Z240](Z240-the-explorer-looks-only-once.md) |  | The explorer said that a paid order had no payments, and never looked again | Fixed |
| [Z241](Z241-a-port-that-browsers-refuse.md) |  | A test network could take a port that browsers refuse | Fixed |
| [Z242](Z242-the-explorer-drops-the-focus.md) |  | A reference's page lost the keyboard's focus when a payment came | Fixed |
| [Z244](Z244-a-wrong-opening-time-holds-invoices.md) |  | A wrong `opened_at` holds invoices that nobody paid | Fixed |
| [Z248](Z248-a-silent-gateway-made-a-wallet-forget-a-lock.md) |  | A silent gateway made a restored wallet forget a lock that another had shown | Fixed |
| [Z252](Z252-a-report-that-needs-a-checkpoint.md) |  | Two old disks did without a report that needed a checkpoint | Fixed |
| [Z470](Z470-a-stock-with-no-padding.md) |  | A stock of certificates with no padding puts off checkpoints | Gone with the gate |
| [Z471](Z471-a-seal-erases-a-receipt.md) |  | A liar's seal erases an honest payment's receipt | Gone with the gate |
| [Z472](Z472-seals-before-the-switch.md) |  | Seals were signed in networks that had not switched them on | Fixed |
| [Z255](Z255-fetches-that-take-over-ten-seconds.md) |  | A validator stays behind while every fetch takes over ten seconds | Fixed |
| [Z258](Z258-an-opening-time-that-is-yet-to-come.md) |  | An `opened_at` that was yet to come let a paid invoice expire | Fixed |
| [Z261](Z261-a-download-that-was-put-off.md) |  | A download that was put off let two old disks spend twice | Fixed |
| [Z262](Z262-a-prompt-report-that-cannot-be-followed.md) |  | Two old disks do without a prompt report whose feed they cannot follow | Fixed |
| [Z263](Z263-a-pause-used-up-the-wait.md) |  | A pause used up the time that two old disks give to a report | Fixed |
| [Z264](Z264-a-test-that-killed-before-the-first-prune.md) |  | A test killed a validator before it had first pruned | Fixed |
| [Z267](Z267-a-repeat-skips-an-earlier-lock.md) |  | A repeated payment does not send the lock before it, and stays pending | Fixed |
| [Z269](Z269-a-pause-before-a-peer-was-heard.md) |  | A pause used up the time in which two old disks would have heard from a voter | Fixed |
| [Z272](Z272-a-full-disk-holds-up-a-reboot-of-all.md) |  | One full disk that is behind keeps a rebooted network of four from voting | Fixed |
| [Z275](Z275-a-pause-on-a-fast-clock.md) |  | On a fast clock, a pause still used up the time in which voters are asked | Fixed |
| [Z280](Z280-a-step-back-in-the-last-seconds.md) |  | A step back of the clock used up the last 3 s of a doubt | Fixed |
| [Z281](Z281-all-reboot-on-a-fast-clock.md) |  | Validators that reboot together on a fast clock do not vote once it is set | Fixed in version 2 |
| [Z300](Z300-trust-disk-and-an-accepted-loss.md) |  | With `trust_disk`, an accepted loss did without the locks that survived | Fixed |
| [Z301](Z301-disks-that-fail-in-turn.md) |  | Disks that fail in turn count against a doubt as if they had failed at once | Fixed |
| [Z302](Z302-a-restored-row-and-a-displaced-process.md) |  | A restored row lets a displaced process vote again | Fixed |
| [Z400](Z400-a-restored-row-and-a-whole-copy.md) |  | A restored row vouches for a store whose whole copy has voted | Fixed, but for a proved limit |
| [Z401](Z401-a-reporter-forgets-a-successor.md) |  | A peer that loses its disk forgets a successor | Fixed |
| [Z402](Z402-a-key-file-from-before-enrolment.md) |  | A key file from before enrolment runs with no anchor | Fixed |
| [Z320](Z320-a-crawl-after-an-opening.md) |  | Payments that were sent with an opening went one at a time | Fixed |
| [Z321](Z321-a-false-dropped-rival-blocks-a-thaw.md) |  | A false report of a dropped rival blocks a thaw | Fixed as found; open for an owner who signs more that it cannot afford |
| [Z322](Z322-failing-openings-crowd-out-a-deep-one.md) |  | Two staked accounts could keep a deep row's opening out of every batch | Fixed |
| [Z324](Z324-a-stranded-opening-stops-every-recovery.md) |  | One stranded opening stopped every recovery and reboot | Fixed |
| [Z325](Z325-a-blocked-payment-missing-from-the-list.md) |  | A blocked payment could be missing from the undecided list and its bound | Fixed |
| [Z360](Z360-an-id-paid-in-two-lanes.md) |  | An id could be paid in a closed lane and in the new one | Fixed |
| [Z380](Z380-clocks-set-as-validators-lose-each-other.md) |  | Slow clocks that were set as validators lost each other stopped payments | Fixed |
| [Z381](Z381-the-simulator-misjudged-snapshots-and-twins.md) |  | The simulator misjudged a resumed snapshot, and a twin | Fixed |
| [Z490](Z490-an-id-that-is-dated-ahead.md) |  | An id that is dated ahead can be paid in two lanes | Fixed |
| [Z491](Z491-a-stamp-hid-a-date.md) |  | A stamp hid the date of its id | Fixed |
| [Z492](Z492-a-write-off-hides-who-was-paid.md) |  | After a write-off, a payout that an unseen transfer paid is paid again | Fixed |
| [Z493](Z493-a-row-voided-between-runs.md) |  | A row that became void during a payout was paid twice | Fixed |
| [Z340](Z340-paid-without-a-receipt.md) |  | A payout whose slot a rival had taken was called paid, once the receipt was pruned | Fixed |
| [Z420](Z420-a-gateway-hid-a-frozen-recipient.md) |  | One gateway could hide that a recipient was frozen | Fixed |
| [Z341](Z341-a-write-off-trusts-the-sum.md) |  | A write-off confirms a payout whose rival had the same amount | Fixed |
| [Z430](Z430-an-old-read-frees-a-held-payout.md) |  | A read from before a second thaw freed a held payout, which could be paid twice | Fixed |
| [Z431](Z431-a-slow-opening-is-followed-by-another.md) |  | An opening that settled late was followed by another | Fixed |
| [Z580](Z580-a-replay-moves-a-link.md) |  | A replayed datagram moved a link to another port | Partly fixed |
| [Z581](Z581-a-push-left-no-proof.md) |  | A push moved a cursor, and left no proof of an old disk | Fixed |
| [Z582](Z582-compact-votes-expand-for-free.md) |  | Compact votes expand 246-fold, and nobody is charged | Fixed |
| [Z583](Z583-a-lost-vouch-loses-its-certificate.md) |  | A lost vouch loses its certificate too | Fixed |
| [Z584](Z584-a-late-miss-lost-a-vote.md) |  | A validator that was late to say `NotKept` was never sent the batch again | Fixed |
| [Z585](Z585-a-push-ended-the-rest.md) |  | Each push made a validator search that feed again | Fixed |
| [Z570](Z570-retries-miss-a-short-quorum.md) |  | An abandoned transfer's retries miss every short spell with a quorum | Fixed |
| [Z560](Z560-a-row-voided-by-another-process.md) |  | A row that another process made void was paid twice | Fixed |
| [Z561](Z561-an-opening-between-two-reads.md) |  | An opening that settled between two reads hid a hold | Fixed |
| [Z590](Z590-a-starved-validator-sets-the-rate.md) |  | A starved validator sets the network's rate | Fixed on one machine; not shown at full size |
| [Z460](Z460-a-hidden-roster.md) |  | A device that is shown no roster repeats a payment | Fixed |
| [Z461](Z461-bonds-put-by.md) |  | Bonds that liars put by can block rosters for ever | Fixed |
| [Z462](Z462-restores-look-like-a-twin.md) |  | Five restores of an anchor look like a twin | Fixed |
| [Z463](Z463-a-split-roll-call.md) |  | After half a takeover, a validator neither votes nor recovers | Fixed |
| [Z464](Z464-a-survey-before-the-roster.md) |  | A treasury that knows of no roster surveys the wrong lane | Fixed, with no test |
| [Z640](Z640-full-validators-dropped-roll-calls.md) |  | Validators that held too many votes dropped each other's roll calls | Fixed |
| [Z660](Z660-a-disk-image-brings-back-a-nonce.md) |  | A disk image brought back a holder's nonce | Partly fixed |
| [Z661](Z661-one-person-with-two-shares.md) |  | One person could be given the shares of two seats | Fixed |
| [Z662](Z662-a-till-dropped-its-receipt.md) |  | A till said Paid, and dropped the only receipt | Fixed |
| [Z663](Z663-signing-offline-raced-a-payment.md) |  | `signOffline` could sign an order that had just been paid | Fixed |
| [Z664](Z664-signing-offline-ignored-closed-lanes.md) |  | `signOffline` could sign an order that a closed lane had paid | Fixed |
| [Z665](Z665-a-key-signed-planted-rows.md) |  | A wallet signed any blank row that was planted in its outbox | Fixed |
| [Z666](Z666-a-malformed-repeat-said-unsigned.md) |  | Python said `signed=False` of a list that was partly paid | Fixed |
| [Z667](Z667-a-padded-receipt-held-the-turn.md) |  | One padded receipt held up all of a gateway's short receipts | Fixed |
| [Z668](Z668-shares-outlive-their-disks.md) |  | A short receipt can outlive every copy of its certificate | Fixed |
| [Z690](Z690-a-stand-in-gives-the-all-clear.md) |  | A restored folder gave the all-clear for a lost device | Fixed |
| [Z691](Z691-an-undecided-account-had-false-gaps.md) |  | An undecided account was told of every lost stretch | Fixed |
| [Z692](Z692-a-busy-liar-made-every-turn-last.md) |  | One busy liar made questions about long accounts time out | Fixed |
| [Z693](Z693-liars-took-turns-to-restart-an-audit.md) |  | Liars took turns to restart an audit, and so raised a false gap | Fixed |
| [Z600](Z600-a-roll-call-just-after-joining.md) |  | A roll call just after joining ends in a panic | Fixed |
| [Z601](Z601-a-late-recovery-beside-doubters.md) |  | A recovery that begins late leaves doubters waiting | Fixed |
| [Z602](Z602-a-pocketed-tenure-from-a-fast-clock.md) |  | A pocketed tenure from a fast clock shut a validator out | Fixed |
| [Z603](Z603-a-fast-clocks-fence-hides-successors.md) |  | A fence from a fast clock hid later successors | Fixed |
| [Z604](Z604-a-trusted-disk-told-nobody.md) |  | With `trust_disk`, an anchored validator voted before any peer knew of its anchor | Fixed |
| [Z605](Z605-a-doubt-needed-too-few-tenures.md) |  | A doubt needed fewer tenures than reports | Fixed |
| [Z606](Z606-an-old-disk-acknowledges-an-enrolment.md) |  | A peer on an old disk acknowledges an enrolment | Fixed |
| [Z607](Z607-an-enrolment-during-an-upgrade.md) |  | An enrolment during an upgrade bars no older key file | Fixed |
| [Z608](Z608-a-word-of-leaving-never-lapsed.md) |  | An old word of leaving undid a later enrolment | Fixed |
| [Z760](Z760-an-older-build-with-an-older-key-file.md) |  | An older build with an older key file voted beside the anchored process | Fixed |
| [Z761](Z761-a-copy-that-joined-first.md) |  | A copy that joined before peers heard of an enrolment goes on voting | Fixed, within stated limits |
| [Z762](Z762-two-disks-beside-an-older-build.md) |  | Two forgotten disks beside an older build hide an enrolment | Fixed |
| [Z763](Z763-a-copy-cleared-another.md) |  | A second copy of a key cleared the first | Fixed |
| [Z764](Z764-a-peers-fence-cleared-a-copy.md) |  | Enrolling cleared a copy that began before a peer's fence | Fixed |
| [Z765](Z765-a-lost-disk-hides-a-copy.md) |  | Among `3f + 3`, liars and a lost disk hide a copy from an enrolment | Fixed |
| [Z740](Z740-buried-by-hand-overs.md) |  | After an outage, validators buried each other in hand-overs | Fixed |
| [Z800](Z800-a-payment-on-its-way-was-missing.md) |  | SDKs called a payment missing while it was on its way | Fixed |
| [Z801](Z801-a-wait-for-no-vouch.md) |  | Unfunded transfers leave validators waiting for no vouch | Fixed |
| [Z802](Z802-liars-take-the-slowest-places.md) |  | Liars can take the slowest validators' leave to wait | Fixed |
| [Z700](Z700-overload-halves-goodput.md) |  | Overload more than halves goodput | Open |
| [Z701](Z701-unconfirmed-after-overload.md) |  | After an overload, some honest payments were never confirmed | Open |
| [Z860](Z860-hand-overs-waited-for-a-link.md) |  | Hand-overs piled up on links that were down | Fixed |
| [Z861](Z861-lost-with-its-only-holder.md) |  | Scenarios never sent again a transfer whose only holder lost its disk | Fixed |
| [Z702](Z702-slow-reads-under-attack.md) |  | Under attack at full size, reads take over 20 s | Partly fixed |

## The bugs of `619b9194`

Models found these, as testers. Those from Z1000 on turned up while the others were mended. A promise's id that begins with B, N or R is from the testers' own list.
These are on another's page: Z1433 on Z1561, Z1445 on Z1403, Z1450 on Z1404, Q1 on F6, Y1 on F6, Y2 on F4, Y18 on F4, Y19 on F4, Q9 on Y5, Q8 on T9, Y10 on O2, Y22 on O2, Y14 on Q5, Y15 on Q6, O12 on A4, A5 on O1, O10 on A7, E5 on E3, O5 on O7, F13 on Y4, Z1023 on Z1045, Z1095 on Z1065.

| Id | Rank | What happened | Status |
|---|---|---|---|
| [A1](A1-a-damaged-manifest-aborts.md) | 2 | A damaged manifest ended a running validator | Fixed |
| [A2](A2-an-archive-skips-receipts.md) | 1 | An archive with a damaged blob skipped receipts for good | Fixed |
| [A3](A3-one-bit-deletes-a-log.md) | 1 | One bad bit in an old segment's table deleted the whole log | Fixed |
| [A4](A4-accounts-gives-the-genesis-balances-with.md) | 2 | `/accounts` gives the genesis balances, with status 200, while a validator recovers | Fixed |
| [A6](A6-a-dead-standby-and-an-emptied-row.md) | 2 | A standby that never voted, and one emptied row, stop four validators | Fixed in version 2 |
| [A7](A7-ready-says-voting-while-a-slow.md) | 2 | `/ready` says `voting` while a slow clock makes the validator refuse every batch | Fixed |
| [A8](A8-with-a-clock-6-s-fast.md) | 3 | With a clock 6 s fast, a validator votes until it is restarted beside a dark peer, and then never | Fixed |
| [A9](A9-a-refetch-forgets-rosters.md) | 2 | A validator with a damaged blob dialled only old addresses | Fixed |
| [A10](A10-a-restart-during-a-recovery.md) | 1 | A restart during a peer's recovery deadlocked both | Fixed, up to a limit |
| [A11](A11-roll-call-gets-no-relay.md) | 1 | A validator that reached its peers only through a gateway never ended its roll call | Fixed |
| [A12](A12-a-silent-peer-holds-up-a-refetch.md) | 2 | One silent peer kept a validator with a damaged blob `loading` | Fixed |
| [A13](A13-the-loser-keeps-the-callers.md) | 1 | A process that had given way kept its callers, so neither process voted | Fixed |
| [A14](A14-a-reload-forgets-receipts.md) | 2 | After a reload, receipts that a validator held were called pruned | Fixed |
| [A15](A15-a-doubter-denied-a-successor.md) | 1 | Money was spent twice, since a peer that doubted its disk was believed | Fixed |
| [A16](A16-after-an-emptied-row-ready-says.md) | 2 | After an emptied row, `/ready` says that the machine has booted | Fixed |
| [E1](E1-late-opening-overflows.md) | 1 | Two openings by one large account aborted every validator | Fixed |
| [E2](E2-retry-frees-a-locked-slot.md) | 1 | A retry made a gateway forget a locked transfer, and it forwarded a rival | Fixed |
| [E3](E3-stale-insufficient-funds.md) | 1 | A gateway said `insufficient_funds` of a transfer that was funded and locked | Fixed |
| [E4](E4-padding-blocks-every-new-link-so.md) | 2 | Padding blocks every new link, so `--direct` cannot pay over a thin or lossy one | Fixed |
| [F1](F1-cancelled-but-paid.md) | 1 | "cancelled" was said of an id that another device had paid | Fixed |
| [F2](F2-a-holder-counts-a-dropped-request.md) | 2 | A holder counts a dropped request as spent, and refuses funded payments | Fixed |
| [F3](F3-a-signed-code-is-sent-unasked.md) | 1 | a code from `lantern sign` was sent unasked, and its link was paid again | Fixed |
| [F4](F4-a-file-paid-another-amount.md) | 1 | A payout's file paid 1.00 for `1,250.00`, or left rows out | Fixed |
| [F5](F5-a-link-takes-an-ids-transfer.md) | 1 | after a restore, checking a link let its id be paid again | Fixed |
| [F6](F6-forked-workers-share-a-key.md) | 1 | Forked Python workers all made the same recovery phrase | Fixed |
| [F7](F7-a-restored-wallet-cannot-pay-on.md) | 2 | A restored wallet cannot pay on a machine whose clock is wrong | Fixed |
| [F8](F8-a-void-order-is-beaten-for-ever.md) | 2 | TypeScript said `beaten` at every run, for an order whose lane was closed | Fixed |
| [F9](F9-with-two-payments-pending-the-wallet.md) | 2 | With two payments pending, the wallet signs one that the account cannot afford | Fixed |
| [F10](F10-a-late-feed-has-no-gap.md) | 2 | a TypeScript feed that connected late missed payments, with no gap | Fixed |
| [F11](F11-a-payout-does-not-unlock.md) | 2 | a payout failed for ever behind a payment that needed the key | Fixed |
| [F12](F12-the-sdks-read-inputs-differently.md) | 1 | the SDKs read three inputs in different ways | Fixed |
| [F14](F14-four-wrong-answers-after-two-devices.md) | 2 | Four wrong answers after two devices split the votes | Fixed |
| [F15](F15-the-cursor-oldest-gives-a-false.md) | 2 | The cursor "oldest" gives a false gap in Python | Fixed |
| [F16](F16-lantern-history-is-complete-with-a.md) | 2 | `lantern history` is "complete" with a row that never moved, and lacks the one that did | Fixed |
| [F17](F17-a-closed-invoice-is-paid.md) | 1 | a payment that had timed out was sent for a closed invoice | Fixed |
| [F18](F18-a-cancelled-row-is-deleted.md) | 1 | a payout paid a row twice once a cancelled row was deleted | Fixed |
| [F19](F19-an-order-and-then-its-link.md) | 1 | an order was paid by its reference, and again by its link | Fixed |
| [F20](F20-a-retyped-id-after-a-restore.md) | 1 | after a restore, a payout's id in another case paid everyone again | Fixed |
| [F21](F21-sign-fails-but-is-paid.md) | 1 | `lantern sign` failed, and its payment was made all the same | Fixed |
| [F22](F22-a-holder-who-gave-its-part.md) | 2 | A holder who gave its part for a dropped opening can sign no more payments | Fixed |
| [F23](F23-an-interrupted-payment-is-sent.md) | 1 | after Ctrl-C at a till, the next payment sent the abandoned one | Fixed |
| [F24](F24-a-copy-corrupts-the-outbox.md) | 1 | a program that copied its own folder corrupted the outbox | Fixed |
| [F25](F25-an-id-is-void-for-ever.md) | 2 | an id was `void` for ever in a restored folder | Fixed |
| [F26](F26-an-old-folder-pays-again.md) | 2 | an old folder paid again, and a restored holder signed a rival | Fixed, but for a limit |
| [F27](F27-the-wallet-of-8cf3c353-is-wrong.md) | 2 | The wallet of `8cf3c353` is wrong after a thaw | Open |
| [F28](F28-an-hsm-signs-a-row-that.md) | 2 | An HSM signs a row that was changed in the outbox | Fixed |
| [F29](F29-lantern-join-follows-redirects-and-prints.md) | 2 | `lantern join` follows redirects, and prints a gateway's control characters | Fixed |
| [F30](F30-a-slow-gateway-hides-a-frozen.md) | 2 | A slow gateway hides a frozen recipient | Fixed |
| [F31](F31-cancel-pays-earlier-rows.md) | 1 | `lantern cancel` made every earlier pending payment | Fixed |
| [F32](F32-cancel-and-a-late-payment-split.md) | 2 | `cancel` and a late payment split the votes | Open |
| [F33](F33-an-invoice-closes-at-the-prompt.md) | 1 | an invoice that closed at the passphrase's prompt was paid | Fixed |
| [F34](F34-typescript-follows-redirects.md) | 2 | the TypeScript SDK followed a gateway's redirect | Fixed |
| [F35](F35-an-expired-link-freezes-an-account.md) | 1 | one gateway could freeze an account, through an expired link | Fixed |
| [F36](F36-shops-answers-are-read-differently.md) | 3 | the SDKs read two odd answers of a shop in different ways | Fixed |
| [H1](H1-refund-late-returns-too-little.md) | 2 | `refund_late` returns too little after an earlier refund | Fixed |
| [H2](H2-a-period-under-dated-recorded-changes.md) | 2 | A period under `dated=recorded` changes after it has ended | Fixed |
| [H3](H3-after-a-restore-an-underpaid-invoices.md) | 2 | After a restore, an underpaid invoice's events say that nothing came | Fixed |
| [H4](H4-two-instances-undo-each-other.md) | 1 | Two instances undo each other's writes for ever | Fixed |
| [H5](H5-a-stale-sweep-empties-the-hot-account.md) | 2 | A stale sweep jams, and then empties the hot account | Fixed |
| [H6](H6-after-a-restore-v1-account-and.md) | 2 | After a restore, `/v1/account` and `/v1/events` answer from the old books | Fixed |
| [H7](H7-a-statement-looks-whole-while-the.md) | 2 | A statement looks whole while the service knows that payments are missing | Fixed |
| [H8](H8-a-paid-payout-for-stake-if.md) | 3 | A paid payout for stake, if repeated after a thaw, gets 400 `invalid` | Fixed |
| [H9](H9-a-restore-undoes-a-halt.md) | 1 | A restore undoes `lantern merchant halt` | Fixed |
| [H10](H10-after-a-restore-deposits-move-out.md) | 2 | After a restore, deposits move out of a past day under `dated=recorded` | Fixed |
| [H11](H11-a-bad-sector-in-a-parcel.md) | 1 | One bad sector in a vault's object lost every later entry | Fixed |
| [H12](H12-after-a-restore-with-whole-logs.md) | 2 | After a restore with whole logs, withdrawals are announced as `payout.discovered`, and an approval is lost | Fixed |
| [H13](H13-goods-are-handed-over-and-refunded.md) | 1 | Goods are handed over, and refunded too | Fixed |
| [H14](H14-refund-late-forgets-late-money.md) | 2 | `refund_late` forgets late money when the database is lost | Fixed |
| [H15](H15-a-leader-with-no-quorum-keeps-the-lead.md) | 2 | A leader with no quorum keeps the lead | Fixed |
| [H16](H16-ready-says-200-while-the-databases.md) | 2 | `/ready` says 200 while the database's disk is full | Fixed |
| [H17](H17-a-damaged-send-log-is-believed.md) | 1 | A damaged send log is believed | Fixed |
| [O1](O1-going-back-after-an-anchor.md) | 1 | An anchored validator that went back a release never voted again | Fixed |
| [O2](O2-secrets-in-errors.md) | 1 | An error about the settings printed a key or a password | Fixed |
| [O3](O3-with-its-disk-and-its-anchor.md) | 2 | With its disk and its anchor both lost, no documented command brings a validator back | Fixed |
| [O4](O4-a-validator-that-has-encrypted-its.md) | 2 | A validator that has encrypted its key cannot go back | Fixed |
| [O6](O6-genesis-verify-takes-three-things-that.md) | 2 | `genesis verify` takes three things that `assemble` refuses | Fixed |
| [O7](O7-fetching-before-all-have-moved.md) | 1 | `roster fetch` lost the addresses of validators that had not moved yet | Fixed |
| [O8](O8-anchor-status-says-answers-and-is.md) | 2 | `anchor status` says "answers, and is fit" while the anchor keeps the validator from voting | Fixed |
| [O9](O9-a-full-file-system-ends-the.md) | 2 | A full file system ends the process under load, where the guide says that it waits | Fixed |
| [O11](O11-a-miss-before-the-first-scrape.md) | 2 | `VaultLacksReceipts` did not fire for a validator that was away | Fixed |
| [O13](O13-a-command-run-as-root-succeeds.md) | 2 | A command run as root succeeds, and the validator then says "the disk failed" | Fixed |
| [O14](O14-a-damaged-rosters-json-stops-a.md) | 2 | A damaged `rosters.json` stops a validator, and `roster fetch` cannot mend it | Fixed |
| [O15](O15-an-init-that-fails-leaves-a.md) | 2 | An `init` that fails leaves a store that counts as lost, so a new network may never start | Fixed |
| [O16](O16-lantern-trust-says-that-the-next.md) | 2 | `lantern trust` says that the next start counts the disk, and it does not | Fixed |
| [O17](O17-the-guide-destroyed-a-passphrase.md) | 1 | A guide's block destroyed a key's passphrase | Fixed |
| [O18](O18-recover-empties-a-backup.md) | 1 | `lantern recover` emptied a restored backup | Fixed |
| [O19](O19-recover-on-a-bare-mount-point.md) | 2 | `lantern recover` succeeded when the volume was not mounted | Fixed |
| [O20](O20-lantern-status-says-4-of-4.md) | 2 | `lantern status` says "4 of 4 validators vote" when none can | Fixed |
| [O21](O21-after-leaving-its-anchor-a-validator.md) | 2 | After leaving its anchor, a validator with an older disk exits, even after `lantern recover` | Fixed |
| [O22](O22-a-silent-hole-in-a-vault.md) | 2 | On a quiet network, a validator did not say that its vault lacked receipts | Fixed |
| [Q2](Q2-two-roles-two-anchors.md) | 1 | Two database roles gave one key two anchors, and both processes voted | Fixed |
| [Q3](Q3-an-address-nobody-can-sign-for.md) | 1 | An HSM's wallet showed an address for which nobody could sign | Fixed |
| [Q4](Q4-a-library-unloaded-while-it-ran.md) | 2 | An HSM's library was unloaded while it ran | Fixed |
| [Q5](Q5-an-odd-name-hides-a-vault.md) | 2 | One odd name hid a whole vault | Fixed |
| [Q6](Q6-url-safeguards-dropped.md) | 1 | A PostgreSQL URL's safeguards were dropped, and a passphrase was logged | Fixed |
| [Q7](Q7-object-lock.md) | 2 | A bucket with Object Lock took no parcel | Fixed |
| [T1](T1-keep-trying-pays-a-closed-invoice.md) | 1 | Keep trying paid an invoice that the shop had closed | Fixed |
| [T2](T2-a-request-is-paid-twice.md) | 1 | a request from Receive was paid twice | Fixed |
| [T3](T3-a-silent-shop-is-paid.md) | 1 | the wallet paid a shop that could not be asked | Fixed |
| [T4](T4-a-sale-that-was-given-up.md) | 2 | the till refused for ever a paid sale that it had given up | Fixed |
| [T5](T5-a-shown-code-timed-out.md) | 2 | a payment that the till had taken was said to have timed out | Fixed |
| [T6](T6-no-second-look-at-a-code.md) | 2 | a phone with no signal could not show its code again | Fixed |
| [T7](T7-held-money-stops-offline-payments.md) | 2 | with money held, the wallet signed nothing offline, for a false reason | Fixed |
| [T8](T8-too-late-to-cancel.md) | 2 | Cancel seemed to do nothing, and then said only Paid | Fixed |
| [T9](T9-the-till-refuses-a-comma.md) | 3 | the till refused `4,50` | Fixed |
| [T10](T10-small-faults-at-the-till.md) | 3 | small faults in the wallet and the till | Fixed |
| [T11](T11-two-tabs-send-one-refund-twice.md) | 1 | Two tabs send one refund twice | Fixed |
| [T12](T12-an-earlier-refund-shortens-the-offer.md) | 2 | An earlier refund shortens the one that is offered | Fixed |
| [T13](T13-a-late-payment-that-the-shop.md) | 2 | A late payment that the shop keeps never leaves the list for attention | Fixed |
| [T14](T14-after-an-indexer-restarts-the-explorers.md) | 2 | After an indexer restarts, the explorer's list seems to have ended | Fixed |
| [T15](T15-the-dashboards-search-buries-an-order.md) | 3 | The dashboard's search buries an order, and finds no refunds | Fixed |
| [T16](T16-approving-a-payout-that-has-just.md) | 3 | Approving a payout that has just been cancelled gives no message | Fixed |
| [T17](T17-the-dashboard-and-the-explorer-have.md) | 3 | The dashboard and the explorer have several small faults | Fixed |
| [U1](U1-resuming-after-a-loss-can-pay-twice.md) | 1 | Resuming after a loss can pay twice | Fixed |
| [U2](U2-a-twin-goes-unnoticed.md) | 1 | With no anchor, a twin votes beside the validator, and nothing notices | Fixed |
| [U3](U3-anchor-and-disk-go-back-together.md) | 1 | An anchor that goes back with the disk vouches for it | Fixed, but for a proved limit |
| [U4](U4-a-word-about-the-disk-undid-a-takeover.md) | 1 | `lantern trust` or `trust_disk` let a replaced process vote again | Fixed |
| [U5](U5-two-copies-sign-for-one-slot.md) | 1 | Two copies of a merchant service can sign for one slot | A limit |
| [U6](U6-two-clocks-go-back-together.md) | 1 | Two clocks that go back together leave a forgotten vote unfenced | Fixed |
| [U7](U7-every-record-goes-back-together.md) | 1 | A merchant service notices nothing if all its records go back together | Fixed, but for a limit |
| [U8](U8-a-restore-forgets-a-delivery.md) | 2 | A restore forgets a receipt that awaits delivery | Fixed |
| [U9](U9-going-back-to-the-first-release.md) | 2 | going back to 0.1.0 can spend money twice | Open |
| [U10](U10-prune-left-one-copy.md) | 2 | `prune` left one indexer with the only copy of a receipt | Fixed |
| [U11](U11-deposit-links-after-lost-books.md) | 2 | Deposit links stopped matching once the books were lost | Fixed |
| [U12](U12-a-transfer-races-an-opening.md) | 2 | a gateway races an opening with a transfer that it kept | A limit in part; the rest is open |
| [U15](U15-blocked-payment-expires-its-invoice.md) | 2 | An invoice expires though its payer holds a receipt | Fixed |
| [U17](U17-a-sum-that-is-too-large.md) | 2 | A `held` that is too large hides payments | Fixed |
| [U18](U18-every-list-is-incomplete.md) | 3 | One frozen sender makes every account's list incomplete | Open |
| [U19](U19-older-builds-misread-a-thaw.md) | 2 | Builds from before lanes misread an account that has thawed | Open |
| [U20](U20-a-payment-has-no-one-date.md) | 2 | A payment can be backdated by a minute, and can have two dates | Fixed by default, and otherwise a limit |
| [U21](U21-a-statement-lagged.md) | 2 | An indexer's statement lacked the last seconds, with no warning | Fixed |
| [U22](U22-health-beside-a-deadlock.md) | 2 | `/health` stayed well while payouts were deadlocked | Fixed |
| [U23](U23-an-old-opening-flags-a-payment.md) | 3 | An old opening has a payment flagged as blocked | Partly fixed |
| [U24](U24-liars-and-a-listed-gateway.md) | 3 | the README hid that `f + 1` liars and a listed gateway can spend anyone's money | Fixed |
| [U25](U25-a-key-cannot-be-replaced.md) | 3 | a validator's key cannot be replaced | Fixed |
| [U26](U26-old-shares-still-sign.md) | 1 | a holder who was replaced can still sign, with another's old backup | Partly fixed |
| [U27](U27-one-key-opened-the-phrase.md) | 2 | one key opened the browser wallet's phrase | Fixed |
| [U28](U28-weak-sslmode.md) | 2 | A server was believed with no check of its certificate | Fixed |
| [U30](U30-two-limits-around-midnight.md) | 2 | A stolen key could take two days' limits around midnight | Fixed |
| [U31](U31-a-revoked-roster-opens.md) | 3 | a roster that operators have revoked may still open | Partly fixed |
| [U32](U32-join-follows-redirects.md) | 3 | `lantern join` follows redirects, and may quote a gateway | Fixed |
| [U33](U33-a-proxy-that-passes-the-header-on.md) | 3 | Behind a proxy that only passes `X-Forwarded-For` on, clients choose who they count as | Open |
| [U34](U34-answers-held-in-the-kernel.md) | 3 | Strangers hold a validator's answers in the kernel | Fixed |
| [U35](U35-risky-defaults.md) | 3 | some defaults carry risk | Not shown to be a bug |
| [U36](U36-a-mass-reboot-beside-a-dark-validator.md) | 2 | with no anchors, a mass reboot beside one dark validator waits for operators | A limit |
| [U37](U37-heavy-loss.md) | 2 | At 27% loss, payments and reads take over 30 s | Open |
| [U38](U38-more-than-f-lost-disks.md) | 2 | if more than `f` disks are lost at once, none recovers by itself | Open among `3f + 2` |
| [U39](U39-a-partial-upgrade-strands-a-validator.md) | 2 | a partial upgrade from `8cf3c353` can strand a validator | Open |
| [U40](U40-a-reboot-halts-the-treasury.md) | 3 | With its log in files, a reboot halts the treasury | Open |
| [U41](U41-payouts-wait-for-a-write-off.md) | 3 | Payouts wait for an operator once an earlier one's receipt is gone | Open |
| [U43](U43-a-gateway-sits-on-transfers.md) | 3 | A gateway that seems well and sits on transfers costs each payment 5 s | Fixed |
| [U44](U44-a-signer-that-hangs.md) | 3 | a signer that hangs stops a wallet until its restart | Partly fixed |
| [U45](U45-the-figures-were-an-older-builds.md) | 3 | the README gave an older build's better figures | Fixed |
| [U46](U46-slow-payments-beside-a-laggard.md) | 3 | payments took over a second while a validator caught up | Open |
| [U47](U47-a-hundred-on-an-ordinary-network.md) | 3 | among 100 validators, payments took over a second while a gateway hung | Open |
| [U48](U48-the-bound-in-a-crowd.md) | 3 | the design's bound on a payment's wait was wrong in a crowd | Fixed |
| [U49](U49-the-larger-rival-stays-held.md) | 2 | after a split vote, the larger rival can stay held for good | A limit |
| [U50](U50-a-transfer-that-nobody-holds.md) | 3 | an abandoned transfer is never finished if all its holders lose their disks | A limit |
| [U52](U52-untrue-documents.md) | 3 | some documents were untrue | Fixed |
| [U53](U53-the-shops-guide-failed.md) | 3 | The shop's guide failed on a real network | Fixed |
| [U55](U55-planted-bugs-that-no-attack-catches.md) | 3 | No scripted attack caught four planted bugs | Fixed |
| [U56](U56-planted-bugs-that-escape.md) | 3 | Planted bugs escaped the tests that name them | Fixed |
| [U57](U57-three-flaky-tests.md) | 1 | Three tests failed on a busy machine | Fixed |
| [U58](U58-the-lab-hides-a-failure-to-finish.md) | 3 | The lab could hide a failure to finish | Partly fixed |
| [U59](U59-the-lab-eases-off-under-overload.md) | 3 | The lab eases off under overload | Open |
| [U60](U60-the-outside-check-excuses-too-much.md) | 3 | The outside check excused more than was proved | Partly fixed |
| [U61](U61-planted-bugs-with-two-edits.md) | 3 | Four planted bugs no longer showed that their rule is needed | Partly fixed |
| [U62](U62-stocks-only-with-the-gate.md) | 3 | Tests of stocks ran only with the gate | Fixed |
| [U63](U63-the-siege-of-a-hundred.md) | 3 | The simulator's siege of 100 validators fails | Fixed |
| [U64](U64-tests-that-were-left-weaker.md) | 3 | Tests were weakened, and left so | Partly fixed |
| [U65](U65-guards-with-no-test.md) | 3 | Some fixes and guards had no test | Partly fixed |
| [U66](U66-failing-syncs-and-power-cuts.md) | 3 | No test failed a sync, or cut a shop's power | Partly fixed |
| [U67](U67-parsers-that-were-not-fuzzed.md) | 3 | Some parsers were not fuzzed | Partly fixed |
| [U71](U71-a-forgotten-refund-is-made-again.md) | 3 | A forgotten refund is made again | Fixed |
| [V1a](V1a-a-witness-vouches-for-an-old-disk.md) | 1 | With no anchor, a witness vouches for a disk that has forgotten votes | Fixed, but for a proved limit |
| [V1b](V1b-eighteen-old-disks.md) | 1 | Among 100 validators, 18 old disks were enough to spend twice | Fixed |
| [W27](W27-two-devices-split-the-votes.md) | 2 | two honest devices split the votes, and money is held | A limit in part; the rest is open |
| [W30a](W30a-two-primaries.md) | 1 | With two primaries, two processes with one key both vote | Fixed in version 2 |
| [W30b](W30b-a-copy-from-before-enrolment-votes-on.md) | 1 | A copy from before enrolment goes on voting | Fixed in version 2 |
| [W32](W32-no-room-for-a-witness.md) | 2 | A subscriber whose honest gateway is full can miss a payment | Fixed |
| [Y3](Y3-two-columns-of-addresses.md) | 1 | A file with two columns of addresses paid the wrong one | Fixed |
| [Y4](Y4-withdraw-blamed-the-wrong-row.md) | 1 | Python's `withdraw` blamed a row that was paid, and hid that 1,000 were | Fixed |
| [Y5](Y5-two-accounts-one-key.md) | 1 | In Python and Rust, account 2^31 + n had the key of account n | Fixed |
| [Y6](Y6-a-payouts-id-with-a-space.md) | 1 | a payout's id with a space or a CR at its end paid everybody again | Fixed |
| [Y7](Y7-the-guide-said-not-paid.md) | 1 | The Python guide's handler said "not paid" of a paid order | Fixed |
| [Y8](Y8-a-currency-passed-over.md) | 1 | Another currency, or a reference, was passed over | Fixed |
| [Y9](Y9-a-mark-in-a-passphrase.md) | 1 | A byte order mark became part of a passphrase | Fixed |
| [Y11](Y11-an-api-key-was-printed.md) | 1 | An API key that ended in a line break was printed | Fixed |
| [Y12](Y12-lantern-balances-drops-a-damaged-first.md) | 2 | `lantern balances` drops a damaged first row without a word | Fixed |
| [Y13](Y13-root-took-the-addresses.md) | 2 | `roster fetch` as root locked the service out of `peers.toml` | Fixed |
| [Y16](Y16-pythons-results-cannot-leave-a-worker.md) | 3 | Python's results cannot leave a worker process | Fixed |
| [Y17](Y17-merchant-request-calls-a-good-answer.md) | 3 | `Merchant.request` calls a good answer "unanswered" | Fixed |
| [Y20](Y20-lantern-balances-refuses-spreadsheets-that-lantern.md) | 3 | `lantern balances` refuses spreadsheets that `lantern payout` reads | Fixed |
| [Y21](Y21-several-commands-refuse-json-that-has.md) | 3 | Several commands refuse JSON that has a byte order mark | Fixed |
| [Y23](Y23-a-line-break-in-a-key.md) | 2 | A bucket's key that ended in a line break copied nothing | Fixed |
| [Y24](Y24-the-list-of-events-refuses-newest.md) | 3 | The list of events refuses `newest`, against the guide | Fixed |
| [Z870](Z870-stuck-runs-in-a-crowd.md) | 3 | One address's stuck runs halved a crowded gateway's rate | Fixed |
| [Z871](Z871-a-lost-report.md) | 2 | a fault in the scheduler for crowds, whose report was lost | Not known |
| [Z1000](Z1000-after-a-gap-the-feed-stops.md) | 2 | After a gap, the feed stops reading an archive, so payments that it keeps never come | Fixed |
| [Z1001](Z1001-a-subscription-gets-status-200-before.md) | 2 | A subscription gets status 200 before it has begun, and skips payments with no gap | Fixed |
| [Z1002](Z1002-a-validator-or-a-gateway-hangs.md) | 2 | A validator or a gateway hangs when its own logging blocks | Fixed |
| [Z1003](Z1003-a-pause-of-one-second-at.md) | 2 | A pause of one second at an archive turns a receipt into a final `receipt_expired` | Fixed |
| [Z1004](Z1004-lookups-keep-a-gateway-ready.md) | 2 | Lookups kept validators whose anchors were down "voting" at a gateway | Fixed |
| [Z1005](Z1005-a-damaged-watermark.md) | 2 | One bad bit in the watermark deleted the whole log | Fixed |
| [Z1006](Z1006-a-bad-sector-under-a-blob.md) | 3 | An unreadable blob or spare ended the validator at every start | Fixed |
| [Z1007](Z1007-conflict-for-a-paid-transfer.md) | 3 | A paid transfer got a final `conflict` in an outage | Fixed |
| [Z1008](Z1008-overloaded-though-seen.md) | 3 | A gateway said `overloaded` of a transfer that validators had seen | Fixed |
| [Z1009](Z1009-a-request-stays-open-for-as.md) | 3 | A request stays open for as long as its sender keeps paying | Fixed |
| [Z1010](Z1010-a-cut-off-gateway-keeps-senders.md) | 3 | A cut-off gateway keeps senders at a home that confirms nothing | Fixed |
| [Z1011](Z1011-ten-seconds-of-fast-clocks-block.md) | 3 | Ten seconds of fast clocks block every roster until the time that they showed | Fixed |
| [Z1012](Z1012-two-failing-syncs-end-a-validator.md) | 3 | Two failing syncs end a validator with no reason | Fixed |
| [Z1013](Z1013-a-damaged-file-of-evidence-keeps.md) | 3 | A damaged file of `evidence` keeps a gateway from starting | Fixed |
| [Z1014](Z1014-a-gateway-that-knows-it-has.md) | 2 | A gateway that knows it has no quorum does not pay through its sibling, if enough links are open | Fixed |
| [Z1015](Z1015-with-only-relays-between-validators-an.md) | 3 | With only relays between validators, an abandoned transfer is never finished unasked | Fixed |
| [Z1016](Z1016-after-an-outage-reads-miss-a.md) | 2 | After an outage, reads miss a certified opening of an owner who signed only once, and nobody finishes it in time | Fixed |
| [Z1017](Z1017-passed-transfer-is-forgotten.md) | 1 | A gateway forgot a transfer that it had passed to a sibling, and forwarded a rival | Fixed |
| [Z1018](Z1018-the-pulse-says-ready-while-no.md) | 3 | The pulse says ready while no quorum can vote | Fixed |
| [Z1019](Z1019-a-sender-that-sends-backwards-passes.md) | 3 | A sender that sends backwards passes its limit in the queue | Fixed |
| [Z1020](Z1020-payouts-without-receipts.md) | 2 | withdrawals ended `confirmed`, and their receipts were 404 for good | Fixed |
| [Z1021](Z1021-one-refused-start-makes-a-clickhouse.md) | 2 | One refused start makes a ClickHouse history unusable | Fixed |
| [Z1022](Z1022-files-that-commands-have-saved-are.md) | 3 | Files that commands have saved are gone after a power cut | Fixed |
| [Z1024](Z1024-a-power-cut-of-one-instance.md) | 2 | A power cut of one instance halts the whole treasury, though PostgreSQL ran on | Fixed |
| [Z1025](Z1025-health-stays-200-while-no-webhook.md) | 2 | `/health` stays 200 while no webhook arrives, at a busy shop | Fixed |
| [Z1026](Z1026-ready-says-200-while-the-send.md) | 2 | `/ready` says 200 while the send log's disk hangs | Fixed |
| [Z1027](Z1027-one-slow-or-lying-indexer-keeps.md) | 2 | One slow or lying indexer keeps a restored wallet from paying, beside an honest one | Fixed |
| [Z1028](Z1028-lantern-history-believes-one-indexers-false.md) | 3 | `lantern history` believes one indexer's false opening balance | Fixed |
| [Z1029](Z1029-an-indexer-never-reads-objects-that.md) | 3 | An indexer never reads objects that reach an old hour of a vault late | Fixed |
| [Z1030](Z1030-after-one-kill-a-holder-keeps.md) | 2 | After one kill, a holder keeps its old share through a replacement | Fixed |
| [Z1031](Z1031-the-only-indexer-exits-and-says.md) | 3 | The only indexer exits, and says that another is writing | Fixed |
| [Z1032](Z1032-power-cut-spoils-backups.md) | 2 | after a power cut, restoring the database halted for a lost log that was whole | Fixed |
| [Z1033](Z1033-a-slow-clock-at-a-start.md) | 2 | A slow clock at a start misdates payments for good, and a late payment pays its invoice | Fixed |
| [Z1040](Z1040-init-again-pays-again.md) | 1 | after a lost machine, `merchant init` and the runbook paid every withdrawal again | Fixed |
| [Z1041](Z1041-halt-changes-deposit-links.md) | 1 | `merchant halt` made books with a random salt, so deposit links changed | Fixed |
| [Z1042](Z1042-init-again-hides-deposits.md) | 1 | new settings over a restored database hid the outage's deposits | Fixed |
| [Z1043](Z1043-halt-migrates-the-books.md) | 2 | `merchant halt` migrated the books under the running older service | Fixed |
| [Z1044](Z1044-a-vault-that-hangs.md) | 2 | A vault's folder that hung lost receipts in silence | Fixed |
| [Z1045](Z1045-a-vault-that-is-not-mounted.md) | 2 | Parcels were written under the mount point of a vault | Fixed |
| [Z1046](Z1046-genesis-verify-does-not-compare-peers.md) | 2 | `genesis verify` does not compare `peers.toml` with the signed endpoints | Fixed |
| [Z1047](Z1047-roster-fetch-says-up-to-date.md) | 2 | `roster fetch` says "up to date" on the word of one recovering validator | Fixed |
| [Z1048](Z1048-quorumatrisk-counts-peers-that-cannot-vote.md) | 2 | `QuorumAtRisk` counts peers that cannot vote | Fixed |
| [Z1049](Z1049-validatorrecovering-can-miss-a-quick-recovery.md) | 3 | `ValidatorRecovering` can miss a quick recovery | Fixed |
| [Z1050](Z1050-send-log-in-the-package.md) | 2 | on the package's layout, `merchant send-log` left a service that could not start | Fixed |
| [Z1051](Z1051-send-log-counts-as-a-reboot.md) | 2 | under systemd, `merchant send-log` halted signing for a reboot that never was | Fixed |
| [Z1052](Z1052-after-accept-loss-an-indexer-drops.md) | 2 | After `--accept-loss`, an indexer drops a confirmed payment in silence, and later reports damage again and again | Fixed |
| [Z1053](Z1053-after-accept-loss-rosters-fork-and.md) | 2 | After `--accept-loss`, rosters fork, and `roster fetch` calls the wrong branch up to date | Fixed |
| [Z1054](Z1054-a-revoked-tokens-event-stream-stays.md) | 3 | A revoked token's event stream stays open | Fixed |
| [Z1055](Z1055-one-bad-bit-in-network-state.md) | 3 | One bad bit in `network/state` makes an indexer give an opening balance of 0 | Fixed |
| [Z1056](Z1056-after-accept-loss-a-shops-books.md) | 2 | After `--accept-loss`, a shop's books exceed the ledger, and `/health` says ok | Fixed |
| [Z1057](Z1057-halt-on-an-unmounted-volume.md) | 1 | `merchant halt` said "Halted" on an unmounted volume | Fixed |
| [Z1060](Z1060-an-old-key-file-leaves.md) | 1 | `anchor leave` with an old key file ended an enrolment in another anchor | Fixed |
| [Z1061](Z1061-any-table-with-no-id.md) | 1 | A running key with no `anchor_id` took any table that had no id | Fixed |
| [Z1062](Z1062-rival-after-a-partition.md) | 1 | After a partition, a gateway forgot locked transfers and forwarded their rivals | Fixed |
| [Z1063](Z1063-a-hung-disk-keeps-the-callers.md) | 2 | A process whose disk hung kept its standby's callers | Fixed |
| [Z1064](Z1064-two-anchored-doubters-with-trust-disk.md) | 3 | Two anchored doubters with `trust_disk` wait for each other beside a dark validator | Fixed |
| [Z1065](Z1065-leaving-ignored-rosters.md) | 3 | `anchor leave` did not find a peer that a roster had moved | Fixed |
| [Z1070](Z1070-cancel-pays-later-rows.md) | 2 | cancelling one row paid the rows behind it | Fixed |
| [Z1071](Z1071-link-with-an-id-paid-again.md) | 1 | a link that was paid under an id was paid again without the link | Fixed |
| [Z1072](Z1072-restored-folder-pays-a-link-again.md) | 1 | after a restore, a paid link was paid again by its reference | Fixed |
| [Z1073](Z1073-paid-before-pays-a-link-again.md) | 2 | `--paid-before` paid a link again that no refusal had named | Fixed |
| [Z1074](Z1074-cancelled-row-paid-twice-by-the-advice.md) | 2 | a payout's advice led to paying a cancelled row twice | Fixed |
| [Z1075](Z1075-old-folder-sends-moved-rows.md) | 2 | an old folder sent a row that a restored one had paid in another place | Fixed |
| [Z1076](Z1076-a-split-amount-with-a-unit.md) | 1 | A payout's file still paid 1.00 for `1,250.00$` | Fixed |
| [Z1077](Z1077-an-invoice-that-closes-while-pay.md) | 3 | An invoice that closes while `pay` is retrying is paid | Fixed |
| [Z1078](Z1078-expired-link-stops-a-payout.md) | 3 | trying an expired link stopped a pending payout | Fixed |
| [Z1079](Z1079-paid-before-cannot-be-given.md) | 3 | a payout asked for `--paid-before`, and refused every form of it | Fixed |
| [Z1080](Z1080-resume-after-halt-opens-no-lane.md) | 1 | Resuming a restored machine after `merchant halt` pays twice | Fixed |
| [Z1081](Z1081-forgotten-refund-offered-again.md) | 1 | The dashboard offers a forgotten refund again | Fixed |
| [Z1082](Z1082-dust-stalls-refund-late.md) | 3 | Dust to one invoice stops `refund_late` | Fixed |
| [Z1083](Z1083-refund-late-returns-the-price.md) | 2 | `refund_late` gives away the price of a paid invoice | Fixed |
| [Z1084](Z1084-each-reboot-buys-the-stake-again.md) | 2 | Every reboot buys the whole stake again | Fixed |
| [Z1090](Z1090-a-bad-sector-passes-for-a-tear.md) | 2 | One bad sector passed for a torn record | Fixed |
| [Z1091](Z1091-naming-a-healthy-vault-on-a.md) | 2 | Naming a healthy vault on a full log stops votes, after `/ready` has said `voting` | Fixed |
| [Z1092](Z1092-a-long-vault-outage-fills-the.md) | 1 | A long vault outage fills the file system; the validator exits, and never starts again, even with the vault back | Fixed |
| [Z1093](Z1093-a-cut-undoes-anchor-leave-and.md) | 2 | A cut undoes `anchor leave`, and the validator exits at every start | Fixed |
| [Z1094](Z1094-z1045-is-back-at-the-first.md) | 2 | Z1045 is back at the first start after the upgrade, or when `--config` is spelt another way | Fixed |
| [Z1100](Z1100-a-replaced-peer-denied-a-successor.md) | 1 | A peer that had itself been replaced was believed when it denied a successor | Fixed |
| [Z1120](Z1120-times-overflow.md) | 3 | A time near 2⁶⁴ aborted a validator | Fixed |
| [Z1122](Z1122-withdrawal-overtakes-its-pass.md) | 3 | A withdrawn transfer stayed in a sibling's queue | Fixed |
| [Z1180](Z1180-a-single-payments-id-retyped.md) | 1 | `lantern pay` paid again for an id in another case | Fixed |
| [Z1200](Z1200-a-stalled-shop-hangs-node.md) | 3 | a shop that stalled in its answer held `checkShop` past its timeout | Fixed |
| [Z1240](Z1240-sixteen-addresses-keep-out-a-receipt.md) | 3 | Sixteen addresses keep a receipt out of every gate | Fixed |
| [Z1241](Z1241-a-gateway-walks-round-the-gate.md) |  | A listed gateway fills the disks before the gate shuts | Fixed |
| [Z1242](Z1242-a-crowded-validator-takes-no-seal.md) |  | A validator whose room for parking is full takes no seal, and never catches up | Fixed |
| [Z1260](Z1260-a-cancelled-repeat-pays-anew.md) | 1 | a payment that was cancelled during a repeat was signed anew | Fixed |
| [Z1261](Z1261-a-silent-shop-hides-a-cancel.md) | 1 | a cancelled payment was still sent while its shop was silent | Fixed |
| [Z1262](Z1262-a-feed-whose-only-gateway-is.md) | 2 | A feed whose only gateway is slow to connect misses a payment, with no gap | Fixed |
| [Z1263](Z1263-a-repeats-needsshop-is-ignored.md) | 3 | a repeat's `needsShop` was ignored | Fixed |
| [Z1264](Z1264-a-reload-says-nothing-was-paid.md) | 2 | reopened with no gateway, the wallet called a paid order cancelled | Fixed |
| [Z1265](Z1265-a-payment-that-itself-paid-the.md) | 3 | A payment that itself paid the invoice is shown as "No longer wanted" | Fixed |
| [Z1266](Z1266-a-program-that-relies-on-619b9194s.md) | 3 | A program that relies on 619b9194's README stops for good after one expired payment | Partly fixed |
| [Z1267](Z1267-a-deposit-that-619b9194-cancelled-is.md) | 3 | A deposit that 619b9194 cancelled is called paid, once the same sum is deposited again | Fixed |
| [Z1268](Z1268-the-rest-of-an-invoice-is-hidden.md) | 2 | a link said "Nothing was paid" after the rest of its invoice was paid | Fixed |
| [Z1300](Z1300-two-doubters-of-six-wait.md) | 2 | Among `3f + 3` with no anchors, rebooted validators wait for a dark one | A limit |
| [Z1400](Z1400-a-liar-pins-an-unfunded-transfer.md) | 2 | One liar made an unfunded transfer keep its slot for good | Fixed |
| [Z1401](Z1401-an-accepted-loss-is-undone.md) | 2 | With anchors, `--accept-loss` is undone by the validator's own past | Fixed |
| [Z1402](Z1402-a-gap-stays-pending.md) | 3 | After an outage, a transfer that lacked its predecessor stayed pending | Fixed |
| [Z1403](Z1403-a-bad-bit-in-the-open-segment.md) | 2 | One bad bit below the checkpoint cost a recovery, if its segment was open | Fixed |
| [Z1404](Z1404-a-bad-sector-under-the-bookmark.md) | 3 | A bad sector under a vault's bookmark ended every start | Fixed |
| [Z1405](Z1405-a-damaged-blob-takes-no-relay.md) | 3 | A validator with a damaged blob takes no relay | Open |
| [Z1420](Z1420-cancel-did-not-stop-a-retry.md) | 1 | `cancel` did not stop a command that was still retrying | Fixed |
| [Z1421](Z1421-no-receipts-from-an-indexer.md) | 2 | Payouts that were learned from an indexer had no receipts | Fixed |
| [Z1422](Z1422-restore-unpays-a-counter-sale.md) | 1 | A restore took back sales that a till had made | Fixed |
| [Z1423](Z1423-restore-credits-a-refunded-deposit.md) | 2 | A restore credited a deposit that had been refunded | Fixed |
| [Z1424](Z1424-small-late-payment-is-kept.md) | 3 | `refund_late` kept a small payment that was no dust | Fixed |
| [Z1425](Z1425-beaten-row-paid-again-after-a-restore.md) | 2 | a beaten row that was paid under a new id was paid again after a restore | Fixed |
| [Z1426](Z1426-no-deposits-after-a-lost-machine.md) | 2 | Wallets refused every deposit link after a lost machine | Fixed |
| [Z1427](Z1427-no-sale-at-an-offline-counter.md) | 2 | the browser wallet could not pay at a counter whose shop had no connection | Fixed |
| [Z1428](Z1428-refunded-invoice-turns-paid.md) | 2 | After a lost machine, a refunded invoice turned `paid` | Fixed |
| [Z1429](Z1429-short-sale-never-gets-its-receipt.md) | 2 | A sale on a short receipt never got its full one | Fixed |
| [Z1430](Z1430-restore-undoes-a-logout.md) | 3 | A restore undid a logout | Fixed |
| [Z1431](Z1431-void-id-that-another-copy-paid.md) | 2 | an id that another copy had paid was called not paid | Fixed |
| [Z1432](Z1432-three-more-doubtful-files.md) | 3 | Three more kinds of doubtful file were paid | Fixed |
| [Z1434](Z1434-follower-stops-after-a-resolve.md) | 3 | A follower of the payouts got 404 once its last one was resolved | Fixed |
| [Z1440](Z1440-a-backup-revives-an-approval.md) | 2 | Restoring a store's backup brought back a revoked approval | Fixed |
| [Z1441](Z1441-saved-rosters-were-not-dialled.md) | 3 | A fetched folder's new addresses were not dialled | Fixed |
| [Z1442](Z1442-a-corrected-move-lost-the-validator.md) | 3 | Correcting a move dropped the address at which a validator still ran | Fixed |
| [Z1443](Z1443-a-lost-tombstone-gives-two-voters.md) | 1 | After a move to another anchor, a restore of the old one lets a standby vote beside the validator | Fixed |
| [Z1444](Z1444-wallet-after-an-accepted-loss.md) | 2 | after an accepted loss, a wallet that had paid since the backup could not pay | Fixed |
| [Z1446](Z1446-a-dump-from-before-setup.md) | 3 | After the upgrade, an anchor's earlier dump stops its validator until an operator vouches | Gone with version 1 |
| [Z1447](Z1447-ready-hides-a-bar.md) | 3 | `/ready` did not say that peers bar the key | Fixed |
| [Z1448](Z1448-a-backup-after-an-interrupted-one.md) | 2 | After one interrupted backup, the guide's next one held an old ledger | Fixed |
| [Z1449](Z1449-setup-spoiled-a-key-file.md) | 3 | `anchor setup` spoiled a key file that ended in a comment | Fixed |
| [Z1451](Z1451-trust-after-an-accepted-loss.md) | 2 | After `--accept-loss`, `/ready` advises `lantern trust`, and a payment is spent again | Fixed |
| [Z1452](Z1452-leaving-ends-a-standby.md) | 3 | `anchor leave` on the old machine ends the standby that has taken over | Fixed |
| [Z1453](Z1453-a-password-with-a-slash-was-printed.md) | 3 | A password that began with a slash was printed | Fixed |
| [Z1454](Z1454-none-is-a-folder-after-going-back.md) | 3 | After going back, `vault = "none"` was a folder | Fixed |
| [Z1455](Z1455-roots-lock-stops-the-service.md) | 3 | Root's lock file kept the merchant service from starting | Fixed |
| [Z1510](Z1510-trust-refuses-an-accepted-loss.md) | 3 | With no reboot, `lantern trust --despite-loss` was refused | Fixed |
| [Z1560](Z1560-two-schemas-two-send-logs.md) | 1 | Two schemas gave one service two send logs | Fixed |
| [Z1561](Z1561-treasury-sends-a-cancelled-payment.md) | 1 | The treasury sent a payment that its wallet had cancelled | Fixed |
| [Z1580](Z1580-not-found-of-a-confirmed-transfer.md) | 2 | A lookup said `not_found` of a confirmed transfer | Fixed |
| [Z1581](Z1581-a-gateway-forgets-what-it-let-go.md) | 2 | A gateway that restarts, or lets many transfers go, forgets one that is locked | Partly fixed |
| [Z1600](Z1600-many-payers-delay-a-receipt.md) | 3 | A stock from many payers delays a receipt at the gate | Fixed |
| [Z1640](Z1640-a-greeting-blocked-a-start.md) | 3 | An indexer or a shop hung at its greeting if nothing read its output | Fixed |
| [Z1641](Z1641-repeats-hid-a-rival.md) | 2 | A restarted indexer missed a rival among old repeats | Fixed |
| [Z1642](Z1642-a-snapshot-revived-an-approval.md) | 2 | A snapshot revived a revoked approval | Fixed |
| [Z1643](Z1643-a-validator-that-gets-a-new-vault.md) | 3 | A validator that gets a new vault folder at the upgrade takes it for unmounted, and stops voting | Fixed |
| [Z1644](Z1644-a-local-address-excused-another.md) | 2 | A name with one local address excused its others from TLS | Fixed |
| [Z1645](Z1645-balances-still-dropped-rows.md) | 3 | `lantern balances` still dropped some first rows | Fixed |
| [Z1646](Z1646-balances-refused-titles.md) | 3 | Y12's fix refused sound sheets that had a title | Fixed |
| [Z1647](Z1647-a-mistyped-url-showed-its-password.md) | 3 | A URL with `?` and `&` mixed up had its password printed | Fixed |
| [Z1648](Z1648-a-new-store-wrote-under-a-mount-point.md) | 2 | After a lost store, a validator wrote under an unmounted vault | Fixed |
| [Z1649](Z1649-a-start-that-must-claim-its-anchor.md) | 3 | A start that must claim its anchor waits on a full disk, though copying and pruning would make room | Fixed |
| [Z1655](Z1655-one-word-covers-unnamed-rows.md) | 2 | a payout named only the first row that was paid apart | Fixed |
| [Z1656](Z1656-void-rows-skip-the-check.md) | 2 | a payout whose rows turned out void paid again one that was paid apart | Fixed |
| [Z1657](Z1657-paid-before-is-ignored.md) | 3 | `pay --reference` advised `--paid-before`, and ignored it | Fixed |
| [Z1658](Z1658-offline-folder-trusts-a-beaten-row.md) | 2 | `lantern sign` paid an order again after its folder had lost a slot | Fixed |
| [Z1659](Z1659-hsm-payout-cannot-resume.md) | 2 | after the upgrade, an HSM's long payout could not be resumed | Fixed |
| [Z1660](Z1660-upgrade-takes-a-deposit-for-an-order.md) | 2 | the upgrade took a payment that was cancelled too late for a link | Fixed |
| [Z1661](Z1661-hsm-folder-is-stuck.md) | 2 | after the upgrade, a paid row with no seal stopped an HSM's folder | Fixed |
| [Z1662](Z1662-own-payment-cuts-off-its-receipt.md) | 2 | on a slow link, a payment that closed its own invoice timed out | Fixed |
| [Z1670](Z1670-a-restart-blinds-the-lookout.md) | 1 | A restart just before a standby's fence blinded the lookout | Fixed |
| [Z1671](Z1671-an-undated-key-is-not-barred.md) | 1 | A stale key file that an older build enrolled was not barred | Fixed |
| [Z1672](Z1672-a-stray-start-stops-payments.md) | 2 | Beside `f` dark validators, a twin that never voted stops payments | A limit in part; the rest is open |
| [Z1673](Z1673-a-fast-clock-blinds-the-lookout.md) | 1 | After a recovery that began on a fast clock, the lookout ignored a twin | Fixed |
| [Z1674](Z1674-a-switchover-stops-payments.md) | 2 | Beside `f` dark validators, a clean switchover of an anchor stops payments | A limit, by a proof of 2027-01-10 |
| [Z1675](Z1675-setup-renews-a-stale-key.md) | 1 | `lantern anchor setup` lifted the bar on a stale key file | Fixed |
| [Z1676](Z1676-a-second-upgrade-is-a-doubt.md) | 2 | Going back to `619b9194` and upgrading again passed for a restored row | Fixed |
| [Z1677](Z1677-an-empty-standby-wins-a-switchover.md) | 2 | After a switchover, a standby with no store took the key from a whole log | Fixed |
| [Z1678](Z1678-a-dated-key-stops-an-earlier-build.md) | 3 | A key that this build enrolled did not vote on `d4ce3c25` | Fixed |
| [Z1685](Z1685-a-prompt-refund-is-owed-again.md) | 2 | With a slow clock, a refunded double payment was still called owed | Fixed |
| [Z1686](Z1686-a-reboot-loses-a-sale.md) | 2 | After a reboot, the service threw a sale's receipt away | Fixed |
| [Z1687](Z1687-a-restore-reopens-a-closed-line.md) | 2 | A restore reopened a write-off's closed line | Fixed |
| [Z1688](Z1688-a-restore-counts-a-payout-twice.md) | 2 | A restore counted a resolved payout twice | Fixed |
| [Z1689](Z1689-a-write-off-moves-to-another-day.md) | 2 | After a restore, a write-off left its closed period | Fixed |
| [Z1690](Z1690-a-restore-reorders-payments.md) | 3 | With two logs in files, a restore announces paid invoices as partial | Fixed |
| [Z1691](Z1691-a-new-limit-forgets-the-day.md) | 3 | After an upgrade, or when `per_day` was first set, two limits passed around midnight | Fixed |
| [Z1692](Z1692-an-upgrade-refuses-old-statements.md) | 3 | Books that lack a payment give no statement after the upgrade | Open |
| [Z1693](Z1693-a-signing-treasury-signs-nothing.md) | 3 | A timed-out payment by hand stopped every payout, and nothing said why | Fixed |
| [Z1694](Z1694-a-restore-refunds-what-was-kept.md) | 3 | A restore refunded late money that the shop had chosen to keep | Fixed |
| [Z1700](Z1700-an-archives-second-pause.md) | 2 | An archive's second short pause within an hour makes a receipt `receipt_expired` | Fixed |
| [Z1701](Z1701-a-laggard-uses-up-an-openings-try.md) | 2 | A lagging validator uses up an opening's first try, so reads and lookups miss it | Fixed |
| [Z1702](Z1702-a-peer-that-cannot-vote-hides-a-holder.md) | 3 | A peer that is heard and cannot vote keeps stranded holders from getting a relay | Fixed |
| [Z1703](Z1703-an-old-gateway-unmarks-a-cursor.md) | 3 | After a gap, one event from an older gateway makes a feed skip an archive | Fixed |
| [Z1704](Z1704-a-stale-mark-keeps-a-dead-home.md) | 2 | A gateway that has a quorum leaves a payment at a dead home for 28 s | Fixed |
| [Z1705](Z1705-each-dead-home-costs-a-round.md) | 3 | Each partly cut sibling takes a round to find out, so a payment needs over 30 s | Fixed |
| [Z1706](Z1706-another-reason-pins-an-unfunded-transfer.md) | 3 | A quick refusal for another reason pins an unfunded transfer to its slot | Fixed |
| [Z1715](Z1715-lantern-trust-adopts-the-tenure-of-a.md) | 1 | `lantern trust` adopts the tenure of a standby that still runs, and two receipts for one slot verify, with no liar | Fixed |
| [Z1716](Z1716-after-a-trusted-start-on-a-fast.md) | 1 | After a trusted start on a fast clock, a later twin is adopted, and both sign rivals | Fixed |
| [Z1717](Z1717-a-key-file-that-was-enrolled-on.md) | 1 | A key file that was enrolled on a fast clock escapes its bar, and signs rivals | Fixed |
| [Z1718](Z1718-with-an-anchor-both-commands-of-the.md) | 2 | With an anchor, both commands of the guide's way out of Z1672 are refused | Fixed |
| [Z1719](Z1719-two-processes-that-recover-together-on-two.md) | 3 | Two processes that recover together, on two primaries, keep each other from voting for over a minute, and neither says why | Fixed |
| [Z1720](Z1720-after-a-move-on-this-build-619b9194.md) | 2 | After a move on this build, 619b9194 takes the farewell for a copy, and does not recover | Fixed |
| [Z1721](Z1721-after-the-upgrade-a-current-key-file.md) | 2 | After the upgrade, a current key file is barred at its next lost disk | Fixed |
| [Z1800](Z1800-a-shared-lookup-is-stale.md) | 2 | A lookup says `not_found` just after the receipt was given | Fixed |
| [Z1801](Z1801-missing-though-an-archive-has-it.md) | 2 | A feed calls a sum `missing`, and then shows every payment of it | Fixed |
| [Z1802](Z1802-copies-take-every-ticket.md) | 3 | A stranger that keeps sending a payer's transfer keeps the receipt from that payer | Fixed |
| [Z1803](Z1803-a-restarted-gateway-denies-rosters.md) | 3 | A restarted gateway says that no roster is open | Fixed |
| [Z1804](Z1804-a-laggard-denies-an-account.md) | 3 | A gateway with no quorum says that an account does not exist | Fixed |
| [Z1805](Z1805-a-proof-is-never-saved.md) | 3 | A proof of two votes that comes while the disk is full is never saved | Fixed |
| [Z1806](Z1806-lookups-queue-for-minutes.md) | 3 | In an outage, lookups of receipts stay open for minutes | Fixed |
| [Z1807](Z1807-a-replay-drops-a-new-transfer.md) | 2 | A stranger's replay has the gateway drop that payer's new transfer | Fixed |
| [Z1808](Z1808-idle-lists-keep-a-merchant-out.md) | 3 | Forty idle feeds keep out every later subscriber of several accounts | Fixed |
| [Z1809](Z1809-both-votes-and-no-proof.md) | 3 | A gateway sees both of a liar's votes, and shows no proof | Fixed |
| [Z1820](Z1820-an-hsm-never-comes-back.md) | 2 | after its HSM was away, a wallet signed nothing until its restart | Fixed |
| [Z1821](Z1821-a-proof-stops-an-account.md) | 2 | after a `cancel`, one lying gateway stopped an account | Fixed |
| [Z1822](Z1822-a-full-disk-ruined-the-settings.md) | 2 | On a full disk, `lantern merchant key` ruined the settings | Fixed |
| [Z1823](Z1823-a-small-withdrawal-hung.md) | 3 | With no quorum, a withdrawal of less than the reserve hung, and got 503 | Fixed |
| [Z1824](Z1824-a-hung-hsm-outlasts-the-timeout.md) | 3 | while its HSM hung, a command ignored its timeout | Fixed |
| [Z1825](Z1825-a-link-in-capitals.md) | 3 | a link in capitals lost its terms | Fixed |
| [Z1826](Z1826-more-doubtful-files.md) | 3 | more doubtful payout files were paid | Fixed |
| [Z1827](Z1827-a-failed-set-up-cannot-be-repeated.md) | 3 | after a disk fault, `wallet create` and `merchant init` could not be repeated | Fixed |
| [Z1828](Z1828-one-bad-page-hid-a-payment.md) | 2 | After one bad page from an indexer, the service never got that payment from it | Fixed |
| [Z1829](Z1829-a-joined-folder-is-refused.md) | 2 | Python and the merchant service refused the folder that `lantern join` makes | Fixed |
| [Z1830](Z1830-a-skipped-lane-leaves-money.md) | 2 | an opening that skipped a lane left a given-up transfer payable | Fixed |
| [Z1831](Z1831-thaw-says-that-it-signed-twice.md) | 3 | `thaw --lost-device` called a poor account frozen | Fixed |
| [Z1832](Z1832-paid-in-time-and-refunded-as-late.md) | 2 | A payment that was in time was refunded as late | Fixed |
| [Z1840](Z1840-a-returned-shard-doubles-payments.md) | 2 | When a shard's volume comes back, statements list its payments twice | Fixed |
| [Z1841](Z1841-a-returned-shard-ends-the-indexer.md) | 3 | When the first shard's volume comes back, the only indexer exits | Fixed |
| [Z1842](Z1842-two-shards-swap-numbers.md) | 3 | Two emptied shards swap numbers, and once one is restored the indexer does not start | Fixed |
| [Z1843](Z1843-an-endless-listing.md) | 3 | A bucket whose listing never ends takes an indexer's memory | Fixed |
| [Z1844](Z1844-the-unit-cannot-read-a-folder-vault.md) | 3 | The indexer's unit cannot read a folder vault | Fixed |
| [Z1860](Z1860-a-standby-keeps-a-stale-fence.md) | 1 | A standby that was cut off recovers on a fence from before the validator's last votes | Fixed |
| [Z1861](Z1861-a-fence-passes-within-a-tick.md) | 3 | A recovery never ends if each tick takes longer than Δ | Fixed |
| [Z1875](Z1875-a-liar-dates-a-payment-late.md) | 2 | A liar has a punctual payment certified again, and the shop calls it late | Fixed |
| [Z1890](Z1890-an-event-source-gives-up.md) | 3 | A browser's `EventSource` gives up on a feed that cannot begin yet | Fixed |
| [Z1891](Z1891-a-crowd-with-no-turns.md) | 3 | A crowded queue stops, though senders wait and its window is free | Fixed |
| [Z1892](Z1892-a-stale-not-yet.md) | 2 | After a stall, a gateway says `missing_predecessor` of a transfer whose predecessor is paid | Fixed |
| [Z1905](Z1905-a-replaced-wallets-phrase.md) | 3 | the browser kept a replaced wallet's phrase under its key | Fixed |
| [Z1925](Z1925-a-new-init-forgot-a-search-that-was-given-up.md) | 3 | A new `init` forgot a search that was given up | Fixed |
| [Z1926](Z1926-a-returned-withdrawal-stayed-unmatched.md) | 2 | After a lost machine, a withdrawal that came back was never its customer's | Fixed |
| [Z1927](Z1927-a-receipt-was-never-delivered.md) | 3 | A receipt that was handed in just before a stop was never delivered | Fixed |
| [Z1928](Z1928-a-wait-missed-the-other-instance.md) | 3 | `?wait=` on an invoice missed what the other instance did | Fixed |
| [Z1929](Z1929-a-learning-treasury-gave-too-high-a-balance.md) | 3 | Books that were learning gave a balance that was too high | Fixed |
| [Z1930](Z1930-the-checkout-offered-kept-money.md) | 3 | After "Keep the money", the checkout page still sent the payer for a refund | Fixed |
| [Z1931](Z1931-one-lost-receipt-held-up-the-older-ones.md) | 3 | One payout's lost receipt kept older ones from being fetched | Fixed |
| [Z1932](Z1932-a-restore-took-second-receipts-last.md) | 3 | A restore took second receipts last, and told of other events | Fixed |
| [Z1933](Z1933-lost-dust-is-never-delivered.md) | 3 | Dust that the ledger has lost fails `/health` for good | Closed, but where an earlier release accepted a loss |
| [Z1950](Z1950-a-first-read-sends-a-signed-payment.md) | 2 | a wallet's first read sent a payment that another process had only signed | Fixed |
| [Z1960](Z1960-requests-shut-the-gate.md) | 2 | Ten messages from one liar shrank every gate, and honest payments stalled | Fixed |
| [Z1961](Z1961-a-long-run-never-settles.md) | 2 | A shrunken gate never took a valid receipt of a long run | Fixed |
| [Z1962](Z1962-a-seal-makes-a-payment-late.md) | 2 | A liar had punctual payments sealed late, and the shop expired their invoices | Fixed |
| [Z1963](Z1963-a-laggard-redates-receipts.md) | 2 | With no liar, catching up gave old payments new dates | Fixed |
| [Z1964](Z1964-redelivery-crawls.md) | 3 | Receipts of a long run were refused for 26 s of each turn | Fixed |
| [Z1965](Z1965-abandoned-transfers-wait.md) | 2 | Behind a shrunken gate, abandoned transfers stayed locked, and reads waited | Fixed |
| [Z1975](Z1975-a-survey-calls-once.md) | 3 | One stall ended `lantern roster status --until` | Fixed |
| [Z1976](Z1976-information-waits-behind-lists.md) | 2 | On a busy gateway, a flood of long lists held up account information | Fixed |
| [Z1977](Z1977-the-checks-thaw-races-a-timeout.md) | 3 | The outside check's `thaw` raced a command's timeout | Fixed |
| [Z1985](Z1985-a-word-covers-a-later-standby.md) | 1 | `lantern trust` covered a standby that began after it | Fixed |
| [Z1986](Z1986-a-leaving-outranks-a-later-standby.md) | 1 | the first recovery after `anchor leave` joins on a stale fence | Fixed |
| [Z1987](Z1987-a-key-file-for-an-anchor-that.md) | 1 | A key file for an anchor that the validator never started on is never barred: two receipts | Fixed |
| [Z1988](Z1988-a-leaving-that-reached-no-peer-is.md) | 1 | A leaving that reached no peer is never told if the store enrols again, so the old key file votes: two receipts | Fixed |
| [Z1989](Z1989-a-word-lifts-an-old-files-bar.md) | 1 | `lantern trust` lifted the bar on an older build's stale key file | Fixed |
| [Z1990](Z1990-a-trusted-tenure-outranks-unseen.md) | 1 | a trusted start that was cut off outranked a later twin unseen | Fixed |
| [Z1991](Z1991-peers-drop-the-farewell-of-an-enrolment.md) | 1 | Peers drop the farewell of an enrolment that waited for a copy, so its key file is never barred: two receipts | Fixed |
| [Z2000](Z2000-through-a-sibling-a-receipt-that-all.md) | 3 | Through a sibling, a receipt that all have denied is called "out of reach", with `retry` | Fixed |
| [Z2001](Z2001-with-refused-hold-ms-below-a-rounds.md) | 3 | With `refused_hold_ms` below a round's time, an unfunded transfer waits 30 s, and gets `pending` | Fixed |
| [Z2002](Z2002-an-eventsource-gets-not-one-byte-for.md) | 3 | An `EventSource` gets not one byte, for as long as a gateway has had no quorum | Fixed |
| [Z2003](Z2003-a-restarted-gateway-passes-the-rival-of.md) | 2 | A restarted gateway passes the rival of a locked transfer to its sibling, unchecked, and the account freezes | Fixed |
| [Z2004](Z2004-a-later-sequence-that-arrives-first-lets.md) | 2 | A later sequence that arrives first lets a rival past a restarted gateway's check, and the account freezes | Fixed |
| [Z2015](Z2015-one-approved-withdrawal-of-less-than-the.md) | 1 | One approved withdrawal of less than the reserve stops all of an exchange's payouts | Fixed |
| [Z2019](Z2019-refund-late-still-returns-money-that-was.md) | 3 | `refund_late` still returns money that was paid in time, if the shop cancels the overdue invoice | Fixed |
| [Z2016](Z2016-after-a-restore-the-second-run-of.md) | 2 | After a restore, the second run of the same job pays a beaten id again | Fixed |
| [Z2017](Z2017-lantern-sign-still-pays-an-order-twice.md) | 2 | `lantern sign` still pays an order twice, if the folder has receipts for 16 older unshown slots | Fixed |
| [Z2018](Z2018-a-given-up-transfer-is-still-paid.md) | 3 | A given-up transfer is still paid, if the skipped lane's opening was signed and lost | Fixed |
| [Z2020](Z2020-more-expired-links-are-paid-with-no.md) | 3 | More expired links are paid, with no reference | Fixed |
| [Z2022](Z2022-a-returned-withdrawal-that-was-refunded-is.md) | 2 | A returned withdrawal that was refunded is credited to its customer too | Fixed |
| [Z2120](Z2120-a-slow-reader-is-told-of-a-loss.md) | 2 | A feed said that money was proved missing, and then showed all of it | Fixed |
| [Z2125](Z2125-a-long-timeout-ends-at-once.md) | 3 | A very long `timeoutMs` made every TypeScript call fail at once | Fixed |
| [Z2021](Z2021-a-file-that-breaks-off-in-an.md) | 3 | A file that breaks off in an unquoted amount pays 12.00 for 1250.00 | Fixed |
| [Z2100](Z2100-a-delivery-brings-no-relay.md) | 2 | A delivery brings no relay, so it gets 503 until somebody pays or reads | Fixed |
| [Z2121](Z2121-a-database-that-is-not-utf8.md) | 2 | On a database that is not UTF-8, searches were wrong, or whole batches failed | Partly fixed |
| [Z2122](Z2122-a-statement-opens-below-zero.md) | 3 | A statement opens below zero, if the account had sent money before `init` | Fixed |
| [Z2140](Z2140-an-indexer-skips-payments-after-a-loss.md) | 2 | After an accepted loss, a restarted indexer skipped new payments and called itself complete | Fixed |
| [Z2142](Z2142-a-lost-payment-covers-a-new-one.md) | 2 | After an accepted loss, a shop expired an invoice that was paid in time | Closed, but where an earlier release accepted a loss |
| [Z2160](Z2160-a-tenure-that-is-told-late-keeps-its-fence.md) | 1 | A tenure that reached its peers late kept its fence | Fixed |
| [Z2102](Z2102-other-accounts-use-up-a-first-try.md) | 2 | After a partition, reads and lookups miss certified transfers whose votes were not split | Fixed |
| [Z2103](Z2103-an-outage-lengthens-a-frozen-backoff.md) | 2 | After a one-way cut, a certified transfer stays missed, and an abandoned opening stuck, for ten minutes | Fixed |
| [Z2101](Z2101-an-undelivered-credit-is-called-no-funds.md) | 3 | Just after validators lose each other, money whose receipt is undelivered is called `insufficient_funds` | Fixed |
| [Z2104](Z2104-a-late-batch-locks-a-refused-transfer.md) | 2 | A transfer that got `insufficient_funds` is paid unasked, or the gateway forwards its rival | Fixed |
| [Z2280](Z2280-after-an-accepted-loss-whose-slot-is-spent.md) | 2 | After an accepted loss whose slot is spent again, a shop's later invoices are held, and never expire | Fixed |
| [Z2281](Z2281-refund-late-never-refunds-an-invoice-that-was.md) | 3 | `refund_late` never refunds an invoice that was cancelled during an outage | Fixed |
| [Z2141](Z2141-after-an-accepted-loss-one-store-from-before.md) | 1 | After an accepted loss, one store from before it reverses later payments at every validator | Closed, but where an earlier release accepted a loss |
| [Z2270](Z2270-a-stale-row-lets-anchor-enrol-skip-its.md) | 1 | A stale row lets `anchor enrol` skip its check. With one liar, a slot gets two receipts | Fixed |
| [Z2271](Z2271-a-key-file-whose-anchor-was-left-on.md) | 1 | A key file whose anchor was left on `619b9194` can vote after the upgrade. With one liar, a slot gets two receipts | Fixed |
| [Z2282](Z2282-a-payout-file-is-refused-if-its-title.md) | 3 | A payout file is refused if its title seems to name other money, as "Balances in March" does | Fixed |
| [Z3101](Z3101-a-spare-cell-changes-the-amount.md) | 1 | A payout that says `cents` in a spare column pays a hundred times too much | Fixed |
| [Z2123](Z2123-with-little-spare-processor-time-lantern-finish-on.md) | 2 | With little spare processor time, `lantern finish` on thousands of beaten rows stalls its gateway for a minute | Fixed |
| [Z2124](Z2124-with-little-spare-processor-time-one-client-that.md) | 2 | With little spare processor time, one client that fetches a large payout's receipts stops its gateway's lookups and feeds | Fixed |
| [Z2143](Z2143-beside-a-validator-that-is-full-for-its.md) | 3 | Beside a validator that is full for its vault, one crash stops payments for over 30 s | Fixed |
| [Z2144](Z2144-beside-a-full-validator-and-a-dark-one.md) | 2 | Beside a full validator and a dark one, a gateway calls a settled payment `pending` for minutes | Fixed |
| [Z3602](Z3602-five-validators.md) | 1 | Among five validators, a twin and a later lost disk spend twice | Fixed |
| [Z3402, Z3405](Z3402-a-request-ticked-by-other-money.md) | 2 | The wallet ticks a request for other money, and calls a closed invoice paid | Fixed |
| [Z3403, Z3407, Z3408](Z3403-a-press-that-did-something-else.md) | 2 | A second tap cancels a payment, a reload doubts a cancelled one, and Done closes the tab | Fixed |
| [Z3406, Z3409](Z3406-no-code-for-the-till.md) | 2 | A paid customer has no code for the till, and a till's second tab loses a sale | Fixed |
| [Z3411, Z3412, Z3416](Z3411-kept-and-refunded.md) | 1 | Money that the shop has kept is refunded | Fixed |
| [Z3413](Z3413-another-orders-money.md) | 2 | A search lists other orders' money | Fixed |
| [Z3414, Z3419](Z3414-a-form-and-its-answer.md) | 2 | A form says that nothing was done when it was, or nothing when it was not | Fixed |
| [Z3415, Z3417, Z3418](Z3417-an-old-answer-on-show.md) | 2 | The status page miscounts, and the explorer leaves old answers on show | Fixed |
| [Z3410, Z3420](Z3410-lesser-faults-of-the-pages.md) | 3 | Lesser faults of the pages, and `1.000` paid as 1.00 | Fixed |
| [Z3201](Z3201-a-feed-beyond-the-cap-is-silent.md) | 2 | A feed beyond a gateway's cap gave no event and no error | Fixed |
| [Z3105](Z3105-a-shops-wrong-clock.md) | 2 | A shop's wrong clock expires invoices, or stops sales, and nothing says so | Fixed |
| [Z3310](Z1875-a-liar-dates-a-payment-late.md) | 2 | With no indexer, one liar makes a shop call a punctual payment late | Fixed |
| [Z3309](U20-a-payment-has-no-one-date.md) | 2 | By default, a shop's statement of a period that has ended can change | Fixed |
| [Z3001, Z3002, Z3401](Z3001-a-cancel-jams-or-pays.md) | 1 | After an outage, `cancel` never ends, or sends the payment | Fixed |
| [Z3005](Z3005-a-gap-stays-pending.md) | 3 | After one cut, a gateway never says why a transfer waits | Fixed |
| [Z3205](Z3205-submit-gives-anothers-receipt.md) | 2 | `Client.submit` resolves with another transfer's receipt | Fixed |
| [Z3301 to Z3306, Z3311 to Z3313, Z3315](Z3301-a-setting-left-out-chooses-the-risk.md) | 2 | A setting that is left out chooses the unsafe way | Fixed |
| [Z3104, Z3110](Z3104-anything-else-becomes-a-path.md) | 2 | Whatever is no known URL becomes a path | Fixed |
| [Z3111](Z3111-answers-may-be-cached.md) | 2 | The gateway's answers do not forbid caching | Fixed |
| [Z3109](Z3109-proxy-variables.md) | 3 | Proxy variables are obeyed where they harm, and ignored where they are needed | Fixed |
| [Z3114](Z3114-two-more-urls.md) | 3 | Two more URLs work only in `psql` | Fixed |
| [Z3501](Z3501-the-feed-collapses.md) | 1 | The payment feed collapsed under load, and stayed so | Fixed |
| [Z3502](Z3502-a-slow-sibling.md) | 2 | A slow gateway held up its share of every sibling's senders | Fixed |
| [Z3504](Z3504-overload-makes-every-receipt-late.md) | 2 | In overload every receipt was late, and copies crowded them out | Partly fixed |
| [Z3102](Z3102-searches-stop-sales.md) | 2 | One person's searches stop a shop's sales | Fixed |
| [Z3113](Z3113-the-merchants-log-never-shrinks.md) | 3 | The merchant's SQLite log never shrinks | Fixed |
| [Z3107](Z3107-few-connections.md) | 3 | With few connections allowed, requests hang for 15 s and fail | Fixed |
| [Z3115](Z3115-proxies-takes-no-range.md) | 3 | `proxies` takes no range | Fixed |
| [Z3204](Z3204-a-slow-anchor-looks-like-a-disk.md) | 3 | A slow anchor is reported as a slow disk | Partly fixed |
| [Z3003](Z3003-a-new-payment-is-held-back.md) | 2 | One interrupted payment makes the wallet hold back the next | Fixed |
| [Z3004](Z3004-a-treasury-waits-out-its-timeout.md) | 3 | Beside a dark validator, a restarted treasury refuses payouts for over 30 s | Fixed |
| [Z3404](Z3404-two-devices-take-one-receipt.md) | 2 | Two devices are both told "Paid", for one transfer | Fixed |
| [Z3203](Z3203-each-post-repeats-its-preflight.md) | 3 | Each of a browser's posts repeats its CORS preflight | Fixed |
| [Z3106, Z3206](Z3106-a-long-history-slows-a-wallet.md) | 3 | A long history slows the Rust wallet | Fixed |
| [Z4820](Z4820-a-held-deposit-is-spent.md) | 2 | A keyring spends a deposit that screening would hold | Fixed |
| [Z4821](Z4821-a-busy-thief-beats-every-move.md) | 3 | A thief who pays in a loop beats every move | Fixed |
| [Z4822 to Z4824](../runs/an-exchange-from-the-guides.md#what-it-found) | 3 | A slow restore of a keyring, refused lists of accounts, and the Go verifier's id | Fixed |
| [Z3103](Z3103-finds-that-wait.md) | 2 | Finds in 0.2.0 that nobody has worked on yet: also Z3108, Z3112, Z3202, Z3207 and Z3307 | Open |
| [Z4020](Z4020-a-fast-clock-misdates-the-statement.md) | 2 | A shop's fast clock takes a payment out of its period's statement | Fixed |
| [Z4021](Z4021-a-paid-row-is-paid-again.md) | 2 | A payout reads a row whose status is "Paid 2027-01-03", or that has `is_cents` 1 | Fixed |
| [Z4022](Z4022-a-name-is-taken-for-a-unit.md) | 3 | A payout's file is refused for a person's name, or a weekday in its title | Fixed |
| [Z4023](Z4023-a-placeholder-becomes-the-books.md) | 3 | A template's placeholder becomes a shop's database | Fixed |
| [Z4060, Z4062](Z4060-a-life-with-two-histories.md) | 1 | Under lineups, a clone keeps a life, and a copy only steps | Fixed |
| [Z4301](Z4301-a-word-undoes-a-cut.md) | 2 | `trust --alone` undoes the recovery of a log that was cut | Fixed |
| [Z4061](Z4061-denials-of-two-lineups.md) | 2 | A replaced process, or one of 0.2.0 (Z4140), helps to deny a receipt that exists | Fixed |
| [Z4100](Z4100-a-break-outlasts-a-rivals-claim.md) | 2 | After a break with its anchor, a lost store never caught up | Fixed |
| [Z4101](Z4101-a-start-gives-way-to-a-dead-standby.md) | 3 | A start gave way to a standby that had long ended | Fixed |
| [Z3603](Z3603-parcels-outrun-the-uplink.md) | 2 | One liar can have parcels outrun the uplink to a vault | Fixed |
| [Z4180](Z4180-a-damaged-chunk-hides-a-fork.md) | 2 | One damaged chunk switched off the check for a fork | Fixed |
| [Z3601](Z3601-a-stranger-spoils-checkpoints.md) | 2 | A stranger spoils checkpoints, with no liar | Fixed |
| [Z4220](Z4220-a-clickhouse-password-in-the-clear.md) | 2 | An indexer sends its ClickHouse password in the clear | Fixed |
| [Z4221](Z4221-settled-between-a-read-and-its-list.md) | 3 | A payment that settles between a read and its list is in neither | Partly fixed |
| [Z4222](Z4222-an-empty-write-off.md) | 3 | A write-off records an empty line, and halts for nothing | Fixed |
| [Z4240](Z4240-what-the-thawing-mocks-showed.md) | 2 | TypeScript sent a timed-out payment without asking its shop, and waited out a final refusal (Z4241) | Fixed |
| [Z4242](Z4242-twins-of-misread-input.md) | 2 | The command took `1.000` for one, and the SDKs made a folder named `~` (Z4243) | Fixed |
| [Z3103](Z3103-a-dead-connection.md) | 2 | After a change of network, a payment waits on a dead connection | Fixed |
| [Z4300](Z4300-a-word-leaves-the-last-life-open.md) | 1 | After a true `trust`, a whole copy of the last life can still vote | Fixed, but for a limit |
| [Z4302](Z4302-a-witness-follows-a-lost-store.md) | 1 | A witness that has followed a lost store vouches for another old disk | Fixed |
| [Z4303](Z4303-a-copy-of-a-store-that-has-jumped.md) | 2 | A copy that was made during a recovery only steps | Fixed |
| [Z4304](Z4304-a-row-that-is-taken-again.md) | 2 | A row that was left and taken again no longer proves a disk old | Fixed |
| [Z4305](Z4305-twins-of-two-seats-outlast-life-0.md) | 2 | Twins from before the switch can outlast every seat's leaving life 0 | Closed, but among processes of earlier releases |
| [Z4306](Z4306-the-switch-drops-a-word.md) | 3 | A store that slept through the switch forgets its operator's word | Fixed |
| [Z4307](Z4307-a-founders-row-has-no-address.md) | 3 | A founder takes life 0 from its row at any address | Fixed |
| [Z4350](Z4350-an-archive-thins-away-receipts.md) | 1 | An archive thins away the receipts that it was missing | Fixed |
| [Z4351](Z4351-a-shunned-liar-comes-back-as-a-stranger.md) | 1 | A shunned liar stops checkpoints as a stranger | Fixed |
| [Z4352](Z4352-a-liar-frames-an-honest-seat.md) | 2 | A liar can have an honest seat named as a withholder | Fixed |
| [Z4353](Z4353-a-lowered-meter-starves-deliveries.md) | 3 | Once the meter is lowered, one client can starve others' deliveries | Fixed |
| [Z4354](Z4354-forged-splices-hold-up-an-import.md) | 3 | A forged parcel's splices can hold up an import | Fixed |
| [Z4400](Z4400-an-attack-fills-gateways.md) | 2 | At full size, an attack or one slow validator makes payments take many seconds | Partly fixed |
| [Z4620](Z4620-another-devices-receipt.md) | 2 | A wallet that spares its read takes another device's receipt for its own | Fixed |
| [Z4621](Z4621-a-closed-lane-pays-an-id-again.md) | 2 | After a false glance, a closed lane pays an id again | Fixed |
| [Z4622](Z4622-a-restart-forgets-a-pause.md) | 1 | A resumed snapshot forgets its pause at a restart | Fixed |
| [Z4330](Z4330-one-unit-puts-every-deposit-in-doubt.md) | 3 | One unit that validators cannot place fails a shop's `/health` for good | Fixed |
| [Z4331](Z4331-the-labs-senders-keep-the-old-committee.md) | 3 | After a change of keys, the lab's direct senders name the old committee | Fixed |
| [Z4332](Z4332-a-wiped-indexer-is-slow-to-refill.md) | 3 | A wiped indexer takes two minutes to copy 135,000 transfers | Open |
| [Z4333](Z4333-payout-requests-wait-out-lossy-links.md) | 3 | Requests for payouts went unanswered while links lost packets | Fixed |
| [Z4308](Z4308-a-witness-knows-only-a-length.md) | 2 | A witness vouches for an old log that has grown elsewhere | Fixed |
| [Z4720](Z4720-a-prompt-liar-keeps-proofs-long.md) | 3 | One liar that answers at once keeps the proofs of reads long | Open |
| [Z4721](Z4721-one-order-signed-offline-twice-at-once.md) | 2 | Of two calls that signed one order offline, one could be refused | Fixed |
| [Z4722](Z4722-a-dropped-write-of-the-send-log-goes-on.md) | 2 | A write of the send log whose caller was dropped could land after the next | Fixed |
| [Z4900](Z4900-a-short-reply-refunds-a-fetch.md) | 3 | Any short reply gives back what a relayed fetch has paid | Fixed |
| [Z4901](Z4901-liars-take-a-laggards-turns.md) | 2 | Liars take nearly all the turns of a validator that needs a relay | Fixed |
| [Z4723](Z4723-spare-memory-doubles-a-small-gateway.md) | 3 | Spare memory could double a small gateway under attack | Fixed below 1 GiB |
| [Z4500](Z4500-late-polls-read-the-disk.md) | 2 | Late polls of the feed read the disk, and merchants fell 15 s behind | Fixed |
| [Z4600](Z4600-a-retired-key-and-f-liars-prove-a-balance.md) | 2 | A retired key and `f` liars prove any balance to a reader that missed the roster | Fixed |
| [Z4740](Z4740-relayed-answers-hold-up-votes.md) | 2 | Liars have honest validators fill the links that carry their votes | Fixed |
| [Z4780](Z4780-an-unreached-standby-misses-version-2.md) | 3 | A standby that peers cannot dial never hears that version 2 is open | Fixed |
| [Z4800](Z4800-a-snapshot-keeps-its-claim.md) | 1 | A snapshot from a recovery joins the life that its original voted in | Fixed |
| [Z4801](Z4801-a-liar-repeats-signatures.md) | 2 | One liar stops every roster, and with a retired key every checkpoint | Fixed |
| [Z4803](Z4803-a-snapshot-signs-a-state.md) | 3 | A resumed snapshot signs a state before its peers have answered | Fixed |
| [Z4804](Z4804-retired-keys-keep-their-power.md) | 2 | Retired keys can still move money, and a delivery does not show a forgery | Open |
| [Z4805](Z4805-a-later-key-voids-a-short-receipt.md) | 3 | A later key of a seat makes a true short receipt fail | Fixed |
| [Z4880](Z4880-a-gateway-that-is-behind-refuses-a-receipt.md) | 2 | A gateway that has missed a roster calls a true receipt invalid | Fixed |
| [Z4881](Z4881-no-pruning-while-an-anchor-is-down.md) | 3 | A validator outgrows its disk budget while its anchor is down | Fixed |
| [Z5400](Z5400-a-restart-costs-a-second-grace.md) | 2 | A restart in a recovery costs a second grace | Fixed |
| [Z5401](Z5401-a-returning-peer-begins-a-whole-grace.md) | 2 | A peer that comes back begins a whole grace | Fixed |
| [Z5402](Z5402-two-losses-in-turn-end-a-network.md) | 2 | Two lost stores, 13 s apart, end a network of four for good | Fixed |
| [Z5403](Z5403-a-grace-while-no-quorum-votes.md) | 2 | A claim gets a whole grace while no quorum votes | Fixed |
| [Z5404](Z5404-the-grace-follows-the-catching-up.md) | 3 | The grace begins only after the catching up | Fixed |
| [Z5301](Z5301-a-validator-that-shuns-never-recovers.md) | 2 | A validator that shuns a seat does not come back from a reboot | Fixed |
| [Z6003](Z6003-honest-keys-shorten-a-forged-receipt.md) | 1 | Honest keys in office sign a short receipt for a transfer that never settled | Fixed |
| [Z5306](Z5306-a-shop-that-goes-back.md) | 3 | A shop that goes back to 0.2.0 sends a `cancelling` payout | Fixed |
| [Z5703](Z5703-a-url-with-a-port-and-no-host.md) | 3 | A PostgreSQL URL with a port and no host is refused | Fixed |
| [Z5808](Z5808-a-contested-call-off-never-ends.md) | 2 | A contested call-off leaves its payout `cancelling` for good | Fixed |
| [Z5811](Z5811-an-ended-statement-after-a-loss.md) | 1 | After a loss, an ended statement lacks its lines, with status 200 | Fixed |
| [Z5813](Z5813-a-follower-misses-payouts-after-a-restore.md) | 1 | After a restore of the books, a follower of `payouts?after=` misses withdrawals | Fixed |
| [Z5814](Z5814-open-lane-lets-an-unseen-transfer-in.md) | 1 | `open-lane` does not shut out an unseen transfer | Fixed |
| [Z5815](Z5815-cancelled-with-no-call-off.md) | 1 | A withdrawal is `cancelled` with no call-off, and is paid later | Fixed |
| [Z5816](Z5816-an-accounts-first-run-is-paid-twice.md) | 1 | An account's first run can be paid twice | Fixed |
| [Z5817](Z5817-a-slow-clock-leaves-a-period-open.md) | 1 | With a clock that is a few seconds slow, an ended statement changes | Fixed |
| [Z5614](Z5614-rows-with-no-yes-are-paid.md) | 1 | A payout pays rows that were not approved | Fixed |
| [Z5217](Z5217-padded-thousands-are-paid-as-units.md) | 1 | A payout pays `001,250` as 1.25 | Fixed |
| [Z5604](Z5604-go-accepts-bad-transfers.md) | 1 | The Go verifier accepts transfers and geneses that validators refuse | Fixed |
| [Z5208](Z5208-go-reads-other-json.md) | 3 | The Go verifier reads other JSON than the rest | Fixed |
| [Z6000](Z6000-a-stale-folder-undoes-payments.md) | 1 | Founding again undoes every payment since a change of keys | Fixed |
| [Z5300](Z5300-two-histories-go-unnoticed.md) | 1 | Founding again picks a history that was given up | Fixed |
| [Z5307](Z5307-damage-is-called-complete.md) | 1 | Founding again calls a damaged log complete | Fixed |
| [Z5601](Z5601-files-are-passed-over.md) | 1 | Founding again passes over files with no word | Fixed |
| [Z5610](Z5610-a-sound-store-has-an-invalid-proof.md) | 3 | Founding again takes a store's approval for an invalid proof | Fixed |
| [Z6007](Z6007-retired-keys-write-the-next-genesis.md) | 1 | Retired keys write the next genesis, or a proof of reserves | Fixed |
| [Z5302](Z5302-a-thawed-accounts-stake-is-burnt.md) | 3 | Founding again burns a thawed account's stake | Fixed |
| [Z7120](Z7120-votes-with-no-receipt-are-called-complete.md) | 1 | Founding again undoes a payment that its stores voted for, and says complete | Fixed |
| [Z5605](Z5605-the-reserves-list-is-read-a-hundredfold.md) | 1 | The list of a proof of reserves is read a hundredfold | Fixed |
| [Z5310](Z5310-a-stake-is-said-to-circulate.md) | 3 | A proof of reserves counts a stake as circulating | Fixed |
| [Z5612](Z5612-spare-cells-are-taken-for-values.md) | 3 | A list's spare cells are taken for a signature or an address | Fixed |
| [Z5613](Z5613-an-unseen-character-spoils-a-challenge.md) | 3 | An unseen character spoils a challenge | Fixed |
| [KN19](KN19-an-old-checkpoint-answers-a-new-challenge.md) | 3 | A proof of reserves takes an old checkpoint beside a new challenge | Fixed |
| [Z5800](Z5800-a-return-skips-the-screen.md) | 1 | Any customer can skip the screen | Fixed |
| [Z5803](Z5803-waiting-payouts-skip-a-new-screen.md) | 1 | Waiting withdrawals skip a new screen | Fixed |
| [Z5617](Z5617-deposits-are-stranded-when-the-screen-goes.md) | 1 | Waiting deposits are stranded when the screen is removed | Fixed |
| [KN20](KN20-deposits-stay-held-without-a-screen.md) | 3 | Deposits stay held once the screen is removed | Fixed |
| [Z5802](Z5802-a-restore-loses-deposit-held.md) | 1 | A restore of the books, or one kill, loses `deposit.held` | Fixed |
| [Z5806](Z5806-a-refunded-deposit-is-credited.md) | 1 | After a loss, a refunded deposit is credited too | Fixed |
| [Z5809](Z5809-a-false-held-event-after-a-loss.md) | 1 | Credited deposits are announced as `deposit.held` | Fixed |
| [Z5911](Z5911-money-is-both-kept-and-credited.md) | 1 | Money is shown as both kept and credited | Fixed |
| [Z5912](Z5912-an-old-form-refunds-a-released-deposit.md) | 1 | A deposit is both credited and refunded | Fixed |
| [Z5910](Z5910-the-dashboard-hides-held-deposits.md) | 2 | A held deposit cannot be recognised or released | Fixed |
| [Z5810](Z5810-a-held-deposit-is-spent.md) | 3 | A held deposit is spent | Fixed |
| [Z5807](Z5807-an-allowed-deposit-is-stranded.md) | 3 | An allowed deposit is stranded | Fixed |
| [Z5913](Z5913-a-part-refund-blocks-a-release.md) | 3 | A part refund of a held deposit blocks the release of the rest | Fixed |
| [Z5804](Z5804-health-hides-waiting-deposits.md) | 3 | `/health` is 200 while deposits wait for a screen that is down | Fixed |
| [Z5812](Z5812-a-cancelled-refund-has-no-event.md) | 3 | A refused or cancelled refund raises no event | Fixed |
| [Z5607](Z5607-one-silent-question-delays-all.md) | 3 | One unanswered question delays every other by 15 s | Fixed |
| [Z5608](Z5608-the-screens-answer-is-misjudged.md) | 3 | The screen's answer is misjudged | Fixed |
| [Z5801](Z5801-an-ended-statement-changes.md) | 1 | An ended statement changes | Fixed |
| [Z5805](Z5805-a-follower-misses-screened-deposits.md) | 1 | With a screen, a follower of `payments?after=` misses deposits | Fixed |
| [Z7160](Z7160-an-old-leader-lets-all-past-a-new-screen.md) | 1 | While instances restart in turn to gain a screen, the old leader lets everything past it | Fixed |
| [Z5100](Z5100-one-liar-ends-all-rosters.md) | 2 | Among four, a liar that reports a far turn once to a rebooted peer can stop every later roster | Fixed |
| [Z7660](Z7660-a-bond-from-fast-clocks-never-opens.md) | 3 | A draft that is bound while clocks are fast holds up every roster until that time | Fixed |
| [Z5101](Z5101-a-damaged-blob-after-a-new-key.md) | 2 | A validator with a damaged blob stays `loading` if its folder lacks a roster that changed a key | Fixed |
| [Z6001](Z6001-packaged-services-forget-rosters.md) | 2 | Packaged services cannot save rosters, so after a restart they know only the committees in their folder | Fixed |
| [Z5304](Z5304-an-indexer-sets-sound-rows-aside.md) | 2 | An indexer that restarts with a stale folder takes newer committees' receipts for damage | Fixed |
| [Z5102](Z5102-an-open-stream-outlasts-a-new-key.md) | 3 | A stream that is open as a key changes takes a stale client's transfers, with no 426 | Fixed |
| [Z5104](Z5104-nobody-gives-a-retired-short-key.md) | 3 | A new till cannot verify a short receipt that a retired key signed | Fixed |
| [Z5105](Z5105-a-newcomer-is-accused.md) | 3 | A newcomer is shown as having signed twice if its predecessor did, and its own lie goes unrecorded | Fixed |
| [Z5305](Z5305-revoke-on-an-unmounted-volume.md) | 3 | `roster revoke` succeeds while the store's volume is unmounted, and the draft then opens | Fixed |
| [Z7043](Z7043-a-restore-brings-back-an-approval.md) | 3 | A backup that is put back with no `recover` brings back a revoked approval | Fixed |
| [Z7047](Z7047-a-new-key-forgets-its-volume.md) | 3 | A new key that is made on the store's volume does not guard against its being unmounted | Fixed |
| [Z5308](Z5308-a-retired-validator-asks-for-trust.md) | 3 | A retired validator tells its operator to run `lantern trust` | Fixed |
| [Z5309](Z5309-a-newcomer-never-writes-its-vault.md) | 3 | A newcomer copies nothing to a new vault's folder, and fills up | Fixed |
| [Z5106](Z5106-giving-way-to-a-dead-standby.md) | 3 | A validator gives way to a standby that is dead, until it is restarted | Fixed |
| [Z5615](Z5615-chown-looks-like-a-restore.md) | 3 | `chown -R` on an anchor's files counts as a restore, and costs a recovery | Fixed while both run |
| [Z5103](Z5103-earliest-denies-a-kept-receipt.md) | 3 | `?earliest=true` says 410 once `f + 1` validators lack a receipt that others keep | Fixed |
| [Z5210](Z5210-a-keyring-cannot-cancel.md) | 3 | A keyring's payment cannot be cancelled as its guide says | Fixed |
| [Z7027](Z7027-a-missing-file-ends-a-replacement.md) | 3 | With the ceremony's file missing, `holder join` calls a replacement done, and the leaver can still sign | Fixed |
| [Z7028](Z7028-two-of-three-cannot-sign.md) | 3 | A shared account that is funded before its ceremony's last lap is lost with one holder and the file | Fixed |
| [Z5215](Z5215-one-gateway-stalls-a-keyring.md) | 3 | One hostile gateway holds a keyring's payments up for over 20 s | Fixed |
| [Z5004](Z5004-a-dead-gateway-stalls-a-beaten-run.md) | 3 | Beside a dead gateway, payouts stop for 30 s once another copy of the key takes a slot | Fixed |
| [Z5006](Z5006-a-hung-gateway-costs-five-seconds.md) | 3 | One hung gateway costs each payment 4 to 6 s, if the account is on two devices | Fixed |
| [Z5007](Z5007-a-dead-indexer-holds-up-a-keyring.md) | 3 | One dead indexer holds up a restored keyring for over 30 s | Fixed |
| [Z7021](Z7021-a-failed-hsm-keeps-the-lead.md) | 2 | A shop's instance whose HSM has failed keeps the lead, so no payout goes | Fixed |
| [Z7046](Z7046-an-archive-misses-receipts-in-silence.md) | 3 | An archive that has missed receipts does not say so | Fixed |
| [Z7048](Z7048-two-users-cannot-share-a-vault.md) | 3 | Validators that run as different users cannot share a vault's folder, and one fills up | Fixed |
| [Z7042](Z7042-one-key-for-every-bucket.md) | 3 | An indexer uses one pair of keys for every bucket, even a public one | Fixed |
| [Z7026](Z7026-a-power-cut-looks-like-a-new-disk.md) | 3 | After a power cut under ClickHouse, an indexer checks every row, and gives no statements meanwhile | Fixed |
| [Z7740](Z7740-a-snapshot-draws-the-same-nonce.md) | 1 | A holder whose randomness goes back draws one nonce for two requests | Fixed |
| [Z7742](Z7742-holders-pay-an-old-order-again.md) | 1 | After founding again, a shared account pays an old order again | Fixed |
| [Z7741](Z7741-hibernation-puts-a-ticket-on-disk.md) | 1 | Hibernation puts a nonce's ticket on the disk | Fixed |
| [Z7040](Z7040-a-reload-ends-the-unit.md) | 2 | A reload just after a start ends the service for good | Fixed |
| [Z7041](Z7041-an-absent-vault-keeps-the-unit-down.md) | 2 | A packaged validator stays down if it starts while its vault's volume is away | Fixed |
| [Z5500](Z5500-a-dip-is-treated-as-an-overload.md) | 2 | A dip of a few seconds in one validator is treated as an overload, so payments wait twice as long, or more | Fixed |
| [Z5704](Z5704-split-breaks-p5.md) | 2 | The scenario `split` breaks P5 | Fixed |
| [Z5501](Z5501-half-the-rules-thread-does-other-work.md) | 2 | Reads take a quarter of a slow validator's capacity | Partly fixed |
| [Z5503](Z5503-finishing-has-no-share.md) | 2 | Under attack, finishing takes up to a third of a slow validator's capacity | Fixed |
| [Z5502](Z5502-far-gateways-wait-longest.md) | 3 | After a dip, far gateways and busy senders wait longest | Partly fixed |
| [Z5504](Z5504-a-strangers-batch-is-checked-and-refused.md) | 3 | A stranger's batch is verified before it is refused | Fixed |
| [Z5505](Z5505-liars-queues-are-read-slowly.md) | 3 | Liars' queues are still read minutes after an attack, though no payment waits | Partly fixed |
| [Z7360](Z7360-liars-are-sent-a-batch-first.md) | 3 | Liars are sent each batch ahead of the validators whose votes are needed | Fixed |
| [Z5507](Z5507-early-copies-fill-the-windows.md) | 3 | Early copies of transfers fill gateways' windows as an outage begins | Fixed |
| [Z5508](Z5508-solo-can-hang.md) | 3 | The lab's `solo` can hang after a backlog | Fixed |
| [Z7340](Z7340-a-vote-needs-the-rules-twice.md) | 3 | A vote needs the rules' thread a second time, after its sync | Fixed |
| [Z7341](Z7341-a-batch-waits-behind-a-tick.md) | 3 | The batch that wakes the rules waits behind a tick | Fixed |
| [KN16](KN16-slower-than-0.2.0.md) | 3 | With its safe defaults, this release is slower than 0.2.0 among ten validators | Open |
| [KN2](KN2-two-standbys-and-a-trust.md) | 1 | If two standbys start at once, a true `trust` can undo a takeover | Partly fixed |
| [KN7](KN7-a-reboot-and-a-lost-disk-among-four.md) | 2 | One reboot and one lost disk among four wait for an operator, though all answer | A limit, with a checked proof |
| [KN8](KN8-a-damaged-record-is-listed-and-never-served.md) | 2 | A damaged record from before a private snapshot may be listed and never served | Partly fixed |
| [KN9](KN9-starved-validators-never-recovered.md) | 2 | With a fourteenth of a core for each validator, a network never recovered | Open |
| [KN10](KN10-new-keys-delay-payments.md) | 2 | While 33 keys changed at full size, p99 was 21 s | Fixed |
| [Z7550](Z7550-syncs-stall-around-checkpoints.md) | 2 | At full size, syncs stall in runs with a checkpoint | Open |
| [KN14](KN14-liars-shorten-a-rosters-turn.md) | 3 | Liars can shorten the turn in which a quorum must sign a roster to seconds | Fixed |
| [KN18](KN18-what-a-change-of-keys-leaves-behind.md) | 3 | A folder with only the genesis reaches no validator once all keys have changed, and a newcomer inherits `shun` | Fixed |
| [KN11](KN11-liars-feeds-stop-votes.md) | 2 | Liars' feeds can fill a log between two checkpoints, with no withholder | Open |
| [KN13](KN13-a-shared-vault-stops-payments.md) | 3 | An outage of a vault that over `f` validators share stops payments once they are full | Open |
| [KN12](KN12-anyone-can-hold-up-a-backend.md) | 2 | Anyone can hold up a backend's transfers for 30 s by sending them first, and liars can hold up catching up while `f` are silent | Partly fixed |
| [KN17](KN17-a-payout-took-31-seconds.md) | 3 | On an overloaded machine, a payout file took 30.9 s | Open |
| [KN4](KN4-a-payout-is-paid-again-after-founding.md) | 1 | After founding again, a repeated payout pays every row again | Fixed for a folder that is kept |
| [Z6006](Z6006-deposits-after-founding-again.md) | 1 | After founding again, new deposits are dropped, and held ones are freed | Fixed, but for a shop's holds |
| [Z7621](Z7621-a-lost-receipt-stops-a-keyring.md) | 2 | One lost receipt leaves a whole keyring unsure | Fixed |
| [Z7622](Z7622-a-slow-question-stops-other-accounts.md) | 2 | One deposit for which the hook times out stops other accounts' payments | Fixed |
| [Z7624](Z7624-a-deposit-link-after-a-reference.md) | 3 | After `pay --reference`, that deposit link is refused for the same amount | Fixed |
| [Z7560](Z7560-a-share-that-never-ends.md) | 2 | Finishing's share keeps a flood waiting for over 30 s | Fixed |
| [Z7561](Z7561-a-slow-clock-reopens-a-turn.md) | 2 | A clock that goes back can let two drafts become final | Open |
| [Z7791](Z7791-a-dead-anchor-answers-no-survey.md) | 2 | A validator whose anchor dies shuts its port before it answers a survey | Partly fixed |
| [Z7790](Z7790-a-spell-on-0.3.0-keeps-a-witness-dark.md) | 1 | After a spell on 0.3.0, a peer that was dark before it still counts as dark | Open |
| [Z7792](Z7792-a-standing-word-excuses-every-witness.md) | 3 | Snapshots that are taken while an operator's word stands can spend twice | Open |
| [Z7760](Z7760-a-lost-disk-ends-a-shunning.md) | 3 | An empty disk with a stale folder ends the shunning of a key that is in office | Open |
| [Z7761](Z7761-an-approval-of-0.3.0-counts-as-revoked.md) | 3 | An approval that is given after going back to 0.3.0 is dropped at the next upgrade | Open |
| [Z7762](Z7762-a-crowded-payee-shuts-out-a-gateway.md) | 2 | Locks that never settle keep a payee crowded, and an unlisted gateway's payments wait over 30 s | Fixed |
| [Z7810](Z7810-a-laggard-stops-at-its-share.md) | 2 | A laggard that hears no quorum stalls payments and deliveries: also Z7811 | Fixed |
| [Z7812](Z7812-an-indexer-behind-a-narrow-link.md) | 2 | An indexer behind a narrow link never gets one transfer | Open |
| [Z7121](Z7121-what-a-new-founding-still-forgets.md) | 1 | After founding again, a shop forgets its keys and holds, and so does a new folder | Partly fixed |
| [Z7000](Z7000-two-snapshots-clear-each-other.md) | 1 | Two resumed snapshots clear each other | Partly fixed |
| [Z7090](Z7090-an-anchored-snapshot-clears-another.md) | 1 | An anchored snapshot whose anchor is silent clears one that has none | Fixed |
| [Z7091](Z7091-two-pauses-beside-f-dark.md) | 2 | With no anchors, two pauses beside `f` dark validators stop payments | Partly fixed |
| [Z7400](Z7400-own-work-counts-as-a-pause.md) | 2 | A validator's own slow work counts as a pause | Fixed |
| [Z7445](Z7445-a-short-anchored-snapshot-clears-another.md) | 1 | An anchored snapshot that has seen no pause clears one that has no anchor | Fixed |
| [Z7480](Z7480-a-snapshot-sends-a-held-vote.md) | 1 | A resumed snapshot sends a vote that it held, after its seat has voted for a rival | Fixed |
| [Z7482](Z7482-our-own-pause-counts-as-a-peers-silence.md) | 3 | A validator's own pause counts as a peer's silence | Fixed |
| [Z7600](Z7600-two-paused-that-restart-wait-for-the-dark.md) | 2 | Two paused validators that restart wait for one that is long dark | Fixed |
| [Z7601](Z7601-a-slow-anchor-stops-others.md) | 2 | One slow anchor stops others from coming back | Fixed |
| [Z7602](Z7602-a-restart-forgets-the-witness.md) | 1 | A restart forgets the witness, and two snapshots spend twice | Fixed |
| [Z7603](Z7603-an-outage-keeps-a-dead-peer-awaited.md) | 2 | An outage keeps a dead peer awaited | Open |
| [Z7604](Z7604-a-clock-step-voids-a-word.md) | 2 | A step of the clock voids an operator's word | Fixed |
| [Z7730](Z7730-a-snapshot-reuses-its-ids.md) | 1 | A relay replays the answers that cleared a snapshot's original | Fixed |
| [Z7731](Z7731-a-relay-keeps-a-dead-peer-awaited.md) | 2 | A relay that repeats an answer keeps a dead validator awaited | Fixed |
| [Z7001](Z7001-a-crash-loop-uses-up-a-keys-lives.md) | 3 | After about 2,900 kills in one recovery, a key has no lives left, and nothing says so | Fixed |
| [Z7002](Z7002-a-snapshot-answers-from-its-old-ledger.md) | 3 | A resumed snapshot of memory gives old balances, unsigned, until it has reached its peers | Fixed |
| [KN1](KN1-more-than-f-old-disks.md) | 2 | More than `f` old disks that start at once look like a reboot | Fixed for restored files |
| [Z7003](Z7003-a-restored-store-claims-its-anchor-again.md) | 2 | An anchored validator that is restored from a backup never votes under load, if checkpoints come every 10 s or less | Fixed |
| [Z6004](Z6004-a-hidden-payout-is-paid-twice.md) | 1 | After a loss and a contest, a withdrawal is paid twice, and a cancelled one is paid | Fixed |
| [Z7025](Z7025-a-power-cut-leaves-zeros-in-the-send-log.md) | 1 | A power cut leaves a hole in the send log, and a later restore undoes what was shown | Fixed |
| [Z5213](Z5213-a-reference-is-paid-twice.md) | 1 | `lantern pay --reference`, repeated, pays twice | Fixed |
| [Z5203](Z5203-two-ids-one-transfer.md) | 1 | Two ids are called paid for one transfer | Fixed |
| [Z7140](Z7140-two-lists-meet-in-one-slot.md) | 1 | A row of an interrupted list can share a transfer with another id | Fixed |
| [Z5202](Z5202-a-keyring-signs-into-a-frozen-slot.md) | 1 | A keyring signs into a frozen slot | Fixed |
| [Z6008](Z6008-a-restored-keyring-does-not-look.md) | 1 | A restored keyring does not look for locks | Fixed |
| [Z5219](Z5219-a-keyring-pays-what-was-cancelled.md) | 1 | A keyring pays an id that was just called cancelled | Fixed |
| [Z5201](Z5201-a-keyring-signs-a-planted-row.md) | 2 | A keyring signs a row that anyone wrote to its outbox | Fixed |
| [Z7141](Z7141-a-signer-signs-planted-upkeep.md) | 2 | An outside signer is asked for planted payments to itself | Fixed |
| [Z6009](Z6009-a-read-ahead-pays-an-id-twice.md) | 1 | A read that was made ahead pays an id twice | Fixed |
| [Z5212](Z5212-going-back-pays-twice.md) | 1 | After going back to 0.2.0, a repeated payment is made twice | Fixed |
| [Z5214](Z5214-move-all-leaves-most-behind.md) | 3 | `move-all` leaves most of the money, and says that none is left | Fixed |
| [Z5220](Z5220-cancel-calls-a-marker-paid.md) | 1 | `cancel` calls a deposit paid that was never signed | Fixed |
| [Z5211](Z5211-a-wallet-in-a-keyrings-folder.md) | 3 | The command signs a rival in a keyring's own folder | Fixed |
| [Z5209](Z5209-a-first-backup-signs-a-rival.md) | 3 | An offline backup signs a rival under another name | Fixed |
| [Z5616](Z5616-a-charset-makes-reads-malformed.md) | 3 | A charset in `Content-Type` makes every read malformed | Fixed |
| [KN3](KN3-an-id-is-paid-from-another-account.md) | 1 | An old keyring folder pays an id again from another account | Partly fixed |
| [Z5200](Z5200-an-indexers-404-hides-deposits.md) | 1 | An indexer's 404 hides a keyring's deposit | Fixed |
| [Z5207](Z5207-a-witness-gap-is-dropped.md) | 1 | A subscription misses a payment with no gap, beside an honest gateway | Fixed |
| [KN5](KN5-an-indexer-denies-what-is-new.md) | 1 | An indexer denies a transfer that has just settled | Fixed |
| [KN15](KN15-a-busy-account-hides-a-deposit.md) | 3 | A lying indexer hides a keyring's deposit while that account is busy | Fixed |
| [Z5606](Z5606-a-slow-hook-starves-a-keyring.md) | 2 | A slow hook starves a keyring for ever | Fixed |
| [Z7024](Z7024-two-drafts-are-one-payment.md) | 1 | Two drafts are called paid for one transfer | Fixed |
| [Z7023](Z7023-unsigned-and-then-paid.md) | 1 | A keyring pays what it called unsigned, after a failed sync | Fixed |
| [Z7022](Z7022-sent-before-it-is-synced.md) | 3 | A transfer is sent that is not synced, and a power cut then frees its slot | Fixed |
| [Z7161](Z7161-a-claim-or-a-word-changes-an-ended-statement.md) | 1 | A repeated request, or the end of a doubt, changes an ended statement | Fixed |
| [Z7044](Z7044-a-restore-across-an-upgrade-stops-the-shop.md) | 2 | A restore across an upgrade stops the shop | Fixed |
| [Z5218](Z5218-typescript-signs-into-a-frozen-slot.md) | 1 | A TypeScript wallet signs into a frozen slot | Fixed |
| [Z7200](Z7200-a-wallet-looks-only-once.md) | 2 | A TypeScript wallet that has seen another copy looks for its locks only once | Fixed |
| [Z5216](Z5216-typescript-signs-planted-rows.md) | 2 | TypeScript signs planted payments to itself | Fixed |
| [Z7201](Z7201-a-lower-lanes-proof.md) | 3 | TypeScript takes a lower lane's contest as proof that a transfer is undecided | Fixed |
| [Z5204](Z5204-a-pending-payment-stops-a-move.md) | 2 | The browser wallet cannot leave a stolen key while a payment has timed out | Fixed |
| [Z5900](Z5900-back-reopens-the-stolen-wallet.md) | 1 | Back after a move reopens the stolen wallet | Fixed |
| [Z5205](Z5205-a-second-tab-drops-the-new-key.md) | 3 | A move in a second tab drops the key that has the money | Fixed |
| [Z5901](Z5901-a-second-try-says-nothing-moved.md) | 1 | A move that succeeds on its second try says that nothing moved | Fixed |
| [Z7202](Z7202-a-call-off-ends-a-sweep.md) | 3 | A thief's call-off ends a TypeScript move or sweep | Fixed |
| [Z5206](Z5206-a-till-never-follows-keys.md) | 3 | A browser till never follows a change of keys | Fixed |
| [Z5902](Z5902-paid-before-looks-like-paid-twice.md) | 3 | A second device says a plain "Paid" for a request that the first has paid | Fixed |
| [Z5903](Z5903-six-slips-of-the-browser-wallet.md) | 3 | Six smaller faults of the browser wallet | Fixed |
| [Z7060](Z7060-a-standby-claims-before-it-has-caught-up.md) | 3 | A standby on a slow link claims its seat before it has caught up | Partly fixed |
| [Z7062](Z7062-rows-under-no-heading-are-paid.md) | 1 | Rows that say `no` are paid if their column has no heading | Fixed |
| [Z7066](Z7066-go-takes-latin-1.md) | 3 | The Go verifier takes JSON that is not UTF-8 | Fixed |
| [Z7063](Z7063-a-newcomer-cannot-shorten-an-old-receipt.md) | 3 | A validator that began from a checkpoint gives no share for a receipt from before a change of keys, so with `f` down that cannot be shortened | Open |
| [Z7061](Z7061-a-retyped-id-is-paid-after-founding.md) | 1 | After founding again, an id in another case is paid again | Fixed |
| [Z7064](Z7064-a-live-backup-spoils-the-merge.md) | 3 | A sound live backup makes the merge incomplete | Fixed |
| [Z7065](Z7065-two-releases-sign-one-challenge.md) | 3 | A challenge that two releases signed is not proved | Fixed |
| [Z7045](Z7045-ready-while-it-refuses-every-write.md) | 3 | A shop's `/ready` can be 200 while it refuses every write | Fixed |
| [Z7080](Z7080-a-marker-stretches-the-word.md) | 1 | A keyring's marker stretches `not_paid_before`, and one id is paid twice | Fixed |
| [Z7082](Z7082-markers-starve-each-other.md) | 2 | Processes that share a folder starve each other's markers | Fixed |
| [Z7081](Z7081-a-refused-draft-is-signed.md) | 3 | An offline wallet signs a draft of 0.3.0 that it says it refused | Fixed |
| [Z7083](Z7083-a-marker-is-signed-on-a-stale-read.md) | 3 | Beside a second copy, a payment with a marker can fail as if the disk were damaged | Fixed |
| [Z5914](Z5914-search-misses-what-users-paste.md) | 3 | The dashboard's search misses a payment's id, a shortened address and a pasted receipt | Fixed |
| [Z5915](Z5915-small-faults-of-the-pages.md) | 3 | The explorer counts a shop's payments to itself in its totals, and the dashboard has four smaller faults | Fixed |
| [Z5702](Z5702-an-old-transaction-slows-every-write.md) | 3 | Whatever keeps PostgreSQL from cleaning old rows slows each of a shop's writes | Partly fixed |
| [Z5701](Z5701-are-the-hiccups-our-own.md) | 3 | The thread that touches memory ahead may cause a machine's hiccups | Not shown to be a bug |
| [Z7380](Z7380-a-lone-vote-costs-31-microseconds.md) | 3 | A gateway spends half of its link threads on checking votes | Fixed |
| [Z7381](Z7381-no-kernel-without-ifma.md) | 3 | A processor with only AVX2 leaves every signature to the slow library | Fixed |
| [Z6010](Z6010-four-small-leads.md) | 3 | Four small leads from a review of the design | Partly fixed |
| [Z7070](Z7070-a-restore-brings-back-a-removed-screen.md) | 2 | A restore brings back a screen that was removed, and nothing is credited or paid | Fixed |
| [Z7071](Z7071-a-snapshot-changes-an-ended-statement.md) | 1 | After a snapshot of the shop's machine, an ended statement changes, with status 200 | Fixed |
| [Z7700](Z7700-a-promoted-table-notes-no-loss.md) | 1 | A promoted table that lost rows together with the books notes no loss | Fixed |
| [Z7701](Z7701-health-blames-the-books.md) | 3 | While the treasury is `learning`, `/health` blames the books for a deposit that waits for the screen | Fixed |
| [Z7702](Z7702-the-explorer-steals-the-focus.md) | 3 | The explorer's first screen takes the focus from the search box | Fixed |
| [Z7620](Z7620-no-upgrade-behind-pgbouncer.md) | 3 | Behind PgBouncer, an upgraded shop exits at each start, once for each pooled connection | Fixed |
| [Z7623](Z7623-a-screened-deposit-may-be-missing.md) | 2 | With a screen, a deposit makes the shop say for good that money may be missing | Fixed |
| [Z7625](Z7625-a-restore-moves-a-line.md) | 1 | A restore of the books alone takes the line of a call-off that won twice out of an ended statement | Fixed |
| [Z7072](Z7072-a-rollback-misreads-the-table.md) | 3 | Back on 0.3.0, a send log in a table is misread, and a held deposit is credited | Fixed |
| [Z7073](Z7073-a-pruned-receipt-stops-screened-deposits.md) | 2 | With a screen, one pruned outgoing receipt stops every deposit | Fixed |
| [Z7086](Z7086-a-crossed-out-status-is-paid.md) | 1 | A payout pays a row whose status is `❌ Approved` | Fixed |
| [Z7087](Z7087-ignoring-one-column-ignores-others.md) | 1 | `--ignore-column '#'` also ignores unnamed checkboxes | Fixed |
| [Z7442](Z7442-an-id-is-paid-again-with-new-terms.md) | 1 | A restored keyring pays an id again if its reference has changed | Fixed |
| [Z7447](Z7447-far-plain-payments-starve-a-marker.md) | 2 | Plain payments still starve a marker when the gateway is far | Fixed |
| [Z7510](Z7510-a-stuck-marker-stops-its-folder.md) | 2 | A marker that cannot get through stops every other process of its folder | Fixed |
| [Z7511](Z7511-history-calls-a-shared-row-confirmed.md) | 1 | `lantern history` calls a shared row confirmed | Fixed |
| [Z7512](Z7512-an-offline-order-is-paid-again.md) | 1 | After founding again, `lantern sign` pays an old order again | Fixed |
| [Z7513](Z7513-a-second-founding-ends-a-doubt.md) | 1 | A second founding turns a doubt into the owner's word | Fixed |
| [Z7514](Z7514-a-wallet-speaks-for-a-keyring.md) | 1 | A wallet's whole outbox speaks for the keyring in its folder | Fixed |
| [Z3307](Z3307-two-regions-two-gateways.md) | 2 | Devices in two regions choose different gateways | Partly fixed |
| [Z7680](Z7680-the-treasury-signs-into-a-contest.md) | 2 | The treasury signs into a slot that its read shows contested | Fixed |
| [Z7750](Z7750-a-link-expires-in-the-queue.md) | 3 | A link that expires in the queue is signed, and stops the wallet | Fixed |
| [Z7751](Z7751-a-running-call-pays-what-was-cancelled.md) | 1 | A keyring's running call pays an id that `cancel` has just called cancelled | Fixed |
| [Z7752](Z7752-a-keyrings-cancel-is-unsure.md) | 3 | A keyring's `cancel` is unsure about a transfer from before its payment was signed | Fixed |
| [Z7753](Z7753-a-standby-finishes-what-was-cancelled.md) | 1 | Another folder's `finish` pays what was called cancelled | Partly fixed |
| [Z7800](Z7800-a-wallets-list-pays-what-was-cancelled.md) | 1 | A wallet's list that began before a cancel pays the cancelled id | Fixed |
| [Z7801](Z7801-typescript-pays-during-a-cancel.md) | 1 | In TypeScript, a call that begins during a cancel pays the order | Partly fixed |
| [Z7681](Z7681-a-wallet-that-caught-up-does-not-look.md) | 2 | A wallet that caught up earlier signs a rival of a lock that it could see | Fixed |
| [Z7517](Z7517-marked-payments-queue-too-long.md) | 3 | Payments with an id and a reference queue for the turn, and the later ones fail | Fixed |
| [Z7518](Z7518-a-prune-ends-a-doubt.md) | 1 | After `lantern prune`, a shared row is called paid | Fixed |
| [Z7088](Z7088-own-lookalikes-hide-a-paid-id.md) | 1 | An account's own look-alikes hide an id that another account paid | Fixed |
| [Z7085](Z7085-plain-payments-starve-a-marker.md) | 2 | Another process's plain payments starve a payment with a marker | Fixed |
| [Z7089](Z7089-a-store-put-back-in-place-keeps-an-approval.md) | 3 | A store that is copied back over itself, on a quiet network, brings back a revoked approval | Fixed |
| [Z7320](Z7320-a-tap-waits-for-two-rounds.md) | 2 | A tap waits for both rounds of a read | Fixed |
| [Z7321](Z7321-an-id-is-taken-for-its-own-slip.md) | 3 | An id is taken for another spelling of itself | Fixed |
| [Z7444](Z7444-a-restored-table-pays-twice.md) | 1 | With the log in a table, `merchant halt` and a resume open no lane, and a withdrawal is paid twice | Fixed |
| [Z7443](Z7443-a-restored-table-changes-a-statement.md) | 1 | After a restore of the table and `merchant halt`, an ended statement changes, with status 200 | Fixed |
| [Z7448](Z7448-a-slow-clock-empties-the-gap.md) | 1 | A slow clock at the start makes the gap of a loss too short, and an ended statement changes | Fixed |
| [Z7515](Z7515-old-books-without-their-wal.md) | 1 | A shop's old books, moved without their `-wal`, let an old key be paid again | Partly fixed |
| [Z7640](Z7640-an-order-is-paid-again-under-another-name.md) | 1 | After founding again, an order is paid again under another name | Fixed |
| [Z7641](Z7641-a-paid-invoice-opens-again.md) | 1 | After founding again, a paid invoice's key opens a new invoice | Fixed |
| [Z7642](Z7642-old-settings-stop-a-shop.md) | 1 | After founding again, a shop's old settings falsify its statement, and stop its payouts | Fixed |
| [Z7643](Z7643-an-early-deposit-is-lost.md) | 1 | After founding again, a deposit from before `init` is lost in silence | Fixed |
| [Z7644](Z7644-a-second-founding-frees-old-keys.md) | 1 | A second founding frees a shop's oldest keys | Fixed |
| [Z7645](Z7645-a-keyring-frees-what-it-held.md) | 1 | After founding again, a keyring spends a deposit that its hook refused | Fixed |
| [Z7646](Z7646-a-payout-cannot-go-on.md) | 3 | After founding again, a payout with old rows cannot go on | Fixed |
| [Z7770](Z7770-a-link-is-never-carried-over.md) | 1 | A link that is paid before `[former]` is named is never carried over | Fixed |
| [Z7771](Z7771-former-books-that-had-a-loss.md) | 1 | Former books that had a loss pass as whole | Fixed |
| [Z7772](Z7772-restored-books-are-no-longer-migrated.md) | 2 | A running shop no longer migrates restored books of 0.3.0 | Fixed |
| [Z7773](Z7773-paid-before-drops-unsent-rows.md) | 1 | `payout --paid-before` drops rows that were never sent | Fixed |
| [Z7774](Z7774-kept-settings-and-a-table-never-start.md) | 2 | A shop with a table that keeps its settings never starts | Fixed |
| [Z7775](Z7775-a-lifted-gap-loses-a-credit.md) | 1 | A reboot's gap is lifted though a snapshot lost a credit | Fixed |
| [Z7776](Z7776-a-keyless-link-changes.md) | 1 | A keyless shop forgets a customer's old reference | Fixed |
| [Z7647](Z7647-another-accounts-books-pass.md) | 3 | `[former]` takes another account's books | Fixed |
| [Z7648](Z7648-an-older-auditor-counts-a-stake.md) | 3 | An auditor on 0.3.0 counts a stake as reserves | Fixed |
| [Z7710](Z7710-a-reference-with-no-id-skips-the-doubt.md) | 1 | After founding again, a restored wallet pays a reference with no id unasked | Fixed |
| [Z7711](Z7711-deposit-links-are-forgotten.md) | 2 | After founding again, a shop forgets whose each deposit reference is | Fixed |
| [Z7712](Z7712-no-books-outlasts-a-founding.md) | 1 | `books = []` outlasts a second founding | Fixed |
| [Z7516](Z7516-a-halt-under-a-fast-clock.md) | 2 | `merchant halt` under a fast clock refuses statements for as long as the clock was wrong by | Fixed |
| [Z7481](Z7481-a-quiet-read-waits-for-the-silent.md) | 3 | A quiet read waits for a silent validator, where a whole read is prompt | Open |
| [Z7446](Z7446-a-fast-clock-stops-screened-deposits.md) | 2 | A fast clock stops screened deposits, after it is mended too | Fixed |
| [Z7440](Z7440-an-unticked-status-is-paid.md) | 1 | A payout pays a row whose status is `[ ] Approved` or `Approved?` | Fixed |
| [Z7441](Z7441-ignoring-a-number-ignores-a-checkbox.md) | 1 | `--ignore-column 'Paid #'` also ignores `Paid?` | Fixed |
| [Z7670](Z7670-a-forged-checkpoint-makes-money.md) | 2 | Retired keys and one liar can make money, and stop every validator | Partly fixed |
| [Z7690](Z7690-the-lab-runs-out-of-files.md) | 3 | The lab runs out of files, and cannot judge a run that has stalled | Fixed |
| [Z7691](Z7691-a-recovery-is-slower-than-0.2.0s.md) | 3 | A plain recovery takes 10 s, where that of 0.2.0 took 7 | Partly fixed |
| [Z7780](Z7780-an-unlisted-gateways-feed-falls-behind.md) | 3 | An unlisted gateway's feed falls far behind, while it pays and reads promptly | Open |
| [Z7820](Z7820-the-unit-forbids-sharing-a-vault.md) | 2 | Under the shipped unit, validators with different users still cannot share a vault's folder | Open |
| [Z7821](Z7821-holders-sign-their-own-old-order.md) | 3 | After founding again, holders pay an order that their own folders had signed | Fixed |
| [Z7822](Z7822-two-groups-sign-one-slot.md) | 3 | In a half-done hand-over, four honest holders sign two transfers for one slot | Open |
| [Z7823](Z7823-a-new-key-blocks-a-hand-over.md) | 3 | A change of a validator's key during the move blocks the hand-over | Fixed |
| [Z7824](Z7824-an-old-move-serves-again.md) | 3 | The files of one move serve for every later replacement | Open |

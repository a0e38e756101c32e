# What the documents admitted

> 2027-01-09, `619b9194`. **Kept up to date.**

A model read the documents and this journal, and listed each way to fail that they admit. These have not been fixed since. Many have no test that shows them, and no checked proof that they are limits.

## Double spend, lost money or lost data

| Id | What happens | Trigger |
|---|---|---|
| V1a | An honest validator forgets a vote and signs a rival. With `f` liars, two valid receipts exist for one slot. | No anchor. Memory goes back with the disk, or one file system with both store and witness is rolled back with no reboot, to just after `lantern init` or `lantern trust`. Or the key ran without its witness, the disk then goes back, and no peer that heard of that run answers. |
| Z400 | An anchored validator votes twice. | An exact clone of its disk (or a copy without `home`) votes, the files of the anchor's server are put back with no promotion, and the original runs again. |
| W30a | Two processes with one key both vote, until peers have shown the second to the first. A connected validator never looks for a second primary, and of one name's addresses takes the first that is writable. | The anchor's PostgreSQL has two primaries after a failover. |
| W30b (Z761, Z402, Z401) | A copy from before enrolment goes on voting beside the anchored process, until it hears from a peer that knows. | The copy is a memory snapshot, or began before the store's last unanchored reboot. Or it had `lantern init`, `anchor leave --lost`, `lantern trust` or `trust_disk`. Or over `f` peers lie or run `8cf3c353`. |
| K4, Z186 | An honest user's money is held, perhaps for ever. The restored wallet signs a rival of a transfer that it cannot see. On a network founded by `8cf3c353` with no roster, the whole account freezes. | A restore from the phrase, while a hostile gateway holds a transfer, or a lock's few holders are paused, busy or over 500 ms away. |
| W27 | Two honest devices split the votes, and the larger payment and its run stay held for ever. Preferring near gateways, which is the default, made this possible where it was not. | One key on two devices in different regions, paying at the same moment. |
| U2 | With no anchor, a twin votes beside the validator until a peer has shown one to the other. Only a position that the other signed exposes a store that is made afresh. | One key in two processes, or `lantern init` again on another machine or after a reboot. |
| U3 (Z302) | A validator forgets votes, and only its witness or a peer can notice. Nothing refuses an anchor in a container or virtual machine on the same host. | The disk goes back with the files of the anchor's server. |
| U6 | A validator forgets a vote, and does not find out. D29 says that a wrong clock costs only liveness. | Two honest clocks are wrong alike during a recovery, and `f` liars agree. |
| U9 | Going back to 0.1.0 can spend money twice, since it notices no old disk and trusts its clock. | It is given a backup from before the upgrade, or recovers on a wrong clock. |
| U12 | A hostile gateway races an opening with a transfer that it sat on. That amount and a reserve are held too. | A thaw beside a hostile gateway. |

## Wrong answers

| Id | What happens | Trigger |
|---|---|---|
| J21 | A quorum read omits a transfer that was certified before it began, against the brief's words. It is flagged as undecided. The outside check excuses this hundreds of times in each full run, and does not ask whether the votes were split. | The sender splits the votes, and withholds the certificate. |
| U15 | An invoice that was paid in time, with a valid receipt, ends `expired`. D59 and D116 say that it cannot. | The payer withholds the receipt, and blocks that payment with its own opening, or it is beyond the shop's first 16,384 undecided ones. |
| U16 | An old wallet takes a dead transfer for settled. It also cannot pay while a closed lane holds money. D168 says that it still pays. | A wallet of `8cf3c353`, on an account that has thawed. |
| K11, W31 | A false `gap`. Seed 621 of the outside check failed so on the final code, and the cause was only inferred. | A quorum lose unread stretches. |
| U21 | An indexer's pages and lookups give no warning while up to 15 s behind. On ClickHouse, damaged search keys beyond four million transfers are only sampled, and a part that is attached by hand can pass for older rows until the scrub. | Lag, or damage after an audit. |

## Security holes

| Id | What happens | Trigger |
|---|---|---|
| U24 | `f + 1` validators and one listed gateway can spend **anyone's** money, by vouching for a forged signature. Without vouching that takes `2f + 1`. It is one fault beyond the model, and a stolen key counts for good. | 34 of 100 faulty, and a listed gateway. |
| U25 | A validator's key or seat can never be replaced, so stolen and lost keys add up towards `f`. Key handover was built, broken by its review, and left out. | Any compromise. |
| U26 | A holder who was replaced can still take all of a shared account's money. | The leaver's folder, and one old backup of another holder's (for two of three). |
| Z660 (rest) | A holder's nonce is used again, which can give its share away. A newcomer can also learn the leaver's share from a ceremony that never ends. | A snapshot of a holder's memory is resumed. |
| U31 | A roster that operators have revoked may still open, and a version cannot be taken back. Every validator and gateway dials whatever address a roster names. | Liars keep a bond, and show it later. |
| U35 | The default signature verifier is marked alpha by its authors. Validators' keys are in the clear unless encrypted. The indexer and merchant service have no TLS. A stamp confirms an id to whoever guesses it. | Defaults. |
| G4 | Strangers have a proxy's HTTP/2 connection closed. | Over 32 such connections. |

## Crash, hang or payments stop

| Id | What happens | Trigger |
|---|---|---|
| L2 | `f` liars spoil every checkpoint, disks fill, and nobody votes. | A stock of large certified batches. |
| Z10 | Nobody votes, even after the attack. | Two validators are filled with different entries. |
| Z871 | The note gives no description. It was found with Z870, so it is probably in the same scheduler. | Unknown. |
| U36 (W24) | All payments stop until operators run `lantern trust`. Liars can play dark. It breaks D90 and P5. | No anchors, and 33 reboot beside one dark of 100, or one and one of four. Or one lost disk and one reboot of four. An anchored validator whose row is lost, restored or failed over counts too. |
| K10 | Payments stop, even with anchors. **The brief's 100 is exactly `3f + 1`.** | One lost disk beside `f` silent validators. |
| Z200 | No payment is confirmed, since each reboot begins a wait of 13 s again. | Power cuts in quick succession, with no anchors. |
| Z281 | Validators refuse every batch until the time that their clocks showed, or until `lantern recover` is run on each. | No anchors. All reboot on a fast clock, which is set over 13 s later. |
| Z71 | Honest payments starve. | A flood from very many addresses. |
| Z701 | Honest payments stay unconfirmed after an overload. Even after the lab's fix, a crashed transfer took 33 s. | Overload. |
| Z700 | Goodput more than halves. | Overload. |
| Z72 | One liar has every slow batch refused. | Links of over 5 s. |
| K9 | Locks fill every disk for good. 300,000 to 500,000 reserves exhaust **memory** first, which the row omits (`docs/design.md` "The limit on liveness"). | About two million reserves, for the disk. |
| J4 | Locks are never finished. | They fill over `f` budgets. |
| J3 | Reads wait without bound. | New addresses abandon transfers. |
| Z702 | Reads take 20 s under attack. a closing note adds that its fix made reads on 16 real validators worse, in three pairs of four. | `f` attackers. |
| Z321 | An account cannot thaw. | Unaffordable rivals, one liar and `f` silent. |
| Z590 | One starved honest validator sets the whole network's rate: 93,000 of 150,000 a second. The fix is not shown at full size, and its test no longer asserts a rate. | 33 dark, and a busy machine. |
| U38 | No validator recovers until an operator accepts the loss, which may give up a payment. | Over `f` disks are lost at once. |
| U39 | Nobody can recover on the old build, so a partial upgrade can strand a validator. Old and new validators do not hear each other's requests for a checkpoint, so a full one stays full (W28, W29). | An upgrade from `8cf3c353`, with a roster's bond or a nearly full disk. |
| J8 (rest), U42 | Questions about frozen accounts time out. Others' transfers wait up to 30 s in an attacker's part of the queue. 3,000 connections of empty frames make payments take 450 ms. | Fresh addresses. Submitting another's transfers first. |
| U44 | A Rust wallet signs nothing until it is restarted. The merchant service does not start while its HSM is down, and its unit's restarts can lock the token with a wrong PIN. | An outside signer that never returns, and gives no spare. |
| I13 (rest) | `lantern audit` can be kept waiting. | No checkpoint that is surely held can be fetched. |
| K8, X4, X5, L4, L5, V6 (rests) | Liars can still delay a plea by four turns, cut a download short, waste a turn, or hold a fetch for 2 s. A fast clock delays a recovery by a minute. | See each page. |

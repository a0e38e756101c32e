# Checking the proofs again

> 2027-01-10, `bea2f6a2`. **A record.**

A model that wrote none of them read these proofs against the brief, [the promises](../../check/promises.md) and the code. It ran nothing, so the verdicts are model-labelled, and the cures are sketches.

It assumed what [the last readers](checking-the-proofs.md) did: `3f + 1` validators, one round of votes, a final certificate, and that a right answer comes before time. It also took the places that an operator gives as given: no anchor, an anchor of one row, or a log in files.
**A part is refused if some design always mends it,** and not if a design could only make it rarer. Every argument's steps are valid, but for one sentence each in V1a and U7.

## Accepted

| Bug | Why |
|---|---|
| [J22](../bugs/J22-second-signature.md) | The two histories differ only in what the sender keeps. An anchor that held the locks would be a second copy of the store, which an operator gets today by mirroring the volume to another machine. The second signature does no harm. |
| [K10](../bugs/K10-lost-disk-beside-f-silent.md) | The same answer to the same objection. Among `3f + 1` it needs only the brief. Among `3f + 2` it needs twins to be safe, which the brief does not ask, but D142 promises. |
| [Z1674](../bugs/Z1674-a-switchover-stops-payments.md) | It now covers a process that keeps running, and one that asks the old primary. A clean shutdown shows nothing, since that server can be started again. Its premise, that a clone beside a failover must not spend twice, is D142. |
| [U20](../bugs/U20-a-payment-has-no-one-date.md) | No period that is dated by receipts can always be final. The minute and the second date are our choices, and are not proved. But each date is a true receipt's, no answer claims more, and no promise is broken. |

## Accepted for a part

| Bug | Accepted | Refused, and the design that would mend it |
|---|---|---|
| [V1a](../bugs/V1a-a-witness-vouches-for-an-old-disk.md) | An image that the honest peers in reach never saw go further, or whose clock shows no jump. Also a word that comes back, and a second `lantern init`, since each such start asks its peers first. | **The snapshot that users resume:** it is hours old, its clock jumps, and every peer has followed it further. It votes before it hears from any. The page says that to ask first costs an attacker a round trip. In truth that attacker would have to keep `f` honest peers from following it *since the image was taken*. So after a jump of the clock, hold votes until `n − f − 1` peers have shown the positions that it signed, as a restart does. |
| [U3](../bugs/U3-anchor-and-disk-go-back-together.md), [Z400](../bugs/Z400-a-restored-row-and-a-whole-copy.md) | Exact images of the disk and of the anchor's server. A machine's hardware id would catch some clones, but a program cannot count on one. | **A base backup, or a copy of the server's files,** that starts at the same address with no promotion. That the anchor's role may not read the files' identities is our choice. `anchor setup` could install a function that returns one, for the stamp. |
| [U38](../bugs/U38-more-than-f-lost-disks.md) | Wherever the lost stores and `f` liars make a quorum. That is every stall among `3f + 1` or `3f + 3`. | **Exactly `f + 1` lost among `3f + 2`,** while all the others answer. Those `2f + 1` share an honest validator with any quorum. Admit on their reports once every seat has answered, if the model agrees. |
| [Z1672](../bugs/Z1672-a-stray-start-stops-payments.md) | A twin that is killed, or cut off, once it could have voted. | **A stray process that is stopped cleanly, or still runs, and never voted,** as the page concedes. It could sign that it withdraws its claim. |
| [Z50](../bugs/Z50-snapshot-of-the-whole-machine.md), [Z118](../bugs/Z118-a-log-that-was-used-elsewhere.md), [U7](../bugs/U7-every-record-goes-back-together.md) | The *contents* of what was acknowledged, such as an invoice, are lost if every machine that the service waited for goes back. Only a copy elsewhere holds them, and that is the table. A false `disk_never_goes_back` is believed. | **Sending a payout that was called `cancelled`.** To answer that while no validator is in reach is our choice: to keep a log in files does not need it, and no promise does. U7 says that a later answer would let the payout go, which is false, since the service can hold it at once. So say `cancelling` until a filler that was signed afterwards is confirmed, and only then `cancelled`. A service that has gone back finds that slot taken, and halts. That needs no new message. It costs time in an outage, a halt, or an account with nothing to spend. |
| [U5](../bugs/U5-two-copies-sign-for-one-slot.md) | Clones of running machines, with their memory, and a false `disk_never_goes_back`. | **Two primaries by a promotion,** which is how users get two. The server shows a promotion, and a validator's anchor acts on it. The service could halt on a new timeline of its table, at the price of an operator after each failover. |
| [Held money](../decisions/held-money.md): K4, W27, U12 | The owner can never have the amount *back*. If the rivals together exceed the balance, it cannot be paid out either. | **Rivals that the owner can afford,** which is the usual case. The proof takes each to be the whole balance. A ledger could let the owner pay the held amount to its payee, credited once, so that nobody is out of pocket. The reserve for each lane is our choice too. |
| [F26](../bugs/F26-an-old-folder-pays-again.md) | A signer whose whole machine goes back, or has rebooted since, is K4. | **A folder that is put back on a running machine.** Keep the last slot in memory. |

## Refused

| Bug | Why, and the design that would mend it |
|---|---|
| [F32](../bugs/F32-cancel-and-a-late-payment-split.md) | It proves that `cancel` cannot always win, which nobody promises. The bug is that the payment ends neither paid nor cancelled. The proof's own call-off in two rounds, in which the owner may give way, mends that. |
| Z3307 | The proof needs a gateway that is dead or cut off. Here two devices split the votes with no fault at all. One order of gateways for every region mends that. |
| [Z1581](../bugs/Z1581-a-gateway-forgets-what-it-let-go.md) | The proof needs two gateways. Here one honest gateway forwards both rivals. A log at the gateway mends that, at the price of a sync for each batch. |

Each refusal is a row in [the known issues](../../docs/known-issues.md). Where the expected failure plays only the accepted case, the row has no test yet.
[U40](../bugs/U40-a-reboot-halts-the-treasury.md), the halt after a reboot, rests on the part of Z50 that is refused, so it is a row too.

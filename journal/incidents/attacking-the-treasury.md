# Attacking the treasury and the history

> 2027-01-02, `44097ea`. **Holds.**

A reviewing model that had written none of it followed the exchange's guide on a fresh test network, and then attacked the merchant service, offline signing, the indexer, signed links and
the wallets' restore. The guide's examples all worked as written. Every hole was in what happens after a restore or a failover, and only the last needed an attacker.

## What broke

| Hole | How it came about | What we did |
|---|---|---|
| **A payout was paid twice.** | It had its own `reference`, and awaited approval in the backup. After the restore it said only "above the limit", and the guide says to approve such payouts again. Any approval that came after the transfer had been discovered was taken to be made in knowledge of it. The test's ledger showed 100 sent twice. | Approving is refused with `may_be_paid` while a discovered transfer looks the same. |
| **A paid payout was called cancelled.** | The same payout could be cancelled, and the guide says to give the money back on that answer. In other states only the first attempt was refused, so a retry got through. | Cancelling is refused in the same way, every time. |
| **A refunded payment became a deposit.** | Restored books lacked the link, so the payment was unmatched, and someone returned it. Asking for the link again then announced it as a deposit. | A payment with any refund stays unmatched. |
| **Two instances could pass for one.** | The guide said to give both the same settings and a copy of the wallet's folder, and to set `instance` in a container. A folder that has been used holds the send log's id, so both then had one row. After a failover, one would check in for both, and could sign for a slot that the other had sent. We found this by reading, and did not stage the failover. | A heartbeat that finds its row written by another process halts the treasury. The guide says that the names must differ. |
| **A slow indexer stopped all payouts after a restore.** | Sources were asked one after another, and each could take 10 s for every ten missing slots. With 200 missing, the test gave up after two minutes. | Indexers are asked side by side, and gateways join in after 10 s. |

The first two had one cause: "approve" and "cancel" were also made to mean "it was not paid" and "it was paid". Neither caller knew that they were answering that question, and a payout that had been
paid could end only as `cancelled`, which the guide defines as never sent. So the question now has its own request, `resolve`, and "it was paid" ends as `confirmed`, with the transfer's receipt.

We weighed two other ways. Showing the doubt in `problem` and accepting the next approval fails for any client that retries. Matching the two without asking is right only if every forgotten request is
sent again. Otherwise a new withdrawal is called confirmed on an old one's transfer.

The guide also said nothing of SQLite's write-ahead log, without which a copy of the file lacks the latest commits. It now says how to back up and restore.

## What held

| Attack | How | Result |
|---|---|---|
| Two drafts for one slot, signed at once. A draft with its sequence or amount edited, or for another account. | Real processes | One was signed, and the rest refused. `lantern pay` with the cold wallet finished the signed one first. |
| An idempotency key with another recipient | Real processes | `key_reused` |
| A withdrawal whose `reference` is another payout's id, and then a restore that learns from gateways | The tests' gateway | Both were accounted for, and neither was cancelled. |
| Markup in a customer's name, metadata and searches. A form with the wrong token. | Real processes | Escaped, and refused. |
| 30 extreme or malformed queries of the indexer | Real processes, SQLite | A 400, a 404 or a bounded answer each time. By reading, only numbers and fixed names reach ClickHouse's SQL. |
| A stranger's `Follow` and `Fetch`, from 20 connections that read nothing | A real validator | Payments went on, and memory stayed bounded. It is a test now. Its cost in latency at full load was not measured. |
| Cancelling while signing. Scopes and limits. An indexer that invents or withholds. Look-alike shops. | Reading | Nothing found. |

## What is left

- A first indexer that always says `more` makes the service write its cursor without a pause.
- If a customer chooses a `reference` that is a pending payout's id, and a restore learns the customer's transfer first, that payout is cancelled. If it had been paid, it is then confirmed, after a
  `payout.cancelled` event. Idempotency keys that cannot be guessed prevent it.
- With no indexer, a browser wallet that has just been restored hides its warning that it may have paid a link before, for the 8 s in which it is "catching up".

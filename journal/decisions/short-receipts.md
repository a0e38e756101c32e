# Short receipts

> 2027-01-08, `d6b11fbc`. **Holds.**

A receipt among 100 validators takes 5,204 bytes, and a QR code holds under 3,000. So a till with no connection could not be shown one.
[The short form](../../docs/protocol.md#short-receipts) takes 372.

## What is signed

| Option | Why not |
|---|---|
| BLS votes | Every payment would pay for pairings, and votes with different shortfalls do not add up. |
| A share for each certificate | A validator must find the certificate, and the receipt still needs a Merkle path and its whole run. |
| A share for any receipt that verifies, with no state | It breaks a promise. A sender signs two transfers, and liars help to certify one in secret. The shop gets a short receipt, the votes stay split, and nobody has a certificate to deliver. |
| **The same, but only once the transfer has settled there** | Chosen. |

The shares' thread verifies the receipt and signs. It hands the rules an ordinary delivery, and releases the share on `Settled`, which waits for the disk. So the rules and the log
are unchanged, and for a transfer that has settled the rules look up one account. The delivery has a connection and an id of its own. Under the asker's, the answer to some other delivery could have released the share.

At first shares were not fenced as votes are, so a short receipt could outlive every copy of the certificate. They now sign a date, which the rules check. [Z668](../bugs/Z668-shares-outlive-their-disks.md) has the options.

## Which keys

A genesis has no BLS keys, so each validator derives one from a signature that it never shows, and certifies it. Nothing makes everyone see the same list.

| Option | Why not |
|---|---|
| A bitmap of signers | One liar gives the gateway another key than the till has, and every receipt fails as if it were forged. |
| Put unknown keys in the receipt | Each takes 218 bytes, so one fits. |
| A quorum certifies the list | It needs a durable vote for each seat. That belongs with handing keys over, and the `epoch` leaves room for it. |
| **Two-byte hints, both ways** | Chosen. The receipt names its keys, and the till's link names those that it has. It adds 278 characters to a link. |

A payer who passes on no hints can still be given a receipt that the till cannot judge.

## False shares

A gateway checks the sum, and checks shares singly only if that fails. It then ignores each liar until it restarts. Thirty-three who lie together cost one search.
If they take turns, each costs one.

## Measured

Ten validators, a gateway and the clients shared eight cores of a busy machine, in a debug build. One wallet paid in a loop for 6 s, alternately alone and beside 200 connections that asked for short receipts.

| Pair | Median and p99 alone, ms | In the flood | Short receipts a second |
|---|---|---|---|
| 1 | 7.6, 19.3 | 8.4, 22.3 | 79 |
| 2 | 6.2, 14.9 | 8.0, 19.1 | 82 |
| 3 | 6.2, 13.7 | 6.0, 14.1 | 85 |

So it was not free, though the flood's own client was on those cores. Nothing ran at full load, or among 100 real validators.
There `lantern shorten` took 48 ms, and `lantern verify` 44 ms, since it checks the saved keys again. Node checked 100 keys, in one equation, in 1.9 to 2.7 s.

# The wallet's own time

> 2027-01-08, `3a9c9732`. **Holds.** Browsers were not timed.

## The problem

A TypeScript payment read the account and then sent, and checked 67 signatures in JavaScript for each.

## Verifying

Node's verifier, or else WebCrypto's, goes first. Whatever either accepts with a reduced scalar, ZIP-215 accepts too. Whatever it refuses is checked again in JavaScript, so each verdict is unchanged.
WebCrypto is asynchronous and `verifyReceipt` is not, so `Network.quickly` runs the same code and puts off only the signatures.

## The read

| Option | Verdict |
|---|---|
| Sign the next slot with no read | Not built. Every change of device would sign a rival, and a wallet with no network would say `pending` where it says that nothing was paid. |
| Sign, and have the gateway check the slot | Not built. The gateway is not trusted, and keeps the signature. |
| **Read while the payer looks at the screen** | Chosen: `prepare`. The read serves one payment, for 2 s, and only if nothing is pending, undecided or held. |

A program that does not prepare still takes two round trips. If another device pays within those 2 s, the prepared payment is beaten, where a new read would have moved it to the next slot.

## The figures

`npx tsx test/speed.ts`, among 100 validators in Node 20. Each is the median processor time of 21, in ms, in two runs.

| | Verify | Pay | Round trips |
|---|---|---|---|
| Before | 139, 92 | 262, 240 | 2 |
| The platform's verifier alone | 8, 7 | 46, 48 | 2 |
| And prepared | | 29, 25, and at most 44 | 1 |

## Other waits, found by reading and not timed

- Both wallets read a small payment's recipient in series with their own account, and Rust read many recipients one by one. Those now overlap, but for a named payment's own read in Rust.
- `lantern pay` with no id asked whether its recipient was frozen, and only then read its own account. Those now overlap, if the wallet is not locked.
- Node closes an idle connection after 4 s. Gateways now send `Keep-Alive: timeout=55`. Both SDKs leave TLS resumption to their libraries, so the command cannot resume from one run to the next.

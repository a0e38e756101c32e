# The wallets' last runs

> 2027-01-02, `835f58a`. **A record.**

The test profile's build, on three cores of a machine that was heavily loaded. Each was run once, unless it says otherwise.

## Kills, and the two SDKs compared

These are of `79a8f58`, which has the fixes of `835f58a`.

| Run | Result |
|---|---|
| `test/chaos.ts`, for its full 120 s | Passed. 8,755 slots were each signed once, and nothing was paid twice. It killed 636 wallets, 96 validators, 55 gateways and 30 indexers. An earlier run, just before `835f58a`, passed too. |
| `test/differential.ts`, with 20,000 cases of each kind | Passed, with no case that had two meanings. So did an earlier run. |
| `npm test`, which has the cases in Chromium, and `npm run test:live` | All 91 and all 7 passed. |
| By hand: a payout of `41281c3` was killed with 3,000 rows pending | This build upgraded its outbox from 4 to 5, and paid each row once. |
| By hand: `pay --timeout 2`, with no quorum | It ended after 2.04 s, with exit code 1. |

## Seven hostile gateways before the honest one

This was made just before the last changes to `deliver` and to the TypeScript SDK's look at locks, with a script that is not in the project. The command had its default timeout of 15 s, and the TypeScript SDK the browser wallet's 10 s. Every call succeeded. These are seconds.

| The seven | `pay` | `payout`, 10 rows | 100 rows | `balance` | `deliver` | `watch` | TypeScript `pay` | `deliver` | `subscribe` |
|---|---|---|---|---|---|---|---|---|---|
| Say nothing | 10.3 | 10.3 | 16.0 | 5.3 | 8.7 | 5.2 | 6.7 | 5.9 | 5.0 |
| Drip an answer or a frame | 10.3 | 10.3 | 16.0 | 5.3 | 8.6 | 5.2 | 6.7 | 5.9 | 5.1 |
| Flood `100 Continue` | 11.1 | 11.1 | 18.8 | 7.2 | 15.2 | 6.0 | 0.4 | 0.1 | 5.1 |
| Flood pings, one-byte chunks and blank lines | 10.4 | 10.3 | 16.0 | 5.4 | 8.8 | 5.6 | 6.8 | 6.5 | 5.4 |
| Flood empty messages, spaces and empty events | 5.1 | 10.4 | 13.9 | 2.3 | 3.8 | 5.3 | 6.7 | 5.0 | 5.3 |

The times include starting the process. A payout of 100 rows has the timeout for each request ([Z43](../bugs/Z43-a-call-outlasts-its-timeout.md)). The most memory that the command took was 444 MB.

## The long runs again

These are of the fixes for Z85 and Z120 to Z122, on top of `8379158`, and without that for Z123. Each was run once, on a machine whose load average was 150 to 300.

| Run | Result |
|---|---|
| `test/chaos.ts`, for 120 s | Passed. 2,300 slots were each signed once, and nothing was paid twice. It killed 319 wallets, 110 validators, 43 gateways and 29 indexers. |
| `test/differential.ts`, with 20,000 cases of each kind, and the seed 2 | Passed, with no case that had two meanings. |
| `npm test`, which has the cases in Chromium | All 96 passed. |

## Outside testing's cases again

These are of `6e131f1`, unless a row says otherwise, and are outside testing's own files. The load average was 100 to 370.

| Cases | Result |
|---|---|
| The command's 16, for C1 to C4, C8 to C15 and C19 | All passed. Just before that commit, C12's failed: see [Z127](../bugs/Z127-a-stranger-stops-a-wallet-again.md). |
| The second look's 5, for C3, C4, C14 and C19 | All passed. |
| TypeScript's 10, and 3 in Chromium, before the fix for Z125 | All passed. |
| The second look's 2 in TypeScript, before that fix too | C15's passed. C4's failed while it set its scene: its timeout of 1 s now covers a whole call, and ended before anything was signed. With 6 s it passed. |
| C18 | Only the project's version, `long_certificates.rs`, was run, just before that commit. It passed. |

K4's and J13's cases were not run again here.

## Pauses

A script that is not in the project stopped a command with `SIGSTOP` before it got the answer to one of its first four requests. Another copy then paid the same id, link or two rows, in half of the cases after a payment of its own.
The folder was new, old or current, and half of the commands had `--not-paid-before`. In all 120 cases the recipient was paid once, and the account still worked.
Seven commands, all for links, ended with exit code 1 and said that a transfer from another copy matched. Each succeeded when it was repeated. An earlier run found [Z126](../bugs/Z126-a-history-newer-than-the-read.md).

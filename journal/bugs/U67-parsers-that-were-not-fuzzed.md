# U67: Some parsers were not fuzzed

> 2027-01-09, `619b9194`. Rank 3. **Partly fixed.**

## How it showed

A model listed it, as a tester of `619b9194`. The documents admitted it.

## The cause

These read a socket or a file, where the older targets take bytes.

## The fix

| Target | What must hold, besides no panic |
|---|---|
| `frames` | At either end of a real TLS connection, each message has its announced length, and the stream grows to at most three times its size. |
| `settings` | A validator's, a gateway's or a shop's settings, or `peers.toml`, can be written back, and then read the same. |
| `key_file` | Naming an anchor keeps the key. If it fails, the old anchor stays. |

CI gives each 1,500 seeded mutations, which found nothing. Nor did a minute each of libFuzzer, on busy cores and from fewer seeds: 14,951, 89,773 and 32,710 inputs. That is shallow, and no bug was planted to try these targets.

## What is left

TLS, the HTTP server with its WebSocket frames, numbered frames on a stream, a wallet's key file, the opening of a sealed key, the gateway's rules and the TypeScript SDK. The older targets were not run for longer.

## What it cost

A few seconds of tests.

## Tests

`fuzz/tests/bounded.rs`. Two unit tests show that the seeds of frames and settings reach the readers.

# F6: Forked Python workers all made the same recovery phrase

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. It is also Q1 and Y1. A program made one phrase, and forked three workers. All three made the same next phrase, and one customer spent another's money. Workers also shared salts, and the nonces of reads, so an old balance passed as fresh.

## The cause

`rand::random` draws on a generator in the thread's memory, which a fork copies.

## The fix

[`entropy.rs`](../../crates/protocol/src/entropy.rs) asks the operating system for each use, and keeps nothing. Phrases, servers' and holders' keys, tokens, salts, the SDK's nonces and the weights of batched signatures all come from it. The SDK, `custody` and `passphrase` no longer depend on `rand`, so they cannot slip back.

We did not reseed in `os.register_at_fork`: that would miss a Rust program that forks, and a snapshot. TypeScript already asks the platform each time.

## What it cost

One system call for each draw, and so for each batch of signatures. Keys that are shared already stay so, and the changelog says how to find them.

## Tests

`test_forked_workers_share_no_phrase_salt_or_nonce`, in `sdk/python/tests/test_wallet.py`.

# Z583: A lost vouch loses its certificate too

> 2027-01-08, `7813505f`. **Fixed.**

A compact certificate leaves out the votes that its vouch held. If a full queue dropped the vouch, or the connection was replaced, the validator answers `NotKept`.
The gateway keeps no certificates, so it cannot send that one again. The validator settles those payments only once it has fetched them from a peer's feed. Their receipts are not delayed.

The packer now keeps the last 64 such certificates, and sends each once more, with all its votes, to a validator that says so.

`a_certificate_arrives_though_its_vouch_was_lost`, in [`links.rs`](../../crates/compact/tests/links.rs), failed before that.

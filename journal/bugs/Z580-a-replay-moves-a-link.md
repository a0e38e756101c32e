# Z580: A replayed datagram moved a link to another port

> 2027-01-08, `7813505f`. **Partly fixed.**

A validator sent its datagrams to whichever port the last authentic one came from. Anyone who could see one, and send from the caller's address, could send it again from another port.
Votes then went astray until they were repaired on TCP. Each move was also charged to the honest caller, so twenty a second spent a peer's whole allowance.

Only the newest datagram now moves a link, as in QUIC. An attacker whose copy outruns the original can still move it, and TCP then takes over.

The test is `only_a_callers_newest_datagram_moves_its_link_to_another_port`, in [`courier.rs`](../../crates/net/src/datagrams/courier.rs).

## What is left

Whoever can forge a peer's address and port can still push that link back to TCP, by such a copy, or by a flood that spends the peer's allowance. No frame is lost. `forged_datagrams_do_not_spend_a_peers_allowance` is expected to fail.

**Proof, for the flood.** A forged datagram differs from a true one only in its tag, so it must be read to be known. A receiver that reads at most `r` a second, of `k` times as many, therefore reads about one true datagram in `k`. No parity mends that. Not to charge for forgeries would only raise `r`, at the cost of the threads that carry votes.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof covers only a flood that the machine cannot read, and not one that merely spends our allowance, or a copy that outruns its original.

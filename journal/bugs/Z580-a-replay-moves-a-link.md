# Z580: A replayed datagram moved a link to another port

> 2027-01-08, `7813505f`. **Fixed.**

A validator sent its datagrams to whichever port the last authentic one came from. Anyone who could see one, and send from the caller's address, could send it again from another port.
Votes then went astray until they were repaired on TCP. Each move was also charged to the honest caller, so twenty a second spent a peer's whole allowance.

Only the newest datagram now moves a link, as in QUIC. An attacker whose copy outruns the original can still move it, and TCP then takes over.

The test is `only_a_callers_newest_datagram_moves_its_link_to_another_port`, in [`courier.rs`](../../crates/net/src/datagrams/courier.rs).

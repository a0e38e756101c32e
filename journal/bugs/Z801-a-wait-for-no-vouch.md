# Z801: Unfunded transfers leave validators waiting for no vouch

> 2027-01-08, `e20240ab`. **Open.**

A gateway sends no vouch that has over eight shortfalls for each transfer. Among 100 validators, 34 honest votes have that many once they refuse 24% of a batch.
It has already told 33 validators that they may wait, and tells them nothing more. Those that are busy wait 0.8 to 1 s. While `f` are dark, every receipt in the batch needs them.

Such votes also end the plan, until a batch in which at most an eighth is refused. So bursts cause the wait, and a steady stream has everyone check every signature.

To send the long vouch anyway would let quick liars fill the gateway's link. A message that ends the wait would mend it, but liars must not be able to bring that on.

`unfunded_transfers_leave_nobody_waiting_for_a_vouch` in `crates/gateway-rules/tests/gateway/vouching.rs` shows the leave and the lack of a vouch. The length of the wait was read from the code, and not measured.

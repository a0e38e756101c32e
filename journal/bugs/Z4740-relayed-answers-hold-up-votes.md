# Z4740: Liars have honest validators fill the links that carry their votes

> 2027-01-10, `8ce3fe60`. Rank 2. **Fixed.**

**How it showed.** As [Z4400](Z4400-an-attack-fills-gateways.md): under attack at full size, p99 was 18 s.

**The cause.** Each liar had a gateway relay a short fetch to every honest validator. Only what the liar wrote was limited, and each answer took up to 2 MB of the link on which that validator's votes came.

**The fix.** [Relaying has its own connection, and all relayed fetches share one rate](../decisions/relaying-apart.md).

**Test.** `crates/gateway-rules/tests/gateway/relaying.rs`, and `what_is_relayed_waits_apart_from_votes_and_none_of_a_known_liars_is_checked`.

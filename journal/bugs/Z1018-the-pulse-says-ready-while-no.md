# Z1018: The pulse says ready while no quorum can vote

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **What happens.** Three validators of four recover. `/ready` says "1 validators vote, and it takes 3". `/v1/pulse` says `{"backlog": false}`, which tells a wallet to pay here.
- **Promise.** N43 ("`backlog: false` with no quorum"). It is arguable: those validators do *answer*, with `NotReady`.
- **Cause.** `Peers::is_cut_off` (`crates/gateway-rules/src/peers.rs`) counts any reply. **The tester's idea for a fix.** Also ask for the count behind `/ready`.
- **Control.** They are down instead: 503.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1018_pulse_is_ready_with_no_voters.py) shows it.

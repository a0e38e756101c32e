# Z3301 to Z3306, Z3311 to Z3313, Z3315: A setting that is left out chooses the unsafe way

> 2027-01-09, `806db036`. Rank 2. **Fixed.**

A model found it, as a reviewing model of `806db036`.

**How it showed.** On a real network:

| Id | Default | Now |
|---|---|---|
| Z3301 | A validator with no `anchor` started, with a warning | Every start refuses |
| Z3302, Z3303 | A keyless `merchant init`, and any start, took files for the send log | Both refuse |
| Z3304 | Clients sent a token over `http://` to any host | Rust, TypeScript and Python refuse, but for loopback |
| Z3305 | `verify` called a test network's receipt valid, with no word more | It says so, in prose and JSON |
| Z3306 | A shop's one key could pay out everything | A start needs `per_day`, and `init` writes 0 |
| Z3311 | Validators used the alpha verifier where it was quicker | `lantern` [no longer links it](../decisions/own-verifier.md) |
| Z3312 | `public_url` was `http://`, so behind a proxy the cookie lacked `Secure` | It must be `https://`, or `http://localhost` |
| Z3313 | A gateway kept no evidence | It has a folder |
| Z3315 | Listing a gateway took its vouches | That is `vouches_from` |

**The cause.** Each check was added to `init` alone, or not at all, so that older settings would still start.

**The fix.** As in the table. See [the decision](../decisions/safe-defaults.md).

**What it cost.** Upgrade steps, and processor time: see the decision.

**Tests.** `cli/tests/merchant/defaults.rs`; `on_a_real_network_init_and_every_start…` in `cli/tests/anchor/operating.rs`; `a_gateway_that_is_only_listed…` in `node/src/verify/tests.rs`; the last in `node/src/config.rs`; one each in the TypeScript and Python SDKs. The test of Z3311 can fail only on a processor with IFMA, and none was at hand.

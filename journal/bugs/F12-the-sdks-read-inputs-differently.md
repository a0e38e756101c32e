# F12: the SDKs read three inputs in different ways

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** The command paid a link for order 0 with another reference, and TypeScript paid it each time. `lantern pay --id ""` took an unset variable for an id, so a second such payment paid nothing. Python gave the accounts `n` and `n + 2^31` one key.

**Cause.** A reference of zeros also means none, so it was stamped. Only the Python binding looked for an empty id.

**Fix.** In Rust, and so in the command and Python, such a link is refused, and Python makes none. The lookup that every payment passes refuses a blank id. `Phrase::key` refuses an account from 2^31 on. To pay order 0 with zeros was rejected: any plain payment of that amount would count as that order.

**Cost.** Shops must number orders from 1.

**Test.** `an_empty_id_and_a_reference_of_zeros_name_nothing`, in `crates/client/tests/sdk/once.rs`.

**In TypeScript.** It neither reads nor makes such a link, and has no ids. The test is marked in `sdk/typescript/test/given-up.test.ts`.

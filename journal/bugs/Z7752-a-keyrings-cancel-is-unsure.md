# Z7752: A keyring's `cancel` is unsure about a transfer from before its payment was signed

> 2027-01-10, `8526e44a`. Rank 3. **Fixed.**

**Found by** a model, as tester, on real processes. No release had it.

**How it showed.** A restored keyring paid February on its user's word, since January looked the same, and timed out. `cancel` called it off and failed as `unsure`. A second said `not_found`.

**Cause.** The cancel reviewed the whole history, as a new payment does, and could take no word.

**Fix.** It doubts and fetches only from the payment's slot on (`Books::since`), as a wallet does. A keyring still forgets an id once its slot is taken, so a cancel that fails after that cannot be repeated: it says `not_found`, and never `cancelled`.

**Cost.** None.

**Test.** `a_keyring_that_cancels_doubts_nothing_from_before_it_signed`, in `crates/client/tests/sdk/cancelled.rs`.

# Z1820: after its HSM was away, a wallet signed nothing until its restart

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `8c27150a`.

**How it showed.** SoftHSM's token was away for 2 s. The merchant service's payout then stayed `signed`.

**Cause.** A library that has lost its token does not look for it again, and a new login only opened a session.

**Fix.** A library with no open session is stopped and started before the next login. To stop one that has a session would pull it from under another thread.

**Cost.** A start of the library for each login after a failure. A process with two keys in one library recovers only once both have failed.

**Test.** `check_outage`, in `crates/pkcs11/tests/softhsm.rs`.

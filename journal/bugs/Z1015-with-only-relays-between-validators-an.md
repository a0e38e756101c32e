# Z1015: With only relays between validators, an abandoned transfer is never finished unasked

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **What happens.** Validators cannot reach each other, but all reach the gateway, which confirmed 343 payments in that minute. A transfer that one validator had locked was still open after 60 s.
- **Promise.** D5 ("one honest lock is enough for validators to finish its transfer unasked"), in D25's setting. It counts only if that is "time with a quorum".
- **Cause.** A gateway offers a relay only when its own batch or read is held up (`relay::offer`). A holder of an overdue lock has no way to ask for one.
- **Control.** With links it is finished at once. **The tester's idea for a fix.** Offer a relay to any validator whose status shows too few `peers`.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1015_no_relay_for_finishing.py) shows it.

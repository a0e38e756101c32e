# Z1077: An invoice that closes while `pay` is retrying is paid

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, while testing the fixes that followed `619b9194`. This is its report, with that code's line numbers.

**What happens.** The link to the gateway drops transfers. The shop cancels the invoice after 3 s. The link heals 7 s later, and the running command pays, with exit 0. The window is the whole timeout.
**Promise.** CHANGELOG: "A payment is not sent once its invoice has closed". The guide says less: before signing, and before a later call.
**Cause.** `send_till` (till.rs) asks the shop once, and `send_until` retries until the timeout or the expiry.
**Control.** A call that times out and is repeated does not pay. **619b9194.** Has it.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/wallets/z1077_invoice_closes_while_pay_retries.py) shows it.

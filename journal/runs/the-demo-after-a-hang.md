# The demo, after a hang and a cancel

> 2027-01-10, `ac6606df`. **A record.**

A model cloned the repository afresh, with the wallets' fixes on top of that commit, and ran `scripts/demo` with a debug binary of the same sources. It drove the shop and the browser wallet in Chromium, once, on a shared machine.

| Second | What happened |
|---|---|
| 5.6 | A first order was paid, and its checkout said so |
| 9.1 | All four validators were stopped with `SIGSTOP`, just as a second order's transfer left the wallet |
| 20.3 | The payer pressed **Cancel this payment** |
| 99.1 | The validators were woken |
| 104.0 | The wallet said Cancelled, and that checkout was not paid |
| 111.5 | A third order was paid from the same wallet, 0.3 s after the tap, and its checkout said so |

`lantern pay` then worked too. The release build that the README's reader makes was not tried.

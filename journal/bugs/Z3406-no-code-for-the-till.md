# Z3406, Z3409: A paid customer had no code, and a till lost a sale

> 2027-01-09, `806db036`. **Fixed.**

## How it showed
- **Z3406.** A customer who had paid, and then lost the signal, got no code to show. Nor did one whose till had saved three keys of four, while another validator was down.
- **Z3409.** A sale in a second tab replaced the first tab's. A second customer's payment for one sale was called "used already".

## The cause
Only the network can make a short receipt, and the wallet offered nothing else. The till had one open sale for all tabs, and did not compare a code with the transfer that it had taken.

## The fix
After 3 s with no short receipt, the wallet shows the signed transfer, which is final and so cannot pay twice. A till with a connection gets its receipt. The short receipt replaces it if that still comes.
For a till that lacks a signer's key and has no connection, a button shows a short receipt followed by that certified key, 280 characters each. It is not shown unasked, since only `Till` reads it.
Our first try went by `navigator.onLine`. That is false on a machine with only loopback, where the demo works, so it was dropped.

Each tab has its own sale, and every unpaid sale is kept under its reference. `Till.take` says whom to refund, or that the second transfer was not sent. Its code is still `reused`.

## What it cost
One more constant, the 3 s, and one more form of code. A till that lacks more than about six of a receipt's keys must still connect.

## Tests
Three in `crates/demo/tests/counter.test.js`, on real processes, and one in `sdk/typescript/test/counter.test.ts`. Each failed on `806db036`, but for the one about carried keys, which was not run there: its button did not exist.

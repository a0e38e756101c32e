# Z2: An archive that waited in vain for its receipts stayed behind

> 2027-01-02, `4ccbc0b`. **Fixed.**

## How it showed

In the simulator, an archive came back after its peers had pruned what it lacked. One of them sent pages of its log without end, and payments went on. The archive did not catch up when its ten minutes were over.

## The cause

The fix for [K3](K3-every-indexer-is-down.md) holds a checkpoint back while the archive exports its peers' logs. When that failed, it installed the same checkpoint, which was now ten minutes old.
So it was far behind again, and held the next one back as long. By reading, many honest peers with long logs would do the same under load.

## The fix

It now [waits only 15 s](Z3-a-liar-keeps-an-archive-waiting.md), and for no other checkpoint while receipts are still missing ([`backfill.rs`](../../crates/validator-rules/src/checkpoint/backfill.rs)).
That replaced the first fix, which dropped the old checkpoint and installed the next.

## What it cost

See Z3.

## Tests

`an_archive_that_waited_in_vain_catches_up_though_payments_go_on`, in `sim/tests/installing.rs`, asks for it to be level within 35 s, and to stay so.

## The independent attack

An independent model read the first fix for larger committees. Each peer that dripped doubled the turn of the next, so six liars in a row used up the ten minutes, and an honest peer behind them was never asked.
Each peer now has its own turn's length. Among ten validators in the simulator, eight that drip cost no receipt: `an_archive_gets_each_receipt_once…`.

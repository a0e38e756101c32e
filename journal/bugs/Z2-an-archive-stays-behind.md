# Z2: An archive that waited in vain for its receipts stayed behind

> 2027-01-02, `4ccbc0b`. **Fixed.**

## How it showed

In the simulator, an archive came back after its peers had pruned what it lacked. One of them sent pages of its log without end, and payments went on. The archive did not catch up when its ten minutes were over.

## The cause

The fix for [K3](K3-every-indexer-is-down.md) holds a checkpoint back while the archive exports its peers' logs. When that failed, it installed the same checkpoint, which was now ten minutes old.
So it was far behind again, and held the next one back as long. By reading, many honest peers with long logs would do the same under load.

## The fix

After a failed wait it drops that checkpoint if a newer one is backed, and installs the next without waiting ([`install.rs`](../../crates/core/src/validator/checkpoint/install.rs)).

## What it cost

One more download. The gap in that archive's receipts also takes in the time that it waited, but for what it could park.

## Tests

`an_archive_that_waited_in_vain_catches_up_though_payments_go_on`, in `sim/tests/installing.rs`, failed without the fix.

## The independent attack

Nobody has attacked it.

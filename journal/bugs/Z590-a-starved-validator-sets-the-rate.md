# Z590: A starved validator sets the network's rate

> 2027-01-08, `55e50b09`. **Open.** No test shows it yet.

## How it showed

In [run 9](../runs/small-batches-at-full-size.md#every-run), with 33 dark. Other tenants took 57% of an eight-core machine that held two honest validators. The network settled 93,000 of 150,000 a second, which broke P5.

## What is known

Every quorum needed both of them. Vouches should spare a validator that is behind most of its verifying, but one used them for only 888 of 10,271 batches. We do not know why, nor whether older code would have kept up.

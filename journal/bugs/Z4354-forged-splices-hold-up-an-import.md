# Z4354: A forged parcel's splices can hold up an import

> 2027-01-10, `bea2f6a2`. **Open.**

## How it shows

A parcel's reader bounds what it decodes in vain, but not what its [splices](Z3603-parcels-outrun-the-uplink.md) make it fetch. A forged parcel of 28 kB had it fetch a gigabyte of junk, and go on.
By arithmetic, one of 32 MiB can name terabytes, or cost a million requests. By reading, the indexer takes an hour's parcels in order, so sound ones wait behind it. It then reads the forged one again from time to time. Reading a lost network's remains is as slow.

It takes the right to write to that vault, as a liar that shares one has. No entry is taken that does not verify, and holes stay named.

## What might mend it

An honest parcel can come to a thousand times its size too. So the bound must be on the bytes that brought no new transfer, which only the indexer knows. A stretch of under 4 kB could simply be refused, since no writer makes one.

## Tests

[`forged_splices.rs`](../../crates/vault/tests/forged_splices.rs) is expected to fail.

# Z4354: A forged parcel's splices can hold up an import

> 2027-01-10, `bea2f6a2`. **Fixed.**

## How it shows

A parcel's reader bounds what it decodes in vain, but not what its [splices](Z3603-parcels-outrun-the-uplink.md) make it fetch. A forged parcel of 28 kB had it fetch a gigabyte of junk, and go on.
By arithmetic, one of 32 MiB can name terabytes, or cost a million requests. By reading, the indexer takes an hour's parcels in order, so sound ones wait behind it. It then reads the forged one again from time to time. Reading a lost network's remains is as slow.

It takes the right to write to that vault, as a liar that shares one has. No entry is taken that does not verify, and holes stay named.

## The fix

Both readers ask [`Patience`](../../crates/vault/src/patience.rs) before they fetch. A parcel's splices may cost 512 MiB in vain, and each request counts for 64 KiB more. A splice is in vain unless its entry verifies, and is not a repeat within that parcel. A stretch of under 4 kB is refused, since no writer makes one.

Our first thought was to count whatever brought no new transfer. But an honest parcel can hold gigabytes that the reader has from another validator, and then one entry that it lacks. That would have been lost.

## What it cost

Reading a network's remains verifies each spliced entry once more. If damage spoils hundreds of a parcel's largest splices, its later ones are not read either, and the parcel is named as damaged.
A lying validator can still fill a parcel with sound certificates of its own making. It can make an honest writer do that too, in parcels a quarter as large.

## Tests

[`forged_splices.rs`](../../crates/vault/tests/forged_splices.rs). Its first test was expected to fail.

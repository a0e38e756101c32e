# U5: Two copies of a merchant service can sign for one slot

> 2027-01-09, `619b9194`. Rank 1. **Open.**

**Found by** a model, as a tester of `619b9194`, among the limits that the documents admitted.

**How it shows.** A copy runs with its own books, and its log in files. Or both the books and the table have two primaries. Each side signs another payout for one slot, which can hold that money for good.

**Why no fix is possible.** Two exact copies share only the network. Until one sends a transfer, each sees just what it would see if it ran alone, where it must sign. So if both get a request at once, both sign.
To agree first which one may is consensus between two, which a network of transfers cannot give.

**What there is.** One table is that agreement, and `init` asks for one. A copy that can tell that it is one halts. A service that has just started signs only one unit first, and caps what is in flight.

**What was weighed.** Refusing a second instance that has no table would not help, since a copy with its own books sees no other instance. Refusing every key that has no table would stop the refunds of each shop with one machine.

**Test.** `a_copy_with_its_log_in_files_signs_no_rival`, in [`machines.rs`](../../crates/merchant/tests/service/machines.rs), is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since two copies need no consensus to keep each other out: each could draw a number and claim the account at a quorum, and sign only if it saw no other claim.

# Z5612: A list's spare cells are taken for a signature or an address

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester that tried other projects' kinds of fault.

**How it showed.** A hash behind `0x` was a "damaged signature", and a customer's code `LP1042` a second address.

**The cause.** Any word of over 64 characters was a signature, and any that began with `lp1` an address.

**The fix.** A signature has over 96 hexadecimal digits. A short word counts as a mistyped address only in a row that has no whole one.

**What it cost.** A signature that has lost a quarter of its digits counts as none, and `verify` then exits with 3. A hash of 512 bits is still taken for one, and fails to verify.

**Its test** is the one with this id in [`addresses.rs`](../../crates/table/src/addresses.rs).

# Z1721: After the upgrade, a current key file is barred at its next lost disk

> 2027-01-09, `d4ce3c25`. Rank 2. **Open.**

A model found it, while testing the fixes that followed `d4ce3c25`. This is its report, with that code's line numbers.

On 619b9194 the key left an anchor, ran with none, and enrolled again. The rolling upgrade goes well, which hides it. After a lost disk, `/ready` falsely says "this key has left this anchor", and it does not vote.
The changelog and Z1671's page admit this as the fix's cost. But it breaks the fixed baseline, and the README's known issues lack it.

- **Promise:** N12, N11. **Older build:** d4ce3c25 recovers. **Control:** it did not run between the two anchors.
- **Cause:** `is_barred` dates an undated file to 0 while the log is enrolling.
- **The tester's idea for a fix:** let `anchor setup` date the file by the tenure of a log that has joined, which a stale copy cannot better. Or list it as open.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1721_current_key_is_barred.py) shows it. CI does not play that.

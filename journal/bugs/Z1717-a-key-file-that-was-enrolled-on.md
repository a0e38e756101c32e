# Z1717: A key file that was enrolled on a fast clock escapes its bar, and signs rivals

> 2027-01-09, `d4ce3c25`. Rank 1. **Open.**

A model found it, while testing the fixes that followed `d4ce3c25`. This is its report, with that code's line numbers.

`init` runs an hour fast. The clock is set before the first start. The key moves to another anchor. The old database is restored, and a standby with the earlier key file joins, though all peers heard of the move. The validator, cut off from its peers as in Z1671, signs rivals with it.

- **Promise:** B4, N8, and "Peers that heard of the move bar the earlier key file".
- **Older build:** no bar (Z1443; not run). **Control:** on a right clock, the standby is barred.
- **Cause:** `ends_enrolment(Some(time))` needs `attested > time`. A farewell has the *last tenure's* `attested + 1`, not the time of leaving. So by the code, a direct move months later does not bar it either, unless the key has signed a tenure since that hour.
- **The tester's idea for a fix:** name the enrolment by a random id or a counter in its tenures. Or at least put the time of leaving in the farewell, and make it no earlier than the file's `anchor_since`.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1717_fast_enrolment_escapes_its_bar.py) shows it.

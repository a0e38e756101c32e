# Z1719: Two processes that recover together, on two primaries, keep each other from voting for over a minute, and neither says why

> 2027-01-09, `d4ce3c25`. Rank 3. **Open.**

A model found it, while testing the fixes that followed `d4ce3c25`. This is its report, with that code's line numbers.

Both have no store. In 5 starts of 19, both still said only `recovering` after 62 s. Some others took up to 60 s, where 17 s is usual. The script tries six starts, so one clean run proves little.

- **Promise:** N10 ("Neither does"), N11. **Older build:** 619b9194 too, in 1 start of 15. **Control:** the second starts once the first votes.
- **Cause:** `needs_tenure` signs again whenever a greater tenure is shown, which clears `told`. They outbid each other with no back-off, and the lookout does not act during a recovery.
- **The tester's idea for a fix:** after a few such rounds, say that another process runs, and back off at random or give way.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1719_two_recoveries_never_end.py) shows it. CI does not play that.

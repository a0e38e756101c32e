# Z1649: A start that must claim its anchor waits on a full disk, though copying and pruning would make room

> 2027-01-09, `d4ce3c25`. Rank 3. **Open.**

A model found it, while testing the fixes that followed `d4ce3c25`. This is its report, with that code's line numbers.

Z1092's remainder. The vault has been away, another file fills the file system, and the anchor's row goes back. With the vault back, the start stays `full` for the 60 s that I waited, though most of its log could be copied and pruned. It also takes a log whose last block is full, or whose open segment is empty. Its log rightly says that the disk is full.
- **Promise:** R6, N122; history.md ("resumes by itself").
- **Older build:** not run. It has Z1092 whole.
- **Control:** the row does not go back. On the same full disk, it prunes and votes within a second.
- **Cause:** `Line::hold` syncs its `Claim` under `with_room` during `restore::load`, before the pruner and the copier exist.
- **The tester's idea for a fix:** start those two before `hold`, or keep a small file of ballast for a start to give up.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1649_claim_on_a_full_disk.py) shows it.

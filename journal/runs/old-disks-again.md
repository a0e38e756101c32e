# Old disks and wrong clocks, checked again

> 2027-01-02, `2519e2e`. **A record.**

An independent model ran these after [V1](../bugs/V1-old-disk.md) lost its exception for new stores, on four cores of a machine with a load average of 100 to 220. Each was run once.
*Before* is a release build of `d39e2d0`. *After* is a debug build of `04fb235` with the changes of `f90924a` and `2519e2e`.

| [The outside check](../../check/README.md) | Before | After |
|---|---|---|
| `-acts old-disk-cut`, seeds 1 to 5 | Passed | Passed |
| `-acts wipe-clock-behind`, seeds 1 to 5 | Passed | Passed |
| `-acts reboot-old-disk`, where the honest voters are cut off for a minute | Passed, on seed 1 | Passed, on seed 2 |
| `-acts reboot-all`, seed 1 | **Failed,** with no promise broken | Not run |
| `scripts/test-promises` | Not run | Passed |

Each run of the first three rows broke only the two checks that are excused: [J21](../bugs/J21-split-vote-read.md), and [J22](../bugs/J22-second-signature.md) once.

The failure was the check's test of itself: it listed `P8/undecided` in `cannot_fail`. That spoils a read of a hidden payment, and this run of 35 s had recorded none ([Z5](../bugs/Z5-a-control-with-nothing-to-spoil.md)).

Seeds 0 to 42,499 with `--reboots` had no violation, after. The aim was 100,000, and there was no time for the rest.

A witness is believed only if its two times are equal. They were after each of 20,000 plain writes on ext4, tmpfs and overlayfs, and after its folder's owner and mode were set.
`systemd-tmpfiles` made the package's folder, and left a file in it alone when it was run again. The unit, the package and the container image were not run.

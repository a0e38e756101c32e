# U55: No scripted attack caught four planted bugs

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model listed it, as a tester of `619b9194`. Only unit tests caught four planted bugs in rules of safety, and nobody knew why the traps passed.

## The cause

A later rule stopped each trap's schedule first. None implies the older rule: each bug now does harm in a trap.

| Planted bug | What hid it | The trap that catches it |
|---|---|---|
| `recovery-counts-doubters` | While a peer is cut off, the count of tenures holds a recovery back too. | `a_recovery_takes_no_report_from_an_old_disk_though_nobody_is_missing` |
| `doubt-ends-on-2f-reports` | The count of tenures also needs `2f + 1` peers that do not recover. | `an_excuse_is_no_report_though_the_tenure_is_lodged` |
| `words-hold-for-good` | Answers about tenures must also have held at one moment. | `a_stale_report_ends_no_doubt_though_the_tenure_is_lodged` |
| `a-bond-does-not-bind` | Honest validators made the draft final within the turn, and that binds by another rule. | `validators_that_have_committed_in_secret_back_no_rival` |

## The fix

A tenure is lodged at once, and reports come about seven seconds later, when the fence is old enough. In the second and third traps, the peer with the lock answers for the tenure, and forgets before it reports.
It then reaches too few peers to be told the time. So it signs no new tenure, and its old answer still counts. With either bug, money is spent twice.

Two drafts of the third trap passed with the bug in. We suppose that in the first, the doubter exposed its last reporter's old disk, since it had followed that feed. In the second, the reporter had not been told the time, and so gave no report.

The first two traps lose more disks at once than is promised. So they show a margin, where the other two show a promise.

## What it cost

About a second of tests.

# A spent disk budget

> 2027-01-02, `fd1d9df`. **Holds.**

## The problem
A validator exited at 63/64 of its disk budget, or if it had not voted for `2f + 2` turns and five minutes. Byzantine validators can make checkpoints late, so they could
make an honest validator need its operator. Removing the exit is not enough, since there were two ways to wait for ever. Each has a test with real processes, in
`cli/tests/validator/budget.rs`, that failed.

1. **No checkpoint is due.** Validators that do not vote write no log, so it never reaches `checkpoint_bytes`. Now a validator that is short of room takes one to be due.
2. **The checkpoint needs a validator that has stopped settling.** It cannot sign a cut that holds entries which it has no room for.

## Options for the second
| Option | Verdict |
|---|---|
| Settle in memory, without the log | Positions and P2 both rest on the log |
| Sign the others' state unseen | Then a checkpoint no longer has `f + 1` honest witnesses |
| Always settle, whatever the budget | A validator with a small budget would exceed it even when nobody needs it |
| Settle beyond the budget once four turns have brought no relief | Chosen. It takes the place of the timer that ended the process |

The excess is bounded by the other validators' budgets, since no certificate forms once more than `f` have stopped voting, and by the file system, whose last 1/32 is never taken.

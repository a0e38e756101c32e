# Full size, with 0.4.0 beside 0.3.0

> 2027-01-10, `aa3b3d4f`. **A record.**

## The questions

A quorum waits for the slowest of 67 machines, and 32 cores carry 100 validators at only 500 transfers a second. So the smallest cluster that answers has a machine for each honest validator.

1. Does 0.4.0 start and run among 100, with 40 million wallets? Its recovery has never run there.
2. Which of the gains on one machine hold there, and what is the next bottleneck: with 33 dark, under attack, beside a slow validator, and while keys change?
3. Does the thread that touches memory ahead cause the hiccups? Half of the validators run without it.
4. Then, on the final code, with 0.3.0 in turn on the same machines: what are the figures?

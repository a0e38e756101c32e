# Z1091: Naming a healthy vault on a full log stops votes, after `/ready` has said `voting`

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `619b9194`. Two validators with full logs were given a vault that was three times as fast as the log grew. Both became `full`, and payments stopped for 15 s.

## The cause

A record can hold the batch of a much later one, and only a checkpoint said which were no longer needed. A start knows only the last checkpoint, so nothing was pruned until the whole log was copied.

## The fix

At a start, the copier reads its backlog backwards, and notes the oldest record that each segment and all later ones need. It copies a segment at a time, and releases the log as it goes. In the tester's script, the longest pause in payments fell to 0.1 s.

## What it cost

The backlog is read twice. By arithmetic, a default budget has 68 MB to spare meanwhile, so near the full load a validator still stops voting until that reading ends. That was not measured.

## Tests

`a_backlog_is_released_as_it_is_copied_but_for_the_batches_that_later_certificates_need`.

# O7: `roster fetch` lost the addresses of validators that had not moved yet

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. One roster moved three validators of four. After the first had moved, every folder was fetched. A gateway that then restarted reached two validators, and paid nobody.

## The cause

The command took a roster's address for a fact, and overwrote the only copy of the old one. It also skipped rosters that it had saved before, so it could not mend an old `peers.toml` (O5).

## The fix

It looks at every seat that any roster names, each time. It keeps an address at which the key answers, and otherwise takes a roster's if the key answers there. It names the seats that it left. Keeping both addresses would have changed the file's format.

## What it cost

The command must run where it can reach the validator, and again after a later move.

## Tests

`a_validator_moves_as_the_guide_says_and_nobody_else_restarts` fetches before the move, after it, and over an old file.

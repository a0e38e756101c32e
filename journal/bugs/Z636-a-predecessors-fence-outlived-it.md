# Z636: A predecessor's fence was held against its successor

> 2027-01-08, `bd00dace`. **Fixed.**

## How it showed

While a newcomer counted the old committee, another retired key could tell it of a tenure in the far future. It would then refuse that seat's roll calls for ever.

## The fix

Only the newest committee's tenures are kept.

## Tests

`a_predecessors_fence_is_not_held_against_its_successor`.

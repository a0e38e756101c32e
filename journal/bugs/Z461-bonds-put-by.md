# Z461: Bonds that liars put by can block rosters for ever

> 2027-01-08, `30e74f8b`. **Fixed.**

Operators switch drafts one by one. Once `f + 1` back the new one, liars keep that bond, and show one that they kept for its rival. Everyone is bound to the rival, operators turn back, and so on.

A past turn's bond is now taken only from a report while recovering or doubting, or if it frees a validator to back its approved draft. That is as safe as losing the message.

The test is `bonds_that_a_liar_has_put_by…`, and the planted bug `a-stale-bond-binds`.

# Z661: One person could be given the shares of two seats

> 2027-01-08, `031a41dc`. **Fixed.**

## How it showed

A replacement repairs the leaver's *old* share for the newcomer. A plan could move a holder to another seat. And a newcomer could stop a ceremony once the others had dealt, and then be given another seat. With two of three, that is the whole key. The holders had to agree to the plans, which looked harmless.

## The fix

No plan moves a holder. Each holder remembers whom it has dealt to until a ceremony ends. A person who comes back with another name and card cannot be told.

## Tests

`nobody_is_given_the_shares_of_two_seats`.

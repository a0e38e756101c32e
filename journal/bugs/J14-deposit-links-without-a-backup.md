# J14: With no backup, deposit links cannot be made again

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
Books that were made anew gave each customer another link, and payments to the old ones were unmatched.

## The cause
The salt was random, and only in the database.

## The fix
New books derive it from the wallet's key. Links are also in the send log. Older books keep their salt, since their links must not change, and so do books made without the wallet.

## What it cost
Whoever has the key can work out the links.

## Tests
In `crates/merchant/tests/service/restores.rs`: `a_deposit_link_is_the_same_in_books_that_are_made_anew`.

# S2: Restored books never learn from a slow indexer

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
An honest indexer's first page was empty, and the treasury stayed `learning` for ever.

## The cause
The search allowed one page for every ten slots, and only gateways were asked by slot.

## The fix
When the pages run out, that indexer is asked by slot.

## What it cost
Nothing.

## Tests
In `crates/merchant/tests/service/amnesia.rs`: `restored_books_learn_from_an_indexer_whose_first_page_is_empty`.

# Z4820: A keyring spends a deposit that screening would hold

> 2027-01-10, `41f348d6`. Rank 2. **Fixed.**

**Found by** a model, as [an exchange's engineer](../runs/an-exchange-from-the-guides.md).

**How it showed.** The hook held a deposit of 1,000. The folder was restored from an older copy, and the account then paid out 300 of it. With no restore, an account paid out 900 of such a deposit before the stream came to it.

**Cause.** A payment subtracted only the holds that its folder knew of. The guide said that deposits are screened as the stream is read, which is a note and no guard.

**Fix.** With a hook and an indexer, an account spends only what the inbox knows and has screened. A payment that needs more fetches that account's deposits, and has them screened.

| Option | Verdict |
|---|---|
| Wait until no deposit of any account is unscreened | A flood of deposits would hold up every payout. |
| Index deposits by account | It dirties a page for each. |
| **Note each account's latest deposit in the row of its sums** | Chosen. That row is written anyway. An older inbox gains the column when it is opened. |

**What it costs.** With a hook, a payout that needs a new deposit waits for an indexer, and is `Unanswered` if none shows it. Each payout also asks the inbox once. With no indexer there is no stream, and no deposit is screened.

**Test.** `a_deposit_is_screened_before_it_is_spent_even_from_a_copy_that_never_held_it`.

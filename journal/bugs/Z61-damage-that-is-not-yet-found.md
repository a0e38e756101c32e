# Z61: Until damage is found, answers without proofs repeat it

> 2027-01-02, `61e92ba`. **Open.**

## How it showed

An amount was altered in an indexer's database, and a statement that was asked for at once had status 200 and the wrong amount. Lists without proofs, and so the explorer's sums, read the same rows.

## The cause

Those answers trust the rows. Only the scrub, an audit or a request for a proof checks them ([I4](I4-lost-receipts-called-complete.md)). The scrub takes a tenth of a core, so on a long history a round is long.

## The fix

None has been tried. Verifying each listed row would catch an altered amount, at the price of hashing a whole batch for each. It would not catch a row or a key that is lost: only a quorum read of the account shows that.
Wallets and the merchant service ask for proofs and make that read, so they are not misled.

## What it cost

Nothing.

## Tests

`a_statement_is_right_even_before_damage_is_found` is expected to fail.

# Z61: Until damage is found, answers without proofs repeat it

> 2027-01-02, `de1c05d`. **Partly fixed.**

## How it showed

An amount was altered in an indexer's database, and a statement that was asked for at once had status 200 and the wrong amount. Lists without proofs, and so the explorer's sums, read the same rows.

## The cause

Those answers trusted the rows. Only the scrub, an audit or a request for a proof checked them ([I4](I4-lost-receipts-called-complete.md)). The scrub takes a tenth of a core, so on a long history a round is long.

## The fix

The key of a transfer's id is a hash of all of it, and is kept in another table beside its time. So every search now looks up that key for each row that it has read. If the key is not there, or a key leads to no row,
the entry's proof decides. If that fails, the answer is status 503 and the repair begins. A survey also sets aside an entry that has lost all of its rows, so that its keys raise the alarm only once.

**An altered row is no longer shown, but a loss can still go unnoticed until the scrub comes:**

- If the key that a search goes by is lost or altered, or the span or era that leads to it, nothing points at the transfer. To know that a list is whole takes a count for each account, kept apart from the keys. That is a new table, and has not been tried.
- The same holds for a row that is lost together with its proof, or from an entry whose proof does not need it: a run, or a batch of mostly refusals. Its key looks like one that an earlier repair left behind.
- A list of the whole network uses no keys, so it misses lost rows. The volume and the count of transfers read only the spans, unchecked.

Wallets and the merchant service ask for proofs and make a quorum read, so they are not misled.

## What it cost

One lookup of a key for each listed row, which on ClickHouse is one more query for each page. That was not measured on a large history. A page that crosses damage is status 503 until the survey has ended.
If a crash left a ClickHouse database of version 1 with the proofs of a commit and none of its rows, that now counts as damage once.

## Tests

`a_statement_is_right_even_before_damage_is_found` alters an amount, a recipient and a time, and loses one row and all of a batch. It asks for a statement, a list and the transfer, and fails without the check.
`a_row_that_is_lost_from_a_batch_of_refusals_is_mended_for_good` shows that a key which is left behind raises no alarm. `a_statement_is_whole_even_before_a_lost_key_is_found` is expected to fail.

# Z2121: On a database that is not UTF-8, searches were wrong, or whole batches failed

> 2027-01-09, `aade21d3`. Rank 2. **Partly fixed.**

**Found by** a model, as a tester of the clients.

**How it showed.** Under `SQL_ASCII`, which `initdb` chooses in the C locale, a search for "Müller" found nothing, and one for "ö" found "Müller". Under `LATIN1`, the name "Łukasz" gave 503 to every row of its batch, at every repeat.

**Cause.** A search spelt each letter as a class, which under `SQL_ASCII` is one of bytes. And nothing checked the encoding.

**Fix.** On PostgreSQL a letter's cases are alternatives, which match alike as bytes. New books are refused unless the encoding is `UTF8` or `SQL_ASCII`.

**Cost.** None, beyond that refusal.

**What is left.** Books that are in another encoding already still open, since refusing them would stop a working shop at its upgrade. Such a text still fails its write there, until they are dumped and restored into a `UTF8` database.

**Tests.** `books_are_made_only_where_any_text_can_be_stored_and_found`, in [`database.rs`](../../crates/merchant/tests/service/database.rs). Beside it, `books_that_are_in_latin_1_already_still_fail_on_other_letters` expects that failure.

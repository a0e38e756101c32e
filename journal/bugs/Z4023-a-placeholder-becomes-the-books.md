# Z4023: A template's placeholder becomes a shop's database

> 2027-01-10, `050c2d30`. Rank 3. **Open.**

**Found by** a model, as a tester. It is a twin of Z3104.

**How it showed.** On a real network, a shop with books in `merchant.db` was started with `database = "{{ db_url }}"`. It made a SQLite file of that name, and was still running 3 s later.
It printed "The books are in SQLite, at {{ db_url }}". What it then does with payments was not tried. Fifteen other texts that are no paths were refused.

**Likely cause.** `net/src/paths.rs` knows a shell's variables and Windows's, but not a template's.

**Test.** None in CI.

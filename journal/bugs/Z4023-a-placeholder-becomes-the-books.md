# Z4023: A template's placeholder becomes a shop's database

> 2027-01-10, `050c2d30`. Rank 3. **Fixed.**

**Found by** a model, as a tester. It is a twin of Z3104.

**How it showed.** On a real network, a shop with books in `merchant.db` was started with `database = "{{ db_url }}"`. It made a SQLite file of that name, and was still running 3 s later.
It printed "The books are in SQLite, at {{ db_url }}". What it then does with payments was not tried. Fifteen other texts that are no paths were refused.

**Cause.** `net/src/paths.rs` listed the signs that it refused, and knew no template's.

**Fix.** A path must now begin as a name does, and hold none of `$ { } < >` or a backquote, even if it is absolute. No sign tells `None` or `CHANGEME` from a name, so a SQLite file is made only if its name ends in `.db`, `.sqlite` or `.sqlite3`. One that exists opens under any name.
To make no books at a start, but only at `init`, would also catch a misspelt name. It was rejected, since an empty database is how a shop comes back from its send log.

**Tests.** `net/src/paths.rs`, and `what_was_not_meant_as_a_path…` in `cli/tests/merchant/defaults.rs`.

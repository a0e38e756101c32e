# Z2020: More expired links are paid, with no reference

> 2027-01-09, `8c27150a`. Rank 3. **Open.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

`lantern pay` does so if `&` is written `&#038;`, `&#x26;` or `&amp;amp;`, or a space or a line break follows it.

- **Promise:** an expired link is refused (wallets: Payment links).
- **Cause:** only one `amp;` is stripped from a name, and unknown names are ignored.
- **Before:** it has all of Z1825. **Control:** a plain `&`.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/wallets/z2020_more_links_lose_their_terms.py) shows it. CI does not play that.

# Z2020: More expired links are paid, with no reference

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

`lantern pay` does so if `&` is written `&#038;`, `&#x26;` or `&amp;amp;`, or a space or a line break follows it.

- **Promise:** an expired link is refused (wallets: Payment links).
- **Cause:** only one `amp;` is stripped from a name, and unknown names are ignored.
- **Before:** it has all of Z1825. **Control:** a plain `&`.

**Fix.** Both SDKs refuse a link in which a name is empty, or holds anything but ASCII letters, digits, `_`, `-` and `.`. To undo each kind of garbling would have left the next.

**Cost.** An unknown parameter with such a name is no longer ignored.

**Test.** Those marked Z2020, in `crates/client/tests/sdk/links.rs` and `sdk/typescript/test/link.test.ts`.

# Z4242, Z4243: The command took `1.000` for one, and the SDKs made a folder named `~`

> 2027-01-10, `806db036`. Rank 2. **Fixed.**

**Found by** a model, which looked for twins of Z3410 and Z3110.

**Z4242.** `lantern pay ADDRESS 1.000` paid one unit, though files and pages refuse that as perhaps a thousand. Every amount on the command line now goes through `parse_typed_amount`. A network with three decimals writes amounts just so, and takes them.
`parse_amount` is unchanged in each SDK, since links use it, and programs give it their databases' decimals.

**Z4243.** Python's `create_wallet("~/x")`, Rust's `KeyFile::create` and TypeScript's `fileStore` made a folder named `~`. Each now refuses to make one that begins with `~`, `$` or `%`.
One that exists still opens: a program that was sent to its real home would leave its outbox behind, and could sign a rival.

**Tests.** Those marked so in `client/src/amount.rs`, `client/tests/sdk/keys.rs` and `sdk/typescript/test/store.test.ts`.

# Z4805: A later key of a seat makes a true short receipt fail

> 2027-01-10, `de08809d`. Rank 3. **Fixed.**

**Found by** a model, [as a tester](../runs/attacking-new-keys.md).

## How it showed

- A hint has 16 bits, and is salted so that a liar cannot choose a key for it. But a newcomer chooses its key after the receipt was made. Verifiers took the first committee whose hints fit, and called the signature wrong. One true receipt in 65,536 would fail so by chance, after a change of one key. Rust, TypeScript and the outside check had that rule.
- A retired key certifies its successor's short key as its own, and a gateway lists that first. TypeScript then passed over the successor's certificate as known, and never had that seat's key.

## The fix

Each committee that fits is tried, for one more pairing if its keys differ. TypeScript judges what is news by the key that certified it.

## Tests

The vectors have `hostile_short_keys`. A test of each of the three verifiers failed on those before the fix.

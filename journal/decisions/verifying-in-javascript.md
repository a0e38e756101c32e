# Verifying in JavaScript

> 2027-01-01, `6fc0794`. **Holds.**

Writing a second client showed three things that the Rust alone could not.

**One liar could have stopped every read in a browser.** `Counters.next` is a JSON number. A validator could sign
`next = 2^64 − 1`. The median would ignore it, so an honest gateway would put it in the proof. `JSON.parse` would round it, that
signature would fail, and the whole proof with it. We found this by reading. We could have written `next` as a string, or
parsed JSON by hand. Instead, answers and proofs with `next ≥ 2^53` are now invalid, as such sequences already were. No format
changed, and a gateway drops the liar's answer like any other bad one.

**One receipt had many spellings.** Hex and bech32m may be in capitals, and `"007"` parses as 7. Rust compares bytes, so it does
not care. A JavaScript shop compares strings, and would count the same payment twice. The SDK accepts one spelling of each value,
and a test tries other spellings and types in every field of a receipt.

**Signatures must follow ZIP-215, so noble checks them.** WebCrypto does not promise those rules, and a liar could sign a vote
that counts for every validator but not for a wallet. noble with `zip215: true` gives the same verdict as both Rust backends on
every vector, the 196 small-order pairs included. With `zip215: false` the test fails. The price is time: a receipt with three
votes took 5.1 ms in Node 20, on a busy machine. That suggests about 110 ms for 67 votes, which we have not measured. It is fine
for a wallet. A busy shop should use `lantern merchant`.

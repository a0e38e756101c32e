# Z5208: The Go verifier reads other JSON than the rest

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** two models, as testers. The second called it Z5609.

**How it showed.** Go took a receipt of 1.00 whose `amount` said 999.00, beside an `Amount`. It returned the true transfer, but any other reader showed the false one. It took a missing field, and refused capitals and a byte order mark.

**The cause.** `json.Unmarshal` ignores the case of names, takes the last of two, and leaves what is missing at zero.

**The fix.** `sdk/go/json.go` decodes receipts, geneses and rosters by exact names. The Rust tests edit every field of a receipt and a genesis in each way, and write their verdicts into the vectors, as `spellings`.
Go's newer JSON package has exact names, but no required fields, and is not in Go 1.26 without an experiment's flag. Serde also takes a list for an object, so Go does too.

**The cost.** Each level of a receipt is scanned again. A program that calls `json.Unmarshal` on the exported types itself still gets Go's leniency.

**The test** is `TestEverySpellingGetsTheVerdictOfTheVectors`, in `sdk/go/strictness_test.go`.

# Z7066: The Go verifier takes JSON that is not UTF-8

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the fix of [Z5208](Z5208-go-reads-other-json.md).

**How it showed.** A Latin-1 byte in a spare field passed, where `lantern verify` refuses it. The transfer that it returned was the true one.

**The cause and the fix.** Go's reader replaces such bytes. `parseJSON` now checks first, which costs one more pass.

**What is left.** It takes a lone surrogate in a spare name. It refuses two byte order marks, a repeated roster and a step that is written as an object, which the command takes. None changes what is verified.

**The test** is `TestEverySpellingGetsTheVerdictOfTheVectors`, in `sdk/go/strictness_test.go`.

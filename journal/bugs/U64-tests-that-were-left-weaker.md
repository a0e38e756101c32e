# U64: Tests were weakened, and left so

> 2027-01-09, `619b9194`. Rank 3. **Partly fixed.**

## How it showed

A model listed it, as a tester of `619b9194`. [The audits](../replaced-tests.md) had called each one weaker.

## The cause

Each was changed to follow a fix or to end a flake, and nobody went back to it.

## The fix

| Test | Now |
|---|---|
| The harness of compact links | **Restored.** A validator that has lost no frame may refuse none. |
| The oracle after seed 1109504 | It had been restored, with Z302. |
| The outside check's `lossy` | The old rate is played again, as `very-lossy`. It fails, which is [U37](U37-heavy-loss.md). |
| Three tests of overload | Those whose limits had been raised were put back at the time. Those that went with the gateway's old refusals are **still weaker:** a client that overloads the network now waits by design. |
| `thaw.test.ts` | **Still weaker.** Its 10 s was a bound on the wall clock, which a busy machine broke. |
| Z194's ten tries | **Still weaker.** In turn they took 220 s. |
| The outside check's `thaw` | `unanswered` no longer passes for the refusal: the command is repeated, and must say `unsure`. The rest cannot come back, since the old act demanded what D47 forbids. |

## What it cost

Nothing.

## Tests

`crates/compact/tests/links.rs` passes with the stricter harness. No needless refusal was planted to see it fail.

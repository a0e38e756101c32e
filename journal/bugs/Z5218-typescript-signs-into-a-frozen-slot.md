# Z5218: A TypeScript wallet signs into a frozen slot

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the clients. Another found it too, as Z5005.

**How it showed.** A wallet had paid once. Two other devices split the votes for the next slot. It then paid 900.00, which became a third rival, and was held for good.

**Cause.** It looked for locks only when the next slot had changed, even if its own read was undecided. Paying, moving and signing offline each had checks of their own.

**Fix.** An undecided read always looks. And one function, `turn` in `src/turn.ts`, now decides whether each of the three signs. It ports `Rules::turn`, less ids. What is pending is still sent by `Sender`, which that function only calls for.
Its script now holds 2.00, as a new store does.

**Cost.** One more request to each gateway, while a read is undecided. On a loaded machine a payment took this much processor time, in two runs each. The noise is larger than any difference.

| Payments in the store | Kind | `6b8a55a2` | Now |
|---|---|---|---|
| 1 | Order | 32, 38 ms | 24, 31 ms |
| 1 | Plain | 20, 16 ms | 13, 20 ms |
| 3,000 | Order | 53, 43 ms | 38, 47 ms |
| 3,000 | Plain | 37, 22 ms | 23, 35 ms |

**Test.** "nothing more is signed for a slot that a read shows contested", in `turns.test.ts`, for five ways to pay, with and without a restart.

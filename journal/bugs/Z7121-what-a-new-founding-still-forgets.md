# Z7121: After founding again, a shop forgets its keys and holds, and so does a new folder

> 2027-01-10, `6b8a55a2`. Rank 1. **Partly fixed.**

**Found by** a model, while it mended [KN4](KN4-a-payout-is-paid-again-after-founding.md).

**How it showed.** A shop begins new books. A withdrawal that is repeated with its old `Idempotency-Key` is paid again, and money that the old books held is in the opening balance, where payouts can spend it. A wallet that is restored from its phrase, and the TypeScript SDK, pay an old id again.

**The cause.** Each keeps its records by network, and the new ledger has no history.

**The fix.** On a network that was founded again, whoever has no record of the old one is unsure of everything, until it gets the record or its owner's word.

- **A shop** takes no withdrawal or sweep, and spends none of its opening balance, until `[former]` names its old books. It looks each key up there, and refuses one that they have, in whatever state, since the founding may have undone it. What they withheld funds nothing until the operator lists it as `freed`. Books of an older version are migrated in a transaction that is rolled back.
- **A Rust wallet or keyring** trusts its old outbox only if that signed every slot up to its last. One that was restored on the old network has others' transfers with no ids, which [KN4](KN4-a-payout-is-paid-again-after-founding.md)'s fix had missed. Any other folder needs a file that holds its owner's word.
- **TypeScript** cannot find its old store, since the genesis has only 31 bits of the old id and a store lists no folders. It needs `onlyNewOrders()`.
- A link that a shop has signed names the new network, and that shop is asked whether it is due. So a customer needs no word for it.

| Option, on paper | Why not |
|---|---|
| Copy old payouts and holds into the new books | They would be in statements, in a log and in totals that the new ledger contradicts |
| Refuse to start with no `[former]` | Invoices and deposits are safe without it |
| Only `--not-paid-before`, for each payment | No id shows its age, so programs would give it for ever, and lose their guard against a restore |
| Be unsure for some weeks | An id may be repeated "however much later" |
| Ask an indexer of the old network | No quorum is left to prove its history whole |
| Spare an account that had no opening balance | The genesis has only a hash of those, and a read does not tell one from a payment |

**What it cost.** Nothing on other networks. On such a one, every new folder is refused its first id once, even for a new account. A shop keeps its old database, and makes one query there for each request. Neither was timed.

**Its tests** are in [`founded_again.rs`](../../crates/cli/tests/founded_again.rs), `merchant/src/books/former.rs` and `founded-again.test.ts`.

## Stale records

A backup of a folder or of the books, or a folder whose twin paid after it last did, looked whole. It seemed that only the old ledger could show otherwise. But the opening balance is a trace of that ledger, so [records must now add up to it](../decisions/asking-the-past.md).
That also shows a deposit which a shop's old books never saw.

## What is left

Records that lack just as much coming in as going out still add up: `a_stale_folder_that_adds_up_pays_no_old_id_again` and `stale_books_that_add_up_pay_no_old_key_again` are expected to fail.
A keyring's sums are not compared, so a stale one still looks whole, and spends a deposit that its old inbox never heard of. Its ids span all its accounts, so it would have to learn a million opening balances before its first payment. That was not tried.
To ask everyone for the word would close all this. But the answer would then be "create the file" for all, and those who kept their records would learn nothing from it.

# J8: Questions about one frozen account made everyone's fail

> 2027-01-02, `f95fbcd`. **Fixed.**

## How it showed

200 questions a second about one frozen account failed all ten about another.

## The cause

Validators limit long answers for each gateway, and whoever asked most often got all of that allowance.

## The fix

Once more than `f` validators are too busy for a question, it waits for its client's turn (`core/src/gateway/long_turns.rs`). So do new questions about that account, and all those of a client that has four such. One answer serves all who were waiting to ask about the account.

## What it cost

A turn can take a second, and a question times out after five. So several addresses that each ask about their own frozen account can still crowd others out, as [the known limits](../../docs/security.md#crowding-out-other-callers) say.

## Tests

`a_client_that_asks_about_frozen_accounts_does_not_fail_others_questions`, in `core/tests/gateway/starving.rs`, and the first attack on real processes, in `cli/tests/gateway/exhaustion.rs`, failed with the fix taken out.

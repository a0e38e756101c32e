# J8: Questions about one frozen account made everyone's fail

> 2027-01-02, `41281c3`. **Fixed.**

## How it showed

200 questions a second about one frozen account failed all ten about another.

## The cause

Validators limit long answers for each gateway, and whoever asked most often got all of that allowance.

## The fix

Once more than `f` validators are too busy for a question, it waits for a turn (`gateway-rules/src/long_turns.rs`). So do new questions about that account, and all those of a client that has four such. The next turn is for the
question whose client and account have lately had the fewest bytes. Anyone can use up an account's share, so every other turn goes by the client's bytes and the length of the account's last answer.
The newest question about that account is the one that is put, so its answer serves all who wait.
Undecided lists and account information are counted apart ([Z127](Z127-a-stranger-stops-a-wallet-again.md)).

## What it cost

A turn can take a second, and a question times out after five. So an attacker who brings a new address and a new frozen account each second can still crowd others out. That is [Z71](Z71-a-flood-from-many-addresses.md), as [the page on security](../../docs/security.md#crowding-out-other-callers) says.

## Tests

`a_client_that_asks_about_frozen_accounts_does_not_fail_others_questions`, in `gateway-rules/tests/gateway/starving.rs`, and the first attack on real processes, in `cli/tests/gateway/exhaustion.rs`, failed with the fix taken out.

## The independent attack

The first fix gave clients turns in rotation, and broke in three ways. All are mended.

- Outside testing's own test still failed, with 7 of 10 questions unanswered. It had been rewritten to want only one answer of four, and again wants all ten.
- Twelve addresses each kept one question open about their own frozen account, and a wallet got 0 answers of 10. That is `several_clients_with_long_answers_do_not_fail_one_whose_answers_are_shorter`. The wallet begins after 15 s, since each attacker counts as new until it has had a turn.
- The shared answer exhausted the gateway's memory ([Z30](Z30-a-shared-answer-was-copied.md)).

A second attack added six addresses that kept asking about the wallet's own account. What they had counted against it, and 2 of its 10 questions failed. The alternating turns came of that.
`others_cannot_use_up_the_turns_of_a_wallets_account` now passes, and so does the same with up to 200 such addresses. A third attack tried 3 to 100 addresses with frozen accounts, and a wallet whose own answer takes 40 times as much of the allowance. All ten of its questions were answered in each of seven cases. With 24 or more addresses it began only after they had had time for their first turns. Under ten attacks at once, while a gateway kept losing its links, [such a question went unanswered](../runs/attacking-a-gateway.md#all-together). That was [Z32](Z32-a-busy-gateway-lost-its-links.md).

# U26: a holder who was replaced can still sign, with another's old backup

> 2027-01-10, `6b8a55a2`. Rank 1. **Partly fixed.**

## How it showed

A model listed it, from the documents of `619b9194`. For two of three, the leaver's folder and one backup from before the ceremony can take all of the money.

## The cause

Replacing a holder keeps the account's key, and any threshold of shares from one time make that key.

## The fix

A holder is now replaced by making a new account, and moving the money. `holder replace` only hands over the old address, for what still comes to it, and refuses until it is shown the draft and the receipt of a transfer of everything.
[The decision](../decisions/replacing-a-holder.md) has the options.

## What it cost

The address changes, payers must be told, and one reserve stays behind. Whoever needs the old address holds two ceremonies, and keeps two folders. A script that follows the guide of 0.3.0 stops at `holder replace`, with nothing changed.

## What is left

The leaver and an old backup can take what is paid to the old address after the move, until it is moved on. So can they what a closed lane held then. The check guards against mistakes, not against holders: an earlier move's files pass too.

## Tests

In `crates/cli/tests/signing/holders.rs`: `nobody_is_replaced_until_all_the_money_has_moved`, and `a_replaced_holder_takes_nothing_even_with_anothers_old_backup`. `a_replaced_holder_takes_nothing_that_comes_later_to_the_old_address` is expected to fail.

## The proof, for a second reader

**Claim.** While validators take any transfer that verifies under the account's address, no ceremony that keeps the address can stop a threshold of old folders from paying.

**Proof.** Before the ceremony, those folders could make a valid signature for any transfer, with no other input, since that is what a threshold of offline holders is for. The ceremony changes neither their bytes nor the check that validators make. So they still can.

**What it does not prove.** A ledger on which an account can change its key escapes it. That changes the rules of voting, and what an address means to every verifier of a receipt, and was not built.
So does a share that cannot be copied, as in an HSM. A replacement that always moved the money would escape it for that money, but not for what is later paid to the old address. That is the fix above.

[A second reader](../runs/attacking-the-new-rules.md#the-proofs), which is a model, refused this as a limit.

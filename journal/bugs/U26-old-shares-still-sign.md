# U26: a holder who was replaced can still sign, with another's old backup

> 2027-01-09, `619b9194`. Rank 2. **Open.**

## How it showed

A model listed it, from the documents of `619b9194`. For two of three, the leaver's folder and one backup from before the ceremony can take all of the money.

## The cause

Replacing a holder keeps the account's key, and any threshold of shares from one time make that key.

## The fix

None was tried. Only moving the money to a new account ends it.

## What it cost

Nothing.

## Tests

`a_replaced_holder_takes_nothing_even_with_anothers_old_backup`, in `crates/cli/tests/signing/holders.rs`, is expected to fail.

## The proof, for a second reader

**Claim.** While validators take any transfer that verifies under the account's address, no ceremony that keeps the address can stop a threshold of old folders from paying.

**Proof.** Before the ceremony, those folders could make a valid signature for any transfer, with no other input, since that is what a threshold of offline holders is for. The ceremony changes neither their bytes nor the check that validators make. So they still can.

**What it does not prove.** A ledger on which an account can change its key escapes it. That changes the rules of voting, and what an address means to every verifier of a receipt, and was not built.
So does a share that cannot be copied, as in an HSM. A replacement that always moved the money would escape it for that money, but not for what is later paid to the old address. The guide offers that by hand.

[A second reader](../runs/attacking-the-new-rules.md#the-proofs), which is a model, refused this as a limit.

# U24: the README hid that `f + 1` liars and a listed gateway can spend anyone's money

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model listed it, from the documents of `619b9194`. It named only double spending as the risk of too many liars. This is also W43.

## The cause

A validator skips a sender's signature if a listed gateway shows that `f + 1` validators have checked it. That is one fault beyond the model.

## The fix

The README says so. Vouching is unchanged, and an operator who lists no gateway does not use it.

## What it cost

Nothing.

## Tests

The lab's forger shows that `f` liars cannot. Nothing tests the README's words.

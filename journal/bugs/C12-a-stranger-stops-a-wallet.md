# C12: Any stranger can stop a chosen wallet from paying

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
A stranger froze accounts that paid the victim, and used up the validators' ration of long lists. The victim's `pay` and `balance` failed.

## The cause
The Rust wallet signed nothing until it had the account's undecided list, which only explains a freeze.

## The fix
It waits a second for the list, and then asks the gateways for the account's own proof instead. It goes on if they do not answer either. `balance` prints the balance without the list, and exits with 3. The TypeScript wallet never needed the list.

## What it cost
Under such a flood a payment takes a few seconds longer. If no gateway shows the proof, a frozen account signs a transfer that stays pending.

## Tests
`a_strangers_frozen_account_stops_neither_a_payment_nor_a_balance`, in `cli/tests/hostile_gateways.rs`, withholds the list. Outside testing's case, with a real flood, failed before the fix, and passed after it. It later failed again, until [Z127](Z127-a-stranger-stops-a-wallet-again.md) was fixed.

## The independent attack
In TypeScript, every read said "undecided", and the list never came. A new wallet paid at once. A restored one that needed its indexer paid too, but only after twice its timeout.

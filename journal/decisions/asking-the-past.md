# Ask the past what is asked of the present

> 2027-01-10, `7632d766`. **Holds.**

## The problem

Three rounds of fixes for a network that was founded again each left holes, and a tester, who was a model, then found [eight more](../bugs/Z7640-an-order-is-paid-again-under-another-name.md).
Each fix had added the one question that its bug needed. So old records were asked less than today's are.

| Program | Asked of today's records | Was asked of the old |
|---|---|---|
| Wallet | Keys and contents, by `Asked::likeness` | Keys |
| Shop | Payouts, invoices, payments and links, of this account | Payouts, of any account |
| Shop | Do the books add up to a quorum's read? | Nothing |
| Keyring | Has this money passed? | Is it known to be held? |

And whatever named no network passed for this one's: a shop's opening, and `books = []`.

## The options

| Question | Chosen | Rejected, on paper |
|---|---|---|
| How a wallet searches an old outbox | One query for each kind of outbox, whose rows go to `likeness` | To open it as today's is opened. That takes a lock and syncs the folder at each payment, and a keyring cannot open a wallet's |
| How stale records show | They do not end at the opening balance | Each account's last sequence in the genesis, which would be exact. It needs a new version of the rules |
| Which difference is a doubt | Any | Only a shortfall. An account that is refilled would hide its twin's payments |
| How a shop's operator ends a doubt | A code, which is a hash of the network and the doubts | A flag, which would outlast the next founding, and cover doubts that came later |

## What it cost

A true difference is a doubt too. So a shop with a payment under way at the disaster needs its operator's word, once.
So does a wallet that was paid anything between its last payment and its first id on the new network, since it compares a quorum's read, and has no opening balances.

## Twins that were read, and not changed

- TypeScript is unsure of every order until its owner's word, and reads no old record.
- A shared account's holders have no ids, and check no reference on one network either. A draft names its network.
- A refund names a payment, and no old payment's id recurs.

## What is left

- The next tester found that call-offs, look-alikes and links were [still not asked](../bugs/Z7771-former-books-that-had-a-loss.md). Its leads remain: former books on a read-only PostgreSQL stop the start, webhooks that they owed are never delivered, and `--paid-before=FIRST-LAST` names those sequences on every network.
- [Stale records that add up, and a keyring's](../bugs/Z7121-what-a-new-founding-still-forgets.md#what-is-left).
- By reading: a keyring streams a carried deposit that the founding undid, if the hook allows it or it is released. A slot that a caller stored on the old network names another deposit in `release`.

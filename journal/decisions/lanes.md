# Lanes: thawing a frozen account

> 2027-01-08, `70ec6486`. **Holds.** [The design](../../docs/design.md#thawing) has the rules.

## The problem

In a study of users, a phone and a laptop that paid at the same moment through their nearest gateways froze 10 accounts of 10. Payments of 1.00 and 2.00 stranded 860.37, and all later credits, for ever.

## Options

| Option | Why it lost |
|---|---|
| Unlocking at an epoch, or FastUnlock | It needs consensus, and must void a receipt that nobody has delivered. |
| Further rounds, as in Linera | Each payment would take two votes. |
| An exit to a new key | The exit can be contested too, so it needs retries, which are lanes. Every later credit needs a sweep. |
| An independent row for each lane | The frozen row cannot send the funds. |
| No votes in closed lanes | An early thaw would forfeit a payment that absent validators could finish. |
| Paying both rivals | Two transfers would share a slot. |
| Forgetting a failed opening | It may be certified in secret. The model overdraws in seven steps. |

## What the first draft got wrong

A second reader found no double spend, and these faults.

| The draft | The harm | Now |
|---|---|---|
| An opening "proved" a contest with any lower transfer | A gateway could talk a wallet into burning its balance, a reserve at a time | `Blocked` is only a hint |
| A reach counted every lock | One planted unaffordable transfer blocked every base | It counts funded locks |
| A read's `next` was the highest lane's | Old clients called an undelivered receipt settled | It is the oldest lane's, and a new read names a lane |
| An opening moved no money | Its receipt named a unit that no counter had | It pays 1 to oneself |
| Lane 0's stake served only lane 0 | The old `lantern stake` burnt money | It serves the oldest lane |
| An impossible opening panicked | Leaked keys could stop every validator | It parks, and is counted |

## What the amendments got wrong

**"A merge keeps the heaviest rival that can be funded" overdraws.** Slot 0 has rivals of 1 and 3, and slot 1 has 2, 4 and 6. The run 3, 2 is certified. A wiped voter keeps the 4, which is funded after the 1, and drops the 2.
The 3 then settles, the 4 is unfunded and is passed over, and nothing counts the 2. So a merge keeps the heaviest, and a lock that has dropped a rival counts as much of that as the row could pay.
The price is a limit: a liar's claim to have dropped one, beside unaffordable rivals, makes a thaw wait for a credit that funds them, or for a silent validator. A merge now keeps the two heaviest, so that one such rival is not enough ([Z321](../bugs/Z321-a-false-dropped-rival-blocks-a-thaw.md)).

**"A dropped opening is a ceiling of zero" could hang a payee's reads,** by argument. The refusal would name an opening that leaves room, so no holder could believe the hint. A merge therefore keeps the lightest opening too, and that is the ceiling even once the row has passed it.

**Adopting openings on a network that does not thaw** would let a liar make one validator refuse payments that old peers cannot explain. Such a report is refused, as before.

## Marking a new network

A new `version` in the genesis would stop every old client. They take any `epoch`, so its high half is the mark. Old validators take it too, so they must be kept from joining.
The first guess was to hang up on a peer that speaks an earlier wire. With the real old binary, that validator still joined, through an old gateway's relay. So a relayed request for a report has a new envelope.

## Evidence

The model is run as `cargo run --release -p lantern-model --example lanes -- SIGNED LOSSES CREDITS`. It has four validators and one liar.

| Check | Result |
|---|---|
| Model: 3 signed, a wipe and a credit | 23.5 million states, no violation |
| Model: 4 signed, a wipe and a credit | 678.8 million, none |
| Model: 5 signed and a credit | 344.7 million, none |
| Random seeds with `--lanes`: 3,400 alone, 1,500 with reboots, 800 with hoarders, 200 with the worst liars | No violation |
| A hostile owner's storm, 600 seeds, with 853 wipes and 864 reboots | All thawed with the liar silent. All 273 late certificates settled |
| Two receipts withheld through two thaws, pruning and a wipe of each honest validator, among 4, 7 and 31, beside each of 15 kinds of liar | All settled. Where a recovery needed the liars, they behaved for it |
| Real processes: a rolling upgrade from `8cf3c353`, with old and new wallets and gateways | 24 of 24 payments |

Latency under load with senders in later lanes was not measured. The first draft added 287 instructions to each transfer's vote and settling.

## The cost

A thaw costs a reserve and a row for ever. A true deadlock holds the larger rival for ever, and keeps the owner's and the payees' reads flagged.
A vote looks at no more than 64 openings for each run, and walks the locks of at most two deep rows for a whole batch. Sums over closed rows are kept up to date, so a read walks none.

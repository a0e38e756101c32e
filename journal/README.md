# The journal

The journal says why the system is as it is: each problem, the options, the numbers, and what we got wrong on the way. A page describes the day on which it
was written, in the words of that day. For the system as it is now, read [the design](../docs/design.md).

- [Decisions](#decisions) are choices between designs.
- [Incidents](#incidents) are failures and attacks, with their causes and fixes.
- [Bugs](bugs/README.md) are what outside testing found in `8fbde3f`, and what we found while mending that: one page each, fixed or not.
- [Runs](#runs) are measurements and checks, the failed ones too.
- [Proposals](#proposals) were never built, or have not been accepted.
- [Tests that were changed after they failed](replaced-tests.md) are listed apart, each with a verdict from a model that did not make the change.

**If you read only five,** read [Agreeing on a state without an order](decisions/checkpoint-cuts.md), [Paying for locks](decisions/paying-for-locks.md), [One queue](decisions/one-queue.md),
[A safety core that can be audited](decisions/safety-core.md) and [Getting to 100 validators](incidents/full-scale.md).

Under its title, each page gives the date and the commit at which it was written, and its status:

    > 2027-01-02, `6348990`. **Holds.**

| Status | Meaning |
|---|---|
| Holds | The code still works this way. The page's figures, constants and lists of what is left are of its own day. |
| Being built | It is a design. The code has only some of its steps, and they are not yet on. |
| Partly holds | Some of it has been replaced. The page says which part, and by what. |
| Superseded | What it describes is gone. It is kept for what it taught. |
| A record | It reports runs of the commits that it names, and says nothing of later code. |
| Unsound | It would break a promise. |

Older pages say *liar* for a Byzantine validator, *patience* for a timeout, *young* for a lock that is not yet overdue, and *in a pocket* for a certificate that its holder has shown
to nobody. *The starting design* is the plan from which we began, and *outside testing* was done by models that had not written the code. Whoever tests, reads, examines or judges in these pages is a model or a program, so those verdicts are model-labelled. [The glossary](../docs/glossary.md) has the other words.

## Decisions

### The protocol and the validator

| Page | What was decided | Status |
|---|---|---|
| [A seeded mix of all three wallets](decisions/a-seeded-mix-of-wallets.md) | One test holds three SDKs on two devices to the final ledger. | Holds |
| [The signers' stories](decisions/the-signers-stories.md) | One list of stories, and one judge, for all four signers. | Holds |
| [Lineups](decisions/lineups.md) | One rule for lost disks, twins and new keys: a quorum counts only among the lives that its batch names. | Holds |
| [Deleting version 1](decisions/deleting-version-1.md) | Only lineups run. A store that may have shared life 0 takes a new one. | Holds |
| [Sharing the graces](decisions/sharing-the-graces.md) | A recovery waits out one grace, whatever restarts or returns meanwhile. | Holds |
| [Building lineups](decisions/building-lineups.md) | Which of its rules are in the code, where they depart from it, and what liars who claim cost. | Holds |
| [Images](decisions/images.md) | A pause is a break, a word deletes the last row, and the stamp holds the files' identity. | Holds |
| [Keepers and names](decisions/keepers-and-names.md) | A life has one witness or row. An upgraded seat leaves life 0 with no pause. | Holds |
| [New keys](decisions/keys.md) | A roster gives up to `f` seats new keys, which join as new lives. | Holds |
| [Sealing retired keys](decisions/sealing-retired-keys.md) | A seal stops theft, but one frozen account splits ledgers. No receipt holds the sender's signature. | Not shipped |
| [Paying beside newcomers](decisions/paying-beside-newcomers.md) | A vote round leaves out validators that are still catching up. | Holds |
| [The switch](decisions/the-switch.md) | What real processes needed to run version 2, and what their runs showed. | Holds |
| [Lineups: the readings](decisions/lineups-readings.md) | Thirty flaws that two fresh readers found in that design. | A record |
| [Lineups: the model](decisions/lineups-model.md) | How far that design is checked, and what is only argued. | Holds |
| [Founding again](decisions/founding-again.md) | After more than `f` lost disks, a new network begins from all that can be proved. No loss is accepted. | Holds |
| [Founding again fails closed](decisions/founding-fails-closed.md) | Whatever was gathered and is not counted makes the result incomplete. | Holds |
| [Ask the past what is asked of the present](decisions/asking-the-past.md) | After founding again, old records answer the same questions as new ones, and must add up to the opening balance. | Holds |
| [Tenures without clocks](decisions/tenures-without-clocks.md) | Twins and key files are ordered by tenures, and not by clocks. | Partly holds |
| [Small proofs](decisions/small-proofs.md) | Cheap attacks on checkpoints end, and operators see and shun the liars behind the rest. [Exact cuts](proposals/exact-cuts.md) lost. | Holds |
| [Taking the gate out](decisions/taking-the-gate-out.md) | The gate was switched on, broken by its tester, and removed. | Holds |
| [Seals that are receipts](decisions/seals-that-are-receipts.md) | The attempt at L2: a seal that is itself a receipt. | Replaced |
| [Whose answer counts](decisions/whose-answer-counts.md) | A validator that may have forgotten is no evidence that something did not happen. | Holds |
| [Salvaging a store](decisions/salvaging-a-store.md) | A damaged store keeps what verifies, and sets the rest aside. | Holds |
| [One rule for "has this been paid?"](decisions/one-rule-for-already-paid.md) | Every way to sign asks one rule whether a payment has been made. | Holds |
| [Where signers decide to sign](decisions/where-signers-decide.md) | Every signer brings the same facts to `turn`. That found two bugs, and made none of them shorter. It also has what the fixes cost. | Holds |
| [Moves that let work go on side by side](decisions/pure-moves.md) | Two crates of rules, requests by purpose, a committee apart from the genesis, and a frozen log. | Holds |
| [Fewer constants, and no circles of imports](decisions/fewer-constants.md) | What is assumed of the network is said once, and a type lies below the code that works on it. | Holds |
| [Books and files that give the right answer](decisions/true-books.md) | Columns by name, lists in the order of commits, dates from receipts, and refunds that name their payment. | Holds |
| [Reloading, switchovers and dead addresses](decisions/ordinary-production.md) | SIGHUP takes all or nothing, every address is raced, and two primaries are both refused. | Holds |
| [A safety core that can be audited](decisions/safety-core.md) | One crate for all that could lose money, with a gate that the compiler enforces. | Holds |
| [The field's words, outside the safety core](decisions/plain-words.md) | Which names changed, so that older pages can be read, and which stayed. | Holds |
| [A shorter manual](decisions/a-shorter-manual.md) | Each fact has one page, and detail that the code gives is left to the code. | Holds |
| [Persist before sending, in one place](decisions/one-sync-gate.md) | Every message waits for the log to be synced, and an empty log means recovery. | Holds |
| [Recovery without timers](decisions/recovery-without-timers.md) | A count ends a doubt, and no wait does. A mass reboot beside many dark validators then needs anchors or an operator. | Holds |
| [Anchoring the log's head in PostgreSQL](decisions/anchors.md) | A row on another machine confirms the log before a vote leaves, so copies are noticed and a reboot is a restart. | Holds |
| [Tenures](decisions/tenures.md) | A validator signs its fence and its enrolment, and peers pass that on, so no lost disk forgets either. | Holds |
| [Paying for locks](decisions/paying-for-locks.md) | Why a long run of transfers needs a stake, and why a receipt holds its whole run. | Holds |
| [Lending shards](decisions/lending-shards.md) | Checkpoints borrow the ledger and use several threads. The first figures for 400 million wallets. | Holds |
| [Agreeing on a state without an order](decisions/checkpoint-cuts.md) | Checkpoints without consensus: each signer undoes its last few seconds. | Holds |
| [Who finishes a stuck transfer](decisions/finishing.md) | Two validators at a time finish everyone's abandoned transfers. | Partly holds |
| [Compact batches](decisions/compact-batches.md) | Accounts go as prefixes with a checksum, and repeats as references. | Partly holds |
| [Compact reads](decisions/compact-reads.md) | A read in one round is unsound. Proofs are binary, and a quiet account waits for no busy one. | Holds |
| [Reads and finishing under attack](decisions/reads-under-attack.md) | Callers' locks take turns, each query of a read is answered by itself, and barriers go from peer to peer. | Holds |
| [Finishing beside a slow validator](decisions/slow-rounds.md) | A majority sizes a collector's window, and holders wait for a try that is under way. | Holds |
| [What an attack costs an honest validator](decisions/cheap-under-attack.md) | Barred strangers are refused at the socket, liars are sent to last, and finishing has a share. | Holds |
| [Voting again for what has settled](decisions/settled-resends.md) | A validator remembers 11 million settled slots, so that it can vote again for a resent transfer. | Holds |
| [Sparing the slowest validator](decisions/vouching.md) | A validator that is behind trusts `f + 1` votes for the senders' signatures. | Holds |
| [Votes are lists of Ed25519 signatures, not BLS aggregates](decisions/vote-signatures.md) | BLS was built too. Its receipts are smaller, but Byzantine validators can raise its cost. | Holds |
| [Everyone votes, though fewer could](decisions/checking-fewer.md) | Asking only a quorum was built too. It saved a tenth in calm, and nothing with a third dark. | Holds |
| [Founding a network among strangers](decisions/genesis-ceremony.md) | Anyone assembles the genesis, and everyone verifies it. | Holds |

### A validator's disk, links and processor

| Page | What was decided | Status |
|---|---|---|
| [Telling a torn tail from damage](decisions/torn-or-damaged.md) | Why the write-ahead log is our own, and not a library's. | Holds |
| [The gate](decisions/the-gate.md) | News that few validators hold is limited, and the rest get it bare, in seals. | Replaced |
| [One scheduler for fetches](decisions/one-fetch-scheduler.md) | Entries, blobs and pages of logs are asked for by one pure rule, which takes late answers. | Holds |
| [A spent disk budget](decisions/spent-budget.md) | A validator that is out of room waits or overdraws, and never exits. | Holds |
| [Who goes first on a busy validator](decisions/fair-queues.md) | Fair queueing by measured processor time. | Partly holds |
| [Whoever causes work or holds memory pays for it](decisions/budgets.md) | Memory, connections and relayed messages are all charged to whoever causes them. | Holds |
| [Links](decisions/links.md) | One key for votes and TLS, heartbeats, and the kernel's receive window. | Partly holds |
| [Links that lose packets](decisions/links-that-lose-packets.md) | TCP with BBR, restarted before it pauses. QUIC was built too, and lost. | Holds |
| [Coded datagrams beside TCP](decisions/coded-datagrams.md) | Where packets are lost, urgent frames go in UDP with parity, under keys from the TLS session. | Holds |
| [A cheaper rules' thread](decisions/the-rules-thread.md) | The first attempt at a cheaper validator: it waits for memory. | Partly holds |
| [Fewer cache misses in the rules](decisions/fewer-misses.md) | The second: locks that refer into their batches. | Partly holds |
| [Cheap validators: fewer waits for memory, and fewer wake-ups](decisions/cheap-validators.md) | The third: accounts are found on other threads, and threads wake less often. | Holds |
| [Towards a million transfers a second on eight cores](decisions/a-million-on-eight-cores.md) | Limits follow the machine. Sharing out the checking was removed. No gain is measured yet. | Partly holds |
| [A lock in one cache line](decisions/a-lock-in-one-line.md) | With quicker signing and reads, it took the rules' thread from about 0.9 to 0.6 µs in `solo`. | Partly holds |
| [Memory that the host must find](decisions/fresh-memory.md) | The heap is touched ahead, the ledger is mapped again by all cores, and urgent threads have short slices. | Holds in `solo` |
| [A thinner rules' thread](decisions/a-thinner-rules-thread.md) | Its stalls, what it spends on each batch, and why a transfer still takes 0.55 µs. | Partly holds |
| [Votes leave from the log's thread](decisions/votes-leave-from-the-log.md) | A payment needs the rules' thread once, and what else each batch cost it. | Partly holds |
| [Vouching by plan](decisions/vouching-by-plan.md) | A gateway lets `f` validators wait for each vouch, and they do while they are short of cores. | Holds |

### The gateway

| Page | What was decided | Status |
|---|---|---|
| [One queue](decisions/one-queue.md) | The flow control: a backlog waits once, in order, at a gateway. | Holds |
| [Overload, and siblings that pass only copies](decisions/overload.md) | What would only be late is turned away. Also why a drain had halved. | Holds |
| [Idle accounts first](decisions/idle-accounts-first.md) | In a flood from many addresses, half of the window goes by account. | Partly holds |
| [One flow controller](decisions/one-flow-controller.md) | What slow payments waited for in the gateway, and what haste costs. | Holds |
| [Haste in a short queue](decisions/haste-in-a-short-queue.md) | Each millisecond of the tail against its floor, and why repeats had stopped at full size. | Holds |
| [Gateways beside slow machines](decisions/gateways-beside-slow-machines.md) | The slowest validator wants fewer batches. Also cheaper requests, quicker drains, and the cause of Z700. | Holds |
| [A dip is not an overload](decisions/dips.md) | A backlog that can drain is served in order. Also whom an overload favours, and copies in an outage. | Holds |
| [A starved gateway](decisions/a-starved-gateway.md) | Its wallets copy after 0.4 s, and its backlog is not its siblings'. Also why transfers are batched twice, and what a drain loses. | Holds |
| [The tail, by cause](decisions/the-tail-by-cause.md) | Retries do not hold p99. The order of sending, busy senders and missed batches do. | Holds |
| [When a batch leaves, and what a hot sender does meanwhile](decisions/gateway-pace.md) | The interval between batches, and what a busy sender does meanwhile. | Partly holds |
| [Cheaper gateways, and cheaper batches](decisions/cheaper-gateways.md) | Signatures are checked just in time, in larger batches. | Holds |
| [Receipts as bytes, and what real wallets cost](decisions/binary-receipts.md) | A binary form of the receipt, and what one request for each payment costs. | Holds |
| [A payment feed that neither liars nor lost disks can make incomplete](decisions/payment-feed.md) | Ask every validator for the names of payments, and a few for their receipts. | Holds |
| [One validator supplies a feed's receipts](decisions/one-supplier.md) | The others only check on it, and take short turns. Lookups wait for validators that are behind. | Holds |
| [A lookup is denied by locks alone](decisions/undecided-lookups.md) | A slot whose frozen lock was tried in vain is undecided, and gets 503. | Holds |
| [What validators wait for under attack](decisions/waiting-under-attack.md) | Busy rules cause no wait for a vouch, but a long queue does. Senders at an attacker's address wait 10 s. | Holds |
| [A feed is proved complete by its client](decisions/a-feed-is-proved-by-its-client.md) | The gateway says only that a stretch was pruned, and an SDK follows two gateways. | Holds |
| [Why an honest owner's money can be held](decisions/held-money.md) | One proof for a key that signs twice for a slot, and what another design could still do. | Not yet checked |
| [A paying opening](decisions/a-paying-opening.md) | It could pay held money to its payees. A receipt would then not show that its rival is unpaid. | Not yet checked |
| [An HTTP server that strangers cannot fill](decisions/http-budgets.md) | Whoever holds the most memory or connections is evicted first. | Holds |
| [Explaining every slow payment](decisions/explaining-slow-payments.md) | Whose vote came last, and why, with no trust in clocks. | Holds |
| [What a gateway admits](decisions/gateway-admission.md) | The first flow control, which refused what it could not confirm in time. | Superseded |
| [Appeals](decisions/appeals.md) | Asking a validator to vote again on a batch that it had refused. | Superseded |

### Wallets

| Page | What was decided | Status |
|---|---|---|
| [Replacing a holder](decisions/replacing-a-holder.md) | Why the money must move first, and why resharing stays. | Holds |
| [Outside signers, and several holders](decisions/outside-signers.md) | Storing before asking, and nonces that no backup brings back. | Holds |
| [A wallet that cannot sign twice](decisions/wallet-outbox.md) | The outbox, and how much can safely be spent. | Holds |
| [The TypeScript outbox has no lock](decisions/typescript-outbox.md) | Write-once names in place of a lock, and a test that could not fail. | Holds |
| [A client that trusts no gateway](decisions/trusting-no-gateway.md) | Racing gateways, and believing only proof. | Partly holds |
| [One retry policy](decisions/one-retry-policy.md) | A wallet stays with one gateway for five seconds. | Holds |
| [Verifying in JavaScript](decisions/verifying-in-javascript.md) | What a second client showed about the first. | Holds |
| [Offering a stake](decisions/offering-a-stake.md) | How much depth a payout is offered, and how a script consents. | Holds |
| [What a shop's name is](decisions/naming-a-shop.md) | A shop's name is its web origin, which signs its payment links. | Holds |
| [Paying nobody twice after a restore](decisions/restoring-from-history.md) | A payment's id is hashed into its reference, so that a restored wallet can find it. | Holds |
| [What the libraries link](decisions/fewer-dependencies.md) | A smaller SDK, and an easy fix that would have tripled a validator's cost. | Holds |

### Merchants and the indexer

| Page | What was decided | Status |
|---|---|---|
| [Two thousand invoices a second](decisions/merchant-batched-writes.md) | One writer, and one transaction for all that waits. | Holds |
| [When may an invoice expire?](decisions/merchant-missing-payments.md) | Only after a quorum read, and not while its payment may be missing. | Partly holds |
| [A treasury whose database can forget](decisions/treasury.md) | Never signing twice, even after a restore or a failover. | Holds |
| [Following every feed](decisions/indexer-following.md) | List every validator's feed, fetch each entry once, and check the result against checkpoints. | Holds |
| [A vault for receipts](decisions/the-vault.md) | Validators copy receipts to a bucket as they go, and never wait for it. | Holds |
| [Outlasting an attack on checkpoints](decisions/outlasting.md) | A budget that grows, a private snapshot for restarts, and no small budgets. | Holds |
| [Telling inserts apart](decisions/telling-inserts-apart.md) | How ClickHouse shows a loss that stray rows have made up for. | Holds |
| [167 bytes a transfer](decisions/indexer-storage.md) | What the indexer stores, and how it searches. | Holds |

### Testing and measuring

| Page | What was decided | Status |
|---|---|---|
| [Relaying apart from votes](decisions/relaying-apart.md) | Relayed messages get their own connection, and fetches one ration. Why hostile runs never came to rest. | Holds |
| [A prompt feed](decisions/a-prompt-feed.md) | Gateways show their own receipts at once, and ask a near supplier. Finishing sooner lost. | Holds |
| [Paying with no read](decisions/paying-with-no-read.md) | A wallet that is alone signs on its last proof, after a glance at the nearest validators. Orders must still read, or be prepared. | Holds |
| [Quiet reads](decisions/quiet-reads.md) | Before an order is paid, a quorum confirms in one round that its slot is free. Only credits need two. | Holds |
| [Cheaper reads](decisions/cheaper-reads.md) | A read waits for a busy account batch by batch, and a push is built once and sent by another thread. | Holds |
| [Timing the tap](decisions/timing-the-tap.md) | Shipped wallets are timed with their reads, and a missed payment fails a run. | Holds |
| [The simulator: a hundred thousand seeds, and proof that they can fail](decisions/simulator.md) | Making a seed cheap, and planting bugs to show that it can fail. | Holds |
| [Checking every state at n = 4](decisions/model-check.md) | What made the model small enough, and what it leaves out. | Holds |
| [A history checker for 90 million transfers](decisions/history-checker.md) | Comparing ledgers that no one machine can hold. | Holds |
| [Checking one record at the full rate](decisions/checking-at-the-full-rate.md) | Splitting the checker among threads, without checking less. | Holds |
| [Tests that can see](decisions/tests-that-can-see.md) | Forgeries that would hurt, and a disk that keeps only what was synced. | Holds |
| [Fuzzing](decisions/fuzzing.md) | Getting past the signatures. | Holds |
| [Measuring from outside](decisions/measuring-from-outside.md) | A lab that is hard to flatter. | Holds |
| [Scenarios as data, and what they showed of the old flow control](decisions/scenarios.md) | One file for each fault test. | Holds |
| [Playing the other 99](decisions/playing-the-other-99.md) | Measuring one real validator in a committee of 100. | Holds |
| [The worst adversary that we could write](decisions/the-worst-adversary.md) | Floods hurt most, and a Byzantine validator that votes at all is helping. | Holds |
| [The treasury across lanes](decisions/the-treasury-across-lanes.md) | How an exchange thaws without paying a held payout twice, and keeps a contest cheap. | Holds |
| [Withdrawals in batches, from Python](decisions/withdrawals-in-batches.md) | Why one client was slow, and what shortened a capped run. | Partly holds |
| [One keyring for a million accounts](decisions/the-keyring.md) | Paying once with any outbox, and one stream of deposits. | Holds |
| [Leaving a stolen key, and proving reserves](decisions/stolen-keys-and-reserves.md) | Why a move has no id, and a proof uses a checkpoint. | Holds |
| [Many subscribers, and many accounts](decisions/many-subscribers-and-accounts.md) | Who gives way at a full gateway, and one proof for 1,024 balances. | Partly holds |
| [A shared send log](decisions/a-shared-send-log.md) | The merchant's log moves to a table outside its machine, so that twins and snapshots lose nothing. | Holds |
| [The TypeScript wallet at a till](decisions/the-typescript-wallet-at-a-till.md) | Asking the shop, a payment that timed out, the wait before a thaw, and a long history. | Holds |
| [Statements that do not change](decisions/statements-that-do-not-change.md) | A shop dates each line, and each change of its opening balance, by when it recorded that. | Holds |
| [Proving the books](decisions/proving-the-books.md) | The shop names its payments, and validators say which a read counted. An invoice expires only on that proof. | Holds |
| [Lanes](decisions/lanes.md) | A frozen account leaves enough behind for any rival, and goes on at the same address. | Holds |
| [Ids across lanes](decisions/ids-across-lanes.md) | Why a small invoice needs its payer's word beside a deadlock. | Holds |
| [Rosters](decisions/rosters.md) | Operators switch on a version, or move a validator, by ballots that no payment waits for. | Holds |
| [One holder of the rosters](decisions/one-holder-of-the-rosters.md) | A network saves each roster before it is used, and asks an unknown key for those that it lacks. | Holds |
| [Key handover](decisions/key-handover.md) | A roster gives up to `f` seats to new keys. It is built, but failed its attack. | Left out |
| [A wallet that thaws](decisions/a-wallet-that-thaws.md) | When a wallet opens a lane, what it holds, and how it calls a payment off. | Holds |
| [Validators know what they hold](decisions/validators-know-what-they-hold.md) | Gateways and wallets stop guessing what is locked, so a cancel neither pays nor jams. | Holds |
| [Shipping it](decisions/releases.md) | Read first, write later: how a format changes while the network runs. The package, and what following the guides found. | Holds |
| [The bytes of lives and lineups](decisions/lineup-formats.md) | The lineup of all zeros keeps the old bytes, and any other goes behind a mark. Five ways to carry one. | Holds |
| [Short receipts](decisions/short-receipts.md) | BLS shares on demand, only for what has settled, with keys that nobody has agreed on. | Holds |
| [One rule for pauses](decisions/one-rule-for-pauses.md) | After a pause, a validator waits for every peer that its log does not call dark. | Holds |
| [Pulses](decisions/pulses.md) | How a wallet finds a near gateway, and tells a failed one from a slow network. | Holds |
| [The wallet's own time](decisions/the-wallets-own-time.md) | The platform checks signatures first, and the read comes before the payer confirms. | Holds |
| [Safe defaults](decisions/safe-defaults.md) | A setting that is left out never chooses the unsafe way. Vouches are off. | Holds |
| [Our own verifier](decisions/own-verifier.md) | A guarded kernel for AVX-512 IFMA checks signatures by default. | Holds |
| [What a signature costs](decisions/what-a-signature-costs.md) | Validators' keys have tables, and the kernel also runs with AVX2. With IFMA it is near its limit. | Holds |
| [An emulated wide area](decisions/an-emulated-wide-area.md) | The lab delays and loses real packets, and times real SDK wallets and merchants. | Holds |
| [The shop's last wrong answers](decisions/the-shops-last-wrong-answers.md) | A real network needs the send log in a table. The shop says when it does not know. | Holds |
| [Call-offs](decisions/call-offs.md) | A payout is `cancelled` only once a transfer that names it is on the ledger. | Holds |
| [What a closed lane may hide](decisions/what-a-closed-lane-may-hide.md) | After a loss, the treasury neither signs nor calls off what a contested lane could fund. | Holds |
| [A shop that is far or busy](decisions/a-shop-that-is-far-or-busy.md) | Shared writes for links, shared reads for small payouts, and fewer round trips to the books. | Partly holds |
| [Screening in the merchant service](decisions/screening-in-the-shop.md) | A refused payout is called off, and a held deposit stays unmatched. | Partly holds |
| [The states of deposits and payouts](decisions/states-of-deposits.md) | A verdict is a stored fact, one gate demands it, and a line of a statement is written once. | Holds |

## Incidents

### Under load

These are in order of time.

| Page | What went wrong | Status |
|---|---|---|
| [Getting to 100 validators at 150,000 a second](incidents/full-scale.md) | What broke only at full size, including a network that stopped after seven minutes. | Holds |
| [Accounts in pages](incidents/ledger-pages.md) | 1.6 GiB of memory that only a long run showed. | Holds |
| [Installing without a pause](incidents/installing.md) | Installing a checkpoint stopped a validator's votes for up to 30 s. | Holds |
| [Backlogs that feed themselves](incidents/backlogs.md) | Seven ways in which being behind made more work. | Superseded |
| [Fetching what was in our own queue](incidents/own-queue.md) | A collapse at full size, with 33 validators slow. | Partly holds |
| [Reads at full size](incidents/reads-at-full-size.md) | The first check at full size failed, and we guessed at the cause. | Partly holds |
| [Overload that did not end](incidents/overload.md) | The six causes of that failure. | Partly holds |
| [Laggards that stayed behind](incidents/laggards.md) | The second check failed: a validator that is catching up must sometimes stop voting. | Holds |
| [After an outage](incidents/after-an-outage.md) | The third check failed: a backlog did not drain after a partition. | Partly holds |
| [An overload that liars hide](incidents/hidden-overload.md) | Byzantine validators that vote for most of each batch can hide an overload. | Superseded |
| [Reads that outlast their callers](incidents/slow-reads.md) | A read that began again for ever, and a list that gave a wrong answer. | Partly holds |
| [Draining beside the worst](incidents/draining-beside-the-worst.md) | Goodput collapsed when gateways were short of cores. | Holds |
| [Thirty-three attackers](incidents/thirty-three-attackers.md) | What we tried against their floods, debts that held up honest peers, and a queue that lost its order. With hostile senders they still break P5. | Holds |
| [A backlog that filled the gateways' links](incidents/full-links.md) | Gateways and laggards each took their own queue for someone else's delay. | Holds |

### Found by reviews, attacks and the simulator

| Page | What was found | Status |
|---|---|---|
| [Bugs that the simulator found](incidents/bugs-found.md) | Each with its seed, and our wrong guesses. | Partly holds |
| [A hostile reading of the validator](incidents/hostile-review.md) | 28 findings from reading the rules as an attacker. | Partly holds |
| [Liars that put off checkpoints](incidents/wasted-turns.md) | Five ways in which Byzantine validators wasted honest turns. | Holds |
| [Judging an entry without fetching it](incidents/outlines.md) | One Byzantine validator made honest feeds too slow to follow. | Partly holds |
| [Lists of undecided transfers that never ended](incidents/undecided-lists.md) | Senders could keep a list from ending. | Holds |
| [What senders leave behind](incidents/what-senders-leave-behind.md) | Frozen accounts and abandoned transfers held up everyone's finishing and reads. | Holds |
| [Attacks that we had only reasoned about](incidents/attacks-played-out.md) | Most of them worked. | Holds |
| [Saying what a wallet does not know](incidents/what-a-wallet-does-not-know.md) | True receipts under false headings, and a payroll paid twice. | Partly holds |
| [Attacking the new receipts](incidents/attacking-the-new-receipts.md) | Six holes in receipts, depth and recovery. | Holds |
| [Attacking the queue](incidents/attacking-the-queue.md) | Seven holes in the flow control. | Holds |
| [Attacking the budgets](incidents/attacking-the-budgets.md) | Memory held, but questions and empty frames stopped a gateway's payments. | Holds |
| [Attacking the treasury and the history](incidents/attacking-the-treasury.md) | Five holes, of which one paid twice. | Holds |
| [Attacking the wallets' thaw](incidents/attacking-the-wallets-thaw.md) | Seven holes in thawing and calling off, of which three paid twice. | One is open |
| [Reviewing the merchant](incidents/reviewing-the-merchant.md) | A payout was called paid without a receipt, and late money could go back twice. | Holds |
| [Attacking the last changes](incidents/attacking-the-last-changes.md) | Eleven holes, of which three stopped reads. Why a gateway hung up on browsers. | Holds |
| [Attacking rosters](incidents/attacking-rosters.md) | No fork, but liars could block rosters, and a hidden one could pay twice. | Partly holds |
| [Attacking key handover](incidents/attacking-key-handover.md) | Eleven faults, nearly all where a seat stood for a key. Two gave a second vote. | Partly holds |
| [Attacking the speed-ups](incidents/attacking-the-speed-ups.md) | Six holes in compact batches, pushed feeds and datagrams. Two are open. | Partly holds |
| [Attacking lanes](incidents/attacking-lanes.md) | No overdraft, but one owner could stop every recovery. Three lesser holes. | Holds |
| [Attacking the gate](incidents/attacking-the-gate.md) | One liar could erase honest receipts. | Holds |
| [Attacking spells, merges and dated ids](incidents/attacking-spells-merges-and-dates.md) | The validators' rules held. Wallets and the treasury had three ways to pay twice. | Partly holds |
| [Attacking holders and tills](incidents/attacking-holders-and-tills.md) | Two ways to a key's shares, a till that dropped its receipt, and six lesser holes. | Partly holds |
| [Attacking doubts and anchors](incidents/attacking-doubts-and-anchors.md) | One double spend was mended, and three limits were wider than we had said. | Partly holds |
| [Attacking the locks' table, lent shards and leave to wait](incidents/attacking-locks-loans-and-leave-to-wait.md) | No way to lose money was found. One false report of a loss, and two ways to slow votes. | Partly holds |

## Runs

Each is a record. [Performance](../docs/performance.md) and [the promises](../check/promises.md) have the latest results.

| Page | What was run |
|---|---|
| [What the fixes of 0.4.0 cost](runs/what-the-fixes-of-0.4.0-cost.md) | Payments, invoices and withdrawals beside 0.3.0. Withdrawals may be slower. |
| [Breaking the fixes of 0.4.0](runs/breaking-the-fixes-of-0.4.0.md) | Recovery, files, the shop, the signers and nine rolling upgrades: what the fixes broke, and verdicts on changed tests. |
| [Three testers of 0.3.0](runs/three-testers-of-0.3.0.md) | Thirteen records against the promises, power cuts, S3 and the package: 22 finds, and what held. |
| [The check of `9c5cc362`](runs/checking-9c5cc362.md) | Version 2, private snapshots and a change of keys under faults: no double spend, four finds, and no run of the outside check that passed. |
| [The check of `050c2d30`](runs/checking-050c2d30.md) | Nine records under faults, upgrades from 0.2.0, two late answers, and a verdict on each promise. |
| [Breaking the fixes of 0.3.0](runs/breaking-the-fixes-of-0.3.0.md) | Cancelling, refusals, feeds, the shop and settings under faults: four finds, and what held. |
| [Four full-size runs of 0.2.0](runs/full-size-0.2.0.md) | It missed the second under attack, and its feed collapsed in overload. |
| [The check of `a536ca7f`](runs/checking-a536ca7f.md) | Whole runs under faults, checks of call-offs and glances, one false gap, and a verdict on each promise. |
| [The check of `ac682283`](runs/checking-ac682283.md) | Ten runs of 0.3.0 under faults, with changing keys and a keyring. One failed, on a disk budget. The false gap, traced. |
| [Figures on many machines, before 0.3.0](runs/figures-before-0.3.0.md) | The manual's figures for `91427587`: the target, the peak, lossy links, and two consensus systems. |
| [Figures on one machine, before 0.3.0](runs/figures-on-one-machine-before-0.3.0.md) | The same for costs, 40 million wallets, outages, floods, shops and thawing. |
| [An exchange, from the guides alone](runs/an-exchange-from-the-guides.md) | Each step's time at a thousand and a million accounts, and five finds. |
| [0.3.0 beside earlier releases](runs/beside-earlier-releases.md) | Without IFMA it is well ahead of the first version, and no better than 0.2.0. |
| [Where the time goes](runs/where-the-time-goes.md) | Full-size runs beside their limits, phase by phase. The tail is the slowest machine. |
| [Full size, with 0.4.0 beside 0.3.0](runs/full-size-0.4.0.md) | Where the time goes before and after the work on hiccups, and what stands in the way. |
| [Where the documents were weaker](runs/where-the-documents-were-weaker.md) | What became of each place where a document weakened a promise. |
| [Checking the proofs again](runs/checking-the-proofs-again.md) | A model judged the proofs about old disks, send logs and held money: which parts are limits, and what would mend the rest. |
| [Checking the proofs](runs/checking-the-proofs.md) | A model judged each claim that a bug cannot be fixed. |
| [The demo, after a hang](runs/the-demo-after-a-hang.md) | It took a payment after the validators had hung for 90 s, and its payer had cancelled another. |
| [Testing `d4ce3c25`](runs/testing-d4ce3c25.md) | Eight testers' records and leads, and a verdict on each promise. |
| [What mending `619b9194` cost](runs/what-mending-619b9194-cost.md) | Payments on one machine, before and after the fixes of rank 1. |
| [Testing `619b9194` again](runs/testing-619b9194-again.md) | Three more testers: their records, what held, and the leads that nobody followed. |
| [A machine for each validator](runs/a-machine-for-each-validator.md) | Nine runs at full size. The target held, and so did 400,000 a second. What holds the tail, the rate and the reads. |
| [The final figures](runs/the-final-figures.md) | The build that ships, at full size. |
| [Full-size figures on fifty machines](runs/figures-on-fifty-machines.md) | The manual's figures for `2efc42b`, `8cf3c353` and `55e50b09`. |
| [Small, compact batches at full size](runs/small-batches-at-full-size.md) | The flow controller, names and pushed feeds among 100 validators. One starved machine broke P5. |
| [A million transfers a second](runs/the-peak.md) | A miss: 360,000 held, and 500,000 nearly did. The rules' thread is the limit, and overload collapses. |
| [Checks of the promises, and three that failed at full size](runs/checks-of-the-promises.md) | Every independent check up to `260a6af`. |
| [The last check](runs/the-last-check.md) | Its review, its rehearsals, and every run at full size. |
| [Attacking a gateway for three minutes](runs/attacking-a-gateway.md) | Memory and payments under each attack, and the false gap traced. |
| [Checks while the bugs were mended](runs/checks-while-mending.md) | The runs of the outside check, from `8fbde3f` to `41281c3`. |
| [Checking every promise again](runs/checking-every-promise-again.md) | The outside check from `41281c3` on, and what became of W1 to W22. |
| [The outside check on new seeds](runs/the-check-on-new-seeds.md) | 99 more runs, from `dce7b7c` to `15a0a121`, and why ten failed. |
| [The outside check, with anchors and thawing](runs/checking-anchors-and-thawing.md) | Its new acts, every run of them, and why some failed. |
| [The outside check, with rosters and quicker links](runs/checking-rosters-and-quicker-links.md) | Three new acts, every run from `1b4869da` on, and why some failed. |
| [The outside check, with a till and a backend](runs/checking-tills-and-backends.md) | Short receipts, work in bulk and reloads, and every run from `ca4a74db` on. |
| [The outside check, with lost packets and an upgrade](runs/checking-losses-and-an-upgrade.md) | Datagrams under faults, an upgrade from `8cf3c353`, and verdicts on the check's own changes and excuses. |
| [The check of `ad77b8da`](runs/checking-ad77b8da.md) | Thirteen runs of the outside check, one false gap, and the scenarios. |
| [Earlier checks, and where documents weakened a promise](runs/promises-as-they-stood.md) | The counts of the runs on many machines, and W1 to W25. |
| [The merchant service, checked again](runs/the-merchant-service-again.md) | Its reproductions, an upgrade, its witness, and what Z54 costs. |
| [The merchant service, in ordinary use](runs/the-merchant-service-in-ordinary-use.md) | Upgrades, restarts and restores as the guide says, and what Z100 to Z104 cost. |
| [Old disks and wrong clocks, checked again](runs/old-disks-again.md) | The outside check's attacks on V1 and V2, and 42,500 seeds with reboots. |
| [Scenarios, seeds and planted bugs after the fixes of rank 3](runs/scenarios-after-the-fixes.md) | Fourteen scenario runs, of which two missed a limit, 108,000 seeds, and 60 planted bugs. |
| [Scenarios, seeds and planted bugs on `dce7b7c`](runs/scenarios-on-the-final-code.md) | The last run of most scenarios, those that failed, 100,000 seeds, and 63 planted bugs. |
| [Scenarios and seeds after the last fixes](runs/scenarios-after-the-last-fixes.md) | Seven scenarios played again, why two runs failed, and 100,000 seeds. |
| [Upgrading from `8fbde3f`](runs/upgrading-from-8fbde3f.md) | Three rolling upgrades under load, and twenty rounds of damaged stores. |
| [What the fixes cost a payment](runs/what-the-fixes-cost.md) | `8fbde3f` against the mended code, on one machine. |
| [The baseline](runs/baseline.md) | The first version that made a payment. |
| [The first runs on many machines](runs/first-runs-on-many-machines.md) | Every run up to `0a79fc8`. Several collapsed. |
| [Half a second with a third dark](runs/half-a-second.md) | Runs at a third of full size, floods by 33 validators, and a deadlock. |
| [The first runs at full size with one queue](runs/full-size-with-one-queue.md) | `bdb5f46`, with 33 validators dark, slow or killed. |
| [Runs on one machine](runs/runs-on-one-machine.md) | Every measurement on one machine up to `260a6af`. |
| [The wallets' last runs](runs/wallets-last-round.md) | Kills, the two SDKs compared, and seven flooding gateways. |
| [The history, after Z61](runs/the-history.md) | Indexers that were away, upgraded or damaged, and what checking each answer costs. |
| [Beside Mysticeti and CometBFT](runs/beside-other-systems.md) | The same payments through two consensus systems. |
| [What thawing cost](runs/what-thawing-cost.md) | Payments, withdrawals and thaws against `8cf3c353`, and that build's programs beside the new ones. |
| [The final runs on one machine](runs/final-runs-on-one-machine.md) | Costs against `8cf3c353` and `fb2a8e5`, lossy links, a hung gateway and a reboot. |
| [Seeds with anchors](runs/seeds-with-anchors.md) | Every range of a sweep with anchors, reboots and lanes together, and the seeds that failed. |
| [Reading the lineups' code](runs/reading-the-lineups-code.md) | A second reader's four finds in version 2, and a verdict on each departure from the design. |
| [Reviewing the speed work](runs/reviewing-the-speed-work.md) | A second reader's verdict on the signature kernel, the rules' changes and compact reads. |
| [A second reading of the speed work](runs/second-reading-of-the-speed-work.md) | Verdicts on 0.4.0's quiet reads, votes from the log's thread, pauses and signatures, with three finds. |
| [Hunting in `7632d766`](runs/hunting-in-7632d766.md) | Three testers, a record checked against the promises, six attacks on the fixes, and the leads that are left. |
| [Second readings of 0.4.0](runs/second-readings-of-0.4.0.md) | Verdicts on forged checkpoints, seals, a paying opening, four proofs, the share of finishing, and changed tests. |
| [Reading the changes to rosters and lives](runs/reading-the-changes-to-rosters-and-lives.md) | A fork of rosters with one clock set back, and verdicts on floors, successions, four arguments and changed tests. |
| [Besieging checkpoints](runs/besieging-checkpoints.md) | A tester's five finds in small proofs and parcels, and what held of private snapshots and beside 0.2.0. |
| [Upgrading from 0.2.0](runs/upgrading-from-0.2.0.md) | An operator's rehearsals, old programs and old formats against 0.3.0, and the packages. |
| [Attacking new keys](runs/attacking-new-keys.md) | A tester's five finds in changes of keys and in pauses, and what held on real processes with anchors. |
| [Attacking the rules that came with the keyring](runs/attacking-the-new-rules.md) | A tester's three finds in paying with no read and in pauses, and verdicts on seven proofs. |
| [Flaky tests](runs/flaky-tests.md) | How they were found by delaying threads, with each cause and its rates before and after. |
| [Attacking lineups](runs/attacking-lineups.md) | A third reader's nine finds in version 2, and what held on real processes with anchors. |

## Proposals

| Page | What it is for | Status |
|---|---|---|
| [Replacing a validator](proposals/design-replacing-a-validator.md) | Changing the committee without consensus. A validator that loses its disk meanwhile allows a double spend. | Unsound |
| [Spending past a contested slot](proposals/design-spending-past-a-contest.md) | Freeing most of a frozen account's money. It can overdraw the account. | Unsound |
| [News on credit](proposals/news-on-credit.md) | Bounding the halt that attackers can cause by spoiling checkpoints. It is built, and says which conditions for merging it has met. | A record |

## Words

The code and the journal use these, beside those of [the glossary](../docs/glossary.md).

| Word | Meaning |
|---|---|
| **rules** | The state machines of a validator or a gateway, which do no I/O. |
| **Δ**, **W** | The genesis's `skew_ms` and `delay_ms`. |
| **floor** | The lowest life of a seat under which a validator still signs. |
| **bond** | A quorum's backings of a roster's draft. |
| **straggler** | A run that some validator refused, and that only a silent one could still get certified. |
| **dormant** | A lock that follows a gap in its account's sequence, or that the balance does not pay for. |
| **reach**, **ceiling** | The most that a lane's locks could spend, and the limit that a locked opening puts on lower lanes. |
| **undo horizon** | The moment up to which a validator never undoes anything for a cut. |
| **voting reserve** | Room on the disk that a full validator spends only while payments fail without it. |
| **entry** | A certificate with its transfers. |
| **twin** | A second process that runs with a validator's key. |
| **patience** | A timeout, in the lab. |

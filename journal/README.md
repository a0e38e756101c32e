# The journal

One page for each decision: the problem, the options, the numbers, and what we got wrong on the way. Each describes
the day that it was written. [The design](../docs/design.md) describes the system as it is. Where a page speaks of
"the starting design", it means the plan from which we began.

## The validator

- [A safety core that can be audited](decisions/safety-core.md): one crate for what could lose money, a gate that the compiler keeps, and 820 mutants.
- [Persist before sending](decisions/one-sync-gate.md): one gate for every message, and why an empty log means recovery.
- [Voting again for what has settled](decisions/settled-resends.md): remembering 11 million slots, and the trap in it.
- [Who finishes a stuck transfer](decisions/finishing.md): two validators on duty, not a hundred small batches.
- [Attacking the new receipts](incidents/attacking-the-new-receipts.md): what an independent review of receipts, depth and recovery broke, and what held.
- [Paying for locks](decisions/paying-for-locks.md): depth, receipts that hold their run, and what recovery may forget.
- [Agreeing on a state without an order](decisions/checkpoint-cuts.md): checkpoints by undoing the last few seconds.
- [Installing without a pause](incidents/installing.md): where the 13 to 30 seconds went, second installs, and who stalls the disk.
- [Liars that put off checkpoints](incidents/wasted-turns.md): five ways to waste an honest turn, and what is left.
- [Judging an entry without fetching it](incidents/outlines.md): a liar that made honest feeds too slow to follow.
- [Telling a torn tail from damage](decisions/torn-or-damaged.md): why the log is our own.
- [Who goes first on a busy validator](decisions/fair-queues.md): fair queueing by measured time.
- [Whoever causes work or holds memory pays for it](decisions/budgets.md): one budget, a knock before the handshake, and who pays for a letter.
- [Links](decisions/links.md): one key for votes and TLS, and a buffer that saved nothing.
- [Links that lose packets](decisions/links-that-lose-packets.md): restarting BBR before it pauses, against QUIC.
- [Getting to 100 validators at 150,000 a second](incidents/full-scale.md): what broke only at full size.
- [Half a second with a third dark](runs/half-a-second.md): a backlog that was not one, floods that only 33 liars could show, and quicker reads.
- [The first runs on many machines](runs/first-runs-on-many-machines.md): every run up to `0a79fc8`, the failed ones too.
- [Sparing the slowest validator](decisions/vouching.md): taking signatures on `f + 1` votes, and where the queue must form.
- [A cheaper rules' thread](decisions/the-rules-thread.md): waiting for memory, and who split the huge pages.
- [Fewer cache misses in the rules](decisions/fewer-misses.md): locks that refer into their batches, rows found once, and a target that is still missed.
- [Cheap validators](decisions/cheap-validators.md): rows found off the rules' thread, fewer wake-ups, and a prefetch that waits.
- [Fetching what was in our own queue](incidents/own-queue.md): the collapse with 33 slow, and why refusing sooner was worse.
- [Reads at full size](incidents/reads-at-full-size.md): the check that failed, and what its counters say. Our guess, which was a sixth of the truth.
- [After an outage](incidents/after-an-outage.md): the slowest validator, faster catching up, late signers, and liars that help.
- [Laggards that stayed behind](incidents/laggards.md): why a validator that is catching up must sometimes stop voting.
- [Founding a network among strangers](decisions/genesis-ceremony.md): a genesis that anyone assembles and everyone verifies.

## The gateway

- [Attacking the budgets](incidents/attacking-the-budgets.md): memory held, but looks and empty frames stopped a gateway's payments.
- [Attacking the queue](incidents/attacking-the-queue.md): what an independent review of the flow control broke, and what held.
- [Draining beside the worst](incidents/draining-beside-the-worst.md): why goodput collapsed when gateways were short of cores, and every run of the freeze.
- [One queue](decisions/one-queue.md): the flow control. It replaces the rules of the pages on backlogs, overload, appeals and admission.
- [Cheaper gateways](decisions/cheaper-gateways.md): checking signatures just in time, larger batches, and a certificate that waited behind them.
- [Receipts as bytes](decisions/binary-receipts.md): why the binary form is the Borsh that we had, and what real wallets cost.
- [When a batch leaves](decisions/gateway-pace.md): the interval between batches, and what a hot sender does meanwhile.
- [Backlogs that feed themselves](incidents/backlogs.md): seven ways in which being behind made more work.
- [Overload that did not end](incidents/overload.md): six loops, a needed validator's queue, and who goes first.
- [An overload that liars hide](incidents/hidden-overload.md): a second window, and whom it may bind.
- [Reads that outlast their callers](incidents/slow-reads.md): a read that began again for ever, and a list that left a transfer out.
- [Lists of undecided transfers that never ended](incidents/undecided-lists.md): and the report that nobody had explained.
- [What senders leave behind](incidents/what-senders-leave-behind.md): reads go first, frozen accounts last, and proofs in bulk.
- [A spent disk budget](decisions/spent-budget.md): a validator waits, or overdraws, and never exits.
- [Attacks that we had only reasoned about](incidents/attacks-played-out.md): most of them worked.
- [Appeals](decisions/appeals.md): a refused run, when a silent validator may be dark or only stalled.
- [What a gateway admits](decisions/gateway-admission.md): overload, floods, and what a transfer costs it.
- [A payment feed that liars cannot make incomplete](decisions/payment-feed.md): names from everyone, receipts from a few.
- [An HTTP server that strangers cannot fill](decisions/http-budgets.md): evicting within one address, and a first version that HTTP/2 got round.

## Wallets and merchants

- [What the libraries link](decisions/fewer-dependencies.md): a smaller SDK, and the easy fix that would have lost AVX-512.
- [A wallet that cannot sign twice](decisions/wallet-outbox.md): the outbox, and how much can safely be spent.
- [Saying what a wallet does not know](incidents/what-a-wallet-does-not-know.md): short histories, repeated payouts, and partial answers.
- [What a shop's name is](decisions/naming-a-shop.md): signed links, the asset's name, and reading a QR code at a till.
- [Paying nobody twice after a restore](decisions/restoring-from-history.md): stamps, what cannot be known, and the export that went.
- [Offering a stake](decisions/offering-a-stake.md): how much depth a payout is offered, and how a script consents.
- [A client that trusts no gateway](decisions/trusting-no-gateway.md): racing gateways, and believing only proof.
- [One retry policy](decisions/one-retry-policy.md): staying with one gateway, and what counts as its failure.
- [The TypeScript outbox has no lock](decisions/typescript-outbox.md): write-once names, and a test that could not fail.
- [Verifying in JavaScript](decisions/verifying-in-javascript.md): what a second client showed about the first.
- [Two thousand invoices a second](decisions/merchant-batched-writes.md): one writer, and one transaction for all that waits.
- [When may an invoice expire?](decisions/merchant-missing-payments.md): only after a quorum read, and not while its payment may be missing.
- [A treasury whose database can forget](decisions/treasury.md): one transaction, a send log, and waiting for every instance.
- [Attacking the treasury and the history](incidents/attacking-the-treasury.md): a second approval that paid twice, and what held.

## The history

- [Following every feed](decisions/indexer-following.md): list them all, fetch each entry once, and prove the result against checkpoints.
- [167 bytes a transfer](decisions/indexer-storage.md): no paths, thin keys, commits dealt out to shards, and paging a busy account.

## Checking and measuring

- [Explaining every slow payment](decisions/explaining-slow-payments.md): whose vote came last and why, with no trust in clocks.
- [A hostile reading of the validator](incidents/hostile-review.md): the holes that it found, and their fixes.
- [Tests that were changed after they failed](replaced-tests.md): each checked by someone else, and two undone.
- [Bugs that the simulator found](incidents/bugs-found.md): each with its seed, and the wrong guesses.
- [The simulator](decisions/simulator.md): making a seed cheap, and planting bugs to show that it can fail.
- [Tests that can see](decisions/tests-that-can-see.md): forgeries that would hurt, and a disk that keeps only what was synced.
- [Checking every state at n = 4](decisions/model-check.md): what made the model small enough, and what it leaves out.
- [A history checker for 90 million transfers](decisions/history-checker.md): comparing ledgers that nobody can hold.
- [Checking one record at the full rate](decisions/checking-at-the-full-rate.md): threads that bound a read as one would.
- [Fuzzing](decisions/fuzzing.md): getting past the signatures.
- [Accounts in pages](incidents/ledger-pages.md): 1.6 GiB that only a long run could show.
- [Measuring from outside](decisions/measuring-from-outside.md): a lab that is hard to flatter.
- [Scenarios as data](decisions/scenarios.md): one file for each fault test, and how the old flow control fared.
- [Playing the other 99](decisions/playing-the-other-99.md): one real validator at full scale.
- [The worst adversary that we could write](decisions/the-worst-adversary.md): floods hurt most, and liars that vote at all are helping.
- [The baseline](runs/baseline.md): the first version that paid, and its figures.

## Built both ways

- [Everyone votes, though fewer could](decisions/checking-fewer.md): a tenth saved in calm, and nothing with f dark.
- [Ed25519 lists, not BLS aggregates](decisions/vote-signatures.md): smaller receipts, at a cost that liars set.

## Designed, and not built

- [Replacing a validator](proposals/design-replacing-a-validator.md), without consensus and without voiding a certificate.
- [Spending past a contested slot](proposals/design-spending-past-a-contest.md), with all but the contested amount.

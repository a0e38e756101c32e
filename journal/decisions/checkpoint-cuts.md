# Agreeing on a state without an order

> 2027-01-01, `7472f8a`. **Holds.** A signer may now be [10 s behind](../incidents/after-an-outage.md#cuts-and-disks), and the "understudy" is called
> a backup proposer.

## The problem
A checkpoint needs a quorum to sign one state. No two validators ever hold the same state: at 150,000 transfers a
second they are always some tens of thousands apart, in both directions. The starting design says that a proposer names
"the set of transfers settled at a position of its feed", and that a signer computes the state at that set. It does not
say how a signer learns the set, or computes 40 million accounts while its own ledger moves on.

## Options
These were compared on paper, with arithmetic. Only the last was built.

1. **Replay the proposer's feed on the last checkpoint.** Plainly right, but every transfer is applied twice, and the
   difference from the last checkpoint is up to 20 million accounts, over a gigabyte of memory. It also needs the
   proposer's whole feed since then, which a proposer that has itself installed a checkpoint does not have.
2. **Cut by time of issue.** No proposer at all. But a withheld certificate from before the cut can turn up at one
   validator and not another, for ever, and a batch can depend on one issued after it.
3. **Send the frontier.** The next sequence of each recently active account: 36 MB to each of 99 peers.
4. **Copy-on-write pages.** The first idea for holding the ledger still. With 64 KB pages and 300,000 random writes a
   second, every page is copied within a third of a second, so it doubles the 2.6 GB.
5. **Undo the edge.** Validators that follow each other differ only in the last second or so. The proposer lists the
   *ids of the entries* that it settled from in the last few seconds (about 40 KB). A signer takes its own ledger and
   undoes what it lately settled beyond those. It copies the ledger a shard at a time, and undoes whatever settles
   meanwhile in the same way, so nothing is ever held still.

## Why the last
It made the safety argument shorter, which we did not expect. A signer no longer checks that it has the proposer's set.
It signs whatever it computed, and that is always a set of certified transfers with no negative balance. The cut is only
a hint that makes honest signers compute the same thing. A lying proposer can only waste its turn.

The chain rule ("contains every cut that it signed before") seemed to need a third 1.6 GB state on disk to compare with.
It needs one number: never undo anything settled before the last cut, or before last joining. The second half covers a
signer that lost its disk, for free.

## What it costs
- A validator more than 3 s out of step computes a different state, and misses that checkpoint. If
  it misses several, its log outgrows its budget, and it fetches one instead.
- The starting design asks that a cut "replays with nothing parked". We check only that no balance is negative. A liar
  could name a cut in which two transfers fund each other and the credit that started them is left out. That state holds
  only certified transfers and the whole supply, and the ledger is a function of the set, so it is harmless.

## Fetching a checkpoint that is already held
With tiny checkpoints, a wiped validator was once seen to fetch three in a row that its ledger held already. The simulator does the
same, with four validators, turns of 2 or 4 s, and a checkpoint due every 1,000 bytes. It had the transfers but not the blobs, and
it cannot prune without those.

- One turn's log was over three and a half times `checkpoint_bytes`. So *every* missed checkpoint was fetched, for the disk's sake.
  With that rule switched off, none of 16 runs fetched one that it held. With it, each fetched two to four.
- It missed the first ones because it signs no cut while it recovers, and that takes some 5 s.
- A fetch that lasts into the next turn blocks that turn's cut, and so causes the next fetch.

In every run it still made at least 7 of the next 12 checkpoints itself, and a fetch of this kind stops no vote.
With turns of 30 s, one run of 48 fetched one. At the full rate
a turn's log is half of the default `checkpoint_bytes`, so by arithmetic one missed checkpoint causes no fetch.

We changed nothing. The limit is what keeps a log within its budget, and the disk has no room to build a state while another is fetched.
Choose `checkpoint_bytes` no smaller than one turn's log.

## Mistakes on the way
- The cut's time was first the start of the turn. Anyone may ask for a fence at `now − W`, so a liar could have fenced off
  every cut proposed more than W into its turn. It is now the moment of proposal.
- An understudy's cut was dropped if it came before its moment by the signer's clock. So an understudy was heard only if its
  clock led no signer's by more than the time that a message takes. The cut now waits for its moment.
- The fence was first checked only when the cut arrived. A validator could then fence for a recovering peer, report its
  position, and only afterwards settle and sign the cut, which the peer would never have caught up to. It is checked again
  once the cut is settled.
- Fetching a checkpoint first blocked signing cuts. Liars could complete a checkpoint in private, wait until the honest
  signers had dropped its blobs, then show it and serve nothing: every honest validator would try to fetch it for ever,
  and no checkpoint would be made again. Now only an install that more than `f` peers back can block a cut.

Turns were first 10 s long, which [stopped a full-size network](../incidents/full-scale.md#seven-minutes-in-the-network-stopped). The cure for that let
liars [waste honest turns too](../incidents/wasted-turns.md).

## Blobs
A state is stored as chunks named by their hash. That was chosen to keep the driver small, and gave three things for
nothing: a download resumes after a crash, any peer can serve any chunk, and the genesis is just another state.
Counters are varints, which takes 40 million accounts from 2.6 GB to about 1.5, and two states are on disk at once.

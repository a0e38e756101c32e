# A hostile reading of the validator

The validator's rules were read against the design, line by line, before they had run. The reading found no double spend and
no fork. It found these. The first three, and the flood of reads, have tests in `crates/sim/tests/traps/review.rs`, and each
test was seen to fail with its fix undone.

## 1. Liars could stop checkpoints for ever (fixed)
A lying proposer sends its cut to only f+1 honest validators, and keeps the liars' signatures to itself. It now has a
checkpoint that nobody adopted. It shows that to the other f honest validators, claims to have pruned, and serves no blob.
They began to install it, stalled, and began again in the same tick. An install blocked all cuts, so no quorum could sign
again, and disks would fill. Now only an install that more than f peers back may block a cut, and a few peers that claim to
have pruned cannot force one soon.

## 2. Anyone could slow everything to five seconds (fixed)
Validators time certificates, to back off under overload. Repeats were timed too. Sending one old, public certificate in a
loop drove the estimate to its cap, and with it the wait before finishing a lock or fetching an entry. Reads wait on both.
Now only news is timed, and the wait before a fetch is capped at a second.

## 3. An equivocator could block a merchant's reads (fixed, at the third try)
A validator keeps one proof for each account, on the lowest slot. A proof on a higher slot was passed over, and its id
remembered, so it was never fetched again. Once the lower slot settled, a lock on the higher one could neither be finished
nor be seen as contested, and reads of its recipient waited for it.
- First fix: the validator on duty sends the proof back if it meets the conflict itself. With 31 validators, ten dark and one
  holding the rival, it rarely does. The read still had not ended after nine seconds.
- Second: it also tells everyone when a voter shows it a conflict that is news. But the rival's holder had often told it a
  moment before, so it was not news. Only 11 of 21 validators learnt of it.
- Third: it tells everyone once for each batch, news or not. At most 16 senders a batch are told of, so a larger burst takes
  several tries.

## 4. A third rival can go unlisted (a stated limit)
Validators A and B and the liar certify a transfer to a merchant, and the certificate stays in a pocket. A loses its disk. The
liar reports two other transfers for that slot first, and A keeps only two. A read marked by A, C and the liar then misses the
transfer, and does not say "undecided". A votes for none of the three, so nothing is spent twice, and the certificate settles
when it is delivered. Keeping two rivals from each peer would close it for one lost disk, but not for two in a row, and a
report might no longer fit in a frame. The model check reproduces it.

## 5. Floods
- Sixteen connections could fill every place for reads, by never sending the second round. Fixed: the oldest read makes way.
- Each request for a report costs a pass over every lock, and a liar could ask without pause. Fixed: ten a second for each peer.
- That fix opened a hole of its own. A gateway that had once carried an honest validator's request could repeat the letter,
  use up its turns, and keep it from ever joining. Fixed, with a test: letters are paced apart from a peer's own link. A
  lying carrier can still crowd out a validator that has letters alone.
- Sixteen offers to carry letters push out every honest carrier. A stated limit.

## 6. The undecided list is read later than the marks
A skipped lock that settles in between is in neither the counters nor the list. A client that is told "undecided" and finds
the list empty should read again.

# Votes leave from the log's thread

> 2027-01-10, `6b8a55a2`. **Holds.** The change follows that commit.

## The problem

At full size the rules' thread took 2.1 µs a transfer, and a quorum needs the slowest machine's vote. A batch there has only about 250 transfers, so what each batch costs matters as much as what each transfer does.
This follows [a thinner rules' thread](a-thinner-rules-thread.md).

## Why a vote may leave without the rules

The rules still decide the vote, lock and log. What they hand over is a `Pending<Consent>`: the header and the shortfalls, with the key, and no way to sign anything else.

- **Nothing that is signed can change meanwhile.** A vote signs the network's id, the genesis's epoch, the header and the shortfalls.
- **It opens on the same condition:** every record before the vote is durable. `Pending::release_at` takes the very number that `Input::Synced` carries. With an anchor it never opens, and the rules keep such votes.
- **The rules never looked at a held vote again.** `Synced` released it whatever had happened since. Only a reload dropped it.
- **A reload still drops it,** but for a vote whose sync ends first. That vote was decided while the validator could vote, and its locks are durable. A quicker disk and a slower link would have had the same effect before.
- **A resumed snapshot may send the votes that it held,** before its rules notice the pause. That was a race in 0.3.0, and the vote now mostly wins it. It was decided before the snapshot, in the life that both copies had.
  The other copy has that lock too, unless it has booted since. Then it has a new life, which inherits every vote of the old one that can count, whenever that is sent.

The model needs no change: its vote is locked, synced and spoken in one step, and its flaw `VoteBeforeSync` covers the gate. The simulator's driver takes votes as the real one does.
The planted bugs are `the-logs-thread-sends-a-vote-one-record-early` and `the-logs-thread-needs-no-anchor`.

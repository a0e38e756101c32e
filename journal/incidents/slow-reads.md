# Reads that outlast their callers

> 2027-01-01, `c10d422`. **Partly holds.** A read still goes on without its caller. A list [no longer starts again](undecided-lists.md), and the
> script that it names is now `scenarios/split.toml`.

## The problem
In [the check at full size](../runs/checks-of-the-promises.md#the-eighth-run-full-size-and-it-failed-after-the-split), 35 of the last 21,000 reads were answered. We blamed the backlog, and that was half of it.
A read waits for the locks that it finds. The gateway gave up after 6 s, the caller tried again, and the new read found newer locks. So while a lock took over 6 s to settle,
no read of a busy account could end, nor any that shared its round. We saw that on one machine, where the slowest read after a split took 27.8 s, and the slowest payment 15.9.

| Option | Why not |
|---|---|
| Keep the caller waiting for longer. Not built | A wallet cannot tell that from a gateway that has hung |
| Finish first the locks that a reader waits for. Not built | In a backlog most are still with their gateways, so any reader could double the slowest validator's work |
| The round goes on for 30 s without its callers, and a retry with the same nonce gets its proof | Chosen. The proof is signed over that nonce, so it is as fresh as the first try |

## What we got wrong
We built it (`f1d4ca6`), and it passed its test. A reviewing model then showed that it did little for a real client.

| Fault | Shown by | Now |
|---|---|---|
| The Rust SDK drew a new nonce for each try, so it never got a late proof | A test | It keeps one |
| Each repeat made a validator mark its newest position. One that stayed 3 s behind never reached any. The old code had this too | No answer in 40 s | The first mark is kept: 3.3 s |
| Rounds that nobody waited for were repeated as often as any | 31,420 marks to check for 350 stuck reads, against 11,280 before | 14,160 |
| Anyone could renew a read for ever, and pin all that its pass had found | Still there after five minutes | 30 s at most |

## With real processes
    FAULTS=split RATE=70000 SPAN=100 SEED=11 scripts/check-on-one-machine run cache

That is about 85% of what the machine can carry, and the committee is split for 8 s. The runs alternated.

| | `b59e702` | `3af42ff` |
|---|---|---|
| Reads' p99, s | 29.4, 29.6, 29.9 | 26.7, 27.3, 26.5 |
| The slowest read of the load, s | 31.3, 31.2, 36.1 | 29.4, 30.8, 29.6 |
| The SDK's reads that got no answer in 30 s | 6, 0, 5 | 0, 0, 0 |
| The slowest payment, s | **30.2**, **40.1**, 27.8 | **47.2**, 26.0, **43.4** |
| Payments that took over 30 s | 1, 266, 0 | 7,169, 0, 249 |

The gain is small here. A read of a hot merchant must still wait for the slowest payment to it that was locked before. And **four of these runs broke P5**, [for another reason](overload.md#seniority-does-not-travel).
The newer code's were the worse. We suspected [its second window](hidden-overload.md), but in one further run that bound nobody in 525 samples.

## A list that left a transfer out
The same review found an older fault, and **it gave a wrong answer**. A list of undecided transfers passes over frozen senders, since they will be listed. Suppose that it then waits for
someone else, and meanwhile the contested slot settles. The sender's later locks are no longer frozen, so they are not listed, and nothing had waited for them. An honest voter signed an
empty page, beside a certificate in a pocket. No balance was wrong. A list now starts again when one of its senders thaws, so a sender who keeps thawing can delay it.

A second reviewing model attacked that fix, found no wrong answer, and played the delay out. With one of 250 equivocators thawing every 100 ms, no list came in 25 s. It also tried a list that does not start again,
but keeps a thawed sender's locks for its page. That ended, and passed the traps. But it can list a transfer that has settled meanwhile, and it had no review of its own, so we have not taken it.

We were looking because one run had reported a withheld transfer as neither counted nor listed. This cannot be why, since those use only a sender's first slot. It came 30 s after a split, so the
call probably timed out. The report did not say, and now does.

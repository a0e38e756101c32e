# Z5501: Reads take a quarter of a slow validator's capacity

> 2027-01-10, `6b8a55a2`. Rank 2. **Partly fixed.**

**Found by** a model that measured the limits of 0.3.0.

Command S. With a fifth of a core for that thread, it nearly carried 150,000 a second, while its other cores were two thirds idle. One run gave these shares:

| Votes | Settling | Ticks, with reads | Peers' pushes and polls | The rest, with the probes |
|---|---|---|---|---|
| 25% | 24% | 25%, of which reads 15 | 10% | 16% |

Only the first two are needed for votes, since a sender's next run needs the last one settled (as read). Votes do wait behind the rest. Ticks go first, and at a tenth of a core each took about 80 ms. A vote needs the thread again after its sync, which raised `sync` from under 4 to 19.

| A tenth of a core | Votes and settling, % | Thousands a second |
|---|---|---|
| Shipped | 53; 53; 53 | 78; 109; 75 |
| `busy_reads` | 56; 58; 59 | 101; **72;** 97 |
| `--reads 0`, which also ends the pushes | **70; 72; 72** | 127; 129; 150 |
| Shipped, with 91% stolen | 51; 53; 50 | 65; 64; 52 |
| `busy_reads`, with 91% | 57; 57; 55 | 87; 86; 83 |

**So 300 reads a second cost at least a quarter of a slow validator's capacity.**
**Cause**, as read: `Waits::begin_pass`, in `reads/waits.rs`, lists every open lock that pays a busy shop. `Pusher::push` builds a page for each peer. All of it is on that thread.

**Cure tried:** `busy_reads` lists a busy account's locks only once their batches have had certificates. Reads fell from 11-15% of the thread to 5-7%. The shares explain a gain of a tenth, and the rest is unexplained. In W it saved only a fifth of the reads' cost. It touches P8, so it needs a second reader.

These runs are of ten cores of a busy machine. `slow.py` is the tester's rig, which takes slices of a core from validator 0 of the lab. `W` is a wide-area scenario under it, `S` is `solo` at 150,000 a second, and `A` is seven validators of which two are `worst`. The switches were a trial patch.

**The fix.** [A busy account is waited for batch by batch, and a push is built once and sent by another thread](../decisions/cheaper-reads.md). A payer's own read is [a quiet one](../decisions/quiet-reads.md), which needs neither. `traps/busy_accounts.rs` counts both.

**What is left.** Round two, its signatures, and taking in peers' pushes are still on that thread. No test in CI shows that.

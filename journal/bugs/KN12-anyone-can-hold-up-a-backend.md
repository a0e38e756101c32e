# KN12: Anyone can hold up a backend's transfers for 30 s by sending them first, and liars can hold up catching up while `f` are silent

> 2027-01-10, `6b8a55a2`. Rank 2. **Partly fixed.**

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing.

**A backend's transfers.** A gateway let each client move only 16 senders a second from another's line to its own, so that a stranger could not jump the queue with copies. That ration now binds a token's holder only against another token. It still takes nothing from a line that is under twice as long as its own.
The cost: a token's holder can have strangers' transfers served out of its own share. `nor_can_it_delay_the_many_transfers_of_a_backend`, in [`backlog.rs`](../../crates/gateway-rules/tests/gateway/backlog.rs), fails without the fix.

**What is left.** Liars can sit on a fetch for 2 s each, and so hold up catching up while `f` are silent. Fetches already have that deadline, and a peer that misses it is put off for longer each time. No test shows a wait beyond P5's bound.

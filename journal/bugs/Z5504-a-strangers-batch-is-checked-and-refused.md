# Z5504: A stranger's batch is verified before it is refused

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model that measured the limits of 0.3.0.

lantern-lab bench --validators 4 --faulty 1:dark --wallets 200000 --rate 15000 --seconds 6 --crash-rate 0.01 --abuse direct

Each costs about 55 µs to check, and 35 on its socket's thread. Over nine tenths are then refused by `check_leftovers`. The check is within the strangers' share. The socket's thread has none (as read).

**Cure tried:** with `refuse_unread`, `verify::open` repeats the rules' refusal for 50 ms. A validator's µs for a payment fell from **63; 58; 59 to 35; 36; 35.** In two runs, more hostile senders then got votes.

**Five switches together,** in A: `shed_peak=10,slow_pulse,busy_reads,refuse_unread,busy_holder=64`. p99 went from **3,965; 1,212; 1,409 to 328; 410; 811**. Part of that may be relief for the other cores. Reads stayed at 5 to 7 s.

These runs are of ten cores of a busy machine. `slow.py` is the tester's rig, which takes slices of a core from validator 0 of the lab. `W` is a wide-area scenario under it, `S` is `solo` at 150,000 a second, and `A` is seven validators of which two are `worst`. The switches were a trial patch.

No fix has landed, and no test in CI shows it.

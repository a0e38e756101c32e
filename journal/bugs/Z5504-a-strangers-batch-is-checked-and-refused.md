# Z5504: A stranger's batch is verified before it is refused

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model that measured the limits of 0.3.0.

**How it showed.** With `--abuse direct`, each batch cost about 55 µs to check, and 35 on its socket's thread. Over nine tenths were then refused.

    lantern-lab bench --validators 4 --faulty 1:dark --wallets 200000 --rate 15000 --seconds 6 --crash-rate 0.01 --abuse direct

**The cause.** Only `check_leftovers` knew which addresses had left too many locks, and it runs on the rules' thread, after the check.

**The fix.** The rules keep one list of barred addresses, and show it to the driver at each tick. A batch from one is refused as it comes off the socket. The rules no longer hear such an address ask, so they review the list by themselves.
A barred address is read every 25 ms, and all of them together get an eighth of the sockets' thread.

| Three runs each, in turn | Before | After |
|---|---|---|
| A validator's µs for a payment | 44.5; 44.7; 44.4 | 28.3; 28.0; 24.3 |
| Its verifying threads, % of a core | 33; 35; 33 | 13; 13; 12 |
| Its strangers' thread | 9.3; 9.1; 8.5 | 5.9; 5.9; 5.0 |
| Payments' p99, ms | 104; 94; 158 | 65; 106; 162 |

That was one build with a switch, and no LTO, on a shared Zen 5 with IFMA. Nobody was short of time, so p99 shows no gain.

**The cost.** A barred address's other requests wait up to 25 ms longer, and a forged batch of its draws no penalty, since nobody looks at it.

**The tests** are `a_barred_strangers_batch_is_refused_before_it_is_queued` and `refusals_take_an_eighth_of_a_thread_at_most`, in `node`, and `a_bar_is_shown_to_the_driver_and_ends_unasked`, in `sim/tests/traps/abandoning.rs`.

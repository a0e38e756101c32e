# Z5606: A slow hook starves a keyring for ever

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester who tried other systems' faults.

**How it showed.** With 100 deposits and a hook of 50 ms, `poll(1)` gave none in 30 s, and the hook was called 2,799 times. One deposit for which it raised stopped all the rest.

**Cause.** Up to 8,192 were screened in turn, inside the call, and stored only if all had an answer.

**Fix.** A pass of 256 runs by itself, 32 at a time, and is stored whether or not its caller stays. A deposit on which the hook fails is held, apart from those that it refused, and is asked about again in each later pass. The stream reports that failure whenever it has nothing else.

**Cost.** A deposit that gets its verdict late comes late in the stream. A hook that never returns still stops it.

**Test.** `a_slow_hook_is_asked_once_and_one_deposit_that_it_fails_on_stops_no_other`, in `cli/tests/keyring.rs`.

# Z5505: Liars' queues are still read minutes after an attack, though no payment waits

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model that measured the limits of 0.3.0.

Among 22, with seven liars and `--abuse direct`, a validator still read 16,000 transfers a second from liars 18 to 28 s after the load. Only 49 a second settled.
That is 2.3 MB/s for all liars, as their debts allow. Each has up to 8 MB queued for each peer (`LinkLimits`), so 33 take about two minutes (argued). It delays no payment. The lab should not wait for it.

No fix has landed, and no test in CI shows it.

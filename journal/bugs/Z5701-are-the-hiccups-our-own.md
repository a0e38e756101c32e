# Z5701: The thread that touches memory ahead may cause a machine's hiccups

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, that measured 0.3.0 at full size. It is only a lead.

In two dark runs of 0.3.0, one validator's batches took about 450 ms too long to arrive, while its own stages were quick. It was another machine each time. No run of 0.2.0 had that.
0.3.0 has a thread, `heap`, which touches fresh memory ahead. It ran for 5 to 9% of a core throughout, and a validator held 1.1 GiB more. On these machines a first touch is served by the host, and may stall its network too.
Three runs cannot tell that from luck. Run with that thread off, and with all memory touched before the load.

No fix has been tried, and no test shows it.

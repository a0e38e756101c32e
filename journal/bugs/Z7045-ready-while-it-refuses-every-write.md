# Z7045: A shop's `/ready` can be 200 while it refuses every write

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

- **Shows:** Two instances keep their logs in files. Run `lantern merchant send-log URL` for one, and start it. The other answers 503 to each invoice for good, as the command says, but its `/ready` is 200. So a load balancer keeps sending it requests. It is the same in Z7044.
- **Cause, as read:** `note_outcome` (`merchant/src/books/readiness.rs`) counts only `Error::Database` as a failed write. `TableUnnamed` and `Setup` leave `has_failed` clear.
- **What might mend it:** Count every error that is not `CatchingUp`, and have `check_usable` compare the version that it reads.

No fix has been tried. **The test** is [its script](../../check/open-bugs/operators/z7045_ready_while_it_refuses_every_write.py), which is expected to show it.

# Z1014: A gateway that knows it has no quorum does not pay through its sibling, if enough links are open

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **What happens.** One gateway has lost its link to validator 3. Validator 0's anchor is down, so it keeps its links, and gives no vote. The gateway's `/ready` and pulse both say 503. Its sibling pays at once.
  None of ten senders at the first had a receipt in 60 s. By the code, a validator that recovers, doubts, is full or lies by silence does the same.
- **Promise.** D43 ("A payment sent only to the cut-off gateway that gets no receipt in 30 s").
- **Cause.** `crates/gateway-rules/src/siblings.rs:277` takes `Peers::has_quorum`, which counts open links, and not voters.
- **Control.** Validator 0 is killed instead: 10 of 10.
- **The tester's idea for a fix.** Use the count behind `/ready`, or `Peers::is_cut_off`.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1014_partly_cut_gateway_passes_nothing.py) shows it. CI does not play that.

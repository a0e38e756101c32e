# Z2000: Through a sibling, a receipt that all have denied is called "out of reach", with `retry`

> 2027-01-09, `8c27150a`. Rank 3. **Open.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

The answer is false: "another may keep it", though all four validators are up and have denied it. **New:** the build before gives the final 410 at both gateways.
A cut-off gateway pays through its sibling. A pruned transfer that is sent again there gets `retry: true` each time (6 of 6, in two runs), while its home says `retry: false`. Control: with no cut, both are final. By reading, a backlog that passes senders does the same.

Cause: `Failure::has_heard_all` is `borsh(skip)`, and `is_out_of_reach` takes `None` for "not all". Its comment shows that this was chosen, but Z1003's page and the guide do not say so. Fix: pass the flag to siblings that know it, or state the limit.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z2000_a_sibling_never_calls_a_receipt_gone.py) shows it.

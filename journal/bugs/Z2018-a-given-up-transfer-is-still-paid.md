# Z2018: A given-up transfer is still paid, if the skipped lane's opening was signed and lost

> 2027-01-09, `8c27150a`. Rank 3. **Open.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

The folder signs `--lane 1`, which is never sent, and then `--lane 2`, with no warning. A given-up 5.00 is paid. With a given-up 800.00, 5.01 is held.
Only a transfer of about the reserve fits.

- **Promise:** holders.md, "To give up a transfer ..., name the next lane. That costs the reserve".
- **Cause:** the base leaves room for the lost opening. That may be unavoidable, but nothing says so.
- **Before:** it has all of Z1830. **Control:** lane 1 alone.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/wallets/z2018_a_lost_opening_leaves_a_transfer_payable.py) shows it. CI does not play that.

# F2: A holder counts a dropped request as spent, and refuses funded payments

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** An account of two of three holds 1,000.00. Someone drafts 900 for 9. Finance approves, and security adds its part. Finance sees the slip, and does not finish.
Finance and legal pay the 9.00. The account holds 991.00. From then on security refuses 500.00 with either partner: "the account can spend only 99.99".
That lasts through later payments. `draft --thaw` says that there is nothing to do. If finance or legal is away, 891.00 cannot be paid. Nothing tells the holders that a new lane would reset it.

**Promise.** D148: a threshold of holders can pay. N72: others can sign after a spoilt request. R1.

**Cause.** `crates/client/src/wallet/offline.rs:164-166` takes the greater of the proof's `debited` and the folder's own tally. The tally counts a transfer that lost its slot, and is never corrected. A cold key that signs with `lantern sign` was seen to do the same, once. Opening a lane cured it.

**Repeats.** 3 of 3 runs. **Control.** With no dropped request, the same holders pay 500.00.

**The tester's idea for a fix.** Use a row on which over `f` witnesses agree, as `agreed_row` does, and drop the tally. Or use the tally only for the slot just after the folder's own, and only if witnesses differ.

The holders leave a few empty marks in `/dev/shm`.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/wallets/f2_holder_phantom_debit.py) shows it.

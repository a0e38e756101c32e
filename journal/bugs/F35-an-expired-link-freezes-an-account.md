# F35: one gateway could freeze an account, through an expired link

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** A gateway kept a payment until its link expired. The wallet handed it the call-off too, and it showed each to half of the validators.

**Cause.** The wallet signed a rival by itself.

**Fix.** Only `cancel` lets it sign one, on any network: where accounts thaw, the same trick would hold the amount and cost a reserve. Choosing another gateway is no cure, since by a timeout each has been given the payment.

**Cost.** After a link expires with its payment pending, the wallet pays nothing until its owner cancels that.

**Test.** `a_payment_whose_link_has_expired_is_never_sent_and_gets_a_rival_only_with_consent`, in `crates/client/tests/sdk/cancelling.rs`.

**In TypeScript.** Only `cancel` consents there too. The test is marked in `sdk/typescript/test/till.test.ts`.

# Z7753: Another folder's `finish` pays what was called cancelled

> 2027-01-10, `8526e44a`. Rank 1. **Partly fixed.**

**Found by** a model, as tester, on real processes. 0.3.0's wallet has it too.

**How it showed.** A's `a` timed out in slot 0. Standby B paid `b` in slot 0, and its `a` timed out in slot 1. A's `cancel("a")` said `cancelled`, and B's `finish()` paid it.

**Cause.** Once another transfer had taken the slot, `cancel` reviewed what had settled, and signed nothing.

**Fix.** If anything but a call-off took the slot, or its lane was closed, the Rust wallet and the keyring see the account's next slot settled too, and review again (`Wallet::fill_next`). The rules are those of any call-off: look, wait, finish what is shown, and only then sign.
That is skipped if the account cannot afford the payment, or if the payment has neither id nor reference. If this folder has its own payment pending there, the answer is `pending`.

Two other cures were weighed. Always answering `unsure` would leave a beaten payment with no way to be given up. Stopping at any earlier call-off would make a repeat free, but that call-off may have been for another payment.

**Cost.** Such a cancel takes a slot and over 2 s more, each time that it is repeated, and needs the passphrase. Its call-off can beat, or [split the votes with](F32-cancel-and-a-late-payment-split.md), a payment that the other copy has on its way.

**Tests.** `another_keyring_cannot_finish_…` and `another_wallet_cannot_finish_what_was_called_cancelled`, in `crates/client/tests/sdk/cancelled.rs`.

## What is left

- A wallet can have signed any number of slots ahead, where no gateway shows it. `another_wallet_cannot_finish_what_it_had_signed_further_ahead` is expected to fail. Only closing the lane would reach every such slot, and that costs a reserve for each cancel. It was not tried.
- If a call-off took the slot, nothing more is filled, though the other copy may have signed the id since.
- TypeScript fills no second slot. There was no time for it.

# Z127: The flood of C12 stops a wallet again

> 2027-01-02, `6e131f1`. **Fixed.**

## How it showed
Outside testing's case for [C12](C12-a-stranger-stops-a-wallet.md) was run again, and failed each time, also with the binary of `8379158`. A bystander paid in 0.2 s. Both of the victim's payments ended `unanswered` after 15 s.
After a first fix, in the wallet, the same flood still stopped a new folder's first payment, four times of four.

## The cause
Once an account's undecided list had been refused as long, a gateway made every question about that account wait for [a turn](J8-questions-about-a-frozen-account.md). That held up its account information too, which is short, and which validators would have given at once.
A wallet with no list asked for that information, to look for the proof of a freeze, and failed if none came. A folder that is new, or behind another copy, must hear it in any case, or it might sign a rival.

## The fix
The gateway counts lists and account information apart (`gateway-rules/src/long_turns.rs`). Information waits only if validators have refused information: that account's, or that of four others for the same client.
Only an account's own signatures can make its information long. Every wallet gains by this, and so does the merchant service, since none had to change.

The Rust wallet also looks for the proof of a freeze for at most a quarter of the time that is left, and goes on without it. A new folder still signs nothing until it has heard the information.

## What it cost
If no gateway shows the proof in that time, a frozen account signs a transfer that stays pending.
A client must wait its turn after four long answers of each kind, where it was four in all. An account with more than 16 locks of its own has long information, which takes turns as before ([Z71](Z71-a-flood-from-many-addresses.md)).

## Tests
`a_flood_of_long_lists_holds_up_no_short_account_information`, in `gateway-rules/tests/gateway/starving.rs`, failed without the gateway's fix.
So did `a_new_folder_pays_while_a_stranger_floods_the_gateway_with_long_lists`, three times of three. It is in `cli/tests/hostile_gateways.rs`, has real processes and C12's flood, and [replaces](../replaced-tests.md#a-new-folder-that-was-to-pay-blind) the test that was expected to fail.
`a_strangers_frozen_account_does_not_make_a_payment_wait_for_account_information` failed without the wallet's fix.

Under that flood a new folder now paid in 1.1 s, and in at most 10.1 s behind one, three or seven silent gateways. With a transfer left at two validators of four, it finished that and signed no rival. The TypeScript SDK was not run under the flood.

## The independent attack
The wallet's fix held. Beside an honest gateway that gave no list, a liar showed a proof for a settled slot, one transfer twice, another account's rivals, and a forged rival. Each payment went through.
It also hid a true proof, and the frozen account was still told. That is `a_gateway_can_neither_invent_nor_hide_a_freeze`.

The gateway's fix held too, for an account with 40 locks of its own, at one, two or all of four real validators. Under the flood its information came in 0.7 to 1.3 s, and showed the locks if at least two held them.
With the flood about another account, a new or restored folder paid within half a second in nine runs of nine, also beside a gateway that hid the locks. It signed no rival: its first read has the validators finish them.
But a lock that only one validator held could be missed, with a flood or without. That is [Z186](Z186-a-lock-that-one-validator-holds.md), which is older than this fix.

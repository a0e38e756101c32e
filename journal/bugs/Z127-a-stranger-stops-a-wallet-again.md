# Z127: The flood of C12 stops a wallet again

> 2027-01-02, `6e131f1`. **Partly fixed.**

## How it showed
Outside testing's case for [C12](C12-a-stranger-stops-a-wallet.md) was run again, and failed each time, also with the binary of `8379158`. A bystander paid in 0.2 s. Both of the victim's payments ended `unanswered` after 15 s.

## The cause
Without the undecided list, the wallet asked for the account's information, to look for the proof of a freeze, and failed if none came. At a gateway that question waits for the same turns as the lists. C12's test withheld only the list.

## The fix
The wallet looks for that proof for at most a quarter of the time that is left, and goes on without it. The TypeScript SDK and the browser wallet do not look for it before they pay.

## What it cost
If no gateway shows the proof in that time, a frozen account signs a transfer that stays pending.

## What is left
A folder that is new, or behind another copy, must hear the account's information before it signs, or it might sign a rival. Under the flood a new folder's payment ended `unanswered` four times of four, twice from another loopback address than the stranger's. It signed nothing.
Going on without that answer would give up a right answer for a quick one. The cure belongs at the gateway, where a short answer should not wait for the lists' turns. That has not been tried.

## Tests
`a_strangers_frozen_account_does_not_make_a_payment_wait_for_account_information`, in `cli/tests/hostile_gateways.rs`, failed before the fix. Outside testing's case passes again.
`a_new_folder_pays_while_its_account_information_is_held_up` is expected to fail. It withholds the answer, and makes no flood.

## The independent attack
Nobody has attacked it yet.

# Z85: Wallet commands were late on an overloaded machine, and made more reads than they needed

> 2027-01-02, `bf02e51`. **Fixed.**

## How it showed
[The outside check](../runs/checking-every-promise-again.md#on-f223461), with `-seed 35 -faulty worst`, broke `D51/direct` and `D48/after-restore` once each.
A payment with `--direct` took 46 s of time with a quorum, and a restored wallet's payout 52 s, where 30 are allowed. The load average had passed 700 on 32 cores.
With `-seed 51`, and a load of up to 490, a `--direct` payment failed three times in a row while plain reads took up to 12 s. A replay of seed 35, at a load of up to 480, had three such commands take 31 to 34 s, and five other payments were late too.
No check of safety broke. `-seed 44 -faulty worst`, at a load of under 35, passed with no wallet command over 16 s.

## The cause
**In the first run it was mostly the machine.** Beside two liars a quorum needs every honest validator, and the check counts one from when its process is started. After one blackout they took 9.5 s to be current.
All five were current for only 24 s of the 46, and 25 s of the 52. Syncs were stalled for 14 s. Every `lantern balance` that began between 222 s and 318 s failed too, six in a row, and that is a single read.

**It was not a back-off.** The payment ended 3 s after the last blackout's validators were current, and the payout 6 s after the last split.
We played outages of the same lengths and gaps to four validators, of which one was gone, and added one of 40 s. No command took over 3 s with a quorum.

**But the wallet had a share.** Since [Z43](Z43-a-call-outlasts-its-timeout.md), a command's requests share one timeout, and a try that has signed nothing keeps none of its reads.
`pay --id` made two reads in a row, a short payout three, and a folder's first payment two more. So with reads of 8 s, which are within the promise, `pay --id` never signed, however often it was run. `8fbde3f` did.

## The fix
Calls that share a timeout use a review's read again, if it ended less than an eighth of the timeout ago and the outbox has gained no slot since. That is as safe as a pause after the read, which a wallet must survive anyway.
A read is never kept over a wait for a passphrase ([Z124](Z124-a-read-outlives-a-prompt.md)).
A payment that was beaten is always reviewed with a new read. A folder that catches up counts its first read as one of the two that must agree.
A restored wallet asks the gateways what they hold while it tries the validators, and not afterwards.

So a payment needs one read before it is signed, and a folder's first needs two. A named one needs one more if its passphrase is typed. The TypeScript SDK and the browser wallet already made no more than that.

## What it cost
If another copy signs in the moment between the review and the signature, the two are rivals, where the second read might have seen that. One is then beaten, or the account freezes.
A command still gives up, and says `unanswered`, if the reads that it does need take longer than its timeout. So with reads of 8 s, a typed passphrase or a folder's first payment still needs a longer `--timeout`.

## Tests
`a_command_waits_for_no_read_that_it_can_do_without`, in `cli/tests/hostile_gateways.rs`, counts 2, 1, 1 and 1 reads. The same commands of `8379158` made 4, 2, 2 and 3.
With reads of 8 s, `pay --id` now pays in 9 s.
With this fix, the outside check's seeds 51, 52 and 35 [each passed](../runs/checking-every-promise-again.md#on-fcfaaf3-and-c8acadb), played once, and no wallet command took over 14 s.
But they had cores of their own this time, and reads took at most 13 s. So they do not show how much the fix did, nor that a starved machine would now pass.

## The independent attack
It found [Z124](Z124-a-read-outlives-a-prompt.md): a read was kept over the passphrase prompt, and that froze an account. It also found [Z126](Z126-a-history-newer-than-the-read.md).
After those fixes, [pauses at each of a command's first requests](../runs/wallets-last-round.md#pauses), in new, old and current folders, paid nothing twice.
By reading only: the clock that ages a read stops while the machine is suspended, so a suspension counts as a pause after the read.

# Paying with no read

> 2027-01-10, `61dad17d`. **Holds,** but only for payments with no id or reference.

## The problem

A shipped wallet made a quorum read before it signed. Among 16 validators on the emulated wide area, five of them dark, a tap took 729 ms at the median, of which a transfer that was already signed took 283.

A read shows the funds, and whether another copy of the key has used the next slot. The last read still proves the first, since credits only grow and a slot fixes every debit before it. Nothing that is stored can show the second.

## The options

| Option | Verdict |
|---|---|
| Sign on the stored proof, and ask nobody | Not built. After any payment from another device, this one signs for a used slot. Once that slot's receipt is pruned, nothing shows which transfer took it. Two devices on two sides of a partition would each lock their half, with no liar. And a phone with no signal would say "pending" where it says that nothing was paid |
| Send, and read at the same time | Not built. A read that ends after the transfer has left cannot show that the slot was taken before |
| Have the gateway check the slot as it takes the transfer | Not built. The row is stored by then, and no gateway's word may take it back |
| Ask `f + 1` validators | Not built. With `f` dark that is half of the rest, so over half of a round trip across the world. And all but one may be liars |
| **Ask the nearest few, through the gateway, and then sign** | Built: a *glance*. It is refused while no quorum answers. With an honest gateway it mends all three faults of the first option |

## What a false glance can do

It matters only if another copy of the key has signed since this folder last looked.

| The other copy | Then |
|---|---|
| Has paid in this slot | Ours can never be certified. The wallet shows the winner's receipt, or says that the slot has none. It looks for the same order in later slots before it says "beaten" |
| Has only signed for it | The two are rivals, and money may be held. A gateway can hide that from a read too, by its choice of the quorum ([K4](../bugs/K4-a-restore-signs-a-rival.md)) |
| Has signed the very same bytes | Its receipt passes for ours. That is right for a link's order or a stamp, and cannot happen with a nonce. **Any other reference may be last month's,** so such a payment keeps its read. So do deposits, and payments with the caller's word |
| Has closed the lane | Ours is void, or is paid from what that lane holds. The other copy pays an id that such a lane could afford only on its user's word, after a warning that the lane may yet pay it. If the same id is then asked of this copy too, it could be paid twice. We first accepted that, which was wrong ([Z4621](../bugs/Z4621-a-closed-lane-pays-an-id-again.md)). **So every id and order keeps its read** |

So the read also stays in a folder that did not itself sign each of the last 16 slots. That is every restored wallet, for its first 16 payments, and every wallet that shares its key with one in use. `prepare` makes their read ahead.

## What we got wrong

The first glance gave the slot after the last that was settled *or locked*, so that payments in quick succession needed no read. An older test then hung: a gateway had given the last certificate to the wallet alone, in a contested slot, and only a read leads the wallet to deliver it. The last slot must now have settled.

The lab's tap had a reference and no key, which is the one kind that must keep its read. It now pays a link for one order, as at a till. Both builds below have that change.

## What it gained

**These runs were made while an order could glance.** It no longer can, so `tap_ms`, which pays an order that was not prepared, includes a read again. A payment with no id takes the path that was timed here, and a prepared one takes it less the glance. Neither was timed by itself.

`lantern-lab bench --wan --validators 16 --faulty 5:dark --gateways 8 --wallets 200000 --rate 1000 --crash-rate 0.01 --sdk-wallets 60 --seconds 20`, on 12 cores with IFMA, of a busy machine. Each row is one run, with about 270 taps, so its p99 is the third slowest. Times are the median and p99, in ms.

| | A signed transfer, to its payer | To its merchant | A tap |
|---|---|---|---|
| `61dad17d` | 244, 348 | 328, 467 | 631, 844 |
| With the glance, and [a prompter feed](a-prompt-feed.md) | 242, 352 | 258, 438 | 303, 389 |
| The same, on a later build | 240, 303 | 262, 373 | 295, 389 |
| That, with `--sdk-one-order` | 598, 1,131 | 614, 1,180 | 672, 1,442 |

The two changes were not timed apart. But a tap less a signed transfer is the wallet's own part, whose median fell from 303 ms to 45 and 33. At `--rate 3000` those cores were full, and a tap's p99 was 582 to 696 in three runs, where a signed transfer's was 393 to 475. In one run among 100, at 150,000 a second and without the prompter feed, it was 778 where payments' was 655.

A TypeScript wallet that is alone now reopens to its balance with one read. It had made two, with a look at every gateway between them. That is counted in a test, and no browser was timed.

## One order of gateways

The last row is the price of mending [Z3307](../bugs/Z3103-finds-that-wait.md) for everyone: three payments in four cross the world to connect, to glance and to send. So near gateways stay the default.

## What is left

- An order could glance if the device that closes a lane kept a quorum's votes on the transfers that it left there. Those would prove that nothing new can be certified in that slot. That was not built, or checked.
- `lantern pay` still reads, since it warns of a frozen recipient. So does Python's `pay_link` for a shop's link, and any payment below the reserve reads its recipient.
- A glance is a request to five of 100 validators' rules. If every payment made one, that would be 7,500 a second at each, at the full load. That was not tried.
- Near liars can deny a glance, and the payment then reads as before.

# Safe defaults

> 2027-01-09, `806db036`. **Holds,** but [the verifier](own-verifier.md) has since been replaced.

## The problem

A model reviewed every default, and found [fifteen that can do harm](../bugs/Z3301-a-setting-left-out-chooses-the-risk.md) on a real network. It showed four on real processes. Most had one cause: the check was in `init` alone, so that older settings would still start.

## The rule

On a real network, a setting that is left out never chooses the unsafe way. Where a safe value works for everyone, it is the default. Where it needs something of the operator's, every start refuses, names the line, and changes nothing. A test network is asked nothing.

| Setting | Chosen | Rejected |
|---|---|---|
| `anchor`, `send_log_table` | Refuse | A warning: 0.2.0 had one for the anchor, and the validator ran |
| `per_day` | Refuse, and `init` writes 0 | Taking `payouts` from the first key: its holder adds a key that has it, which has no limit. Reading no line as 0: an upgraded exchange would start, and its withdrawals would queue in silence. `per_payout` alone bounds nothing |
| `public_url` | Refuse all but `https://` and `http://localhost` | Taking any loopback URL: the old default is one, and that is just what stands behind a proxy |
| A token over `http://` | Refuse on every network, but for loopback | A switch for private networks: nothing can tell that one is |
| `evidence` | The unit's folder, or one beside the settings | Only the second: the unit cannot write there |

A ClickHouse password may still go over `http://`, and a gateway does not refuse a token that came in the clear, since it cannot see past a proxy.

## The verifier

A validator's default is now `ed25519-zebra` on every processor. The quicker library is an alpha release. If it passed one bad signature, every validator with IFMA would, and so a quorum: that is a theft with no liar.
By the earlier measurements, a transfer costs 20 to 31 µs with the first, and 7 to 11 with the second. So the target's 150,000 a second take 3 to 4.7 cores, of the 8 that the guide now asks for. The measured peak needs `fast`.
**Nothing new was measured,** since this machine has no IFMA. Gateways keep the quicker one, since they are trusted for nothing. So does the lab, to keep its figures comparable: on a processor with IFMA they are not those of the default.

We rejected changing verifier under load, which would let an attacker choose it, and refusing to start with no choice, since a safe value exists.

## Vouches

Listing a gateway gave it priority, and also took its vouches. With those, `f + 1` liars and that gateway can forge any sender's signature, where it otherwise takes a quorum. They are now two settings, and `vouches_from` is empty by default.
A validator that takes no vouches also ignores leave to wait for one. It still skips a batch whose certificate has come.

To price that, we ran these alternately, with and without `--vouches`. It was **a debug build** with optimised signatures, on four cores of a busy, shared machine with no IFMA. So only the comparison means anything.

    lantern-lab solo --committee 100 --wallets 100000 --cores 2 --rate 20000 --seconds 12
    lantern-lab solo --committee 100 --wallets 100000 --cores 2 --rate 32000 --seconds 8

| Rate | Vouches | The validator's µs a transfer | Vouched | p99 to its vote, ms |
|---|---|---|---|---|
| 20,000 | Off | 83.4, 82.9, 79.4 | 0 | 57, 71, 88 |
| 20,000 | On | 81.2, 79.4, 76.9 | 25 to 28% | 275, 275, 262 |
| 32,000 | Off | 51.4, 53.1, 53.4 | 0 | 475, 332, 475 |
| 32,000 | On | 44.6, 40.9, 38.6 | 36 to 37% | 520, 565, 754 |

So the default costs 3 to 4% more processor time at the lower rate, and 15 to 38% more at the higher. Every transfer was confirmed in every run. The vote comes sooner, since no batch waits a round trip for its vouch.
**We did not measure** a release build, a whole network, a validator that cannot keep up, or `f` dark ones, which is the case that vouches were built for.

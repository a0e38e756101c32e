# E4: Padding blocks every new link, so `--direct` cannot pay over a thin or lossy one

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** A gateway sends 2 MiB of zeros down each new link to a validator. Requests wait behind it.
`--direct` starts such a gateway for each command. So each repeat begins the padding again.
It takes plain use, with no fault and no other load. These are seven healthy validators:

| The wallet's link | `pay --direct`, 15 s timeout | A new gateway, default settings | The same with `padding_kib = 0` |
|---|---|---|---|
| No limit | 0.1 to 0.3 s | | |
| 5 Mbit/s up | Exit 1, 6 of 6 | 22 s and 24 s | 0.05 s and 0.08 s |
| 10% loss | 8.9 s, 0.1 s, 0.1 s | 5.2 s | 0.3 s |
| 20% loss | Exit 1, 3 of 3 | 30 s | 0.7 s |
| 27% loss | Exit 1, 3 of 3 | Nothing in 100 s | 2.5 s |

`balance --direct` fails in the same cases. The error says "check the connection".
One command uploaded 6 to 14 MiB with 7 validators, and **204 MiB with 100**.
By arithmetic, 100 validators need about 75 Mbit/s to meet the default timeout. The times of that run are void, since its cores were overloaded.

It also turns off a protection. At 5 Mbit/s, a restored wallet says "the validators are out of reach", and gives its first payment to a gateway. That is the opening for K4.

It explains part of U37. At `-loss 27` the outside check could not get one read in 60 s, and did not start.
With `padding_kib = 0` it ran to its end, but 14 of 265 payments were still late.

**Promise.** D51, B7 (P5) and D17. N90, for the restored wallet.

**Cause.**
- `crates/gateway/src/engine/padding.rs:55` queues the padding with `send`, in line with requests.
- `crates/cli/src/options.rs:131` keeps the default of 2,048 KiB (`crates/gateway-rules/src/interface.rs:82`). No flag changes it. `status --direct` does set 0 (`crates/cli/src/status.rs:81`).
- `crates/cli/src/options.rs:219` gives the restored wallet's probe only a third of the timeout.

**Repeated.** 12 of 12 payments in four runs, at 5 Mbit/s or 20% loss and more. It first showed in seed 9011. Seed 9002 had one such failure at 8% loss.

**Control.** The same command with no limit. And the same link through a local gateway with `padding_kib = 0`.

**The tester's idea for a fix.** Set `padding_kib: 0` in `connect_directly`. In a real gateway, send padding in small frames with `send_last`, and stop once the link is slow or loses packets.

It takes 90 s. `LOSS=20`, `N=` and `RESTORE=1` give the variants.

Nobody has tried to fix it yet. The project has no test of it yet.

# E4: Padding blocks every new link, so `--direct` cannot pay over a thin or lossy one

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. With seven validators and an uplink of 5 Mbit/s, or 20% loss, `pay --direct` always timed out. A new gateway's first payment took 22 to 30 s, and at 27% loss over 100 s.

## The cause

Each new link began with 2 MiB of padding, whatever it could carry, and requests waited behind that. `--direct` starts a gateway for each command.

## The fix

`--direct` sends none. A gateway sends it in steps that double from 4 KiB, each once a probe behind the last has been answered, and stops at the first late answer.

The queue of lower priority would not do: the kernel takes megabytes from it at once, and requests wait behind those.

## What it cost

A wide link takes eleven round trips to get all of its padding. Links are padded side by side, and no longer one at a time. The first burst on a far link was not measured.

## Tests

`on_thin_links_a_payment_does_not_wait_for_all_the_padding` in `cli/tests/gateway/starting.rs`, and the test in `gateway/src/engine/padding.rs`.

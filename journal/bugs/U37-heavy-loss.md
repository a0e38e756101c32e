# U37: At 27% loss, payments and reads take over 30 s

> 2027-01-09, `619b9194`. Rank 2. **Open.**

## How it showed

A model's run of [the outside check](../runs/checking-losses-and-an-upgrade.md#three-times-the-loss) lost 27% of packets by mistake, and payments stopped for 40 s. The check was then softened. The act `very-lossy` restores that rate, with no excuse for lateness.

## The cause

By the code: links give up their parity above 5% loss, which they take for congestion, and a stranger's never had any. TCP then doubles its timeout at each loss in a row, and a link closes after 4 s of silence. With `f` dark, each payment needs every other link. [E4](E4-padding-blocks-every-new-link-so.md) made each new link worse.

## The fix

There is none. These are all the runs, with two of seven validators dark, on three cores of a busy machine. The last four ran at once, so they were also short of cores. The limit is 30 s.

| Build | Seed | The slowest single payment, s | Read | With `--direct` |
|---|---|---|---|---|
| `d4ce3c25` | 9011 | 27 | **43** | **48** |
| With E4's fix | 9011 | 21 | 18 | **41** |
| And `TCP_THIN_LINEAR_TIMEOUTS` | 9011 to 9014 | 17, **35**, 23, 22 | **41, 39, 41**, 24 | **50, 46, 48, 50** |

That option showed no gain, and was not kept. In the check one end of each lossy hop is a relay, which lacks it. A cure probably needs datagrams with their own congestion control, for strangers too.

## What it cost

Nothing.

## Tests

`a_path_that_loses_over_a_quarter…` in `net/src/coding/tests.rs` shows the cause, and is expected to fail. The stall itself is shown by hand:

    scripts/check-promises target/debug/lantern -seed 9011 -faulty dark -acts very-lossy -lesser=false -excuse P8/undecided

# The outside check, with a till and a backend

> 2027-01-08, `91427587`. **A record.**

A model that wrote none of the product added D137 to D157 to [the promises](../../check/promises.md), gave [the outside check](../../check/README.md#a-till-a-backend-and-reloads) nine more checks, and ran it.
D158 to D167 are older promises that had no id. It read the Rust only to trace a failure and to [judge tests](../replaced-tests.md#the-speed-work-and-feeds-for-many-accounts).

**All four runs of `91427587` passed, and so did two with [dated shares](../bugs/Z668-shares-outlive-their-disks.md).** Of four whole timetables on `ca4a74db`, one failed, by leaving three checks untested. No run spent money twice, or lost a payment.

Every run is here. Up to four ran at once, on a 32-core machine whose load average was 50 to 230. The check counted no stall in any numbered run. Runs 1, 12 and 13 are of debug builds.
They excused `P8/undecided` ([J21](../bugs/J21-split-vote-read.md)) and `P3/signed-twice-after-loss` ([J22](../bugs/J22-second-signature.md)), which "Excused" counts.

| Run | Build | Flags | Seconds | Certified | Excused | Result |
|---|---|---|---|---|---|---|
| 1 | A branch, with no bulk routes | `-seed 500 -faulty dark -budget-mib 64 -acts kill,reload` | 55 | 2,114 | 20 and 0 | `D146/half-reloaded` 3. For want of those routes, `D39/missed` 198 and `D143/slow-read` 1 |
| 2 | A branch | `-seed 501 -faulty worst -acts surge,reload` | 54 | 70,397 | 55 and 0 | Passed |
| 3 | `ca4a74db` | `-seed 301`, with the check as it was | 363 | 133,070 | 402 and 9 | **Failed:** three checks untested |
| 4 | `ca4a74db` | `-seed 302 -faulty worst`, with the check as it was | 309 | 134,941 | 360 and 0 | Passed |
| 5 | `ca4a74db` | `-seed 502` | 354 | 140,321 | 450 and 8 | Passed |
| 6 | `ca4a74db` | `-seed 503 -faulty dark -budget-mib 64 -acts reload` | 61 | 15,513 | 94 and 0 | [A control](#the-new-checks-can-fail), which failed as it should |
| 7 | `ca4a74db` | `-seed 301 -till-and-backend=false`, with the thaw mended | 368 | 148,214 | 386 and 9 | Passed, with every older check tested |
| 8 | `91427587` | `-seed 511` | 319 | 137,369 | 326 and 10 | Passed, with all 127 checks tested |
| 9 | `91427587` | `-seed 512 -anchor` | 326 | 72,957 | 312 and 7 | Passed |
| 10 | `91427587` | `-seed 513 -faulty worst` | 294 | 133,825 | 394 and 0 | Passed |
| 11 | `91427587` | `-seed 514 -faulty worst -acts surge,reload` | 39 | 67,604 | 36 and 0 | Passed |
| 12 | The code of `dec4c492` | `-seed 515` | 337 | 128,430 | 404 and 8 | Passed, with all 127 checks tested |
| 13 | The same | `-seed 516 -faulty worst` | 290 | 144,822 | 393 and 0 | Passed |

`scripts/test-promises` also ran after each of three changes to the check, and passed. In runs 8 to 11, the slowest lone payment took 16.3 s with a quorum, the slowest short receipt 15.4 s, and the slowest read of many 16.6 s.

## The seeds that had failed

Seeds 301 and 302 [had shown](checking-rosters-and-quicker-links.md) a false gap and a stuck transfer. Neither came back. That clears neither [K11](../bugs/K11-a-false-gap.md) nor [Z570](../bugs/Z570-retries-miss-a-short-quorum.md), since a seed does not fix the timing.

Run 3 never tested `D108/withheld-settles`, `D108/taken-back` or `D109/history`. The act `thaw` showed each rival to each validator once. It did so for both secret receipts at 320.6 s, within the half second
in which validators 0 and 5 had spent their 4 MiB and were waiting for a checkpoint. They rightly gave no vote, so there was no receipt to withhold.
The check was wrong. Since `29a92501` it asks an honest validator until that answers.

## A gateway that lists no token

In run 1, each gateway served a token that had just been removed, where its guide promised status 401. A gateway that lists none takes every caller for a stranger, so the token gains nothing.
The guide now says so, and the act keeps a second token listed. The product did not change.

## The new checks can fail

Each notices a spoilt record, in every run that tests it. The till also agrees with the vectors, and refuses their bad keys and codes.
Run 6 used a copy of the check that altered some answers, called good batches malformed, and left out one SIGHUP. It broke `D137/bad-short-receipt` 46 times, `D143/bad-proof` 26, `D145/wrong-rows` 58, `D145/malformed-batch` 12 and `D146/not-reloaded` once.
None has met a bug planted in the product.

## Not checked

- Of the 21 new promises, the check exercises D137 to D139 and D143 to D146. `surge` gives D157 load, but does not see whether any validator waited for a vouch.
- Enrolling a validator that runs, outside signers, holders, statements for a period, the Python SDK, a full gateway, and a feed's `held` and `missing`. Nor does it reach [Z668](../bugs/Z668-shares-outlive-their-disks.md).
- Of what a reload reads, only a gateway's tokens are changed.
- Only one subscriber is judged for false gaps. In run 8 the feed of many accounts was told of two gaps, and a gap excuses any earlier miss.
- `91427587` had three whole timetables, and none with `dark` or `fickle` throughout. No link loses packets.
- The liars in runs 12 and 13 were built from `91427587`, so they gave no dated share. No run has `1c06b135`, which changes how the SDKs judge a gap.

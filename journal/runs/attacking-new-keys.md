# Attacking new keys

> 2027-01-10, `de08809d`. **A record.**

A model that wrote none of it attacked [changes of keys](../decisions/keys.md), and the last day's fixes. It read the code, tried its suspicions in the simulator, and ran real processes. The verdicts are model-labelled.

## Finds

| Bug | What happens | Status |
|---|---|---|
| [Z4800](../bugs/Z4800-a-snapshot-keeps-its-claim.md) | A snapshot of a recovering validator, or of a successor, gives two receipts for one slot | Fixed |
| [Z4801](../bugs/Z4801-a-liar-repeats-signatures.md) | One liar stops every roster, and with a retired key every checkpoint | Fixed |
| [Z4803](../bugs/Z4803-a-snapshot-signs-a-state.md) | A snapshot signs a state before its peers have answered | Fixed |
| [Z4804](../bugs/Z4804-retired-keys-keep-their-power.md) | Retired keys can still move money, and the guides' advice against that was false | Open |
| [Z4805](../bugs/Z4805-a-later-key-voids-a-short-receipt.md) | A later key makes a true short receipt fail | Fixed |

Z4801 and Z4805 have one cause with most of [the first attempt's faults](../decisions/key-handover.md): something is kept for a seat, and a seat now has several keys. No fresh reader has attacked these fixes.

## On real processes

Seven validators had anchors in one PostgreSQL 15, and shared a vault. Each had a folder of its own. Two wallets paid throughout, one of them directly, and they and an indexer began with only the genesis. Nobody lied. Six rosters replaced all seven keys.

| Step | What came of it |
|---|---|
| A rotation on its own store, beside a dark validator | It voted after 17 s |
| A second roster before that one had joined | `approve` refused |
| A successor on an empty store was killed seven times, 0.3 to 9 s after its start | It voted 17 s after the last |
| Two successors with one key and one anchor | The one that peers could not reach took the row, and the other gave way. Once that was ended and the other restarted, it voted after 20 s |
| A validator and a gateway came back three rosters behind | The validator voted within a second, and both followed |
| Two keys changed at once, and the database crashed meanwhile | Both voted 16 s after its restart |
| A dump from before that roster was restored | Every validator loaded its store again. Payments took up to 8.7 s |
| A rotation with `trust --alone`, while two others were killed | It voted after 16 s. With three away until then, both wallets timed out once, and then paid once |
| A successor with no anchor was stopped for 12 s | It voted |

There were 1,006 receipts, for as many slots, from all seven committees. A fifth were verified again afterwards. The payee's balance rose by just their sum, and `audit` found the supply. That indexer was complete, and so was a new one that had the vault. A short receipt from committee 0 still verified.

With the fixes, the same run gave 966 receipts and the same results, but that the stopped successor claimed again, and voted 11 s after it was woken. A proof of reserves from the last committee verified, and a folder with only the genesis was told to fetch the rosters.

**Once every key has changed, a folder that has only the genesis reaches no validator.** `roster fetch`, `audit`, a direct wallet and a new indexer then fail or wait, though the folder's gateways have the chain. Wallets that use gateways follow. The first two now say to get the newest folder.
By reading, a gateway lists a retired validator's short key only until its restart, so a verifier that never saved that key cannot judge the short receipts that need it.

## Read, with no find

- **Retired keys** in cuts, claims, barriers, relayed messages, vouches, requests for checkpoints, reports and gateways' tallies. Each names a committee or a generation, and is dropped.
- **A forged or an old chain.** Only the committee in office extends one, and a client that is shown none takes no read without honest signatures. A quorum of retired keys is Z4804.
- **Z4600.** A compact proof expands to the plain one, and passes the same check of a quorum and of the newest committee. The other counts of `f + 1` in clients are of witnesses of such a read, but for the `audit` command's and the indexer's hints.
- **Z4621.** No payment with a key gets past the glance. One with a reference and no key reads too. We did not read TypeScript's twin.
- **Z4622.** The logged end outlasts a reload and a restart. The finds beside it are of what else a snapshot holds.
- **U31.** A commitment that was cast before a revoking is still signed on request, which gives liars no more than they could have put by.
- **The stamp.** We found no form of restore beyond those that [U3](../bugs/U3-anchor-and-disk-go-back-together.md) lists. A new key has a row of its own.

**Not tried:** a liar among real processes, a proof of reserves from before a change, a shop or a browser across a change, the Python and TypeScript SDKs on real processes, and a snapshot of a real process.

## The 21 s at full size

We read the samples of [that run](where-the-time-goes.md), and ran nothing.

- **The 21 s is not the stalled link's.** Three of the load's twelve shards had a p99 of 20 s, and the other nine had 5.5 to 7.3 s. That is one region's share. One gateway's steal rose from 15% to 40% in second 4, and stayed at 30 to 59% until second 25.
- **No successor began it.** The slowest payments were offered from second 6, as the roster opened and every batch under way became void. The successor that we looked at was loading its genesis until second 13. This run cannot tell the steal's part from the roster's.
- **Validator 64's link** was slow later. From second 18 to 23 the way out took 360 to 920 ms. Its machine then also carried a successor that was catching up, through the same tunnel. The samples do not show whether packets were lost, so the cause is not found.

So the next run should give successors machines of their own. It should also show whether a closing committee needs [a grace](../decisions/keys.md#what-was-chosen) after all, since a gateway with no room to spare must send its whole window again.

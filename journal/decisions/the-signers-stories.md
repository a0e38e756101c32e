# The signers' stories

> 2027-01-10, `6b8a55a2`. **Holds.**

**The problem.** Four programs sign: the Rust wallet, the keyring, the TypeScript wallet and a shop's treasury. Each round's testers, who are models, found a bug in one that had been mended in another.
[The seeded mix](a-seeded-mix-of-wallets.md) passed on `6b8a55a2` with all of those in it. It has no keyring, no treasury and no contest, and every bill has its own recipient.

**The choice.** `scripts/test-stories` plays [13 stories](../../sdk/python/tests/stories/plots.py) against each signer, as separate processes on one real network, and a seed crosses their moves into more.
It shares the mix's network, gateway and steps. [One judge](../../sdk/python/tests/stories/judge.py) reads the ledger after every move:

- No id is paid twice, or with nobody asking, or called paid falsely.
- None is called cancelled once it is paid, or paid for a request that the cancellation ended. To ask a wallet again is a new request. To ask a treasury again is not.
- No more is held than the bills that were signed blind, which is any but one signed into a lane that was contested before it was asked for.

"Not known yet" always passes, so a slow machine only makes a story say less. Some payments must succeed, however long they take, and some votes must split, so that silence cannot pass.

**A contest needs no race between wallets.** Gateways keep two copies' transfers for one slot, and the test asks validators for votes itself: two for one, and the third for the other.
The fourth validator never runs. The test holds its key, and can complete a receipt as late as it likes. So one network serves all stories at once, and every quorum read shows the contest.
The testers' two sites with a stalled link were not used, since they depend on a clock, and stall every account.

**What it catches on `6b8a55a2`,** with these tests copied onto it. Each failed in both of the last two runs.

| Bug | Story | Signer | The judge says |
|---|---|---|---|
| Z5213 | `repeats` | Wallet | Paid twice |
| KN3, from an old folder | `restore_and_another_account` | Keyring | Paid twice |
| Z5203 | `twins_on_two_copies` | Wallet, keyring | Called paid falsely |
| Z5219 | `cancel_beside_a_call` | Keyring | Paid after it was cancelled |
| Z5201 | `planted_payment` | Keyring | Nobody asked for it |
| Z5216 | `planted_rivals` | TypeScript, and the keyring too | 5,000,000 held, and none signed blind |
| Z5202, Z5218 | `contest_of_others` | Keyring, TypeScript | 90,000 held, and 3,000 signed blind |
| Z5816 | `withheld_first_run` | Treasury | Paid twice |
| Z6004, its second payment | `withheld_run_behind_a_contest` | Treasury | Paid twice |
| Z5815 | `lost_contest_and_two_losses` | Treasury | Paid after it was cancelled |

Seeds are much weaker than stories. Seeds 1 to 20 failed in 7 of 80 plays there, and showed only Z5213, Z5202 and Z5201.

**Wrong guesses.**

- *A batch is signed in its own order.* It is not, so Z5816 hid until the story repeated whichever request had the last slot.
- *Z5815 comes and goes with timing.* It showed in 8 of 12 plays, exactly when the rival's recipient sorted below the payout's. The story now sorts them. A seed does not fix the keys, so it may take a few plays to fail again.
- *A payment through a sound gateway is never blind.* On a slow machine it may still be in flight when a lane closes. So the judge asks which lane it was signed into.

**On the mended signers.** It found nothing. Seeds 101 to 300 passed for all four: 800 plays, with about 2,900 answers of "paid", 260 of "cancelled" and 320 splits. In 255 more tries no votes split, as when there were no rivals for one slot.
That was `a6fbfea4`, with TypeScript's fixes as they stood just before they were merged. One play of seed 226 was repeated, since a rebase had taken a test's file away under it.
CI plays the stories and seeds 1 to 4. With six seeds that took 86 s on a debug build and three cores of an overloaded machine. While the long run shared those cores, it took up to three minutes, and passed three times of three.

**What it leaves out.**

- Steps take turns, and each wallet's step is a new process. So it cannot see a stale read in memory (Z6009), two keyrings open at once (what is left of KN3), or two wallets that race (F32).
- Z5814, Z50, Z5808 and the cancelled half of Z6004: no story opens a lane by hand, writes off, or needs an approval. The treasury has SQLite and a log in files, and its second copy is a wallet.
- TypeScript has no ids, so its twins are one order. The Rust wallet is the command, and pays no payout file. Gateways pass no streams. Nothing expires, and no receipt is pruned.
- A bill that was signed blind is allowed for in full, even if it was paid. So a small excess is missed, and the stories make the bill after a contest 90 times as large.

# Breaking the fixes of 0.4.0

> 2027-01-10, `1d1281fb`. **A record.**

As fixes landed, models that had written none of them read each, and tried to break it on real processes for up to half an hour. They ran debug builds, on three cores of a busy machine. Their verdicts are model-labelled.
They found Z7060 to Z7066, Z7070 to Z7073, Z7080 to Z7083, Z7090 and Z7091, which have [pages](../bugs/README.md). **Twelve of those seventeen came with the fixes.** The scripts that they name were their own.

## Recovery, files and founding again, at `14ec491f`

### What held

- Three storms of 200 s (four; four with two of 0.3.0; seven with three of 0.3.0), idle and busy: wipes, reboots, restarts in a recovery, pauses and cuts. Every recovery ended within 16 s of the last fault. No stale read. Each store then merged to the exact balances of the receipts.
- Among seven, beside one validator that claims without pause, three recoveries took 10.4 s each, and no payment over 0.1 s. Two such claimers delayed nothing.
- With its anchor down for 80 s, a validator stayed at 4.1 MiB of 4, and voted a second after the anchor's return. Also after a restart meanwhile.
- 95 harms to single files of a real store: no wrong result with exit 0. Sound stores and vaults gave exit 0, also after a change of keys.
- Z5301's script passed once. The variants tool found no silent misread in 57 payout files. Stakes of thawed lanes merged exactly.

### The changed tests

- **6aacaaf1:** as strict. Two planted bugs follow moved code. `retired.rs` shares its set-up, and keeps its assertion. The new trap for graces missed Z7060.
- **12226372:** stricter. Three files that were read are now refused. The fuzz target is a little weaker, since it waives no column, so files with unknown headings end after their first block.
- **2ef4f2c3:** sound, and stricter on what is named. But `two_stores_and_a_shops_receipt…` now needs an added receipt to be complete, and checks its balances only on the incomplete result. The complete one's are unchecked.
- **14ec491f:** it only adds an assertion. Its harness `founded_again()` edits the genesis, and holds no ceremony.

### Leads, not shown

- `is_unadmitted` trusts `signed_end`, which can be stale. An idle recovery just after another took 2.6 s, so it had no grace. A voter that cannot hear a recovered seat might give a liar's claims no grace either.
- A validator that was wiped early left its vault empty for 200 s, in two storms, which is probably Z5309 for a lost disk. An empty vault folder then ends the whole merge with exit 1.
- A keyring that is never opened between two foundings may lose its holds.
- Not run: twins beyond Z7060, and a forged receipt for Z6003.

## The shop, at `eec94dd9`

### Leads, and small things

Z7070 to Z7073 each showed twice. `upgrade_story.py` and `loss_story.py` are rigs: they exit with 1 on any difference, harmless ones too.

- **An ended statement's order changed** in one of three runs of `SCREEN=1 OLD=<0.3.0> storm.py pg files 2 …` (seed 7), in periods near the upgrade, and not in the run without 0.3.0. A guess: 0.3.0's entries have no `first_line`, so a restore numbers their lines anew (seen in `upgrade_story.py`).
- **A gap grows.** After a loss, restore the same old backup again, with the new log whole. The lost instance must be retired again, and periods that ended after the first loss, and were given, get `may_be_forgotten` for good (`loss_story.py`, twice).
- A payout that 0.3.0 refused comes back from its log with `screening: null`, where the migration gives `refused`.
- An instance of 0.3.0 on migrated books says 200 on `/ready`, while it refuses nearly everything (like Z7045).
- By reading: a `Loss` that 0.3.0 wrote has `whole_until` 0. If it is still halted at the upgrade, `keep_gap` or a retirement would refuse every earlier period for good.
- By reading: with a screen, a payment that is `missing` cannot be spent or swept until its receipt is found or given up. The guide does not say so.
- One fresh SQLite shop was not ready in 60 s, and its log was not kept. About 550 further starts did not repeat it.
- One storm with 0.3.0 counted two held deposits with no event. They may be from 0.3.0's half (Z5802).
- `storm.py` with a screen now always flags "statement", since it counts one line for each deposit.
- Not run: ids after founding again, a power cut's zeros, hidden transfers in a contest, write-offs.

Its verdicts on changed tests: the two that moved by a slot are as strict, `a_request_that_first_comes_after_a_write_off…` is stricter, and the rest changed no assertion.

## The signers, at `23fa9772`

The examples of 0.3.0's guides for wallets, keyrings and Python held. So did pending folders in both directions, and five storms of about 28,000 payments, in which none was paid twice.

### Leads, not shown

- **One storm of five** (`scripts/storm_with_references.py 90`) recorded a keyring payment as `unanswered` and unsigned, whose amount was on the ledger. Its record was not kept. The storm draws ids at random, so a repeated draw explains it at about 1 in 100. I found no cause in the code, and two runs with ids that cannot repeat and more outages did not show it.
- A beaten `lantern pay --reference R` with no `--id` now stays `beaten` on every repeat, and its message does not say to add an id.
- A 0.3.0 copy and a new one that are asked for one id with a reference sign rivals (the payment, and the marker), where they had signed the same bytes. Not run.
- Read but not run: the browser wallet, planted rows, gaps from witnesses, the indexer's 404.

Its verdicts on changed tests: `a_reference_with_no_id…` is stricter on repeats, but drops the check of a wrong `--paid-before`. The four that sign first, and the two stamped payouts, keep their assertions, but now bypass markers.
The model in `turns.rs` presets `looked_at`, and so never reaches `Look`. `prepared.test.ts` is as strict for plain payments. `an_offline_folder…` and `ahead.rs` are stricter.

## The second reading of the safety rules

### 1. 87056162, deleting version 1: nothing found

**Read:** its changes to starting, replay, the witness, keepers, lives, votes, requests, the store's label and the anchor's table. Not read: the gateway's side, the wire's encodings, `locks.rs` and key files. Those were only run.

**Run:** `scripts/rolling.py`, nine times: seven on eec94dd9, and two on 3e80b289. Two networks were founded by 0.3.0, and seven by 0.2.0 and switched. None, two or all four had anchors.
Each has upgrades by stop, kill, reboot and wipe, two returns to 0.3.0, declared and undeclared backups (from version 1 too), and a reboot of all. Two upgraded before life 0 was left.
In 9,009 payments, no receipt or read was wrong, and every ledger matched. Nobody lied, and no rival was tried.

- A store in version 1 is refused by `validator`, `trust`, `recover`, `init` and `anchor setup`. Its files and its witness are unchanged, and 0.3.0 runs it again. A gateway is refused too.
- A receipt of 0.2.0 is served unchanged after both upgrades, and verifies, even if the validators' folders lack the roster (`old_receipts.py`).
- Payments once waited 8.9 s, while a backup from version 1 recovered, just after another validator's restart. That did not repeat in six more such runs, and its logs were not kept.
- `Testimony::Vouched` has a new encoding. So `lantern trust` by one release, and a start by the other, should drop the word in silence. That errs on the safe side (as read).

**Tests.** By their names, and the bodies of a few, version 2 is about as well covered. Port these, whose code lives on:

| Deleted | What it should guard now |
|---|---|
| `a_break_during_a_recovery_begins_it_again_after_a_whole_quarantine`, `a_fence_that_was_taken_without_the_row_is_taken_again`, and the planted `a-fence-outlives-a-break` | "No claim outlives a break". No planted bug names `Anchoring::forget_claim`. **First,** since Z7003's fix gives `is_reload` more weight |
| The planted `no-quarantine-after-a-claim` | Its test was ported, but it was not |
| `a_liar_that_invents_a_successor_stops_nobody` | I found no liar that forges `your_claim`, or gives another seat's |
| `leaving.rs`: `no_payment_waits_even_if_the_liar_never_reports` | A peer on 0.3.0 that still leaves life 0. `is_name` in `graces.rs` serves it, and no test names that |
| `a_store_of_version_6_opens_whole_and_can_still_go_back` | CHANGELOG promises a way back to 0.3.0. It held in my runs |

### 2. Z7000 and KN1 (3e80b289, whose rules landed unchanged as f922fd59): safer than before. See Z7090 and Z7091

- Two unanchored snapshots no longer clear each other.
- In a reboot of all four, one restored backup recovers in seconds, and two wait (`copies.py`).
- **Reword CHANGELOG line 30.** It says that stores which are "copied or *restored* together… wait for `lantern trust --alone`". For a restored backup that word is false, and brings KN1 back. Say that it is only for moved stores.
- KN1's page says that with over `f` copies, fewer than `r` can ever vote. Among `3f + 3`, `f + 1` copies leave `r`. That looks safe (as read).
- `KeptLife::is_copy` outlives admission, so a store that was once moved is denied count b at a later doubt in the same process. A restart of the anchor's server did not show it (`lead_a_moved_store_stays_a_copy.py`), since that drops the handover. It would take stray claims on over `f` such seats. Clear it in `admit_life`.

### 3. Z7003 (on main in 877b8392): a copy cannot vote in its original's life

- `judge_life(is_copy)` forces a jump and a doubt at every load, whatever the anchor says, until the store has joined durably and is marked (as read).
- `is_reload` needs a first load that held the row, and a copy holds it only by claiming it. One that yields never reloads. The row is still judged at each reload (as read).
- On a debug build, the restored store voted after 20 s and one install, in life 0.1690c254f1c7. Its original had 0.0 (once).

### Leads left

Two slow loads as pauses (Z7091). `vacancy.rs` of 877b8392 was only skimmed. Liars, and rivals, during a mixed upgrade. Stores older than 0.2.0's.

## The fixes of those finds, at `1d1281fb`

A fifth model found Z7085 to Z7089, of which Z7085, Z7086 and Z7088 came with the fixes. Nobody has tried to break their own fixes, or those of Z7070 to Z7073 and Z7090.

### What held

- The scripts of Z7080 to Z7083, Z7061 and Z7062 exit with 0.
- One run of break3's `storm_with_references.py 80`, with its checker, found nothing.
- An approval outlives a kill, and not the guide's backup unpacked with no `recover`, with or without an anchor (`lead_approvals.py`).
- I found no fault in fff0d5d4, or in the offline wallet's change, by reading.

### Leads, not shown

- `Vacancy` may take old answers that arrive just after a reset for movement. Three runs with a payment every 3 to 6 s showed no early claim (`lead_standby.py`). In one, at 15 KB/s, the standby said for 110 s that "only 0 other validators vote", which was false.
- `roster revoke` now loads the key file, so it should fail if that is missing, while the validator still backs the draft.
- An offline wallet never calls `former::check_unpaid`, so it may sign an old order again after founding again.
- In an unnamed column, any numbers pass once one exceeds 1, such as `2, 1, 0, 1`.
- A holder of `.marking` that is paused should cost each waiter three quarters of its timeout, and then bring Z7082 back.

# Fewer constants, and no circles of imports

> 2027-01-10, `7c83810e`. **Holds.**

A review of `806db036` found 284 tuning constants, and twenty groups of files that import each other in a circle. Both keep a newcomer from reading one thing at a time. This was to change no behaviour.

## Constants

**The method** is the review's: lines that begin with `pub const` in the `tuning.rs` of `validator-rules`, `gateway-rules` and `core`. It misses the drivers' constants, and numbers that stand in the code.

| | Validator | Gateway | Shared | All |
|---|---|---|---|---|
| `806db036` | 144 | 138 | 2 | 284 |
| `de08809d` | 150 | 146 | 2 | 298 |
| Now | 120 | 116 | 12 | 248 |

**The cause** was that each component had its own guess at the same few facts: how far the world is, how soon a healthy process answers, and how long a busy one may take. Those now stand once, in `core`.

| Now | Was | Fewer |
|---|---|---|
| `FAR_ROUND_TRIP`, 250 ms | `FIRST_ROUND_TRIP`, `FETCH_TURN` | 1 |
| `FIRST_RETRY`, twice that | `FIRST_RETRY`, `SLOW_FETCH`, `REPORT_TIMEOUT`, `ASK_EVERY`, `RELAY_AFTER`, `SLOW_NOTICE_DELAY` | 5 |
| Backoffs from that to `MAX_RETRY`, `ROUND_LIFETIME` and `SILENT_AFTER` | `FETCH_BACKOFF`, `RESEND_BACKOFF`, the calls' `RETRY_BACKOFF` | 3 |
| `ROUND_TRIP_SPREAD`, 200 ms | `LINGER`, `WAIT_FOR_CERTAIN_BARRIERS` | 1 |
| `PROMPT`, 1 s | `PROMPT`, the siblings' `SILENT_AFTER`, the follower's `POLL_TIMEOUT`, `MAX_FETCH_DELAY`, `SLOW_ROUND` | 4 |
| `ANSWER_TIMEOUT`, 2 s | `FETCH_TIMEOUT`, `ROLL_CALL_TIMEOUT`, `FOLLOW_TIMEOUT`, `CROWDING_PAUSE`† | 3 |
| `STALLED_AFTER`, 3 s | `LONGEST_USUAL_ROUND`, the feed's `POLL_TIMEOUT` | 1 |
| `SILENT_AFTER`, 4 s | `SILENT_AFTER`, `SILENCE_BEFORE_RELAYING_BATCHES` | 1 |
| `LONGEST_WAIT`, 10 s | `SILENCE_ON_AN_OPEN_LINK`, `UNREAD_TIMEOUT`, `SLOW_OFFER_INTERVAL` | 2 |
| `ROUND_LIFETIME`, `READ_LIFETIME` | Also `WARY_FOR`†, `LONGEST_FIRST_TRY`† | 2 |
| `PASS_INTERVAL`, 50 ms | `JUDGE_INTERVAL`, `COUNT_INTERVAL`, `PART_INTERVAL`, `RESEND_CHECK_INTERVAL` | 3 |
| `SWEEP_INTERVAL`, `BURST` | One of each on either side | 2 |
| `PATIENT_TURNS`, 4 | `TURNS_FOR_A_DOWNLOAD`, `TURNS_BEFORE_DOWNLOAD`, `TURNS_BETWEEN_REQUESTS`, `LISTED_CHECKPOINTS` | 3 |
| `REQUEST_LASTS_TURNS` | Also `TURNS_BEFORE_JOINING_REQUEST` | 1 |
| `WORTHWHILE_LOG_PERCENT` | `TAKE_CUT_AT_LOG_PERCENT`, `FAR_BEHIND_LOG_PERCENT` | 1 |
| `TRIED_FOR` | `NEEDED_FOR`, `FROZEN_COUNT_FOR` | 1 |
| `TOUCH_INTERVAL`, `POLL_INTERVAL`, `URGENT_POLL_INTERVAL` | Also `LOOKOUT_INTERVAL`, `OFFER_INTERVAL`, `SLOW_PAUSE`† | 3 |
| `OUTAGE_AFTER`, `SAMPLE`, the calls' `CALLER_TIMEOUT`, `LONGEST_QUEUEING` | Also `BUSY_BEFORE_RELAY`, `BACKLOG_LINGERS`, `RECLAIM_AFTER`†, `TRANSFERS_PATIENCE` | 4 |
| `JITTER` | `FIRST_POLL`†, `STRAGGLER_GRACE` | 1 |
| `MAX_LOOKUPS`, `MAX_LET_GO`, the reads' `MAX_OPEN` | Also `MAX_WARY_LOOKUPS`, `MAX_WITHDRAWN`, `MAX_UNATTENDED` | 3 |
| Worked out, as their comments said | `KEEP_BATCH`, `QUICK_AUDIT`, `DELIVERED_BYTES`, and `DOWNLOAD_TIMEOUT`, which leaves a factor of 3 in the code | 4 |
| `ACCOUNT_BYTES`, 44 | Also 40, in what a download is taken to cost | 1 |
| `ALL_BARRIERS_AFTER`, 4 s | Also `RENEW_AFTER`, 4.5 s | 1 |

That is 51 fewer, and another change added one meanwhile. Only the last two change a value. Those marked † are the weakest: the reasons agree, but someone who tunes one may want it apart again.

**No mechanism went,** so the system is no simpler than it was. It has fewer knobs, and each now moves more. The review's one rule of credit, in place of fourteen ways to share, would delete mechanisms, and was not tried.

**Left apart.** Reads give up after 6 s and other calls after 5 s, and one transfer may have 32 waiting requests where one lookup may have 64. Each pair is one idea, but clients would see the change. `MAX_EXCUSED` looked like `MAX_STALLED_IN_ALL`, and is a quarter of it. Constants that were already derived still count, since to drop the name would remove no knob.

## Circles

**The method:** resolve each `use`, and each path from `crate` or `super`, to the file that defines the name, without tests. Join a folder's files where the import leaves the folder, and pass over imports between a module and its own children. A circle is a strongly connected group. It finds 17 at `806db036`, so it is not quite the review's.

| Circles | `de08809d` | Now |
|---|---|---|
| In the product's crates | 18, the largest of 23, 21 and 16 files | 1 |
| In the checker, the model, the simulator and the lab | 8 | 8 |

One move ended nearly all: **a type goes in a file below the code that works on it.** So `Hub` holds `Work` and `Inbound`, and the threads that fill them lie above it. `Network` is made of rosters, whose checks are in `membership.rs`. One circle needed a closure: a verified message's share of the limit held the queue that it came from.

Two more are reported, and are not circles: `super` inside a module of a `tuning.rs` means that file. The one that is left is in `http`, where the types really do recur: a caller has a budget, which watches unsent answers, each charged to a caller.

The method sees no calls of methods. `Safety` and `PayoutWrite` each have methods in a dozen files, and those still call each other. Some fields became visible to their whole crate.

## Files, copies and dead code

| Split | Into |
|---|---|
| `node/verify.rs` | Also `inbound.rs` and `verify/receive.rs` |
| `indexer/store/clickhouse.rs` | Also its `queries.rs` and `notes.rs` |
| `merchant/send_log.rs` | Also `entry.rs` |
| `gateway-rules/quorum_calls.rs` | Also `call.rs` |
| `client/wallet/send.rs` | Also `sendable.rs` |
| `cli/options.rs` | Also `files.rs` |

Of the eight largest pairs of like code, five are in tests, and one is Python's stubs. The other two are the ordinary read and the read of a lane, as types and as routes. They share their checks already, and are two schemas of the public API, so they stay. A search by name found two true copies, of a column's reader and of a day's length, and each is now one.

Two methods that nothing called are gone. So is `lantern anchor enrol`'s check that peers speak wire 5, since no other can connect.

**Not deleted:** rules 5 and 6 of `safety/tenure.rs` allow for peers from before tenures, which no supported release has. But they are rules of safety, with a model and planted bugs, and a liar can still give the same refusal. They should go with version 1 of the rules.

A payout's file was tried in 58 forms that people and spreadsheets make. 28 gave the same total, and 30 were refused with the line or the cause. None was misread. Of those refused, only `1.250E+01` had the same content.

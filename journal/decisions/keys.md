# New keys

> 2027-01-10, `c611e035`. **Holds.** [A fresh tester's attack](../runs/attacking-new-keys.md) found five bugs.

Step 6 of [lineups](lineups.md). [The operator's steps](../../docs/rosters.md#replace-a-key) and [the client's rules](../../docs/protocol.md#committees) are in the guides.

## The problem

A stolen key, or a seat whose operator had left, stayed among the `f` for good. [The first attempt](key-handover.md) gave a newcomer a recovery of its own, and failed its attack.

## What was chosen

**A new key is a new life of its seat,** so it has no recovery of its own. A life holds its key's generation in its high bits, and a lineup names its committee. The argument is at the top of [`lives/keys.rs`](../../crates/safety/src/lives/keys.rs).

| Decision | Why | What lost |
|---|---|---|
| A validator closes a committee the moment that it opens the next | The newcomer's reports then hold every lock of the old one | Rule 11's grace. It needs a clock, and gateways send their batches again within a round trip |
| At most `f` keys in a roster, and none twice | The others must pay meanwhile, and admit the new ones | Any number, with the old keys' help. A thief would give none |
| The newcomer starts after the roster opens | It is an ordinary start on a lost disk | A standby that catches up first. So its seat is down for as long as a rebuild takes |
| `approve` refuses unless a quorum of the staying seats vote | Otherwise payments stop until the newcomer joins, and it may never be admitted | A rule in the validator. Liars can make any count look good, so this only guards against a mistake |
| A store belongs to its seat | A rotation copies nothing. The new key counts as a jump, so the old disk proves nothing | A store for each key |
| A place in a feed holds the generation | No cursor changes its format, and no key can move one in its successor's feed | A cursor for each key |
| A retired process still serves rosters | It may be the only one that holds the proof | Stopping at once |
| Only the newest committee answers reads. Any certifies for ever | Retired keys can fall into any hands, and receipts must last | Certifying old receipts again |
| A short receipt is valid if its signers sat in one committee | It has no room to name one | Any mix of keys. Two committees have `2f` liars |
| After the first change, a gateway wants `?committee=`, with any number | An old client would call each receipt false, after paying. A newer one learns from the proof itself | A header, which costs a browser a preflight. The exact number, which costs a round trip at each change |
| A client asks for rosters only when shown a reason | A network that changes no key pays nothing | Asking at each start |

## Where each of the first attempt's faults is caught

Its faults were nearly all places where a seat stood for a key. Here an answer, a relayed message, a barrier, a cursor and a vouch each carry a generation, and are dropped unless it is the seat's.
`sim/tests/traps/keys.rs` has traps for those, and `gateway-rules/tests/gateway/keys.rs` has Z639's. Their planted bugs are together in `planted-bugs.toml`, from `a-committee-never-closes` on.

## What was run

- **Under load.** `lantern-lab bench --validators 16 --wan --faulty 5:dark --wallets 200000 --rate 5000 --seconds 110 --replace 5@10 --kill-validators 5@90`, three times, as a release build on an idle machine of 32 cores.
  Each confirmed all 550,000. The worst ten seconds' p99 was 328, 356 and 369 ms, and the slowest payment took 647 ms. The roster opened at 11 s, and all five new keys voted by 24 s. The lab tells its wallets of the roster, which real ones fetch.
- **Seeds,** with `KEYS=1 ROSTERS=1`, before the last merges: 200 plain ones with 555 changes of key, and 450 with reboots, anchors or the worst liar. None broke a rule. That mode triples the time allowed for a truce, and changes only the seats of forgetful validators and of liars about recovery.
- **Real processes:** `cli/tests/keys.rs`, and a test in each of TypeScript and Python. The first found that the indexer dropped a header's committee when it rebuilt a receipt.
- **The twelve planted bugs,** on `071bd309`. [Each was caught](../replaced-tests.md#planted-bugs-that-were-run).

## What is left

- The model's `OutPassesLaterKeys`, `VotesNameNoRoster` and `ReportsOfAnyRoster` have no planted bug.
- No program of 0.2.0 was run across a change of keys. A test sends its request, and gets the 426.
- **Whoever gathers more than `f` keys of one committee, retired or not, can forge that committee's receipts.** A shop that delivers such a receipt [does not find out](../bugs/Z4804-retired-keys-keep-their-power.md). No design that lets old receipts verify offline can prevent it.
- A till with no connection cannot check a short receipt that needs a new key. The phone can carry the key, but not its roster.
- `shun` and the counts of conduct go by seat, so a newcomer inherits them.
- The outside check verifies the vectors, but changes no key on its network. No test changes the key of a validator that has an anchor or a vault, in real processes.
- The indexer's rule that a retired key moves no cursor of its successor's has no test.

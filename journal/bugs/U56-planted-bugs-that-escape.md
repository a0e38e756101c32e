# U56: Planted bugs escaped the tests that name them

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

The last that escaped, `a-fast-clocks-fence-stays-logged`, went with its rule when [version 1 was deleted](../decisions/deleting-version-1.md).

## How it showed

A model listed it, as a tester of `619b9194`. `scripts/test-planted-bugs --all` failed, since the simulator's test passed with `page-not-verified` in.

## The cause

The forger gave its account the sequence 2⁴⁰, to seem far ahead. With lanes, that is the first slot of lane 1, and counts no transfers. So the forged state was newer than nobody's, and nobody fetched it.
We first suspected pushed pages, wrongly: a follower takes no checkpoint from those.

## The fix

The forger claims 2³⁰ transfers, and asserts that its state counts them. The test and the planted edit are unchanged.

Planting the others again showed five more that escaped.

| Planted bug | Why it escaped | The mend |
|---|---|---|
| `a-roll-call-needs-one-answer-fewer` | Denials got a count of their own since. The second edit still applied, but to the old count. | The edit follows the count. |
| `a-word-of-leaving-has-no-date` | A process now gives way to a rival. So the old key file took over, and two never voted at once. | The rightful process must also still vote. |
| `spells-repeat` | Probably the count of tenures, as in [U55](U55-planted-bugs-that-no-attack-catches.md). | U55's third trap goes on to a second doubt. |
| `a-farewell-hides-a-successor` | The sleeper had never taken a fence, so peers took the farewell itself for a later one. | A new trap has it recover first. It enrols on a fast clock, so that no bar stops it. Two drafts with no such recovery missed the bug. |
| `a-fast-clocks-fence-stays-logged` | In its trap the fast clock's fence does not stay logged, even with the bug in. We suppose that it is never asked for. | **None. So `--all` still fails.** We have neither a trap nor a proof that the rule is needless. |

A new rule often hides an old one from its trap, and CI plants only 16 bugs. So plant a rule's neighbours whenever it changes.

## What it cost

Nothing.

## Tests

Every edit applies. 115 of the 191 bugs were planted, on that day's changing code, and not through the script. They include `anchor-timeout-is-success`, and most of those in recovery, anchors, tenures and rosters. After the mends, all but the last above were caught.
Where a bug names a test of the simulator, only those were run. Bugs that only seeds catch were not planted.

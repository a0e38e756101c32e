# Tenures without clocks

> 2027-01-09, `8c27150a`. **Partly holds.** Its tester found Z1985 to Z1992.

## The problem

Two waves of rules about twins and key files were each broken at rank 1 by models that tested them: Z1670 to Z1678, and Z1715 to Z1721. Most of those rules asked which of two events was earlier, and took the answer from clocks.

## What must hold

1. Of two processes that have taken one key, a peer can show one that it must stop.
2. The other has made up for all that the first had signed when the other's tenure was.
3. An operator's word covers only what came before it.
4. A key file for an anchor that the key has left does not vote, and the current one does.

## The choice

Tenures already form one order, since each is signed above all that its signer was shown. So the rules use only that order.

- A trusted start signs and lodges a tenure like any other. That deleted `pass_over_rival`, the one way to sign after joining.
- A voter stops for any greater tenure. That deleted a comparison of times. A random number in the field that only anchors use keeps two from being equal, so the wire is unchanged.
- A tenure is signed only for a fence that has not passed. That compares a clock with its own earlier reading. Since Z2160, peers must also hold it in time.
- A key file names the leaving that it follows, by its place in that order. That deleted its date.
- Every leaving is above all before it, and the next enrolment waits until `2f + 1` peers hold it. That came later, with Z1987, Z1988 and Z1991.

Clocks still choose between giving way and recovering, and either is safe. They also stop a trusted start that was cut off from passing a later twin, which only narrows the operator's word. The words of `anchor leave` and `--alone` are still dated by the command's clock.

## What was weighed

| Option | Why not |
|---|---|
| Let no word pass a rival | Tried before. A validator that booted the wrong disk then stalls beside a dark peer. |
| A process that is outranked always gives way | A liar could stop a recovery with a dead standby's tenure from a fast clock. |
| It always takes a new fence, and outranks | Two that recover together would never end. |
| A trusted start counts on from the last tenure, with no time | An earlier process that only a dark peer knew of would outrank it later, and an earlier `--alone` would clear it. |
| A new field for the random number | A new version of the wire and the store. |

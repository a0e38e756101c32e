# The final figures

> 2027-01-08, `0d4a4a30`. **A record.**

## The question

[The last runs](a-machine-for-each-validator.md) missed the aims for the everyday tail, for reads and for the peak. The changes since then were judged in a model, or among 16 validators.

- Does the build that ships meet those aims among 100 validators, and what is its highest rate with a p99 within a second? What does it carry when offered twice that?
- Is the tail held by the gateways' machines, [as we inferred](../decisions/the-tail-by-cause.md)? Then moving the load off them should shorten it.
- What did the code gain over `8cf3c353`? The two have never run on the same machines.
- Does it keep every promise in [`full-size.toml`](../../scenarios/full-size.toml), which [last ran on `2efc42b`](the-last-check.md#at-full-size-and-it-passed)?

Thirty-two cores carry 100 validators at only 500 transfers a second. The smallest cluster that answers has 67 machines for validators, and 24 for gateways and the load. The scenario names 62.

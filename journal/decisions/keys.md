# New keys

> 2027-01-10, `ac6606df`. **Being built.** Validators back no roster that changes a key, until every client follows one.

Step 6 of [lineups](lineups.md). The rules, the simulator, validators, gateways, the indexer and `lantern roster` have it.
Wallets, shops and the SDKs do not yet.

# KN18: A folder with only the genesis reaches no validator once all keys have changed, and a newcomer inherits `shun`

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing.

A restarted gateway also forgets retired short keys, which is [Z5104](Z5104-nobody-gives-a-retired-short-key.md). Fetching rosters from gateways, and shunning by key, would mend the rest.

No fix has been tried, and no test shows it.

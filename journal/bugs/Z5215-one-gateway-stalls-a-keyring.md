# Z5215: One hostile gateway holds a keyring's payments up for over 20 s

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

- **Shows**: beside an honest gateway, it says `pending` on the stream, and then sits on each request. 8,000 payments take 22 to 29 s. If it only sits on them, they take 1 to 3 s.
- **Cause**, as read: `Run::refuse` in `client/stream.rs` takes each off the stream. `Payer::send` then sends 64 at a time, each to that same gateway first.
- **What might mend it:** stream refused transfers to the next gateway, unless the code is `conflict`.

No fix has been tried. **The test** is [its script](../../check/open-bugs/wallets/z5215_one_gateway_stalls_a_keyring.py), which is expected to show it.

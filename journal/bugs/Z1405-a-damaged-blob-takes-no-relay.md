# Z1405: A validator with a damaged blob takes no relay

> 2027-01-09, `d4ce3c25`. Rank 3. **Open.**

## How it showed

A model found it, as a tester of `d4ce3c25`. A validator reached its peers only through a gateway, and one of four was dark. It restarted with a damaged blob, and stayed `loading`. Nothing was paid until a direct link returned.

## The cause

Lost blobs are fetched before the rules run, and before the validator listens. So no gateway can offer to relay.

## Why it is open

No fix was built. It would have to listen and answer gateways with no ledger, and `Request::Checkpoint` would have to be one that peers take through a relay, which changes the wire. The guide says that it needs a direct link.

Since 0.4.0, `/ready` and `/status` say that a blob is damaged, and that it takes a link to one peer. To give up the store after a while was weighed: it would throw away the only copy of its votes, and beside a dark validator that recovery would not end either.

## Tests

`check/open-bugs/validators/z1405_damaged_blob_takes_no_relay.py` shows it.

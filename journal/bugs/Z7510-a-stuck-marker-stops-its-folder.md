# Z7510: A marker that cannot get through stops every other process of its folder

> 2027-01-10, `6b8a55a2`. Rank 2. **Open.**

**Found by** a model, as a tester of the fix of [Z7447](Z7447-far-plain-payments-starve-a-marker.md), which brought it.

**How it showed.** One process pays with an id, a reference and `--timeout 600`, through a link that loses transfers. Another, with a sound gateway and `--timeout 45`, fails as `unanswered` after 34 s, with nothing signed. 0.3.0 pays in 0.1 s.

**The cause.** The holder of the turn shows that it runs while it merely retries, and nobody passes one that runs.

**No fix was built,** for lack of time to test one.

| Option, on paper | Why not |
|---|---|
| The waiter finishes the pending marker itself | The holder still has the turn, and may be stuck in a read, with no marker yet. This is part of a fix |
| Show a beat only after progress | A holder that is far away looks stuck for a round trip, so any limit brings Z7447 back at some distance. It is the likeliest fix, with the limit taken from the waiter's own round trip |
| Pass the holder when time is short | The payment would go through, but after 34 s |
| Undo the fix of Z7447 | See below |

**Why that fix stays.** A build from before it pays here after 5.8 s. But Z7447 is worse: it takes only distance and a busy folder, each retry can fail alike, and each pays up to ten markers.
This one takes a fault that hits one process and spares its neighbour, signs nothing, and ends with that process's timeout. Nor would undoing it mend [Z7517](Z7517-marked-payments-queue-too-long.md).

**Its test** is [a script](../../check/open-bugs/wallets/z7510_a_marker_with_no_gateway_stops_the_folder.py), which is too slow for CI. `no_payment_passes_a_process_that_is_still_marking` demands today's behaviour beside a silent gateway, so a fix must replace it.

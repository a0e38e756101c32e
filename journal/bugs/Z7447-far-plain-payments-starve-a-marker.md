# Z7447: Plain payments still starve a marker when the gateway is far

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the fix of [Z7085](Z7085-plain-payments-starve-a-marker.md). No release has it.

**How it showed.** 16 threads paid from a folder, 300 ms from its gateway. Another process's payment with an id and a reference paid up to 10 markers, and failed after 15 s.

**The cause.** A payment passed the holder of the turn after an eighth of its own timeout, in case that was paused. But the holder must first finish all that is pending, which took longer.

**The fix.** The holder changes the lock file's length every 20 ms. Others pass it only once that has stood still for 2 s, or an eighth of their timeout. One that has waited three quarters of its time for a running holder fails as `unanswered`, with nothing signed. A repeat of what is signed does not wait.
A longer fixed wait would only have moved the bug to a longer round trip. The file's time would need its owner, and a file system with a fine clock.

**The cost.** A payment with a short timeout can now fail beside a slow marker, where it used to make that fail. In three runs of the script each marked payment went through, with two markers, in 7 to 14 s. In the slowest, on an overloaded machine, some plain ones timed out as `pending`.

**The test** was replaced with the fix of [Z7510](Z7510-a-stuck-marker-stops-its-folder.md). It is in `client/tests/sdk/markers.rs`.

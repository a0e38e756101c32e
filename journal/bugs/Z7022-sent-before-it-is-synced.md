# Z7022: A transfer is sent that is not synced, and a power cut then frees its slot

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the clients.

**How it showed.** A process was killed just before its commit's last sync. The next sent that transfer, and the power went. The slot was then signed again.

**Cause.** The restart read the commit from memory, and a repeat writes nothing.

**Fix.** A keyring's first transaction always writes. A wallet syncs its folder whenever it finds that another connection has written, and when it opens.

**Cost.** One sync for each start, and for each turn between processes that share a folder.

**Test.** `what_a_killed_process_left_unsynced_is_on_disk_before_it_is_used`, in `client/tests/power_cuts.rs`.

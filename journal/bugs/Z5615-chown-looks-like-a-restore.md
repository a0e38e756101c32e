# Z5615: `chown -R` on an anchor's files counts as a restore, and costs a recovery

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed while the server and its validator run.**

**Found by** a model, as a tester.

The owner did not even change. Its validator gave no vote for 16 s, and took a new life. `anchors.md` lists only real restores.
Cause: `node/src/stamp.rs` hashes `pg_stat_file().change`, which moves with any change of metadata. Kubernetes makes one at each mount with `fsGroup` (as read).
Kind: upkeep that touches files. It errs on the safe side, so a line in the guide may do.

**The fix.** No files can be put back under a running server. So a process remembers the version of the row that it last found to be its own: the write, and the run of the server. That version is no restore, whatever the files' times say, and the next write stamps the new ones.

**What is left** errs on the safe side. To SQL, a `chown` of a stopped server is just what `cp -a` is: `pg_stat_file` shows the same size and time of writing, a new time of change, and no inode. A validator that was stopped meanwhile cannot tell either. The guide says so.

**The cost** is one hash in each request. **The test** is `upkeep_of_a_running_servers_files_is_no_restore`, in `cli/tests/anchor/faults.rs`.

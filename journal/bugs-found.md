# Bugs that the simulator found

Each was in the rules that ship. Each has a regression test in `crates/sim/tests`.

## The first checkpoint deleted itself

Before it computes a state, a validator deletes the blobs of its last draft. That job waited for a sync, and
the jobs that write the new state did not. So the deletion ran second, and removed the new blobs. The
validator signed a state that it did not hold, and panicked at its next cut. Both jobs now start at once, in
order. Found by the first scripted run that made two checkpoints (`the_whole_cluster_restarts`).

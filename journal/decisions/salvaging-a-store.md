# Salvaging a store

> 2027-01-09, `619b9194`. **Holds.**

## The problem

Any damage emptied the store. That is safe for one validator, but [it emptied the only backup](../bugs/O18-recover-empties-a-backup.md) 18 times of 20, and [one bad bit](../bugs/A3-one-bit-deletes-a-log.md) in an index cost a whole log.

## The options

These were weighed by reading. Only the last was built.

| Way | Verdict |
|---|---|
| Set the whole store aside, as an archive did | Nothing is deleted, but the network still goes on from the genesis, and no tool reads the folder. |
| Keep the checkpoint, and set the log aside | It gives up every payment since the checkpoint, though all are whole. |
| Fill each hole with a blank record, and replay past it | It keeps the most. But the cursors have then passed transfers that the log lacks, and what follows a hole parks without a bound. Neither the model nor the simulator has such a disk. |
| Cut the log before the first record that cannot be replayed, and declare it old | Chosen. What is left is an old disk, on which a recovery is already known to be safe. |

## How it stays safe

The watermark is removed first, and written last, after the record that declares the log old. So a crash in the middle leaves a log that is still damaged.

If both copies of the label are lost, nothing says whose log it is. If both of the base are, nothing says what to replay it on. Then everything is set aside, with the blobs.

Records beyond a cut are kept, and are not used. Peers have them, unless most disks are lost. So `--accept-loss` refuses while there are any. Part of one record does not count, since a copy of a running store often ends so.

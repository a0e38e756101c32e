# O21: After leaving its anchor, a validator with an older disk exits, even after `lantern recover`

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** A validator has left its anchor, and votes with none. Its disk is restored from before that. `recover` says that it will recover at its next start.
The start exits with 1: "the key file is from before that". That is false, since the key file is the newer. The message's last advice, `anchor leave --lost`, is the one that fits.

**Promise.** N8 ("The validator never returns"), R2, and the guide's steps for a restored store.

**Cause.** crates/node/src/restore.rs:164-165 refuses an enrolled log even when it is declared old. Peers would bar an old key file anyway.

**Repeated** 3 of 3.

Control: a copy from after it left recovers.

**The tester's idea for a fix.** Let a log that is declared old recover, and leave the verdict to the peers. At least name this case in the message.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/operators/o21-old-disk-after-leaving.sh) shows it.

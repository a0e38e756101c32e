//! How the books record a doubt: whom they await, and why signing has halted.

/// No database has this lineage, so an instance that is given it is awaited.
pub(super) const AWAITED: &str = "awaited";

/// As [`AWAITED`], for an instance that had checked in under `lineage`, and whose writes nobody has seen to be lost.
pub(super) fn awaited_under(lineage: &str) -> String {
    format!("{AWAITED} {lineage}")
}

/// Why signing halts when a send log has no witness.
pub const REBOOTED: &str = "The machine has rebooted, so nothing shows whether its disk has gone back. Resume if no \
    snapshot was restored. If none ever is, set `disk_never_goes_back`.";

pub(super) const OLD_DISK: &str =
    "The send log has gone back in time, and has forgotten what came after.";

pub(super) const COPIED: &str =
    "The send log is a copy. If it is from a backup, it has forgotten what came after.";

pub(super) const MENDED: &str = "The send log had gone back in time, and all that this machine had logged has been brought back \
    from its memory. Resume unless that log has been used on another machine since.";

pub(super) const LACKING: &str = "The books lack entries that a send log has lost too.";

pub(super) const UNREMEMBERED: &str = "The account sent a transfer that neither the books nor any send log remembers. \
    Either both were restored from a backup, or the key is in use elsewhere.";

/// Why signing halts when a send log may have gone back.
pub(super) const DOUBTS: [&str; 4] = [REBOOTED, OLD_DISK, COPIED, UNREMEMBERED];

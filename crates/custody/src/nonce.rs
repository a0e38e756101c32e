//! The leave to use a nonce once. A nonce that signs several times gives its holder's share away.
//!
//! The nonce is sealed with the share, where a backup or a disk image would bring it back. So it counts only beside its
//! *ticket*, which is on no disk: an empty file in shared memory. That is destroyed before the nonce is used, and
//! by any reboot. Only a snapshot of a running machine's memory brings one back, and then the ticket is void as soon as
//! that machine's clock has been put right. Hibernation puts memory on a disk, so that voids it too.

use crate::{Error, card::digest};
use frost_ed25519::{
    keys::KeyPackage,
    round1::{self, SigningCommitments, SigningNonces},
};
use lantern_protocol::Digest;
use rand_core::{CryptoRng, OsRng, RngCore, impls};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt as _,
    path::{Path, PathBuf},
    time::SystemTime,
};

const MEMORY: &str = "/dev/shm";
const RESUME: &str = "/sys/power/resume";
const TMPFS_MAGIC: i128 = 0x0102_1994;

/// A new nonce. A snapshot can bring back the kernel's randomness too, so it also depends on all that is known of its `purpose`.
/// A holder who completes the threshold at its first sight of a transfer knows everything, and so never answers two challenges with one nonce.
pub(crate) fn draw(key: &KeyPackage, purpose: Digest) -> (SigningNonces, SigningCommitments) {
    round1::commit(key.signing_share(), &mut Hedged(purpose))
}

/// The kernel's randomness, with a digest mixed in. The library hashes it with the share.
struct Hedged(Digest);

impl CryptoRng for Hedged {}

impl RngCore for Hedged {
    fn next_u32(&mut self) -> u32 {
        impls::next_u32_via_fill(self)
    }

    fn next_u64(&mut self) -> u64 {
        impls::next_u64_via_fill(self)
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        OsRng.fill_bytes(bytes);
        (bytes.iter_mut().zip(self.0.0)).for_each(|(byte, mask)| *byte ^= mask);
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), rand_core::Error> {
        self.fill_bytes(bytes);
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Ticket {
    path: PathBuf,
    stamp: Digest,
    /// When the machine had booted, by its clock as it was then.
    booted_at: Option<u64>,
    /// For how long it had slept since.
    slept: Option<u64>,
}

impl Ticket {
    /// A new ticket, which serves only `folder`, and no copy of that.
    pub fn issue(folder: &Path) -> Result<Self, Error> {
        let path = Path::new(MEMORY).join(format!(
            "lantern-nonce-{:032x}",
            lantern_protocol::entropy::fresh::<u128>()
        ));
        let create = || {
            if i128::from(rustix::fs::statfs(MEMORY)?.f_type) != TMPFS_MAGIC {
                return Err(io::Error::other("it is not a tmpfs"));
            }
            File::create_new(&path)?;
            stamp(&path, folder)
        };
        let stamp = create().map_err(|error| Error::File(MEMORY.into(), error))?;
        Ok(Self {
            path,
            stamp,
            booted_at: Some(booted_at()),
            slept: Some(slept()),
        })
    }

    pub fn is_good(&self, folder: &Path) -> bool {
        // Each reading is rounded to a second.
        let has_jumped = self
            .booted_at
            .is_some_and(|then| then.abs_diff(booted_at()) > 2);
        let resume = fs::read_to_string(RESUME).ok();
        !has_jumped
            && !self.may_have_hibernated(resume.as_deref())
            && stamp(&self.path, folder).is_ok_and(|found| found == self.stamp)
    }

    /// `resume` is the device from which the kernel resumes, if it can hibernate at all.
    fn may_have_hibernated(&self, resume: Option<&str>) -> bool {
        resume.is_some_and(|device| device.trim() != "0:0")
            && self.slept.is_some_and(|then| then.abs_diff(slept()) > 2)
    }

    /// Succeeds at most once.
    pub fn spend(&self, folder: &Path) -> Result<(), Error> {
        let is_spent = self.is_good(folder) && fs::remove_file(&self.path).is_ok();
        is_spent.then_some(()).ok_or(Error::NonceGone)
    }
}

/// In seconds since 1970. It moves only when the clock is set, and neither with sleep nor with NTP's slewing.
fn booted_at() -> u64 {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    (now.as_secs()).saturating_sub(clock_gettime(ClockId::Boottime).tv_sec as u64)
}

/// In seconds since the boot.
fn slept() -> u64 {
    let awake = clock_gettime(ClockId::Monotonic).tv_sec;
    (clock_gettime(ClockId::Boottime).tv_sec).abs_diff(awake)
}

/// What no copy of the ticket or of the folder keeps.
fn stamp(ticket: &Path, folder: &Path) -> io::Result<Digest> {
    let (ticket, folder) = (ticket.symlink_metadata()?, folder.metadata()?);
    Ok(digest(&(
        (ticket.ino(), ticket.ctime(), ticket.ctime_nsec()),
        (folder.dev(), folder.ino()),
    )))
}

/// Bug Z660. A resumed snapshot has not run for as long as its clock has moved.
#[test]
fn a_ticket_is_void_once_the_clock_has_jumped() {
    let folder = tempfile::tempdir().unwrap();
    let mut ticket = Ticket::issue(folder.path()).unwrap();
    let issued = ticket.booted_at;
    ticket.booted_at = issued.map(|time| time - 60);
    assert!(matches!(ticket.spend(folder.path()), Err(Error::NonceGone)));
    ticket.booted_at = issued;
    ticket.spend(folder.path()).unwrap();
}

/// Bug Z7741. An image of its disk could be resumed any number of times, with the clock right.
#[test]
fn a_ticket_is_void_once_its_machine_may_have_hibernated() {
    let folder = tempfile::tempdir().unwrap();
    let mut ticket = Ticket::issue(folder.path()).unwrap();
    let verdicts = |it: &Ticket| {
        [None, Some("0:0\n"), Some("8:2\n")].map(|resume| it.may_have_hibernated(resume))
    };
    assert_eq!(verdicts(&ticket), [false; 3]);
    ticket.spend(folder.path()).unwrap();
    ticket.slept = ticket.slept.map(|time| time + 60);
    assert_eq!(verdicts(&ticket), [false, false, true]);
}

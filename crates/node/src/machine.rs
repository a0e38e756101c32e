//! What this machine has, for the limits that follow from that.

use std::{fs::read_to_string, num::NonZeroU32, path::Path};

/// The default disk budget of a small machine. It is ample for 150,000 transfers a second.
pub(crate) const LEAST_DISK_BUDGET_MIB: NonZeroU32 = NonZeroU32::new(18 << 10).unwrap();
/// That of the largest. It is as ample for a million.
const GREATEST_DISK_BUDGET_MIB: u64 = 96 << 10;

/// How many bytes of memory this process may use: the machine's, or its container's. Zero if that is unknown.
pub(crate) fn memory() -> u64 {
    memory_under(Path::new("/"))
}

/// How many bytes of memory this process has. Zero if that is unknown.
pub(crate) fn resident_memory() -> u64 {
    let status = read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    let kib = line.and_then(|line| line.split_whitespace().next()?.parse().ok());
    kib.unwrap_or(0u64) << 10
}

fn memory_under(root: &Path) -> u64 {
    let read = |path: &Path| read_to_string(root.join(path)).unwrap_or_default();
    let first_number = |path: &Path| -> Option<u64> {
        (read(path).split_whitespace()).find_map(|word| word.parse().ok())
    };

    let mut memory = first_number("proc/meminfo".as_ref()).unwrap_or(0) << 10;
    let groups = read("proc/self/cgroup".as_ref());
    let groups = groups.lines().filter_map(|line| line.split_once(":/"));
    for group in groups.flat_map(|(_, group)| Path::new(group).ancestors()) {
        for (tree, file) in [
            ("sys/fs/cgroup", "memory.max"),
            ("sys/fs/cgroup/memory", "memory.limit_in_bytes"),
        ] {
            let limit = first_number(&Path::new(tree).join(group).join(file));
            memory = memory.min(limit.unwrap_or(u64::MAX));
        }
    }
    memory
}

/// The disk budget of a `store` whose settings name none: three times the memory, as far as half of the file system allows.
pub fn default_disk_budget_mib(store: &Path) -> NonZeroU32 {
    let store = std::path::absolute(store).unwrap_or_default();
    let space = store
        .ancestors()
        .find_map(|path| rustix::fs::statvfs(path).ok());
    let file_system = space.map_or(0, |space| space.f_blocks.saturating_mul(space.f_frsize));
    disk_budget_mib(memory(), file_system)
}

fn disk_budget_mib(memory: u64, file_system: u64) -> NonZeroU32 {
    let mib = ((3 * memory).min(file_system / 2) >> 20).min(GREATEST_DISK_BUDGET_MIB);
    LEAST_DISK_BUDGET_MIB.max(NonZeroU32::new(mib as u32).unwrap_or(NonZeroU32::MIN))
}

#[test]
fn the_memory_is_the_least_of_the_machines_and_of_every_group_above_the_process() {
    let root = tempfile::tempdir().unwrap();
    let with = |path: &str, text: &str| {
        let path = root.path().join(path);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, text).unwrap();
        memory_under(root.path())
    };
    assert_eq!(with("proc/self/cgroup", "0::/a/b\n"), 0);
    assert_eq!(with("proc/meminfo", "MemTotal: 8 kB\nMemFree: 1 kB"), 8_192);
    assert_eq!(with("sys/fs/cgroup/a/b/memory.max", "max\n"), 8_192);
    assert_eq!(with("sys/fs/cgroup/a/memory.max", "4096\n"), 4_096);
}

#[test]
fn the_default_budget_grows_with_the_memory_and_leaves_half_of_a_shared_disk() {
    let gib = |(memory, disk): (u64, u64)| disk_budget_mib(memory << 30, disk << 30).get() >> 10;
    let machines = [(0, 0), (32, 20), (32, 100), (16, 500), (512, 9_000)];
    assert_eq!(machines.map(gib), [18, 18, 50, 48, 96]);
}

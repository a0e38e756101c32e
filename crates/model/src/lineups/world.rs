//! The states of one scenario, and the steps between them.

pub const SEATS: usize = 8;
pub const PROCESSES: usize = 12;

/// Eight times the roster that brought the key, plus a rank among that key's lives.
pub type Life = u8;
/// The rank that no process has. It leaves the seat out of a lineup.
pub const OUT: Life = 7;

#[derive(Clone, Copy, PartialEq, Default, Debug)]
#[repr(u8)]
pub enum Stage {
    #[default]
    Unborn,
    Lost,
    Doubts,
    Votes,
    Dead,
}

#[derive(Clone, Copy, Default)]
pub struct Process {
    pub stage: Stage,
    /// Not known to the process: whether its store has all that its seat has promised.
    pub is_full: bool,
    /// Whether its files are copies, until it is admitted.
    pub is_copy: bool,
    /// A bit for each transfer.
    pub locks: u8,
    pub floors: [Life; SEATS],
    /// For `ties`: the floors that those replaced.
    pub replaced: [Life; SEATS],
    /// The life that reported for each seat, plus one.
    pub heard: [u8; SEATS],
    /// Of those seats: the ones that vote, that are lost, and that have a word as the asker does.
    pub heard_voters: u8,
    pub heard_lost: u8,
    pub heard_vouched: u8,
    /// What it adopts once it is admitted.
    pub told_locks: u8,
    pub told_floors: [Life; SEATS],
    /// The processes with which it has lodged a lineup.
    pub lodged: u16,
    pub has_word: bool,
    /// For `word_is_of_disk`: the ranks that this store has had, from its last admitted one on. None, if it has gone back,
    /// or has been shown a higher claim of another store.
    pub line: u8,
    /// For `OneRound`: the processes that began after its first question, and whether one of them has answered.
    pub late: u16,
    pub heard_late: bool,
    /// For `ties`: its life is a jump from life 0.
    pub jumped_from_zero: bool,
}

#[derive(Clone, Copy, Default)]
pub struct State {
    pub processes: [Process; PROCESSES],
    /// For each quorum, the honest seats that have signed.
    pub signed: [u8; 2],
    pub highest_admitted: [Life; SEATS],
}

#[derive(Clone, Copy)]
pub enum Step {
    Start(usize, &'static str),
    Other(usize, &'static str),
    Lodge(usize, u16),
    Report { to: usize, by: usize },
    Admit(usize, &'static str),
    Sign(usize, usize),
}

/// 128 bits that stand for a state with `count` processes. The largest searches could not keep the states themselves.
pub fn fingerprint(state: &State, count: usize) -> u128 {
    let (mut a, mut b) = (0x243f_6a88_85a3_08d3u64, 0x1319_8a2e_0370_7344u64);
    let fold = |x: u64, by: u64| {
        let wide = u128::from(x) * u128::from(by);
        wide as u64 ^ (wide >> 64) as u64
    };
    let mut mix = |bytes: [u8; 8]| {
        let word = u64::from_le_bytes(bytes);
        a = fold(a ^ word, 0x9e37_79b9_7f4a_7c15).wrapping_add(1);
        b = fold(b.rotate_left(23).wrapping_add(word), 0xd6e8_feb8_6659_fd93) ^ 0x55;
    };
    for it in &state.processes[..count] {
        let [low, high] = (it.late | it.lodged).to_le_bytes();
        let flags =
            u8::from(it.is_full) | u8::from(it.heard_late) << 1 | u8::from(it.has_word) << 2;
        mix([
            it.stage as u8,
            flags,
            it.locks,
            it.heard_voters,
            it.heard_lost,
            it.told_locks,
            low,
            high,
        ]);
        mix([
            it.heard_vouched,
            it.line,
            it.jumped_from_zero.into(),
            it.is_copy.into(),
            0,
            0,
            0,
            0,
        ]);
        mix(it.floors);
        mix(it.replaced);
        mix(it.heard);
        mix(it.told_floors);
    }
    mix([state.signed[0], state.signed[1], 0, 0, 0, 0, 0, 0]);
    mix(state.highest_admitted);
    u128::from(a) << 64 | u128::from(b)
}

pub fn highest(a: [Life; SEATS], b: [Life; SEATS]) -> [Life; SEATS] {
    std::array::from_fn(|seat| a[seat].max(b[seat]))
}

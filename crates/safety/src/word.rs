//! An operator's word. The rules take it in place of what no peer can show.

/// What its operator has said of a store that it doubts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Word {
    /// Nothing.
    #[default]
    None,
    /// This disk has not gone back, and no copy or snapshot from before its next vote will ever start.
    Disk,
    /// Nor has any other process voted with the key, and none that has run with it will run again.
    Alone,
}

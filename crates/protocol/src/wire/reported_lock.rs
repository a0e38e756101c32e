//! A lock, as one validator reports it to another.

use super::MAX_RIVALS;
use crate::{SignedTransfer, Slot};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;

/// A validator's lock on one slot, as it reports that to a peer that is recovering.
///
/// Its last two fields share a byte, which is twice the number of `others`, plus one for `has_more`. The `others` follow that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReportedLock {
    /// The transfer that it is locked to.
    pub signed: SignedTransfer,
    /// A second transfer in the same slot. A validator has one if it lost its disk and its peers
    /// reported both. It cannot tell which it voted for, so it votes for neither.
    pub conflicting: Option<SignedTransfer>,
    /// Further transfers in the slot, which it kept.
    pub others: Vec<SignedTransfer>,
    /// Whether its peers reported still more transfers in this slot, which it did not keep. On a network that has always thawed,
    /// no payment among those is larger than the second largest that it kept.
    pub has_more: bool,
}

impl ReportedLock {
    /// The slot.
    pub fn slot(&self) -> Slot {
        self.signed.transfer.slot()
    }

    /// The transfer, and each rival.
    pub fn candidates(&self) -> impl Iterator<Item = &SignedTransfer> {
        let rivals = self.conflicting.iter().chain(&self.others);
        std::iter::once(&self.signed).chain(rivals)
    }
}

impl From<SignedTransfer> for ReportedLock {
    fn from(signed: SignedTransfer) -> Self {
        Self {
            signed,
            conflicting: None,
            others: Vec::new(),
            has_more: false,
        }
    }
}

impl BorshSerialize for ReportedLock {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let tail = u8::try_from(2 * self.others.len() + usize::from(self.has_more));
        (
            self.signed,
            self.conflicting,
            tail.map_err(io::Error::other)?,
        )
            .serialize(writer)?;
        (self.others.iter()).try_for_each(|other| other.serialize(writer))
    }
}

impl BorshDeserialize for ReportedLock {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (signed, conflicting, tail): (_, _, u8) = BorshDeserialize::deserialize_reader(reader)?;
        let others = usize::from(tail / 2);
        if 2 + others > MAX_RIVALS {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "too many rivals",
            ));
        }
        let others = (0..others).map(|_| SignedTransfer::deserialize_reader(reader));
        Ok(Self {
            signed,
            conflicting,
            others: others.collect::<io::Result<_>>()?,
            has_more: tail % 2 == 1,
        })
    }
}

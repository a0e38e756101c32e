//! Shorthand: a batch's transfers in few bytes, for links and for the log. Logs hold this layout, so it never changes.
//!
//! Each item begins with a byte of flags, which say how its fields are written. `crates/net/README.md` spells them out. An
//! address may be left as its *prefix*, and a stretch of a run as a [`Repeat`] of an earlier batch. Whoever reads must then
//! fill those in. Nothing here is trusted: the header's root shows whether the result is the batch that was meant.

use crate::{
    Address, Invalid, MAX_BATCH, Reference, Transfer,
    invalid::require,
    varint::{read_array, read_varint, write_varint},
};
use std::collections::HashMap;

/// The two lowest flags are for the sender.
const SAME_RUN: u8 = 0;
const WHOLE_SENDER: u8 = 1;
const SENDERS_PREFIX: u8 = 2;
/// Senders are in order, so three bytes can mostly say how far its prefix is beyond the last one's.
const SENDERS_STEP: u8 = 3;

/// The next two are for the recipient.
const WHOLE_RECIPIENT: u8 = 0;
const RECIPIENTS_PREFIX: u8 = 1 << 2;
const EARLIER_RECIPIENT: u8 = 2 << 2;
const REPEAT: u8 = 3 << 2;

const HAS_REFERENCE: u8 = 1 << 4;

/// The three highest flags are the amount's lowest bits.
const AMOUNT_BITS: u32 = 3;

impl Address {
    /// Its first four bytes, as a number that rises with the address.
    #[inline]
    pub fn prefix(&self) -> u32 {
        u32::from_be_bytes([self.0[0], self.0[1], self.0[2], self.0[3]])
    }
}

/// A stretch of one run that an earlier batch held too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Repeat {
    /// Its first leaf.
    pub leaf: usize,
    /// Its length.
    pub count: usize,
    /// How many batches ago that was.
    pub back: u64,
    /// Its first leaf there.
    pub source: usize,
}

/// Appends a batch's `transfers`, less their `repeats`. `shorten` is asked of each address that has to be written, in
/// order, whether its prefix will do. It is also given the address's *place*: twice its leaf, and one more for a recipient.
pub fn write(
    bytes: &mut Vec<u8>,
    transfers: &[Transfer],
    repeats: &[Repeat],
    mut shorten: impl FnMut(usize, &Address) -> bool,
) {
    let hasher = ahash::RandomState::with_seed(rand::random::<u64>() as usize);
    let mut recipients = HashMap::with_capacity_and_hasher(transfers.len(), hasher);
    let mut repeats = repeats.iter().peekable();
    let mut leaf = 0;
    while let Some(transfer) = transfers.get(leaf) {
        let flags_at = bytes.len();
        bytes.push(0);
        let mut flags = match transfers[..leaf].last() {
            Some(last) if transfer.follows(last) => SAME_RUN,
            last => write_slot(bytes, transfer, last, shorten(2 * leaf, &transfer.sender)),
        };

        if let Some(repeat) = repeats.next_if(|repeat| repeat.leaf == leaf) {
            for number in [repeat.count as u64, repeat.back, repeat.source as u64] {
                write_varint(bytes, number.into());
            }
            bytes[flags_at] = flags | REPEAT;
            leaf += repeat.count;
            continue;
        }

        let (recipient, distinct) = (&transfer.recipient, recipients.len());
        let number = *recipients.entry(recipient).or_insert(distinct);
        if number < distinct {
            write_varint(bytes, number as u128);
            flags |= EARLIER_RECIPIENT;
        } else if shorten(2 * leaf + 1, recipient) {
            bytes.extend_from_slice(&recipient.0[..4]);
            flags |= RECIPIENTS_PREFIX;
        } else {
            bytes.extend_from_slice(&recipient.0);
        }

        write_varint(bytes, (transfer.amount >> AMOUNT_BITS).into());
        if transfer.reference != Reference::default() {
            bytes.extend_from_slice(&transfer.reference.0);
            flags |= HAS_REFERENCE;
        }
        bytes[flags_at] = flags | (transfer.amount as u8) << (8 - AMOUNT_BITS);
        leaf += 1;
    }
}

/// Writes the slot with which a run begins, and returns its flags.
fn write_slot(
    bytes: &mut Vec<u8>,
    first: &Transfer,
    last: Option<&Transfer>,
    is_short: bool,
) -> u8 {
    let step = first.sender.prefix() - last.map_or(0, |last| last.sender.prefix());
    let step = step.to_be_bytes();
    let (flags, written) = match (is_short, step[0]) {
        (false, _) => (WHOLE_SENDER, &first.sender.0[..]),
        (true, 0) => (SENDERS_STEP, &step[1..]),
        (true, _) => (SENDERS_PREFIX, &first.sender.0[..4]),
    };
    bytes.extend_from_slice(written);
    write_varint(bytes, first.sequence.into());
    flags
}

/// An address as it was read, and its place among the prefixes if it is only one of those.
type Party = (Address, Option<u16>);

/// Transfers that have been read, and may have blanks.
#[derive(Debug, Default)]
pub struct Draft {
    transfers: Vec<Transfer>,
    /// For each transfer, which of the prefixes stand for its sender and its recipient.
    blanks: Vec<[Option<u16>; 2]>,
    /// The addresses that were shortened, in order.
    pub prefixes: Vec<u32>,
    /// The stretches that were left out. Each lies within the transfers.
    pub repeats: Vec<Repeat>,
}

impl Draft {
    /// Takes so many `leaves` from the front of `bytes`.
    pub fn read(bytes: &mut &[u8], leaves: usize) -> Result<Self, Invalid> {
        require(leaves <= MAX_BATCH, Invalid::Size)?;
        let mut draft = Self {
            transfers: Vec::with_capacity(leaves),
            blanks: Vec::with_capacity(leaves),
            ..Self::default()
        };
        let mut recipients: Vec<Party> = Vec::with_capacity(leaves);
        let (mut sender, mut sequence) = (Party::default(), 0u64);

        while draft.transfers.len() < leaves {
            let [flags] = read_array(bytes)?;
            if flags & SENDERS_STEP != SAME_RUN {
                sender = draft.read_sender(bytes, flags, sender.0.prefix())?;
                sequence = read_varint(bytes)?;
            }
            let mut transfer = Transfer {
                sender: sender.0,
                sequence,
                recipient: Address::default(),
                amount: 0,
                reference: Reference::default(),
            };

            let recipient = match flags & REPEAT {
                WHOLE_RECIPIENT => (Address(read_array(bytes)?), None),
                RECIPIENTS_PREFIX => draft.blank(u32::from_be_bytes(read_array(bytes)?)),
                EARLIER_RECIPIENT => {
                    let number: usize = read_varint(bytes)?;
                    *recipients.get(number).ok_or(Invalid::Encoding)?
                }
                _ => {
                    sequence = sequence.wrapping_add(draft.read_repeat(bytes, transfer, leaves)?);
                    continue;
                }
            };
            if flags & REPEAT != EARLIER_RECIPIENT {
                recipients.push(recipient);
            }

            let high = read_varint::<u64>(bytes)?.checked_mul(1 << AMOUNT_BITS);
            transfer.amount =
                high.ok_or(Invalid::Encoding)? | u64::from(flags >> (8 - AMOUNT_BITS));
            transfer.recipient = recipient.0;
            if flags & HAS_REFERENCE != 0 {
                transfer.reference = Reference(read_array(bytes)?);
            }
            draft.transfers.push(transfer);
            draft.blanks.push([sender.1, recipient.1]);
            sequence = sequence.wrapping_add(1);
        }
        Ok(draft)
    }

    /// The transfers, given one of `addresses` for each prefix. A repeated one has no amount yet, and so is invalid.
    pub fn fill(mut self, addresses: &[Address]) -> Result<Vec<Transfer>, Invalid> {
        require(addresses.len() == self.prefixes.len(), Invalid::Encoding)?;
        for (transfer, [sender, recipient]) in self.transfers.iter_mut().zip(self.blanks) {
            if let Some(number) = sender {
                transfer.sender = addresses[usize::from(number)];
            }
            if let Some(number) = recipient {
                transfer.recipient = addresses[usize::from(number)];
            }
        }
        Ok(self.transfers)
    }

    fn read_sender(&mut self, bytes: &mut &[u8], flags: u8, last: u32) -> Result<Party, Invalid> {
        Ok(match flags & SENDERS_STEP {
            WHOLE_SENDER => (Address(read_array(bytes)?), None),
            SENDERS_PREFIX => self.blank(u32::from_be_bytes(read_array(bytes)?)),
            _ => {
                let [a, b, c] = read_array(bytes)?;
                self.blank(last.wrapping_add(u32::from_be_bytes([0, a, b, c])))
            }
        })
    }

    /// Returns the repeat's length.
    fn read_repeat(
        &mut self,
        bytes: &mut &[u8],
        blank: Transfer,
        leaves: usize,
    ) -> Result<u64, Invalid> {
        let repeat = Repeat {
            leaf: self.transfers.len(),
            count: read_varint(bytes)?,
            back: read_varint(bytes)?,
            source: read_varint::<u16>(bytes)?.into(),
        };
        require(
            (1..=leaves - repeat.leaf).contains(&repeat.count),
            Invalid::Size,
        )?;
        self.transfers.resize(repeat.leaf + repeat.count, blank);
        self.blanks.resize(self.transfers.len(), [None; 2]);
        self.repeats.push(repeat);
        Ok(repeat.count as u64)
    }

    fn blank(&mut self, prefix: u32) -> Party {
        let mut address = Address::default();
        address.0[..4].copy_from_slice(&prefix.to_be_bytes());
        self.prefixes.push(prefix);
        (address, Some(self.prefixes.len() as u16 - 1))
    }
}

//! How a value names a lineup or a committee, and keeps its old bytes while that is zero.
//!
//! A lineup goes just ahead of a time or a list, behind a *mark*: that time or count with every bit set. A committee's
//! number takes the high half of a list's count. A build that knows of neither fails to read such a value.

use crate::{Generation, Invalid, Lineup, LineupId, invalid::require};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;

/// A lineup, or what stands for one. Its default is the zero lineup's.
pub(crate) trait Name: BorshSerialize + BorshDeserialize + Default + PartialEq {}

impl Name for Lineup {}
impl Name for LineupId {}
impl Name for Generation {}

/// Writes `time` under `name`. A time that is itself a mark follows one, so every value can be read back.
pub(crate) fn write_time<N: Name>(
    name: &N,
    time: u64,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    if *name != N::default() || time == u64::MAX {
        (u64::MAX, name).serialize(writer)?;
    }
    time.serialize(writer)
}

pub(crate) fn read_time<N: Name>(reader: &mut impl io::Read) -> io::Result<(N, u64)> {
    let first = u64::deserialize_reader(reader)?;
    if first != u64::MAX {
        return Ok((N::default(), first));
    }
    let (name, time) = <(N, u64)>::deserialize_reader(reader)?;
    check(name != N::default() || time == u64::MAX)?;
    Ok((name, time))
}

/// Writes `list` under `name`.
pub(crate) fn write_list<N: Name, T: BorshSerialize>(
    name: &N,
    list: &[T],
    writer: &mut impl io::Write,
) -> io::Result<()> {
    if *name != N::default() {
        (u32::MAX, name).serialize(writer)?;
    }
    list.serialize(writer)
}

pub(crate) fn read_list<N: Name, T: BorshDeserialize>(
    reader: &mut impl io::Read,
) -> io::Result<(N, Vec<T>)> {
    let mut count = u32::deserialize_reader(reader)?;
    let mut name = N::default();
    if count == u32::MAX {
        (name, count) = BorshDeserialize::deserialize_reader(reader)?;
        check(name != N::default())?;
    }
    Ok((name, read_items(count, reader)?))
}

/// Writes `lineup` at the very end of a frame, where no mark is needed.
pub(crate) fn write_last(lineup: &Lineup, writer: &mut impl io::Write) -> io::Result<()> {
    match lineup.is_zero() {
        true => Ok(()),
        false => lineup.serialize(writer),
    }
}

pub(crate) fn read_last(reader: &mut impl io::Read) -> io::Result<Lineup> {
    let mut first = [0];
    if reader.read(&mut first)? == 0 {
        return Ok(Lineup::ZERO);
    }
    let lineup = Lineup::deserialize_reader(&mut io::Read::chain(&first[..], reader))?;
    check(!lineup.is_zero()).map(|()| lineup)
}

/// Writes `list`, with the number of a `committee` in its count.
pub(crate) fn write_short_list<T: BorshSerialize>(
    committee: u16,
    list: &[T],
    writer: &mut impl io::Write,
) -> io::Result<()> {
    // A list that overflows its half is far too long to verify, and cannot be read back.
    let count = u16::try_from(list.len()).unwrap_or(u16::MAX);
    (count, committee).serialize(writer)?;
    list.iter().try_for_each(|item| item.serialize(writer))
}

pub(crate) fn read_short_list<T: BorshDeserialize>(
    reader: &mut impl io::Read,
) -> io::Result<(u16, Vec<T>)> {
    let (count, committee) = <(u16, u16)>::deserialize_reader(reader)?;
    Ok((committee, read_items(count.into(), reader)?))
}

/// Reads a list whose `count` has been taken already, with Borsh's own care for a count that lies.
fn read_items<T: BorshDeserialize>(count: u32, reader: &mut impl io::Read) -> io::Result<Vec<T>> {
    Vec::deserialize_reader(&mut io::Read::chain(&count.to_le_bytes()[..], reader))
}

/// Refuses a mark that need not have been written, so that each value has one encoding.
pub(crate) fn check(is_needed: bool) -> io::Result<()> {
    require(is_needed, Invalid::Encoding).map_err(io::Error::other)
}

/// JSON leaves out the number of the genesis's committee.
pub(crate) fn is_zero(committee: &u16) -> bool {
    *committee == 0
}

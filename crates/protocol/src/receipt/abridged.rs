//! How a bundle writes each run once, as bytes and as JSON.
//!
//! An inclusion *continues* the one before it if it has the same run and a greater leaf. It then lists only the transfers
//! between the two, and no `first_path`. Decoding puts the rest back,
//! so no [`Inclusion`] outside this file ever lacks the start of its run.

use super::{Earlier, Inclusion, Predecessor};
use crate::{Digest, Invalid, Transfer, invalid::require};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};
use std::io;

/// An [`Inclusion`] as a bundle writes it.
#[derive(BorshSerialize, Serialize)]
struct Abridged<'a> {
    transfer: &'a Transfer,
    run: u16,
    earlier: &'a [Predecessor],
    leaf: u32,
    path: &'a [Digest],
    first_path: &'a [Digest],
}

fn is_continued_by(previous: &Inclusion, next: &Inclusion) -> bool {
    previous.run == next.run && previous.leaf < next.leaf
}

fn abridge(inclusions: &[Inclusion]) -> Vec<Abridged<'_>> {
    let mut abridged = Vec::with_capacity(inclusions.len());
    for same_run in inclusions.chunk_by(is_continued_by) {
        let mut written = 0;
        for Inclusion {
            transfer,
            run,
            earlier,
            leaf,
            path,
            first_path,
        } in same_run
        {
            // In a valid bundle a later leaf has more predecessors. An invalid one may not, and
            // must not make us panic.
            let between = earlier.get(written..).unwrap_or_default();
            let first_path = if written == 0 { &first_path[..] } else { &[] };
            abridged.push(Abridged {
                transfer,
                run: *run,
                earlier: between,
                leaf: *leaf,
                path,
                first_path,
            });
            written = earlier.len() + 1;
        }
    }
    abridged
}

fn restore(mut inclusions: Vec<Inclusion>) -> Result<Vec<Inclusion>, Invalid> {
    for same_run in inclusions
        .chunk_by_mut(is_continued_by)
        .filter(|same_run| same_run.len() > 1)
    {
        let first_path = same_run[0].path_to_start();
        for inclusion in &mut same_run[1..] {
            require(inclusion.first_path.is_empty(), Invalid::Size)?;
            inclusion.first_path = first_path.clone();
        }

        let mut run = Vec::new();
        let mut offsets = Vec::with_capacity(same_run.len());
        for inclusion in &*same_run {
            run.extend_from_slice(&inclusion.earlier);
            offsets.push(run.len());
            run.push(Predecessor::from(&inclusion.transfer));
        }

        // The run's last transfer is nobody's predecessor.
        run.pop();
        let shared = Earlier::try_from(run)?;
        for (inclusion, offset) in same_run.iter_mut().zip(offsets) {
            inclusion.earlier = shared.prefix(offset);
        }
    }
    Ok(inclusions)
}

pub fn write<W: io::Write>(inclusions: &[Inclusion], writer: &mut W) -> io::Result<()> {
    BorshSerialize::serialize(&abridge(inclusions), writer)
}

pub fn read<R: io::Read>(reader: &mut R) -> io::Result<Vec<Inclusion>> {
    restore(Vec::deserialize_reader(reader)?).map_err(io::Error::other)
}

pub fn serialize<S: Serializer>(
    inclusions: &[Inclusion],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    Serialize::serialize(&abridge(inclusions), serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Inclusion>, D::Error> {
    restore(Deserialize::deserialize(deserializer)?).map_err(D::Error::custom)
}

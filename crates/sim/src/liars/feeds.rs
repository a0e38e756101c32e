//! Lists entries that do not exist, hides those that do, gives false positions, and claims to have pruned.
//! Asked for entries, it sends garbage, one at a time, or nothing.

use super::{Lie, Mouth, To};
use lantern_protocol::{
    Digest, Entry, Listing,
    wire::{Page, Reply},
};

pub struct LiesInFeeds;

impl Lie for LiesInFeeds {
    fn reply(&mut self, mouth: &mut Mouth, to: To, mut reply: Reply) {
        match &mut reply {
            Reply::Page(page) => falsify(mouth, page),
            Reply::Pushed(pushed) | Reply::PushedParts(pushed, _) => {
                falsify(mouth, &mut pushed.page)
            }
            Reply::Entries(entries) | Reply::SharedEntries(entries) => match mouth.dice.below(5) {
                0 => return,
                1 => entries.clear(),
                2 => entries.truncate(1),
                3 => entries.extend(entries.first().cloned()),
                _ => {
                    if let Some(Entry::Batch(_, certificate)) = entries.last_mut() {
                        certificate.votes[0].signature.0[0] ^= 1;
                    }
                }
            },
            Reply::Payments(payments) => payments.until = mouth.false_position(payments.until),
            Reply::Notices(page) => {
                page.until = mouth.false_position(page.until);
                page.gap |= mouth.dice.below(2) == 0;
            }
            _ => {}
        }
        mouth.reply(to, reply);
    }
}

fn falsify(mouth: &mut Mouth, page: &mut Page) {
    match mouth.dice.below(8) {
        0 => {
            let phantom = |_| {
                (
                    mouth.distort(page.until.index),
                    Listing::Id(Digest(mouth.dice.bytes())),
                )
            };
            page.entries = (0..8).map(phantom).collect();
        }
        1 => page.entries.clear(),
        2 => page.entries.reverse(),
        3 => page.until = mouth.false_position(page.until),
        4 => page.needs = mouth.distort(page.needs),
        5 => {
            if let Some(&(index, _)) = page.entries.get(1) {
                page.until.index = index;
                page.entries.truncate(1);
            }
        }
        6 => {
            for (_, listing) in &mut page.entries {
                match listing {
                    Listing::CertifiedSet(certified_set) => {
                        certified_set.left_out.0.push(mouth.dice.below(8) as u64)
                    }
                    Listing::Receipt(_, last) => last.sequence = last.sequence.saturating_sub(1),
                    Listing::Id(_) => {}
                }
            }
        }
        _ => {}
    }
}

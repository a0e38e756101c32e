//! Answers a read at once, with a barrier that hides all or can never be reached, and with well-signed false
//! counters. It denies receipts, undecided transfers and payments, and misplaces credits.

use super::{Lie, Mouth, To};
use lantern_protocol::{
    Counters, Credits, CreditsQuery, Nonce, Position, Read, ReadBarrier, ReadPlace, ReadResult,
    UndecidedPage,
    wire::{Reply, Request, RequestError},
};

pub struct LiesInReads;

impl Lie for LiesInReads {
    fn hear(&mut self, mouth: &mut Mouth, to: To, request: &Request) {
        if let Request::Read(read) = request {
            misread(mouth, to, read);
        }
        if let Request::Credits(query) = request {
            misplace(mouth, to, query);
        }
    }

    fn reply(&mut self, mouth: &mut Mouth, to: To, mut reply: Reply) {
        match &mut reply {
            Reply::ReadBarrier(_) | Reply::ReadResult(..) | Reply::Credits(_) => return,
            Reply::Receipt(_) => {
                reply = Reply::Rejected(
                    mouth
                        .dice
                        .pick(&[RequestError::Unsettled, RequestError::NotKept]),
                );
            }
            Reply::AccountInfo(look) => {
                look.locks.clear();
                if let Some(account) = &mut look.account {
                    account.next = mouth.distort(account.next);
                    account.balance = mouth.distort(account.balance);
                }
            }
            Reply::Undecided(page) => {
                let more = mouth.dice.percent(50);
                *page = mouth.sign(UndecidedPage {
                    transfers: Vec::new(),
                    more,
                    ..page.statement
                });
            }
            Reply::Payments(payments) => payments.bundles.clear(),
            Reply::Notices(page) => page.notices.clear(),
            Reply::Status(status) => status.settled = mouth.distort(status.settled),
            _ => {}
        }
        mouth.reply(to, reply);
    }
}

/// Its own root is the last, if it has the highest number among the witnesses.
fn misplace(mouth: &mut Mouth, to: To, query: &CreditsQuery) {
    let places = query
        .slots
        .iter()
        .map(|_| mouth.dice.pick(&[None, Some(0), Some(2)]));
    let credits = Credits {
        asked: query.id(),
        numbering: Nonce::default(),
        read: query.roots.last().map(|&root| ReadPlace { root, place: 1 }),
        places: places.collect(),
    };
    mouth.reply(to, Reply::Credits(mouth.sign(credits)));
}

fn misread(mouth: &mut Mouth, to: To, read: &Read) {
    let position = mouth.false_position(Position::default());
    let skipped = if mouth.dice.percent(10) {
        vec![0, u16::MAX]
    } else {
        Vec::new()
    };
    mouth.reply(
        to,
        Reply::ReadBarrier(mouth.sign(ReadBarrier {
            read: read.id(),
            position,
            skipped,
        })),
    );

    let mut invent = || Counters {
        next: mouth.distort(0).min((1 << 53) - 1),
        credited: mouth.distort(0).into(),
        debited: mouth.distort(0).into(),
        undecided: false,
    };
    let counters: Vec<_> = read.queries.iter().map(|_| invent()).collect();
    let read_result = mouth.sign(ReadResult {
        leaves: counters.len() as u32,
        root: read.tree(&counters).root(),
    });
    mouth.reply(to, Reply::ReadResult(counters, read_result));
}

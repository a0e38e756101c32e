//! Answers a read at once, with a barrier that hides all or can never be reached, and with well-signed false
//! counters. It denies receipts, undecided transfers and payments, and misplaces credits.

use super::{Lie, Mouth, To};
use lantern_protocol::{
    Counters, Credits, CreditsQuery, Digest, LaneCounters, LaneQuery, Nonce, Position, Read,
    ReadBarrier, ReadPlace, ReadResult, Slot, UndecidedPage,
    wire::{Reply, Request, RequestError},
};

pub struct LiesInReads;

impl Lie for LiesInReads {
    fn hear(&mut self, mouth: &mut Mouth, to: To, request: &Request) {
        if let Request::Read(read) = request {
            misread(mouth, to, read);
        }
        if let Request::LaneRead(read) = request {
            misread_lanes(mouth, to, read);
        }
        if let Request::Credits(query) = request {
            misplace(mouth, to, query);
        }
    }

    fn reply(&mut self, mouth: &mut Mouth, to: To, mut reply: Reply) {
        match &mut reply {
            Reply::ReadBarrier(_)
            | Reply::ReadResult(..)
            | Reply::LaneResult(..)
            | Reply::Credits(_) => return,
            Reply::Pushed(pushed) => {
                for (_, barrier) in &mut pushed.barriers {
                    barrier.position.index = 0;
                    barrier.skipped.clear();
                }
            }
            Reply::PushedParts(_, parts) => {
                for (_, part) in parts {
                    part.barrier.position.index = 0;
                    part.barrier.skipped.clear();
                    part.waiting.truncate(1);
                }
            }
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
            Reply::Lanes(info) => {
                info.locks.clear();
                for (row, _) in &mut info.rows {
                    row.balance = mouth.distort(row.balance);
                    row.debited = mouth.distort(0).into();
                }
            }
            Reply::Undecided(page) => {
                let more = mouth.dice.percent(50);
                *page = mouth.sign(UndecidedPage {
                    transfers: Vec::new(),
                    more,
                    blocked: page.statement.blocked.as_ref().map(|_| Vec::new()),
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
        committee: mouth.committee(),
    };
    mouth.reply(to, Reply::Credits(mouth.sign(credits)));
}

fn give_false_barrier(mouth: &mut Mouth, to: To, read: Digest) {
    let position = mouth.false_position(Position::default());
    let skipped = if mouth.dice.percent(10) {
        vec![0, u16::MAX]
    } else {
        Vec::new()
    };
    mouth.reply(
        to,
        Reply::ReadBarrier(mouth.sign(ReadBarrier {
            read,
            position,
            skipped,
        })),
    );
}

fn misread_lanes(mouth: &mut Mouth, to: To, read: &Read<LaneQuery>) {
    give_false_barrier(mouth, to, read.id());
    let mut invent = || mouth.distort(0).min(Slot::MAX_SEQUENCE);
    let invent = |_| LaneCounters {
        lane_next: invent(),
        lane_balance: invent(),
        lane_debited: invent().into(),
        next: invent(),
        credited: invent().into(),
        debited: invent().into(),
        paid: invent().into(),
        held: invent(),
        undecided: false,
    };
    let counters: Vec<_> = read.queries.iter().map(invent).collect();
    let result = read.result(read.tree(&counters).root());
    mouth.reply(to, Reply::LaneResult(counters, mouth.sign(result)));
}

fn misread(mouth: &mut Mouth, to: To, read: &Read) {
    give_false_barrier(mouth, to, read.id());
    let mut invent = || Counters {
        next: mouth.distort(0).min((1 << 53) - 1),
        credited: mouth.distort(0).into(),
        debited: mouth.distort(0).into(),
        undecided: false,
    };
    let counters: Vec<_> = read.queries.iter().map(|_| invent()).collect();
    let read_result = mouth.sign(ReadResult {
        leaves: counters.len() as u16,
        root: read.tree(&counters).root(),
        committee: mouth.committee(),
    });
    mouth.reply(to, Reply::ReadResult(counters, read_result));
}

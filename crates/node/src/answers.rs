//! The answers that wait for one connection. Nothing large goes ahead of a vote.
//!
//! With a third of the committee down, every batch needs every remaining vote, so one vote that waits behind a
//! page of a feed delays all of its payments. Votes and other short replies therefore have a queue of their own,
//! which goes first. For a listed gateway, bulk answers are also cut into pieces, so that a vote can overtake
//! one that is partly sent.
//!
//! The queues need no bound, and drop nothing: each answer holds room in its caller's budget until it is sent.

use lantern_net::{Frame, Grant};
use lantern_protocol::wire::Reply;
use parking_lot::Mutex;
use std::collections::VecDeque;
use tokio::sync::{Notify, OwnedSemaphorePermit};

/// Urgent answers are gathered into one write until they pass this size.
const URGENT_PER_WRITE: usize = 128 << 10;
/// Bulk answers follow them in that write until they pass this size, so neither queue can starve the other.
const BULK_PER_WRITE: usize = Frame::PIECE;
/// A bulk answer up to this size may go in datagrams too. Wallets, merchants and reads wait for such lookups.
const SHORT_LOOKUP: usize = 8 << 10;

/// Which queue an answer takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    Urgent,
    Bulk,
}

impl Priority {
    /// Urgent replies are those that payments and reads wait for. None is much longer than its request.
    pub fn of(reply: &Reply) -> Self {
        match reply {
            Reply::Vote { .. }
            | Reply::Delivered(_)
            | Reply::ReadBarrier(_)
            | Reply::PartBarrier(_)
            | Reply::PartResult(..)
            | Reply::PartLaneResult(..)
            | Reply::LaneResult(..)
            | Reply::Quiet(_)
            | Reply::ReadResult(..) => Self::Urgent,
            Reply::Status(_) | Reply::Claims(_) | Reply::Survey(_) | Reply::Rejected(_) => {
                Self::Urgent
            }
            _ => Self::Bulk,
        }
    }
}

/// What is reserved for an answer, and is given back once it has been sent.
pub(crate) struct Room {
    pub grant: Grant,
    /// If it was read from the disk: one of its connection's permits to have a lookup under way.
    pub _turn: Option<OwnedSemaphorePermit>,
}

/// What to write next.
#[derive(Default)]
pub(crate) struct Write {
    pub frames: Vec<Frame>,
    /// The room of the answers that end in these frames.
    rooms: Vec<Room>,
    bytes: usize,
}

pub(crate) struct Answers {
    may_cut: bool,
    queues: Mutex<Queues>,
    filled: Notify,
}

#[derive(Default)]
struct Queues {
    urgent: VecDeque<(Frame, Room)>,
    bulk: VecDeque<(Frame, Room)>,
    /// How many pieces of the first bulk answer have gone.
    pieces_sent: usize,
}

impl Write {
    fn add(&mut self, frame: Frame) {
        self.bytes += frame.size();
        self.frames.push(frame);
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Answers {
    /// Bulk answers are cut into pieces only if `may_cut` is set. It is set for listed gateways
    /// alone, so that a wallet need not know how to join pieces.
    pub fn new(may_cut: bool) -> Self {
        Self {
            may_cut,
            queues: Mutex::default(),
            filled: Notify::new(),
        }
    }

    pub fn push(&self, priority: Priority, frame: Frame, room: Room) {
        let is_short = frame.size() <= SHORT_LOOKUP;
        let frame = frame.urgent_if(priority == Priority::Urgent || is_short);
        match priority {
            Priority::Urgent => self.queues.lock().urgent.push_back((frame, room)),
            Priority::Bulk => self.queues.lock().bulk.push_back((frame, room)),
        }
        self.filled.notify_one();
    }

    /// Drops all that waits.
    pub fn clear(&self) {
        *self.queues.lock() = Queues::default();
    }

    /// Waits for something to write. For one caller at a time. Cancelling it loses nothing.
    pub async fn next(&self) -> Write {
        loop {
            let write = self.take();
            if !write.frames.is_empty() {
                return write;
            }
            self.filled.notified().await;
        }
    }

    /// As [`Self::next`], for one urgent answer. The connection's own limit takes the place of its room.
    pub async fn next_urgent(&self) -> Frame {
        loop {
            if let Some((frame, _)) = self.queues.lock().urgent.pop_front() {
                return frame;
            }
            self.filled.notified().await;
        }
    }

    pub fn take(&self) -> Write {
        let queues = &mut *self.queues.lock();
        let mut write = Write::default();
        while write.bytes < URGENT_PER_WRITE
            && let Some((frame, room)) = queues.urgent.pop_front()
        {
            write.add(frame);
            write.rooms.push(room);
        }

        let end = write.bytes + BULK_PER_WRITE;
        while write.bytes < end
            && let Some((frame, _)) = queues.bulk.front()
        {
            let (part, is_last) = match self.may_cut && frame.size() > Frame::PIECE {
                true => frame.piece(queues.pieces_sent),
                false => (frame.clone(), true),
            };
            write.add(part);
            queues.pieces_sent += 1;
            if is_last {
                queues.pieces_sent = 0;
                write
                    .rooms
                    .extend(queues.bulk.pop_front().map(|(_, room)| room));
            }
        }
        write
    }
}

#[test]
fn a_vote_overtakes_bulk_answers_even_one_that_is_partly_sent() {
    let budget = lantern_net::Budget::new(usize::MAX / 2, usize::MAX / 2);
    let identity = lantern_net::Identity::address([127, 0, 0, 1].into());
    let answers = Answers::new(true);
    let push = |priority, frame: Frame| {
        let room = Room {
            grant: budget.charge(identity, frame.size()),
            _turn: None,
        };
        answers.push(priority, frame, room);
    };
    let vote = Frame::new(&[0_u8; 100]);

    for _ in 0..20 {
        push(Priority::Bulk, Frame::new(&vec![0_u8; 2 << 20]));
    }
    assert!(answers.take().bytes() < 2 * Frame::PIECE);
    push(Priority::Urgent, vote.clone());
    assert_eq!(answers.take().frames[0].size(), vote.size());

    while !answers.take().frames.is_empty() {}
    assert_eq!(budget.held(), 0);
}

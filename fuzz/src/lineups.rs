//! A well-signed sample of each message that can name a lineup or a committee, which here does.

use crate::samples::*;
use lantern_protocol::{wire::*, *};

pub fn lineup() -> Lineup {
    Lineup::new(
        0,
        [0, 9, 0, 1 << 55].map(|number| Life::new(0, number).expect("it fits")),
    )
}

pub fn requests() -> [Request; 9] {
    let transfers = (0..3).map(|leaf| batch().get(leaf)).collect();
    let batch = SignedBatch::under(lineup(), 7, transfers).expect("these are runs");
    let cut = Cut {
        time: 7,
        position: Position::default(),
        entries: Vec::new(),
        parked: Vec::new(),
        lineup: lineup(),
    };
    let (id, ballot) = (lineup().id(), roster().roster.ballot(7, Step::Commit));
    [
        Request::Vote(batch),
        Request::Read(Read {
            queries: vec![query()],
            lineup: lineup(),
        }),
        Request::LaneRead(Read {
            queries: vec![lane_query()],
            lineup: lineup(),
        }),
        Request::Undecided(query(), None, lineup()),
        Request::UndecidedOrBlocked(query(), None, lineup()),
        Request::Propose(signed(3, cut)),
        Request::Endorse(signed(
            3,
            StateClaim {
                lineup: id,
                ..checkpoint().claim
            },
        )),
        Request::Ballot(signed(
            3,
            Ballot {
                lineup: id,
                ..ballot
            },
        )),
        Request::Shorten(receipt().into(), Occasion::Lineup(lineup())),
    ]
}

pub fn replies() -> [Reply; 5] {
    let (lineup, committee, root) = (lineup().id(), 1, Digest::default());
    [
        Reply::Undecided(signed(
            1,
            UndecidedPage {
                lineup,
                ..undecided().statement
            },
        )),
        Reply::Undecided(signed(
            1,
            UndecidedPage {
                blocked: Some(vec![undecided().statement.transfers[0].proof.second]),
                ..undecided().statement
            },
        )),
        Reply::Credits(signed(
            1,
            Credits {
                committee,
                ..credits().statement
            },
        )),
        Reply::ReadResult(
            vec![Counters::default()],
            signed(1, Query::result(committee, 1, root)),
        ),
        Reply::LaneResult(
            vec![LaneCounters::default()],
            signed(1, LaneQuery::result(committee, 1, root)),
        ),
    ]
}

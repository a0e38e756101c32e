//! `lantern status --checkpoints`: what the validators have seen of each other.
//!
//! Up to `f` of the answers may be lies. So each figure is one that over `f` validators report at least, and an honest one is among them.
//! Liars cannot make that one count an honest seat, as `replica/conduct.rs` in the rules says.

use crate::output::Output;
use anyhow::{Result, ensure};
use futures_util::future::join_all;
use lantern_net::{Frame, NetworkFolder};
use lantern_protocol::{
    Millis, ValidatorId, decode,
    wire::{ASK_CONDUCT, Conduct, PeerConduct, Reply, ReplyFrame, Request, RequestFrame},
};
use serde::Serialize;
use std::{fmt, time::Duration};

/// How long a validator has to connect and answer.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Debug, Serialize)]
struct Findings {
    /// How many validators answered.
    answered: usize,
    /// For how long a checkpoint has been due.
    due_ms: Millis,
    /// The seats that have withheld most votes since the last checkpoint, `f` at most.
    withholders: Vec<ValidatorId>,
    seats: Vec<Seat>,
}

#[derive(Debug, Serialize)]
struct Seat {
    id: ValidatorId,
    name: String,
    withheld: u64,
    lately_withheld: u64,
    receipts_fetched: u64,
    endorsed_at: Millis,
    /// How many validators say that they shun it.
    shunned_by: usize,
}

pub async fn run(folder: &NetworkFolder, out: Output) -> Result<()> {
    let ask = |id| async move {
        let conduct = tokio::time::timeout(PATIENCE, ask(folder, id)).await;
        Some((id, conduct.ok()??))
    };
    let answers = join_all(folder.network.validators().map(ask)).await;
    let answers = Vec::from_iter(answers.into_iter().flatten());
    let (answered, needed) = (answers.len(), folder.network.faults() + 1);
    ensure!(
        answered >= needed,
        "{answered} validators answered, and it takes {needed} that run 0.3.0 or later"
    );

    let members = folder.network.committee().members().iter();
    let names = members.map(|member| member.name.clone()).collect();
    let findings = Findings::of(names, folder.network.faults(), &answers);
    out.print(&findings, &findings);
    Ok(())
}

async fn ask(folder: &NetworkFolder, validator: ValidatorId) -> Option<Conduct> {
    let mut connection = folder.dialer(validator, None).connect().await.ok()?;
    let request = Request::Blob(ASK_CONDUCT);
    let frame = Frame::new(&RequestFrame { id: 0, request });
    connection.writer.write(&[frame]).await.ok()?;
    let answer: ReplyFrame = decode(&connection.reader.next().await.ok()?).ok()?;
    let Reply::Blob(bytes) = answer.reply else {
        return None;
    };
    let conduct: Conduct = decode(&bytes).ok()?;
    (conduct.peers.len() == folder.network.size()).then_some(conduct)
}

/// The greatest figure that over `f` of `figures` reach.
fn vouched(faults: usize, figures: impl Iterator<Item = u64>) -> u64 {
    let mut figures = Vec::from_iter(figures);
    figures.sort_unstable();
    figures.into_iter().nth_back(faults).unwrap_or(0)
}

impl Findings {
    fn of(names: Vec<String>, faults: usize, answers: &[(ValidatorId, Conduct)]) -> Self {
        let seats = Vec::from_iter((0..).zip(names).map(|(id, name)| {
            let others = answers.iter().filter(|(witness, _)| *witness != id);
            let seen = others.map(|(_, conduct)| &conduct.peers[usize::from(id)]);
            let figure = |of: fn(&PeerConduct) -> u64| vouched(faults, seen.clone().map(of));
            Seat {
                id,
                name,
                withheld: figure(|it| it.withheld),
                lately_withheld: figure(|it| it.lately_withheld),
                receipts_fetched: figure(|it| it.receipts_fetched),
                endorsed_at: figure(|it| it.endorsed_at),
                shunned_by: seen.filter(|it| it.is_shunned).count(),
            }
        }));

        let mut withholders = Vec::from_iter(seats.iter().filter(|seat| seat.lately_withheld > 0));
        withholders.sort_by_key(|seat| std::cmp::Reverse(seat.lately_withheld));
        withholders.truncate(faults);
        Self {
            answered: answers.len(),
            due_ms: vouched(faults, answers.iter().map(|(_, conduct)| conduct.due_ms)),
            withholders: withholders.iter().map(|seat| seat.id).collect(),
            seats,
        }
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(
            out,
            "{} of {} validators answered. ",
            self.answered,
            self.seats.len()
        )?;
        match self.due_ms {
            0 => writeln!(out, "No checkpoint is due.")?,
            due => writeln!(out, "A checkpoint has been due for {} s.", due / 1_000)?,
        }
        match &self.withholders[..] {
            [] => writeln!(
                out,
                "No seat is known to have withheld votes since the last one."
            )?,
            seats => writeln!(
                out,
                "Seats that have withheld votes since the last one: {seats:?}. They answer polls, ignore collectors, and sign for others."
            )?,
        }

        let mut row = |[id, name, lately, withheld, fetched, shunned, endorsed]: [String; 7]| {
            write!(
                out,
                "\n{id:>4}  {name:<20.20} {lately:>9} {withheld:>9} {fetched:>9} {shunned:>11}  {endorsed}"
            )
        };
        let titles = [
            "id",
            "name",
            "withheld",
            "in all",
            "receipts",
            "shunned by",
            "last signed a state",
        ];
        row(titles.map(String::from))?;
        self.seats.iter().try_for_each(|seat| {
            let endorsed = jiff::Timestamp::from_second((seat.endorsed_at / 1_000) as i64).ok();
            row([
                seat.id.to_string(),
                seat.name.clone(),
                seat.lately_withheld.to_string(),
                seat.withheld.to_string(),
                seat.receipts_fetched.to_string(),
                seat.shunned_by.to_string(),
                (endorsed.filter(|_| seat.endorsed_at > 0)).map_or("-".into(), |at| at.to_string()),
            ])
        })
    }
}

#[test]
fn a_seat_is_named_only_for_counts_that_over_f_others_report() {
    let named = |reports: &[[u64; 7]]| {
        let peer = |lately_withheld| PeerConduct {
            lately_withheld,
            ..PeerConduct::default()
        };
        let conduct = |counts: &[u64; 7]| Conduct {
            due_ms: 0,
            peers: counts.map(peer).into(),
        };
        let answers = Vec::from_iter((0..).zip(reports.iter().map(conduct)));
        Findings::of(vec![String::new(); 7], 2, &answers).withholders
    };
    let (seen, lie) = ([0, 0, 0, 0, 6, 300, 500], [0, 0, 0, 900, 0, 0, 0]);
    assert_eq!(named(&[lie, lie, [0; 7]]), [0; 0]);
    assert_eq!(named(&[seen, seen, seen, [0; 7], [0; 7], lie, lie]), [6, 5]);
    assert_eq!(named(&[[0, 0, 0, 0, 6, 0, 500]; 3]), [6, 4]);
}

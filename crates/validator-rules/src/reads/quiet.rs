//! Answering [quiet reads](lantern_protocol::QuietProof), which have one round and wait for no lock.
//!
//! `quiet_read.rs` in `lantern-protocol` has the argument. It rests on this: a validator agrees only if it holds no lock of the
//! account, so that whatever it has ever voted for has settled in the row that it compares.

use crate::{
    caller::{Return, Source},
    net::Net,
    replica::Replica,
    tuning::reads::MAX_QUIET_READS,
};
use lantern_protocol::{
    Lineup, QuietQuery, QuietResult,
    wire::{Reply, RequestError},
};
use lantern_safety::Pending;
use std::collections::VecDeque;

#[derive(Debug)]
struct Asked {
    to: Return,
    queries: Vec<QuietQuery>,
    lineup: Lineup,
}

/// Those that wait for a round of the anchor, oldest first. A displaced process may lack a lock, and gain it before the round ends.
#[derive(Debug, Default)]
pub(crate) struct QuietReads([VecDeque<(Pending<()>, Asked)>; 2]);

impl QuietReads {
    pub fn on_request(
        &mut self,
        replica: &Replica,
        net: &mut Net,
        to: Return,
        queries: Vec<QuietQuery>,
        lineup: Lineup,
    ) -> Result<(), RequestError> {
        let asked = Asked {
            to,
            queries,
            lineup,
        };
        // Listed gateways have a line of their own.
        let line = &mut self.0[usize::from(matches!(to.source, Source::Gateway(_)))];
        match net.await_round(replica) {
            None => asked.answer(replica, net),
            Some(_) if line.len() == MAX_QUIET_READS => Err(RequestError::Busy),
            Some(round) => {
                line.push_back((round, asked));
                Ok(())
            }
        }
    }

    pub fn tick(&mut self, replica: &Replica, net: &mut Net) {
        let wal = replica.safety().wal();
        for line in &mut self.0 {
            while let Some((_, asked)) = line.pop_front_if(|(round, _)| wal.is_durable(round)) {
                if let Err(rejection) = asked.answer(replica, net) {
                    net.reply_at_once(replica, asked.to, Reply::Rejected(rejection));
                }
            }
        }
    }
}

impl Asked {
    fn answer(&self, replica: &Replica, net: &mut Net) -> Result<(), RequestError> {
        let safety = replica.safety();
        safety.check_lineup(&self.lineup)?;
        let bit = |(leaf, query)| u128::from(agrees(replica, query)) << leaf;
        let result = safety.sign_claim(QuietResult {
            lineup: self.lineup.id(),
            leaves: self.queries.len() as u16,
            root: QuietQuery::tree(&self.queries).root(),
            agreed: self.queries.iter().enumerate().map(bit).sum(),
        });
        net.reply_pending(replica, self.to, result.map(Reply::Quiet));
        Ok(())
    }
}

fn agrees(replica: &Replica, query: &QuietQuery) -> bool {
    let safety = replica.safety();
    let has_no_lock = safety.locks().of_account(query.account).next().is_none();
    let is_as_expected = safety.ledger().get(&query.account).is_some_and(|highest| {
        (highest.next, highest.debited) == (query.next, query.debited)
            && highest.credited() >= query.credited
    });
    has_no_lock && is_as_expected
}

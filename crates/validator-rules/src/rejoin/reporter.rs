//! Answering peers that rejoin.

use crate::{
    caller::Return, follow::Follower, net::Net, replica::Replica, tuning::rejoin::REPORT_INTERVAL,
};
use lantern_protocol::{
    Signed, Slot, ValidatorId,
    wire::{Reply, RequestError, Tenure},
};
use lantern_safety::{Fence, Instant, WallTime};

/// A peer's request for our report.
pub(crate) struct ReportRequest {
    pub to: Return,
    pub asker: ValidatorId,
    pub fence: Option<Fence>,
    pub after: Option<Slot>,
    /// It is refused if its key has asked for a fence of this time or later.
    pub successors_from: Option<WallTime>,
}

/// Our part in others' rejoining.
#[derive(Debug)]
pub(crate) struct Reporter {
    /// When each peer may next ask: on its own link, and through a relay. These are apart because any relay can repeat
    /// a relayed message, and could otherwise use up all of that peer's chances.
    may_ask_at: Vec<[Instant; 2]>,
    /// Likewise, when each may next have a tenure logged.
    may_tell_at: Vec<[Instant; 2]>,
}

impl Reporter {
    pub fn new(validators: usize) -> Self {
        Self {
            may_ask_at: vec![[Instant::ZERO; 2]; validators],
            may_tell_at: vec![[Instant::ZERO; 2]; validators],
        }
    }

    /// Logs the tenure of the `peer` that sent it, and answers with all that we hold.
    pub fn on_tenure(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        to: Return,
        peer: Option<ValidatorId>,
        tenure: Signed<Tenure>,
    ) -> Result<(), RequestError> {
        if peer != Some(tenure.signer) {
            return Err(RequestError::Forbidden);
        }
        let asker = tenure.signer;
        take_turn(&mut self.may_tell_at, replica, to, asker)?;
        replica.learn_tenure(tenure);
        net.reply(replica, to, Reply::Tenures(replica.safety().tenures(asker)));
        Ok(())
    }

    /// Answers a request. `awaited_cut` is the time of a cut that we have taken up, and not yet begun on.
    pub fn on_request(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        follower: &Follower,
        request: ReportRequest,
        awaited_cut: Option<WallTime>,
    ) -> Result<(), RequestError> {
        let ReportRequest {
            to,
            asker,
            fence,
            after,
            successors_from,
        } = request;
        take_turn(&mut self.may_ask_at, replica, to, asker)?;

        // A new fence must not forbid that cut, or any Byzantine validator could end every cut that takes us longer than
        // a batch may. A cut is soon begun on or given up, so a peer that is really recovering waits only seconds.
        if let Some((fence, cut)) = fence.map(Fence::time).zip(awaited_cut)
            && fence > replica.safety().fence()
            && fence >= cut
        {
            return Err(RequestError::Early);
        }

        if let Some(from) = successors_from {
            replica.safety().check_no_successor(asker, from)?;
        }
        if fence.is_none()
            && let Some(mut report) = replica.safety().report_at_once()
        {
            report.yours = follower.signed_end(asker);
            net.reply_at_once(replica, to, Reply::Report(Box::new(report)));
            if successors_from.is_some() {
                net.reply_at_once(replica, to, Reply::Tenures(replica.safety().tenures(asker)));
            }
            return Ok(());
        }

        let mut report = replica.report_locks(fence, after, follower.signed_end(asker))?;
        if let Some(fence) = fence {
            report = replica.log_asked(asker, fence, report)?;
        }
        let reply = replica.safety().reply_with(report, fence.is_some());
        net.reply_pending(replica, to, reply);
        Ok(())
    }
}

fn take_turn(
    turns: &mut [[Instant; 2]],
    replica: &Replica,
    to: Return,
    asker: ValidatorId,
) -> Result<(), RequestError> {
    let now = replica.now().steady;
    let may_ask_at = &mut turns[usize::from(asker)][usize::from(to.relayed.is_some())];
    if now < *may_ask_at {
        return Err(RequestError::Busy);
    }
    *may_ask_at = now + REPORT_INTERVAL;
    Ok(())
}

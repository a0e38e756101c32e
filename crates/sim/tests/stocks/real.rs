//! A stock that is laid in as attackers would have to: by asking for its votes.
//!
//! Each transfer is locked at `f + 1` honest validators, and a rival at the rest. So they keep trying to finish it, find the
//! contest, and log the locks and the proof again at every checkpoint. A stock that the test signs itself leaves none of that.

use super::*;

impl Scene {
    /// Puts by `count` padded batches, which [`Self::take_from_stock`] then hands out. It ends as a turn begins.
    pub fn lay_in(&mut self, count: usize) {
        let founding = self.cluster.founding.clone();
        let (voters, others) = self.honest.split_at(self.liars.len() + 1);
        let latency = std::mem::replace(&mut self.cluster.conditions.latency, 1);
        let client = self.cluster.client();
        let senders = self.unused..self.unused + count;
        self.unused = senders.end;

        let mut stock = Vec::new();
        for sender in senders.clone() {
            let [paid, rival] = [1, 2].map(|amount| founding.transfer(sender, 0, 0, amount));
            let rival = Request::Vote(self.cluster.batch(&[rival]));
            let padded = self.cluster.batch(&[&[paid], &self.padding[..]].concat());
            let header = padded.batch.header();
            let ids = [(others, rival), (voters, Request::Vote(padded))]
                .map(|(to, request)| (to, self.cluster.tell(client, to.to_vec(), request)));
            let [_, mut votes] = ids.map(|(to, id)| {
                let end = self.cluster.now() + 10_000;
                let vote = |_| match self.cluster.await_reply(id, end) {
                    Some((_, Reply::Vote { vote, .. })) => vote,
                    other => panic!("the stock got no vote: {other:?}"),
                };
                Vec::from_iter(to.iter().map(vote))
            });
            votes.extend((self.liars.iter()).map(|&liar| founding.blind_vote(liar, &header)));
            votes.sort_by_key(|vote| vote.voter);
            stock.push((paid.transfer, Certificate { header, votes }));
        }

        self.cluster.conditions.latency = latency;
        let turn = founding.network.parameters().checkpoint_turn_ms;
        self.cluster.run(2 * turn - self.wall() % turn);
        for &id in &self.honest {
            for sender in senders.clone() {
                let info = self.cluster.validator(id).look(&founding.address(sender));
                assert!(info.locks.len() == 1 && info.proof.is_some(), "{info:?}");
            }
        }
        self.stock = Some(stock);
    }
}

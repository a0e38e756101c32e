//! What an operator is shown of a validator's life, and of why it waits for one.

use lantern_protocol::{Millis, Network, ValidatorId, wire::LifeStage};
use lantern_validator_rules::{Validator, reports_needed};
use serde::Serialize;

/// One look at the rules.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub(crate) struct LifeView {
    /// The life that it runs in or has claimed. It is text, since it can pass 2⁵³.
    life: Option<String>,
    /// Why it has no admitted life yet, or waits after a pause, and what to do about that.
    pub waits_for: Option<String>,
    /// Until this time of day it backs no roster, since an earlier life may have.
    pub closed_until: Option<Millis>,
    /// Whether a roster has given its seat to another key.
    #[serde(skip)]
    pub is_retired: bool,
    /// Whether it votes with a key that a roster brought in, and that has never lost a store.
    #[serde(skip)]
    pub is_newcomer: bool,
}

impl LifeView {
    pub fn of(validator: &Validator, network: &Network, now: Millis) -> Self {
        let safety = validator.safety();
        let turn = network.parameters().checkpoint_turn_ms;
        let closed_until = safety.closed_turn().saturating_add(1).saturating_mul(turn);
        let wait = Wait {
            stage: safety.life_stage(),
            has_claimed: safety.life().is_some(),
            has_lives_left: safety.has_lives_left(),
            claims_in_vain: safety.claims_in_vain(),
            is_superseded: safety.is_superseded(),
            awaited: safety.is_paused().then(|| safety.awaited_peers()),
            has_quorum: safety.has_quorum_answered(),
            has_denials: safety.has_denials(),
            voters: validator.voting_peers(),
            needed: reports_needed(network),
            with_word: network.quorum() - 1,
        };
        Self {
            life: safety.life().map(|life| life.to_string()),
            waits_for: wait.explain().filter(|_| !safety.is_retired()),
            is_retired: safety.is_retired(),
            is_newcomer: safety.is_newcomer(),
            closed_until: Some(closed_until).filter(|&end| end > now),
        }
    }
}

/// After so many claims, its wait before the next is long enough to be noticed.
const MANY_CLAIMS: usize = 100;

/// How far an admission has got.
struct Wait {
    stage: LifeStage,
    has_claimed: bool,
    has_lives_left: bool,
    claims_in_vain: usize,
    /// Whether another process has claimed its seat.
    is_superseded: bool,
    /// If only peers can show that it is no snapshot: those that it has yet to hear.
    awaited: Option<Vec<ValidatorId>>,
    /// Whether a quorum has answered since its start or a pause, and whether those answers are enough for a whole store.
    has_quorum: bool,
    has_denials: bool,
    /// How many others vote, how many it needs, and how many it needs with its operator's word.
    voters: usize,
    needed: usize,
    with_word: usize,
}

impl Wait {
    fn explain(&self) -> Option<String> {
        let Self { voters, needed, .. } = self;
        let short = format!("it needs a new life, and only {voters} other validators vote");
        Some(match self.stage {
            LifeStage::Restarting | LifeStage::Voting => return self.explain_whole_store(),
            _ if !self.has_claimed && !self.has_lives_left => {
                "it needs a new life, and its key has none left. Give the seat a new key: see docs/rosters.md".into()
            }
            _ if !self.has_claimed && self.claims_in_vain >= MANY_CLAIMS && voters >= needed => format!(
                "it was stopped {} times before its new life was admitted, so it waits before it uses up another. Leave it running",
                self.claims_in_vain
            ),
            _ if self.is_superseded && voters >= needed => {
                "another process has claimed its key. It catches up, and takes the seat unless that one is seen to vote. If it \
                 has run beside that one, the validator's address must lead here, or it must be restarted"
                    .into()
            }
            _ if voters >= needed && self.has_claimed => {
                "it has claimed a new life, and its peers are shutting out the earlier ones".into()
            }
            _ if voters >= needed => "it needs a new life. First it catches up, and gives any other process that has just \
                                      claimed its key the time to vote"
                .into(),
            LifeStage::Lost => format!("{short}. It takes {needed}, so bring the others back, and see to any that doubts its disk. If too few still have their stores, no rule ends this: see \"More than `f` disks are lost\" in docs/operating.md"),
            LifeStage::Vouched => format!(
                "{short}. With your word it takes {}, counting those that have their own operator's word",
                self.with_word
            ),
            LifeStage::Doubting => format!(
                "{short}. Nothing shows that its disk is whole: it has rebooted, its store is a copy, its anchor has changed, or the \
                 anchor's row was emptied, restored or failed over. It takes {needed} that vote, or else, unless its store is a copy, an answer from every other, of which {needed} have not lost their stores. If too few will return, and this disk has \
                 certainly not gone back, stop it, run `lantern trust`, and start it. If the store is a copy, or another \
                 process has started with its key and never voted, add --alone"
            ),
        })
    }

    fn explain_whole_store(&self) -> Option<String> {
        let paused =
            "it was paused or its clock jumped, so it asks its peers whether it is an old snapshot";
        Some(match &self.awaited {
            Some(_) if !self.has_quorum => {
                format!("{paused}. Fewer answer than a payment needs, so bring the others back")
            }
            Some(awaited) => format!(
                "{paused}. Too few of those that answer are sure of their own stores, so it waits for the validators {awaited:?} too. \
                 If one will not return, and this machine has certainly not gone back, stop it, run `lantern trust`, and start it"
            ),
            None if self.stage == LifeStage::Restarting && self.has_quorum && !self.has_denials => {
                "its store is whole, but too few peers can say that no other process has taken its seat. The rest are silent, were \
                 paused, doubt their disks, or cannot reach their anchors. Bring one back, or see what its own /ready says"
                    .into()
            }
            None => return None,
        })
    }
}

#[test]
fn only_a_doubter_that_is_short_of_voters_is_told_to_vouch() {
    use LifeStage::{Doubting, Lost, Restarting, Vouched};
    let explain = |stage, voters| {
        let (has_claimed, needed, with_word) = (true, 3, 2);
        let wait = Wait {
            stage,
            has_claimed,
            has_lives_left: true,
            claims_in_vain: 0,
            is_superseded: false,
            awaited: None,
            has_quorum: false,
            has_denials: false,
            voters,
            needed,
            with_word,
        };
        wait.explain()
    };
    assert!(explain(Doubting, 2).unwrap().contains("lantern trust"));
    for (stage, voters) in [(Doubting, 3), (Lost, 2), (Vouched, 1)] {
        assert!(!explain(stage, voters).unwrap().contains("lantern trust"));
    }
    assert_eq!(explain(Restarting, 0), None);
}

#[test]
fn so_is_one_that_waits_after_a_pause() {
    let wait = Wait {
        stage: LifeStage::Voting,
        has_claimed: true,
        has_lives_left: true,
        claims_in_vain: 0,
        is_superseded: false,
        awaited: Some(vec![5]),
        has_quorum: true,
        has_denials: false,
        voters: 3,
        needed: 5,
        with_word: 4,
    };
    assert!(wait.explain().unwrap().contains("lantern trust"));
    assert!(wait.explain().unwrap().contains("validators [5]"));

    let cut_off = Wait {
        has_quorum: false,
        ..wait
    };
    assert!(!cut_off.explain().unwrap().contains("lantern trust"));
    let restarts = Wait {
        stage: LifeStage::Restarting,
        awaited: None,
        has_quorum: true,
        ..cut_off
    };
    assert!(restarts.explain().unwrap().contains("too few peers"));
}

/// Bug Z7001.
#[test]
fn a_key_that_is_short_of_lives_says_so() {
    let wait = |has_lives_left| Wait {
        stage: LifeStage::Lost,
        has_claimed: false,
        has_lives_left,
        claims_in_vain: 300,
        is_superseded: false,
        awaited: None,
        has_quorum: false,
        has_denials: false,
        voters: 3,
        needed: 3,
        with_word: 2,
    };
    assert!(wait(true).explain().unwrap().contains("stopped 300 times"));
    assert!(wait(false).explain().unwrap().contains("a new key"));
}

//! Two processes take one key with no anchor, on clocks that may read anything. Of their three peers, one lies.
//!
//! Each has a fence, or its operator's word, which is true until it has joined. The liar holds whatever a process needs it to.

use stateright::{Model, Property};

/// If both vote, an honest peer can show one of them a greater tenure.
pub const ONE_STOPS: &str = "one stops";
/// The process that nothing can stop has made up for all that the other had signed when an honest peer first held its own tenure.
pub const NOTHING_EARLIER_IS_MISSED: &str = "nothing earlier is missed";

/// No tenure is later than this, which keeps the search finite.
const LATEST: u8 = 5;

/// What the adversary has to work with.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// How many of the two start on their operator's word.
    pub trusted: usize,
    /// The rule that is weakened.
    pub flaw: Option<Flaw>,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Two processes can sign the same tenure (bug Z1715).
    NoNonce,
    /// A trusted start joins before any peer holds its tenure.
    TrustTellsNobody,
    /// A trusted start may outrank a rival after it has joined (bug Z1716).
    WordLasts,
    /// A trusted start may outrank a rival that has voted since the word (bugs Z1985 and Z1990).
    WordHasNoDate,
    /// A process signs for a fence that has passed (bug Z1860).
    FenceLasts,
    /// A fence counts though it had passed when the first honest peer was told (bug Z2160).
    TellsLate,
}

/// Its `since`, and its nonce.
type Tenure = Option<(u8, usize)>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    own: Tenure,
    shown: Tenure,
    /// Which honest peers have answered that they hold its own.
    told: [bool; 2],
    has_joined: bool,
    /// Whether the other has voted since its fence, or since its operator's word was last true.
    misses: bool,
    /// Whether that was so when it signed, or first told an honest peer.
    missed_at_telling: bool,
}

impl Process {
    fn votes(&self) -> bool {
        self.has_joined && self.shown <= self.own
    }
}

/// The two processes, and what each honest peer holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    processes: [Process; 2],
    held: [Tenure; 2],
}

impl World {
    fn unstoppable(&self) -> impl Iterator<Item = &Process> {
        let greatest = self.held[0].max(self.held[1]);
        (self.processes.iter()).filter(move |it| it.votes() && it.own >= greatest)
    }
}

/// What one process does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// It signs a tenure, with a clock that reads this.
    Sign(u8),
    /// It asks this peer, and tells it too unless it has joined.
    Ask(usize),
    /// It has enough answers.
    Join,
    /// It signs a vote.
    Vote,
}

impl Model for Scenario {
    type State = World;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Self::Action>) {
        let others = [Step::Ask(0), Step::Ask(1), Step::Join, Step::Vote];
        let steps = (1..=LATEST).map(Step::Sign).chain(others);
        actions.extend(steps.flat_map(|step| [(0, step), (1, step)]));
    }

    fn next_state(&self, world: &World, (me, step): Self::Action) -> Option<World> {
        let (mut next, is_trusted) = (world.clone(), me < self.trusted);
        let (it, has) = (&mut next.processes[me], |flaw| self.flaw == Some(flaw));
        let needs_tenure = it.own.is_none() || it.shown > it.own;
        let may_sign = match it.has_joined {
            false => !(is_trusted && it.misses) || has(Flaw::WordHasNoDate),
            true => is_trusted && has(Flaw::WordLasts),
        };
        let is_lodged = match is_trusted {
            true => it.told.contains(&true) || has(Flaw::TrustTellsNobody),
            false => it.told == [true; 2],
        };
        match step {
            Step::Sign(clock) if needs_tenure && may_sign => {
                let since = clock.max(it.shown.map_or(0, |(since, _)| since + 1));
                let nonce = if has(Flaw::NoNonce) { 0 } else { me };
                it.own = Some((since <= LATEST).then_some((since, nonce))?);
                it.told = [false; 2];
                it.misses &= is_trusted || has(Flaw::FenceLasts);
                it.missed_at_telling = it.misses;
            }
            Step::Ask(peer) => {
                if !it.has_joined {
                    next.held[peer] = next.held[peer].max(it.own);
                    if it.misses && !is_trusted && it.told == [false; 2] && !has(Flaw::FenceLasts) {
                        it.missed_at_telling = true;
                        it.own.take_if(|_| !has(Flaw::TellsLate));
                    }
                    it.told[peer] = true;
                }
                it.shown = it.shown.max(next.held[peer]);
            }
            Step::Join if !needs_tenure && is_lodged => it.has_joined = true,
            Step::Vote if it.votes() => next.processes[1 - me].misses = true,
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_STOPS, |_, world: &World| {
                world.unstoppable().count() < 2
            }),
            Property::always(NOTHING_EARLIER_IS_MISSED, |_, world: &World| {
                world.unstoppable().all(|it| !it.missed_at_telling)
            }),
        ]
    }
}

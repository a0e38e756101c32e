//! A key moves from anchor to anchor, and each of its key files stays in use. Of its three peers, one lies.
//!
//! Any message may miss any peer. The liar says that it holds each leaving, and shows none to an earlier key file.

use stateright::{Model, Property};

/// Each honest peer bars every key file but the latest.
pub const EARLIER_FILES_ARE_BARRED: &str = "earlier files are barred";

/// No leaving is later than this, which keeps the search finite.
const LATEST: u8 = 6;

/// The rules, with the one that is weakened.
#[derive(Clone, Copy, Debug)]
pub struct Scenario(pub Option<Flaw>);

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A leaving is new only if peers show an enrolment (bug Z1987).
    EndsOnlyWhatRan,
    /// The key may be enrolled before peers hold its leaving (bug Z1988).
    EnrolsUnheard,
    /// A peer keeps a copy's tenure in place of a leaving (bug Z1991).
    CopyErases,
}

/// The `attested` of a peer's greatest tenure, and of its greatest with no anchor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    greatest: u8,
    leaving: u8,
}

/// The key's files, and the honest peers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    /// The leaving that the latest enrolled file follows.
    after: u8,
    /// The same for the file before that.
    earlier: Option<u8>,
    /// The leaving that the operator's file names, if it has left.
    left: Option<u8>,
    peers: [Peer; 2],
}

/// What reaches some of the peers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// `lantern anchor leave --lost`.
    Leave,
    /// `lantern anchor enrol`.
    Enrol,
    /// The tenure of a process with an anchor.
    Start,
    /// The tenure of one with a key file from before enrolment.
    Copy,
}

impl Model for Scenario {
    type State = World;
    type Action = (Step, crate::Set);

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Self::Action>) {
        for step in [Step::Leave, Step::Enrol, Step::Start, Step::Copy] {
            actions.extend((0..4).map(|reached| (step, reached)));
        }
    }

    fn next_state(&self, world: &World, (step, reached): Self::Action) -> Option<World> {
        let (mut next, has) = (world.clone(), |flaw| self.0 == Some(flaw));
        let answers = || crate::members(reached).map(|peer| world.peers[peer]);
        let greatest = answers().map(|it| it.greatest).max().unwrap_or(0);
        let shown = answers().map(|it| it.leaving).max().unwrap_or(0);
        let mut told = Peer::default();
        match step {
            Step::Leave => {
                let is_new = !has(Flaw::EndsOnlyWhatRan) || greatest > shown;
                told.leaving =
                    (greatest.max(world.after) + u8::from(is_new)).max(world.left.unwrap_or(0));
                (told.greatest, next.left) = (told.leaving, Some(told.leaving));
            }
            Step::Enrol => {
                (next.earlier, next.after) = (Some(world.after), next.left.take()?.max(shown));
                let holders = answers().filter(|it| it.leaving >= next.after).count();
                if holders < world.peers.len() && !has(Flaw::EnrolsUnheard) {
                    return None;
                }
            }
            Step::Start => told.greatest = greatest.max(world.after) + 1,
            Step::Copy if has(Flaw::CopyErases) => {
                crate::members(reached).for_each(|peer| next.peers[peer].leaving = 0)
            }
            Step::Copy => {}
        }
        for peer in crate::members(reached) {
            let held = &mut next.peers[peer];
            held.greatest = held.greatest.max(told.greatest);
            held.leaving = held.leaving.max(told.leaving);
        }
        (told.greatest <= LATEST).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(
            EARLIER_FILES_ARE_BARRED,
            |_, world: &World| {
                world
                    .peers
                    .iter()
                    .all(|it| Some(it.leaving) > world.earlier)
            },
        )]
    }
}

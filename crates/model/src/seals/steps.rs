//! What can happen next.

use super::{
    Design, FIRST_SLOT, Flaw, Held, NEXT, Scenario, Seal, Seat, Stage, World, each, has_rivals,
    slots_of, subsets,
};
use crate::{ENOUGH, HONEST, Set, contains};
use stateright::{Model, Property};

/// One validator's step. A committee is 0 for the founders, and 1 for those in office.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The owner signs a transfer.
    Sign(Set),
    /// It votes for a transfer.
    Vote(Set),
    /// It is shown a committee's certificate, true or forged.
    Settle(u8, Set),
    /// It is shown a committee's checkpoint, true or forged.
    Install(u8, Set),
    /// It and another sign their ledger.
    Checkpoint,
    /// Its seat gets a new key, with an empty store.
    NewKey,
    /// It loses its disk.
    LoseDisk,
    /// It restarts.
    Restart,
    /// It hears all three others. The liar reports this.
    Admit(Held),
    /// It hears of the new committee.
    Learn,
    /// It notes what it has locked and settled.
    TakeStock,
    /// It backs a draft.
    Back(Seal),
    /// It gets the list of a draft that has a bond.
    Fetch,
    /// It commits to that draft.
    Commit,
    /// It hears that the seal is final.
    Obey,
}

impl World {
    fn has_quorum(&self, test: impl Fn(&Seat) -> bool) -> bool {
        let voters = self.seats.iter().filter(|it| it.is_voting && test(it));
        voters.count() >= ENOUGH
    }

    /// Counts quorums, drops what can no longer matter, and sorts the seats.
    fn tidied(mut self) -> Self {
        for committee in 0..2 {
            let [one, two, three] = self.seats.map(|it| it.votes[committee]);
            self.certified[committee] |= one & two | one & three | two & three;
            let is_over = committee == 0 && (self.seats.iter()).all(|it| it.committee == 1);
            let matters = if is_over {
                0
            } else {
                !self.certified[committee]
            };
            (self.seats.iter_mut()).for_each(|it| it.votes[committee] &= matters);
        }
        if self.has_quorum(|it| it.has_signed) {
            self.stage = if self.stage == Stage::Draft {
                Stage::Bound
            } else {
                Stage::Final
            };
            (self.seats.iter_mut()).for_each(|it| (it.has_signed, it.stock) = (false, None));
        }
        self.has_old_rivals |= self.stage < Stage::Open && has_rivals(self.signed);
        if self.has_quorum(|it| it.obeys) {
            self.stage = Stage::Open;
        }
        self.seats.sort();
        self
    }
}

impl Scenario {
    /// Whether `seat` can be shown a proof by `committee`. If it `is_true`, anyone can.
    fn can_show(&self, world: &mut World, seat: &Seat, committee: u8, is_true: bool) -> bool {
        // The other designs have no rule for one that has not heard, and are not blamed for it.
        let is_fair = self.design == Design::Seal || seat.obeys;
        let can_forge = committee == 0 && self.leaks && world.stage == Stage::Open && is_fair;
        world.has_forged |= !is_true;
        committee <= seat.committee && (is_true || can_forge)
    }

    fn admit(
        &self,
        world: &mut World,
        seat: &mut Seat,
        others: [Seat; 2],
        lie: Held,
    ) -> Option<()> {
        let has_followed = |it: &Seat| {
            it.is_voting
                && (it.committee, it.obeys && !seat.obeys) == (seat.committee, false)
                && contains(slots_of(seat.settled), it.settled)
        };
        (!seat.is_voting && seat.committee == world.committee).then_some(())?;
        others.iter().all(has_followed).then_some(())?;

        seat.is_voting = true;
        for reported in [others[0].locks, others[1].locks, lie] {
            self.adopt(seat, reported);
        }
        let inherits = match self.flaw {
            Some(Flaw::AdmitsWithoutList) => false,
            Some(Flaw::InheritsOnlyAFinalList) => seat.obeys,
            _ => true,
        };
        seat.has_list |= inherits && others.iter().any(|it| it.has_list);

        // The new lineup voids what is not yet a quorum.
        let committee = usize::from(seat.committee);
        for it in world.seats.iter_mut().chain([seat]) {
            (it.votes[committee], it.has_signed) = (0, false);
        }
        Some(())
    }

    fn take(&self, world: &mut World, me: usize, step: Step) -> Option<()> {
        let require = |is_so: bool| is_so.then_some(());
        let mut seat = world.seats[me];
        let others = [1, 2].map(|offset| world.seats[(me + offset) % HONEST]);
        let others_vote = others.iter().all(|it| it.is_voting);
        let committee = usize::from(seat.committee);

        match step {
            Step::Sign(transfer) => world.signed |= transfer,
            Step::Vote(transfer) => {
                require(self.may_vote(world, &seat, transfer))?;
                seat.votes[committee] |= transfer;
                if transfer == NEXT && seat.settled == 0 {
                    seat.votes[committee] |= seat.locks.set;
                }
                seat.locks.set |= transfer & !seat.settled;
            }
            Step::Settle(by, transfer) => {
                let is_true = world.certified[usize::from(by)] & transfer != 0;
                require(seat.is_due(transfer) && self.can_show(world, &seat, by, is_true))?;
                require(by == 1 || self.takes(world, &seat, transfer, true))?;
                self.settle(&mut seat, by, transfer);
            }
            Step::Install(by, state) => {
                let is_true = world.checkpoints[usize::from(by)] == state;
                require(state != seat.settled && contains(state, seat.settled))?;
                require(self.can_show(world, &seat, by, is_true))?;
                require(by == 1 || !seat.obeys || self.has(Flaw::TakesSealedCheckpoint))?;
                seat.unchecked = if by == 0 && !seat.obeys { state } else { 0 };
                seat.reach(state);
            }
            Step::Checkpoint => {
                let is_alike =
                    |it: &Seat| (it.committee, it.settled) == (seat.committee, seat.settled);
                require(world.has_quorum(is_alike))?;
                require(contains(
                    seat.settled,
                    world.checkpoints[committee] | world.checkpoints[0],
                ))?;
                world.checkpoints[committee] = seat.settled;
                seat.has_list &= !self.has(Flaw::BuildDropsList);
            }
            Step::NewKey => {
                require(world.committee == 0 && others_vote)?;
                world.committee = 1;
                seat = seat.emptied();
                seat.committee = 1;
            }
            Step::LoseDisk => {
                require(others_vote)?;
                world.disks = world.disks.checked_sub(1)?;
                seat = seat.emptied();
            }
            Step::Restart => self.restart(&mut seat),
            Step::Admit(lie) => self.admit(world, &mut seat, others, lie)?,
            Step::Learn => seat.committee = world.committee,
            Step::TakeStock => {
                require(seat.is_voting && seat.committee == 1 && seat.stock.is_none())?;
                require(world.stage == Stage::Draft)?;
                self.take_stock(&mut seat);
            }
            Step::Back(draft) => {
                require(world.stage == Stage::Draft && self.may_back(&seat, draft))?;
                (world.draft, seat.has_signed, seat.has_list) = (Some(draft), true, true);
                if self.has(Flaw::ListBecomesLocks) {
                    self.adopt(&mut seat, draft.list);
                }
            }
            Step::Fetch => {
                require(world.stage >= Stage::Bound)?;
                seat.has_list = true;
            }
            Step::Commit => {
                require(world.stage == Stage::Bound && seat.committee == 1)?;
                require(seat.is_voting && seat.has_list)?;
                seat.has_signed = true;
            }
            Step::Obey => {
                require(world.stage >= Stage::Final && !seat.obeys)?;
                require(seat.has_list || seat.unchecked == 0)?;
                self.obey(world, me);
                return Some(());
            }
        }
        world.seats[me] = seat;
        Some(())
    }
}

impl Model for Scenario {
    type State = World;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<World> {
        let voter = Seat {
            is_voting: true,
            ..Seat::default()
        };
        vec![World {
            seats: [voter; HONEST],
            signed: if self.leaks { 0 } else { self.signs },
            disks: self.disks,
            ..World::default()
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Self::Action>) {
        let mut steps = vec![
            Step::Checkpoint,
            Step::NewKey,
            Step::LoseDisk,
            Step::Learn,
            Step::TakeStock,
            Step::Fetch,
            Step::Commit,
            Step::Obey,
        ];
        steps.extend(self.restarts.then_some(Step::Restart));
        steps.extend(each(self.signs & !world.signed).map(Step::Sign));
        steps.extend(each(world.signed).map(Step::Vote));

        let forged = if self.leaks {
            self.signs | super::STOLEN
        } else {
            0
        };
        for (by, forged) in [(0, forged), (1, 0)] {
            let certified = world.certified[usize::from(by)];
            steps.extend(each(certified | forged).map(|it| Step::Settle(by, it)));
            let states = each(forged & FIRST_SLOT).chain([world.checkpoints[usize::from(by)]]);
            steps.extend(states.map(|it| Step::Install(by, it)));
        }
        if world.seats.iter().any(|it| !it.is_voting) {
            let lie = |set| Held {
                set,
                has_more: false,
            };
            steps.extend(subsets(world.signed).map(lie).map(Step::Admit));
        }
        if world.stage == Stage::Draft && world.seats.iter().any(|it| it.stock.is_some()) {
            let drafts = world
                .draft
                .map_or_else(|| self.drafts(world), |it| vec![it]);
            steps.extend(drafts.into_iter().map(Step::Back));
        }
        actions.extend((0..HONEST).flat_map(|me| steps.iter().map(move |&step| (me, step))));
    }

    fn next_state(&self, world: &World, (me, step): Self::Action) -> Option<World> {
        let mut next = *world;
        self.take(&mut next, me, step)?;
        Some(next.tidied()).filter(|next| next != world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        super::promises::all()
    }
}

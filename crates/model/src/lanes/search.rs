//! A breadth-first search over three honest validators. Each state of one validator is numbered, and its moves are worked
//! out once.

use super::{
    Counterexample, SLOTS, Scenario, Set, Verdict,
    rules::{Lock, Validator},
};
use crate::{ENOUGH, HONEST};
use ahash::{AHashMap, AHashSet};
use std::rc::Rc;

/// One or two consecutive transfers, by index. A lone transfer's run has that transfer's number.
type Run = (usize, Option<usize>);

/// A validator's number in [`Search::validators`].
type Number = u32;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    /// Each with the uncertified runs that it has voted for since the fence.
    validators: [(Number, Set); HONEST],
    certified: Set,
    may_wipe: bool,
}

#[derive(Clone, Copy)]
enum Step {
    Vote(u8),
    Settle(u8),
    Credit,
    /// It has what the liar plants.
    Wipe(Set),
}

type Moves<T> = Vec<(Step, Verdict<T>)>;

struct Search<'a> {
    scenario: &'a Scenario,
    runs: Vec<Run>,
    validators: Vec<Validator>,
    numbers: AHashMap<Validator, Number>,
    /// By a validator's number or, for a wipe, by its two peers'.
    moves: AHashMap<(Number, Option<Number>), Rc<Moves<Number>>>,
    judged: AHashSet<(Number, Set, Set, bool)>,
}

pub fn run(scenario: &Scenario) -> Result<usize, Counterexample> {
    let mut search = Search::new(scenario);
    let start = State {
        validators: [(search.number(Validator::new()), 0); HONEST],
        certified: 0,
        may_wipe: scenario.loss,
    };
    let mut seen = AHashSet::from([start]);
    // Each with the state before it, and who took which step from there.
    let mut states = vec![(start, None)];

    let mut at = 0;
    while let Some(&(state, _)) = states.get(at) {
        for me in 0..HONEST {
            let number = |offset: usize| state.validators[(me + offset) % HONEST].0;
            let own = search.moves(number(0), None);
            let wipes = (state.may_wipe).then(|| search.moves(number(1), Some(number(2))));
            for &(step, moved) in own.iter().chain(wipes.iter().flat_map(|all| all.iter())) {
                let Some(mut next) = search.after(state, me, step) else {
                    continue;
                };
                let judged = moved.and_then(|moved| {
                    next.validators[me].0 = moved;
                    let mut sorted = next;
                    sorted.validators.sort_unstable();
                    if next == state || !seen.insert(sorted) {
                        return Ok(());
                    }
                    states.push((next, Some((at as u32, me as u8, step))));
                    search.judge(&next)
                });

                if let Err(broken) = judged {
                    let last = Some((at as u32, me as u8, step));
                    let back = std::iter::successors(last, |(at, ..)| states[*at as usize].1);
                    let mut steps =
                        Vec::from_iter(back.map(|(_, me, step)| search.describe(me, step)));
                    steps.reverse();
                    return Err(Counterexample { broken, steps });
                }
            }
        }
        at += 1;
    }
    Ok(states.len())
}

impl<'a> Search<'a> {
    fn new(scenario: &'a Scenario) -> Self {
        let mut runs: Vec<_> = (0..scenario.signed.len())
            .map(|index| (index, None))
            .collect();
        for (first, _) in scenario.members(scenario.in_slot((0, 0))) {
            let seconds = scenario.members(scenario.in_slot((0, 1)));
            runs.extend(seconds.map(|(second, _)| (first, Some(second))));
        }
        assert!(runs.len() <= Set::BITS as usize, "each run has a bit");
        Self {
            scenario,
            runs,
            validators: Vec::new(),
            numbers: AHashMap::new(),
            moves: AHashMap::new(),
            judged: AHashSet::new(),
        }
    }

    fn number(&mut self, v: Validator) -> Number {
        *self.numbers.entry(v).or_insert_with(|| {
            self.validators.push(v);
            self.validators.len() as Number - 1
        })
    }

    /// What a `step` does beyond the validator that takes it, unless it cannot be taken.
    fn after(&self, mut state: State, me: usize, step: Step) -> Option<State> {
        match step {
            Step::Settle(index) => return (state.certified >> index & 1 == 1).then_some(state),
            Step::Credit => return self.scenario.credit.then_some(state),
            Step::Wipe(_) => {
                state.may_wipe = false;
                state.validators = state.validators.map(|(number, _)| (number, 0));
            }
            Step::Vote(run) => {
                // A vote covers each prefix of its run.
                for run in [self.runs[usize::from(run)].0, run.into()] {
                    state.validators[me].1 |= 1 << run;
                    let voters = state
                        .validators
                        .iter()
                        .filter(|(_, runs)| runs >> run & 1 == 1);
                    if voters.count() >= ENOUGH {
                        state.certified |= 1 << self.runs[run].1.unwrap_or(run);
                    }
                }
                for (run, &(first, second)) in self.runs.iter().enumerate() {
                    if state.certified >> second.unwrap_or(first) & 1 == 1 {
                        (state.validators.iter_mut()).for_each(|(_, runs)| *runs &= !(1 << run));
                    }
                }
            }
        }
        Some(state)
    }

    fn moves(&mut self, one: Number, other: Option<Number>) -> Rc<Moves<Number>> {
        if let Some(known) = self.moves.get(&(one, other)) {
            return known.clone();
        }
        let validator = |number: Number| self.validators[number as usize];
        let moves = match other {
            None => self.own_moves(validator(one)),
            Some(other) => self.wipes([one, other].map(validator)),
        };
        let numbered = (moves.into_iter()).map(|(step, v)| (step, v.map(|v| self.number(v))));
        let moves = Rc::new(numbered.collect::<Vec<_>>());
        self.moves.insert((one, other), moves.clone());
        moves
    }

    /// All that one validator could do next, if the transfers that it settles are certified.
    fn own_moves(&self, v: Validator) -> Moves<Validator> {
        let scenario = self.scenario;
        let mut moves = Vec::new();
        for (&(index, second), number) in self.runs.iter().zip(0..) {
            // A run may begin with the transfer that has settled in its slot, unless the voter had voted for another.
            let first = scenario.signed[index];
            let is_repeat = v.settled >> index & 1 == 1
                && second.is_some()
                && v.voted & scenario.in_slot(first.slot()) & !(1 << index) == 0;
            let before = (!is_repeat).then_some(first);
            if (is_repeat || scenario.accepts(&v, first, None))
                && second.is_none_or(|second| scenario.accepts(&v, scenario.signed[second], before))
            {
                let mut next = v;
                let mut open = before.map(|_| index).into_iter().chain(second);
                let locked = open.try_for_each(|index| scenario.lock(&mut next, index));
                moves.push((Step::Vote(number), locked.map(|()| next)));
            }
        }

        for (index, transfer) in scenario.members(!v.settled) {
            let mut next = v;
            next.settled |= 1 << index;
            match scenario.apply(&mut next, transfer) {
                Ok(false) => {}
                applied => moves.push((Step::Settle(index as u8), applied.map(|_| next))),
            }
        }

        let mut next = v;
        next.credit();
        moves.push((Step::Credit, Ok(next)));
        moves
    }

    /// Every way in which a validator can recover beside these `peers` and the liar.
    fn wipes(&self, peers: [Validator; 2]) -> Moves<Validator> {
        let scenario = self.scenario;
        let mut fresh = Validator::new();
        let has_credit = peers[0].has_credit || peers[1].has_credit;
        let caught = scenario.catch_up(&mut fresh, peers[0].settled | peers[1].settled, has_credit);
        let [one, other] = peers.map(|peer| {
            let locks = peer.locks.as_flattened().iter().zip(0..);
            Vec::from_iter(locks.map(|(&lock, at)| ((at / SLOTS, at % SLOTS), lock)))
        });

        let mut moves = Vec::new();
        for planted in (0..1 << scenario.signed.len()).filter(|set: &Set| set.count_ones() <= 2) {
            for lies in self.lies(planted) {
                for order in [
                    [0, 1, 2],
                    [0, 2, 1],
                    [1, 0, 2],
                    [1, 2, 0],
                    [2, 0, 1],
                    [2, 1, 0],
                ] {
                    let mut v = fresh;
                    for &(slot, lock) in order.iter().flat_map(|&from| [&one, &other, &lies][from])
                    {
                        scenario.adopt(&mut v, slot, lock);
                    }
                    if moves.iter().all(|(_, known)| *known != Ok(v)) {
                        moves.push((Step::Wipe(planted), caught.map(|()| v)));
                    }
                }
            }
        }
        moves
    }

    /// The reports in which the liar can plant these transfers. Of rivals, it may also claim to have dropped a third.
    fn lies(&self, planted: Set) -> Vec<Vec<((usize, usize), Lock)>> {
        let transfers =
            Vec::from_iter(self.scenario.members(planted).map(|(_, transfer)| transfer));
        let report = |slot, kept, has_more| (slot, Lock { kept, has_more });
        match transfers[..] {
            [a, b] if a.slot() == b.slot() => {
                let orders = [[a, b], [b, a]].map(|order| order.map(|one| Some(one.weight)));
                let both =
                    |kept| [false, true].map(|has_more| vec![report(a.slot(), kept, has_more)]);
                orders.into_iter().flat_map(both).collect()
            }
            _ => {
                let alone = transfers
                    .iter()
                    .map(|one| report(one.slot(), [Some(one.weight), None], false));
                vec![alone.collect()]
            }
        }
    }

    fn judge(&mut self, state: &State) -> Verdict {
        let all = (state.validators).map(|(number, _)| (number, self.validators[number as usize]));
        let known = all.iter().fold(0, |known, (_, v)| known | v.settled);
        let has_credit = all.iter().any(|(_, v)| v.has_credit);
        for (number, v) in all {
            if self
                .judged
                .insert((number, state.certified, known, has_credit))
            {
                self.scenario.judge(v, state.certified, known, has_credit)?;
            }
        }
        Ok(())
    }

    fn describe(&self, me: u8, step: Step) -> String {
        let list = |set| Vec::from_iter(self.scenario.members(set).map(|(_, transfer)| transfer));
        match step {
            Step::Vote(run) => {
                let (first, second) = self.runs[usize::from(run)];
                format!(
                    "{me} votes for {:?}",
                    list(1 << first | 1 << second.unwrap_or(first))
                )
            }
            Step::Settle(index) => format!("{me} settles {:?}", list(1 << index)),
            Step::Credit => format!("{me} gets the credit"),
            Step::Wipe(planted) => {
                format!("{me} is wiped, and the liar plants {:?}", list(planted))
            }
        }
    }
}

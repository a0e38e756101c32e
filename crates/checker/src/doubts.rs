//! Transfers that may have settled unseen: an equivocator's, or a stray one.
//!
//! The final state is right if *some* outcome of these explains it. The senders' sequences tell how many
//! settled, and the sums tell which. Each is a small puzzle: choose one option for each unknown, so that
//! every cell adds up. The search only proposes an outcome; the judge then compares the ledgers in full.

use crate::{
    Address, Ledger,
    bytes::{Counters, Transfer},
    ledger::Term,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, HashMap};

/// The most combinations tried in one cell. A cell with more waits until others have narrowed them.
const COMBINATIONS: usize = 1 << 13;

/// The most wrong guesses before the search gives up.
const GUESSES: usize = 256;

/// The most unknowns that the search holds, at about 56 bytes each. Every open guess has a copy of them all.
const ROOM: usize = 1 << 22;

/// Consecutive slots of one sender, of which some prefix settled.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Doubt {
    /// The transfers that may have settled in each.
    pub slots: Vec<Vec<Transfer>>,
    /// How long the prefix must be at least.
    pub owed: usize,
}

/// The doubtful transfers that best explain why `actual` is not `expected`, unless the search gave up.
pub fn resolve(doubts: &[Doubt], expected: &Ledger, actual: &Ledger) -> Option<Vec<Transfer>> {
    if doubts.is_empty() {
        return Some(Vec::new());
    }

    let excess = actual.less(expected);
    let lengths = doubts.iter().map(|doubt| {
        let [(cell, one), ..] = expected.terms(&doubt.slots[0][0]);
        (doubt.owed..=doubt.slots.len())
            .map(|length| vec![(cell, one.wrapping_mul(length as u128))])
            .collect()
    });
    let lengths = solve(lengths.collect(), &excess)?;
    let slots: Vec<_> = doubts
        .iter()
        .zip(lengths)
        .flat_map(|(doubt, more)| &doubt.slots[..doubt.owed + more])
        .collect();
    let sums = slots.iter().map(|slot| {
        slot.iter()
            .map(|cell| expected.terms(cell)[1..].to_vec())
            .collect()
    });
    Some(
        slots
            .iter()
            .zip(solve(sums.collect(), &excess)?)
            .map(|(slot, choice)| slot[choice])
            .collect(),
    )
}

/// For each unknown, the options not yet ruled out.
type Live = Vec<Vec<usize>>;

struct Cell {
    target: u128,
    /// The unknowns that touch it, with what each of their options adds.
    unknowns: Vec<(usize, Vec<u128>)>,
}

/// Picks an option, which is a list of terms, for each unknown, so that they add up to `excess`.
fn solve(
    unknowns: Vec<Vec<Vec<Term>>>,
    excess: &BTreeMap<Address, Counters>,
) -> Option<Vec<usize>> {
    let mut cells: BTreeMap<_, Cell> = BTreeMap::new();
    for (unknown, options) in unknowns.iter().enumerate() {
        for (option, terms) in options.iter().enumerate() {
            for &(place, amount) in terms {
                let target = excess.get(&place.0).map_or(0, |counters| counters[place.1]);
                let touching = &mut cells
                    .entry(place)
                    .or_insert(Cell {
                        target,
                        unknowns: Vec::new(),
                    })
                    .unknowns;
                if touching.last().is_none_or(|(last, _)| *last != unknown) {
                    touching.push((unknown, vec![0; options.len()]));
                }
                touching.last_mut().expect("just pushed").1[option] = amount;
            }
        }
    }

    let cells: Vec<_> = cells.into_values().collect();
    let mut live: Live = unknowns
        .iter()
        .map(|options| (0..options.len()).collect())
        .collect();

    // If nothing fits, the cells that do still narrow the choice, so the report blames the right account.
    // The first options may all fit, as when no doubtful transfer settled. That takes no room to see.
    if narrow(&cells, &mut live)
        && !narrow(
            &cells,
            &mut live.iter().map(|options| vec![options[0]]).collect(),
        )
    {
        live = match with_few_exceptions(&cells, &live) {
            Some(solution) => solution,
            None => search(&cells, &live, &mut { GUESSES }, ROOM)?.unwrap_or(live),
        };
    }
    Some(live.iter().map(|options| options[0]).collect())
}

/// Looks for a solution in which nearly every unknown takes its first option, as when a few of many thousands of
/// equivocations have ended. That finds one in cells that have far too many combinations to try.
fn with_few_exceptions(cells: &[Cell], live: &Live) -> Option<Live> {
    let mut guess = live.clone();
    cells.iter().for_each(|cell| cell.guess(&mut guess));
    narrow(cells, &mut guess).then(|| search(cells, &guess, &mut { GUESSES }, ROOM))??
}

/// Whether there is a solution, and which, unless the guesses or the room run out first.
fn search(cells: &[Cell], live: &Live, guesses: &mut usize, room: usize) -> Option<Option<Live>> {
    let Some(unknown) = live.iter().position(|options| options.len() > 1) else {
        return Some(Some(live.clone()));
    };

    let room = room.checked_sub(live.len())?;
    for &option in &live[unknown] {
        let mut guess = live.clone();
        guess[unknown] = vec![option];
        if narrow(cells, &mut guess)
            && let Some(solution) = search(cells, &guess, guesses, room)?
        {
            return Some(Some(solution));
        }
        *guesses = guesses.checked_sub(1)?;
    }
    Some(None)
}

/// Rules out every option that some cell cannot add up with. Says whether each cell still can.
fn narrow(cells: &[Cell], live: &mut Live) -> bool {
    let count = |live: &Live| live.iter().map(Vec::len).sum::<usize>();
    loop {
        let before = count(live);
        let failed = cells.iter().filter(|cell| !cell.narrow(live)).count();
        if count(live) == before {
            return failed == 0;
        }
    }
}

impl Cell {
    /// Decides every unknown here, if the cell adds up once at most four of them leave their first options.
    fn guess(&self, live: &mut Live) {
        let mut lacking = self.target;
        let mut exceptions = Vec::new();
        for (unknown, amounts) in &self.unknowns {
            let (first, others) = live[*unknown].split_first().expect("an option is left");
            lacking = lacking.wrapping_sub(amounts[*first]);
            for &option in others {
                let adds = amounts[option].wrapping_sub(amounts[*first]);
                exceptions.push((*unknown, option, adds));
            }
        }

        // Four are two pairs, so they are found by looking each pair's remainder up. The smaller sets come first.
        let singles = exceptions.iter().map(|&one| vec![one]);
        let pairs = exceptions.iter().enumerate().flat_map(|(at, &one)| {
            let earlier = exceptions[..at].iter();
            earlier.map(move |&other| vec![other, one])
        });
        let halves = std::iter::once(Vec::new()).chain(singles).chain(pairs);
        let mut seen = HashMap::new();
        let found = halves.take(COMBINATIONS).find_map(|half| {
            let sum = half.iter().fold(0u128, |sum, one| sum.wrapping_add(one.2));
            seen.entry(sum).or_insert_with(|| half.clone());
            let whole = [&half[..], seen.get(&lacking.wrapping_sub(sum))?].concat();
            let chosen: HashMap<_, _> = whole.iter().map(|one| (one.0, one.1)).collect();
            (chosen.len() == whole.len()).then_some(chosen)
        });

        if let Some(chosen) = found {
            for (unknown, _) in &self.unknowns {
                live[*unknown] = vec![*chosen.get(unknown).unwrap_or(&live[*unknown][0])];
            }
        }
    }

    fn narrow(&self, live: &mut Live) -> bool {
        let sizes = self
            .unknowns
            .iter()
            .map(|(unknown, _)| live[*unknown].len());
        let combinations = sizes.fold(1, usize::saturating_mul);
        if combinations > COMBINATIONS {
            return true;
        }

        let mut fits = vec![Vec::new(); self.unknowns.len()];
        for combination in 0..combinations {
            let choices = self
                .unknowns
                .iter()
                .scan(combination, |digits, (unknown, amounts)| {
                    let options = &live[*unknown];
                    let option = options[*digits % options.len()];
                    *digits /= options.len();
                    Some((option, amounts[option]))
                });
            if choices
                .clone()
                .fold(0u128, |sum, (_, amount)| sum.wrapping_add(amount))
                == self.target
            {
                fits.iter_mut()
                    .zip(choices)
                    .for_each(|(fit, (option, _))| fit.push(option));
            }
        }

        if fits[0].is_empty() {
            return false;
        }
        for ((unknown, _), fit) in self.unknowns.iter().zip(fits) {
            live[*unknown].retain(|option| fit.contains(option));
        }
        true
    }
}

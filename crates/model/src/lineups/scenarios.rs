//! The attacker's first choice: which keys lie, how many lives each has, and the two lineups that it wants certified.

use super::{
    Case, Flaw,
    world::{Life, OUT, PROCESSES, SEATS},
};

#[derive(Clone, Copy, PartialEq, Debug)]
pub struct Key {
    /// The roster that brought it.
    pub since: u8,
    pub lies: bool,
}

#[derive(Clone, Debug)]
pub struct Lineup {
    pub lives: [Life; SEATS],
    /// The honest seats whose signatures complete it.
    pub needs: u8,
}

/// The keys of each roster, the honest processes, and the lineups of the two quorums that the attacker wants.
pub struct Scenario {
    pub rosters: Vec<Vec<Key>>,
    /// The seat and the life of each process.
    pub processes: Vec<(usize, Life)>,
    pub lineups: [Lineup; 2],
}

/// Every chain of rosters in which each replaces one key, and none has more than `f` liars.
fn chains(case: &Case) -> Vec<Vec<Vec<Key>>> {
    let founders = |liars: usize| {
        Vec::from_iter((0..case.n).map(|seat| Key {
            since: 0,
            lies: seat + liars >= case.n,
        }))
    };
    let fewest = if case.rosters == 0 { case.f() } else { 0 };
    let most = case.f() + usize::from(case.has(Flaw::OneLiarMoreInARoster));
    // Each chain comes with how many honest founders' seats it has touched. Untouched ones are alike, so only the next is tried.
    let mut chains = Vec::from_iter((fewest..=most).map(|liars| (vec![founders(liars)], 0)));
    for since in 1..=case.rosters as u8 {
        let mut longer = Vec::new();
        for (chain, touched) in &chains {
            for seat in (0..case.n).filter(|&seat| seat <= *touched || chain[0][seat].lies) {
                for lies in [false, true] {
                    let mut keys = chain.last().unwrap().clone();
                    keys[seat] = Key { since, lies };
                    if keys.iter().filter(|key| key.lies).count() <= case.f() {
                        longer.push((
                            [&chain[..], &[keys]].concat(),
                            touched + usize::from(seat == *touched),
                        ));
                    }
                }
            }
        }
        chains = longer;
    }
    chains.into_iter().map(|(chain, _)| chain).collect()
}

/// Every way to share `lives` among `keys`. If the keys are `alike`, only in falling order.
fn shares(lives: usize, keys: usize, alike: bool, most: usize) -> Vec<Vec<usize>> {
    if keys == 0 {
        return if lives == 0 { vec![vec![]] } else { vec![] };
    }
    let rest = |first: usize| {
        shares(
            lives - first,
            keys - 1,
            alike,
            if alike { first } else { most },
        )
    };
    (0..=lives.min(most))
        .flat_map(|first| {
            rest(first)
                .into_iter()
                .map(move |rest| [vec![first], rest].concat())
        })
        .collect()
}

/// Every lineup of every roster whose named processes make a quorum with that roster's liars.
fn lineups(case: &Case, rosters: &[Vec<Key>], processes: &[(usize, Life)]) -> Vec<Lineup> {
    let mut all = Vec::new();
    let liars = |keys: &Vec<Key>| {
        keys.iter()
            .enumerate()
            .fold(0u8, |set, (seat, key)| set | u8::from(key.lies) << seat)
    };
    for (keys, checked_by) in rosters
        .iter()
        .flat_map(|a| rosters.iter().map(move |b| (a, b)))
    {
        if keys != checked_by && !case.has(Flaw::VotesNameNoRoster) {
            continue;
        }
        let honest = case.n - case.f() - liars(checked_by).count_ones() as usize;
        let mut lives = [0; SEATS];
        for (seat, key) in keys.iter().enumerate() {
            lives[seat] = if case.has(Flaw::OutPassesLaterKeys) {
                Life::MAX
            } else {
                key.since * 8 + OUT
            };
        }
        for needs in (0..1u16 << case.n)
            .map(|it| it as u8)
            .filter(|it| it.count_ones() as usize == honest)
        {
            let mut partial = vec![Lineup { lives, needs }];
            for seat in (0..case.n).filter(|seat| needs & 1 << seat != 0) {
                let fits = |it: &&(usize, Life)| {
                    it.0 == seat && it.1 / 8 == keys[seat].since && keys[seat] == checked_by[seat]
                };
                let mut choices = Vec::from_iter(processes.iter().filter(fits).map(|it| it.1));
                choices.dedup();
                let with = |lineup: &Lineup, life| {
                    let mut lineup = lineup.clone();
                    lineup.lives[seat] = life;
                    lineup
                };
                partial = partial
                    .iter()
                    .flat_map(|lineup| choices.iter().map(|&life| with(lineup, life)))
                    .collect();
            }
            all.extend(partial);
        }
    }
    all
}

pub fn all(case: &Case) -> Vec<Scenario> {
    let mut all = Vec::new();
    for rosters in chains(case) {
        let mut keys = Vec::new();
        for (seat, key) in rosters.iter().flat_map(|keys| keys.iter().enumerate()) {
            if !key.lies && !keys.contains(&(seat, key.since)) {
                keys.push((seat, key.since));
            }
        }
        for share in shares(
            case.lives,
            keys.len(),
            case.rosters == 0,
            usize::from(OUT) - 1,
        ) {
            let rank = |rank: u8| match case.flaw {
                Some(Flaw::NoNonce) => rank.min(1),
                Some(Flaw::CloneKeepsLife) => 0,
                _ => rank,
            };
            let lives_of = |(&(seat, since), &extra): (&(usize, u8), &usize)| {
                (0..=extra as u8).map(move |it| (seat, since * 8 + rank(it)))
            };
            let processes = Vec::from_iter(keys.iter().zip(&share).flat_map(lives_of));
            assert!(processes.len() <= PROCESSES);
            let lineups = lineups(case, &rosters, &processes);
            for (at, first) in lineups.iter().enumerate() {
                // The two transfers are alike, but a transfer and a read are not.
                for second in &lineups[if case.read { 0 } else { at }..] {
                    // If one process must sign both, its lock refuses the second. That needs no search.
                    let signs_both = |&(seat, life): &(usize, Life)| {
                        first.needs & second.needs & 1 << seat != 0
                            && first.lives[seat] == life
                            && second.lives[seat] == life
                    };
                    let lives_are_unique =
                        !matches!(case.flaw, Some(Flaw::NoNonce | Flaw::CloneKeepsLife));
                    if !(lives_are_unique && processes.iter().any(signs_both)) {
                        let lineups = [first.clone(), second.clone()];
                        all.push(Scenario {
                            rosters: rosters.clone(),
                            processes: processes.clone(),
                            lineups,
                        });
                    }
                }
            }
        }
    }
    all
}

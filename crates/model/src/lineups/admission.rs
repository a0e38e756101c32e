//! Lodging, reports and the three counts (rules 7 to 9).

use super::{
    Flaw,
    scenarios::Key,
    search::Search,
    world::{Life, OUT, Process, SEATS, Stage, State, Step, highest},
};

impl Search<'_> {
    /// Round one of a doubt: the asker and one process of each of some seats raise their floors to each other's lives. It is one
    /// step, since each of them still runs when the last has done so, and to raise a floor sooner could only refuse more.
    pub fn lodge(&self, state: &State, p: usize, next: &mut Vec<(Step, State)>) {
        let (me, case, all) = (&state.processes[p], self.case, &self.scenario.processes);
        let doubts = me.stage == Stage::Doubts || case.has(Flaw::LostCountsAsDoubter);
        let may_lodge = doubts || case.has(Flaw::FewerVotersBesideEveryone);
        if !may_lodge || case.has_one_round() || me.lodged != 0 || me.heard != [0; SEATS] {
            return;
        }
        let mut sets = vec![0u16];
        for seat in (0..case.n).filter(|&seat| seat != all[p].0) {
            let alive = self.alive_at(state, seat);
            sets = sets
                .iter()
                .flat_map(|&set| alive.iter().map(move |q| set | 1 << q).chain([set]))
                .collect();
        }
        let fewest = match me.has_word {
            true => case.n - 1 - 2 * case.f(),
            false => case.n - 1 - case.f() - usize::from(case.has(Flaw::OneMayBeMissing)),
        };
        for set in sets
            .into_iter()
            .filter(|set| set.count_ones() as usize >= fewest)
        {
            let members = || (0..all.len()).filter(move |q| set & 1 << q != 0);
            let mut lives = [0; SEATS];
            members()
                .chain([p])
                .for_each(|q| lives[all[q].0] = all[q].1);
            let mut after = *state;
            for q in members().chain([p]) {
                self.raise(&mut after.processes[q], lives);
            }
            after.processes[p].lodged = set;
            members().filter(|_| !case.ties).for_each(|q| {
                self.show(&mut after.processes[p], state.processes[q].floors[all[p].0])
            });
            let reported = members().try_fold(after, |state, q| self.report(&state, p, q));
            match reported.and_then(|state| self.admit(&state, p)) {
                Some((_, admitted)) if case.at_once => next.push((Step::Lodge(p, set), admitted)),
                // A peer may yet be admitted, or get its operator's word, before it reports.
                _ if !case.at_once && reported.is_some() => next.push((Step::Lodge(p, set), after)),
                _ => {}
            }
        }
    }

    fn raise(&self, process: &mut Process, lives: [Life; SEATS]) {
        for seat in (0..SEATS).filter(|&it| self.case.ties && lives[it] > process.floors[it]) {
            process.replaced[seat] = process.floors[seat];
        }
        process.floors = highest(process.floors, lives);
    }

    /// A peer answers a claim with the floor that it had. Another store's claim, above this one's last life, ends any word.
    fn show(&self, asker: &mut Process, floor: Life) {
        let is_foreign = |line: u8| {
            line != 0 && u32::from(floor) > line.trailing_zeros() && line & 1 << floor == 0
        };
        if (self.case.ties || self.case.has(Flaw::NoJump)) && is_foreign(asker.line) {
            (asker.line, asker.has_word) = (0, false);
        }
    }

    /// Each report that process `p` can get next.
    pub fn ask(&self, state: &State, p: usize, next: &mut Vec<(Step, State)>) {
        let (me, case) = (&state.processes[p], self.case);
        let liars = self
            .scenario
            .rosters
            .iter()
            .map(|keys| keys.iter().filter(|key| key.lies).count())
            .min()
            .unwrap();
        // More reports could only bind it further.
        if me.lodged == 0 && me.heard_voters.count_ones() as usize + liars >= case.reports_needed()
        {
            return;
        }
        let hears_anybody =
            case.has(Flaw::CountsUnadmitted) || (me.stage == Stage::Doubts && case.has_one_round());
        for q in 0..self.scenario.processes.len() {
            let is_asked = match me.lodged {
                0 => hears_anybody || state.processes[q].stage == Stage::Votes,
                set => set & 1 << q != 0,
            };
            next.extend(
                self.report(state, p, q)
                    .filter(|_| is_asked)
                    .map(|after| (Step::Report { to: p, by: q }, after)),
            );
        }
    }

    /// Process `q` raises its floor for `p`, and reports its life, its stage, its locks and its floors.
    fn report(&self, state: &State, p: usize, q: usize) -> Option<State> {
        let ((seat, life), (other, their_life)) =
            (self.scenario.processes[p], self.scenario.processes[q]);
        let (peer, case) = (&state.processes[q], self.case);
        let is_other = other != seat || (case.has(Flaw::CountsOwnSeat) && their_life < life);
        let is_too_low = life < peer.floors[seat] && !case.has(Flaw::AcceptsLowerClaims);
        if matches!(peer.stage, Stage::Unborn | Stage::Dead)
            || !is_other
            || is_too_low
            || state.processes[p].heard[other] != 0
        {
            return None;
        }
        let mut after = *state;
        let claim = std::array::from_fn(|it| if it == seat { life } else { 0 });
        self.raise(&mut after.processes[q], claim);
        let shown = match case.ties {
            true => after.processes[q].replaced[seat],
            false => peer.floors[seat],
        };
        // It has landed just above another store's claim, and so gives up its own.
        if case.ties && state.processes[p].jumped_from_zero && (shown, life) == (1, 2) {
            return None;
        }
        if other == seat {
            after.processes[q] = Process {
                stage: Stage::Dead,
                ..Process::default()
            };
        }
        let asker = &mut after.processes[p];
        self.show(asker, shown);
        asker.heard[other] = their_life + 1;
        asker.heard_voters |=
            u8::from(peer.stage == Stage::Votes || case.has(Flaw::CountsUnadmitted)) << other;
        asker.heard_lost |=
            u8::from(peer.stage == Stage::Lost && !case.has(Flaw::LostCountsAsDoubter)) << other;
        asker.heard_vouched |=
            u8::from(asker.has_word && (peer.has_word || case.has(Flaw::WordCountsDoubters)))
                << other;
        asker.heard_late |= asker.late & 1 << q != 0;
        asker.told_locks |= peer.locks;
        asker.told_floors = highest(asker.told_floors, peer.floors);
        asker.told_floors[seat] = 0;
        // A superseded report is discarded, so the attacker gains nothing by asking for it.
        let floors = highest(asker.floors, asker.told_floors);
        let is_superseded =
            |it: usize| it != seat && asker.heard[it] != 0 && asker.heard[it] - 1 < floors[it];
        (case.has(Flaw::CountsSupersededReports) || !(0..self.case.n).any(is_superseded))
            .then_some(after)
    }

    /// The three counts. Each is made among the keys of one roster.
    pub fn admit(&self, state: &State, p: usize) -> Option<(Step, State)> {
        let ((seat, life), me, case) = (self.scenario.processes[p], &state.processes[p], self.case);
        let floors = highest(me.floors, me.told_floors);
        let rosters = &self.scenario.rosters;
        let answered_in = |keys: &Vec<Key>| {
            let (mut liars, mut honest) = (0u8, 0u8);
            for (other, key) in keys.iter().enumerate() {
                let is_current =
                    key.since * 8 + OUT >= floors[other] || case.has(Flaw::CountsSupersededReports);
                liars |= u8::from(key.lies && is_current && other != seat) << other;
                honest |= u8::from(me.heard[other] != 0 && (me.heard[other] - 1) / 8 == key.since)
                    << other;
            }
            (liars, honest)
        };
        let mut counts: Vec<_> = rosters
            .iter()
            .filter(|keys| keys[seat].since == life / 8)
            .map(answered_in)
            .collect();
        if case.has(Flaw::ReportsOfAnyRoster) {
            counts = vec![
                rosters
                    .iter()
                    .map(answered_in)
                    .fold((0, 0), |a, b| (a.0 | b.0, a.1 | b.1)),
            ];
        }
        let is_lodged =
            me.lodged != 0 || (case.has_one_round() && me.stage == Stage::Doubts && !me.heard_late);
        let how = counts.into_iter().find_map(|(liars, honest)| {
            let count = |seats: u8| (liars | honest & seats).count_ones() as usize;
            let everyone = case.n - 1 - usize::from(case.has(Flaw::OneMayBeMissing));
            let has_quorum =
                is_lodged && count(me.heard_voters | me.heard_vouched) + 1 >= case.n - case.f();
            if count(me.heard_voters) >= case.reports_needed() {
                Some("by voters")
            } else if is_lodged
                && case.has(Flaw::FewerVotersBesideEveryone)
                && count(!0) >= everyone
                && count(me.heard_voters) > 2 * case.f()
            {
                Some("by voters, beside everyone")
            } else if is_lodged
                && (me.stage == Stage::Doubts || case.has(Flaw::LostCountsAsDoubter))
                && (!me.is_copy || case.has(Flaw::CopyCountsDoubters))
                && count(!0) >= everyone
                && count(!me.heard_lost) >= case.reports_needed()
            {
                Some("by everyone")
            } else if me.has_word && (has_quorum || case.has(Flaw::TrustTellsNobody)) {
                Some("on its operator's word")
            } else {
                None
            }
        })?;
        let mut after = *state;
        after.processes[p] = Process {
            stage: Stage::Votes,
            jumped_from_zero: me.jumped_from_zero,
            line: u8::from(case.word_is_of_disk) << (life % 8),
            locks: me.locks
                | if case.has(Flaw::AdoptsNoLocks) {
                    0
                } else {
                    me.told_locks
                },
            floors: me.floors,
            replaced: me.replaced,
            ..Process::default()
        };
        if !case.has(Flaw::AdoptsNoFloors) {
            self.raise(&mut after.processes[p], floors);
        }
        // The smaller count gets one more rule, without which even three lost disks in turn break it: a reporter's life is a floor.
        for other in (0..case.n).filter(|_| case.has(Flaw::OneReportFewer)) {
            let floor = &mut after.processes[p].floors[other];
            *floor = me.heard[other].saturating_sub(1).max(*floor);
        }
        if case.starts && life >= state.highest_admitted[seat] {
            after.highest_admitted[seat] = life;
            for q in self.alive_at(state, seat) {
                after.processes[q].is_full = q == p;
            }
        }
        Some((Step::Admit(p, how), after))
    }
}

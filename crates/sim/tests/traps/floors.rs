//! What a liar can do with claims, and how floors bear on cuts and ballots.

use super::{
    anchors::bob_pays,
    lives::{life, of_four, recovers},
    *,
};
use lantern_protocol::{
    Lineup, Step,
    wire::{Claims, Phase, Reply, Request, RequestError},
};
use lantern_validator_rules::{Effect, Input, Machine, Time, Validator};

const GRACE: u64 = 8_000;
const TURN: u64 = 3_000;

fn lodge(cluster: &mut Cluster, to: ValidatorId, seat: ValidatorId, number: u64) {
    let claim = cluster.founding.claim(seat, number);
    cluster.tell(LIAR, [to], Request::Lodge(Claims(vec![claim])));
}

/// The liar claims a life above all its earlier ones.
pub(super) fn claims_again(cluster: &mut Cluster, liar: ValidatorId, to: ValidatorId) {
    let claim = cluster.founding.claim(liar, 1 + cluster.now());
    cluster.tell(liar, [to], Request::Lodge(Claims(vec![claim])));
}

fn floor(cluster: &Cluster, at: ValidatorId, seat: ValidatorId) -> u64 {
    cluster.validator(at).safety().floor(seat).number()
}

#[test]
fn a_claim_is_shown_at_once_and_voids_nothing_for_a_grace() {
    let mut cluster = with_the_liar(of_four());
    let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 1)]);
    lodge(&mut cluster, 0, LIAR, 5);
    let id = cluster.tell(cluster.client(), [0], Request::Claims(Lineup::ZERO, None));
    let shown = cluster.await_reply(id, cluster.now() + 100);
    let Some((_, Reply::Claims(shown))) = shown else {
        panic!("it shows nothing")
    };
    assert_eq!(shown.claims.0, [cluster.founding.claim(LIAR, 5)]);

    cluster.run(GRACE - 200);
    assert!(cluster.vote(0, &batch).is_ok());
    cluster.run(300);
    assert_eq!(cluster.vote(0, &batch), Err(RequestError::Fenced));
    assert_eq!(
        floor(&cluster, 1, LIAR),
        0,
        "a claim that is only shown raises no floor"
    );
}

#[test]
fn a_stream_of_low_claims_holds_up_a_high_one_for_only_one_more_grace() {
    let mut cluster = with_the_liar(of_four());
    for number in 1..=2 * GRACE / 200 + 2 {
        lodge(
            &mut cluster,
            0,
            LIAR,
            if number == 2 { 1_000 } else { number },
        );
        cluster.run(200);
    }
    assert_eq!(floor(&cluster, 0, LIAR), 1_000);
}

/// The claim is a dead twin's. Validator 1 has it only from the liar's showing it, so no peer has it to show.
#[test]
fn a_seat_is_told_of_the_life_that_a_maker_names_for_it() {
    let mut cluster = of_four();
    let claim = cluster.founding.claim(0, 1 << 44);
    cluster.wrap(LIAR, |inner| {
        Editor::wrap(inner, move |reply| {
            if let Reply::Status(_) = reply {
                let (claims, wants_own) = (Claims(vec![claim.clone()]), false);
                *reply = Reply::Claims(lantern_protocol::wire::ShownClaims {
                    claims,
                    wants_own,
                    roster: 0,
                });
            }
        })
    });
    cluster.cut(0, LIAR);
    assert!(
        cluster.run_until(20_000, |it| !it.is_voting(0)),
        "it is benched unseen"
    );
    cluster.heal();
    joins(&mut cluster, 0);
    assert!(life(&cluster, 0).number() > 1 << 44);
    bob_pays(&mut cluster, HONEST);
}

/// Validator 1 has a floor that the others never hear of, so their cuts name a lineup below it.
#[test]
fn no_state_is_signed_under_a_lineup_that_a_floor_has_passed() {
    let mut cluster = of_four();
    lodge(&mut cluster, 1, LIAR, 5);
    cluster.cut(1, LIAR);
    cluster.wrap(1, |inner| {
        Editor::wrap(inner, |reply| {
            if let Reply::Claims(shown) = reply {
                shown.claims.0.clear();
            }
        })
    });
    cluster.run(GRACE + 100);
    let lineup = Lineup::ZERO;
    let endorsed = |it: &Cluster, id| it.count(id, Event::Endorsed);
    for next in 0..100 {
        let batch = cluster.batch_under(
            lineup.clone(),
            &[cluster.founding.transfer(BOB, next, BOB, 1)],
        );
        let certificate = cluster.collect(&batch, &[0, 2, LIAR], &[]);
        let receipt = Cluster::receipt(&batch, 0, &certificate);
        ALL.iter()
            .for_each(|&id| _ = cluster.deliver(id, receipt.clone()));
        cluster.run(400);
    }
    assert!(endorsed(&cluster, 0) > 3);
    assert!(
        endorsed(&cluster, 1) <= cluster.count(1, Event::Proposed),
        "it signed another's cut"
    );
}

/// A validator whose replies are edited.
pub(super) struct Editor<F>(Box<dyn Machine>, F);

impl<F: FnMut(&mut Reply) + Send + 'static> Editor<F> {
    pub(super) fn wrap(inner: Box<dyn Machine>, edit: F) -> Box<dyn Machine> {
        Box::new(Self(inner, edit))
    }
}

impl<F: FnMut(&mut Reply) + Send> Machine for Editor<F> {
    fn handle(&mut self, now: Time, input: Input) {
        self.0.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        let mut effect = self.0.poll()?;
        if let Effect::Reply(_, answer) = &mut effect {
            (self.1)(&mut answer.reply);
        }
        Some(effect)
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

/// Validators 0 and 1 back one draft, which the liar can make a bond of. In that same turn validator 0 loses its disk, and its
/// operator changes sides.
#[test]
fn a_new_life_backs_no_rival_in_a_turn_that_the_old_one_signed_in() {
    const LONG_TURN: u64 = 60_000;
    let parameters = Parameters {
        checkpoint_turn_ms: LONG_TURN,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(Founding::new(4, &[100], parameters));
    cluster.corrupt(LIAR, None);
    cluster.run(LONG_TURN - cluster.time(0).wall % LONG_TURN);
    let [one, other] = [1, 2].map(|port| cluster.draft(1, port));
    [0, 1]
        .into_iter()
        .for_each(|id| cluster.approve(id, Some(&one)));
    cluster.run(2_000);
    assert!(
        cluster
            .provable_rosters()
            .iter()
            .any(|it| it.step == Step::Back)
    );

    cluster.wipe(0);
    [0, 2]
        .into_iter()
        .for_each(|id| cluster.approve(id, Some(&other)));
    recovers(&mut cluster, 0);
    cluster.run(10_000);
    assert!(
        cluster
            .provable_rosters()
            .iter()
            .all(|it| it.roster == one.id())
    );

    [1, LIAR]
        .into_iter()
        .for_each(|id| cluster.approve(id, Some(&other)));
    assert!(cluster.run_until(2 * LONG_TURN, |it| it.rosters(0).id() == other.id()));
    assert_eq!(cluster.violations(), [""; 0]);
}

/// Of seven, validator 1 is cut off until the new life has been admitted with the liar's report.
fn reports_the_last_turn(cluster: &mut Cluster) {
    cluster.wrap(LIAR, |inner| {
        Editor::wrap(inner, |reply| {
            if let Reply::LifeReport(report) = reply {
                report.turn = u64::MAX;
            }
        })
    });
}

fn with_short_turns(size: usize) -> Cluster {
    let parameters = Parameters {
        checkpoint_turn_ms: TURN,
        ..Parameters::default()
    };
    Cluster::new(Founding::new(size, &[100, 100], parameters))
}

#[track_caller]
fn opens_among(cluster: &mut Cluster, operators: &[ValidatorId]) {
    let draft = cluster.draft(0, 1);
    (operators.iter()).for_each(|&id| cluster.approve(id, Some(&draft)));
    assert!(cluster.run_until(10 * TURN, |it| it.rosters(2).id() == draft.id()));
    assert_eq!(cluster.violations(), [""; 0]);
}

#[test]
fn a_report_from_a_future_turn_holds_up_nothing_though_no_count_can_do_without_it() {
    let mut cluster = with_short_turns(7);
    reports_the_last_turn(&mut cluster);
    cluster.cut(0, 1);
    recovers(&mut cluster, 0);
    cluster.crash(0);
    cluster.start(0);
    joins(&mut cluster, 0);
    bob_pays(&mut cluster, &[0, 2, 4, 5, 6]);
    opens_among(&mut cluster, &[0, 2, 4, 5, 6]);
}

/// Bug Z5100.
#[test]
fn among_four_the_honest_can_replace_a_liar_that_reports_the_last_turn() {
    let mut cluster = with_short_turns(4);
    reports_the_last_turn(&mut cluster);
    for id in [0, 1, 0] {
        recovers(&mut cluster, id);
    }
    opens_among(&mut cluster, HONEST);
}

/// The liar's clock and the new life's are a day slow, and it cannot hear the third once it votes.
#[test]
fn slow_clocks_reopen_no_turn_that_a_former_life_has_signed_in() {
    let mut cluster = with_short_turns(4);
    ALL.iter().for_each(|&id| cluster.skew(id, 86_400_000));
    cluster.run(2 * TURN);
    let draft = cluster.draft(0, 1);
    [0, 1]
        .into_iter()
        .for_each(|id| cluster.approve(id, Some(&draft)));
    cluster.run(2 * TURN);
    let signed_in = cluster.time(1).wall / TURN - 1;
    [0, 1].into_iter().for_each(|id| cluster.approve(id, None));

    [0, LIAR].into_iter().for_each(|id| cluster.skew(id, 0));
    cluster.wipe(0);
    cluster.start(0);
    assert!(
        cluster.run_until(60_000, |it| it.validator(0).safety().phase()
            == Phase::Voting)
    );
    for is_cut in [true, false] {
        match is_cut {
            true => cluster.cut(0, 2),
            false => cluster.heal(),
        }
        cluster.run(3 * TURN);
        assert!(cluster.validator(0).safety().closed_turn() >= signed_in);
    }
}

/// KN14. In version 1 a liar's fences left only the first five seconds of each turn.
#[test]
fn a_liar_that_keeps_claiming_does_not_shorten_a_turn() {
    let turn = Parameters::default().checkpoint_turn_ms;
    for late in [6_000, 15_000, 27_000] {
        let mut cluster = with_the_liar(Cluster::new(Founding::new(
            4,
            &[100],
            Parameters::default(),
        )));
        let draft = cluster.draft(0, 1);
        let claim_for = |cluster: &mut Cluster, span: u64| {
            for _ in 0..span / 100 {
                HONEST
                    .iter()
                    .for_each(|&id| claims_again(cluster, LIAR, id));
                cluster.run(100);
            }
        };
        let rest = turn - cluster.time(0).wall % turn;
        claim_for(&mut cluster, rest + 100);
        let began_in = cluster.time(0).wall / turn;
        [0, 1]
            .into_iter()
            .for_each(|id| cluster.approve(id, Some(&draft)));
        claim_for(&mut cluster, late);
        cluster.approve(2, Some(&draft));
        claim_for(&mut cluster, 2_000);
        assert_eq!(cluster.time(0).wall / turn, began_in);
        assert!(
            HONEST
                .iter()
                .all(|&id| cluster.rosters(id).id() == draft.id()),
            "{late} ms into the turn"
        );
    }
}

/// The liar claims just after a batch is made, which then takes so long to arrive.
fn refusal_of_a_batch_that_takes(delay: u64) -> Option<RequestError> {
    let mut cluster = with_the_liar(of_four());
    let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 1)]);
    lodge(&mut cluster, 0, LIAR, 5);
    cluster.run(delay);
    cluster.vote(0, &batch).err()
}

#[test]
fn a_liars_claim_stops_no_batch_that_took_seven_seconds_to_arrive() {
    assert_eq!(refusal_of_a_batch_that_takes(7_000), None);
}

/// Bug Z72.
#[test]
#[should_panic(expected = "a liar had a slow batch refused")]
fn nor_one_that_took_nine() {
    let refusal = refusal_of_a_batch_that_takes(9_000);
    assert_eq!(refusal, None, "a liar had a slow batch refused");
}

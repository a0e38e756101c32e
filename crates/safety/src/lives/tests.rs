//! The counts, among four. `traps/lives.rs` in the simulator plays whole attacks.

use crate::{NotAdopted, ReportQuestion, Word, fixture::*};
use lantern_protocol::{
    Descriptor, Life, LineupId, Protocol, ProvedRoster, Roster, Signed, Step,
    wire::{
        Claims, LifeReport,
        LifeStage::{self, Doubting, Lost, Voting, Vouched},
        Survey,
    },
};

/// Validator 0, at that stage, with a claim that is durable.
fn claiming(stage: LifeStage) -> Safety {
    let mut replay = replay(&opening_accounts(), LogIndex(0));
    let opened = ProvedRoster {
        roster: Roster {
            number: 1,
            previous: network().id(),
            protocol: Protocol::LINEUPS,
            descriptors: Vec::new(),
        },
        turn: 1,
        step: Step::Open,
        signatures: Vec::new(),
        lineup: LineupId::ZERO,
    };
    let founded = (stage != Lost).then_some(Record::Founded);
    for record in founded.into_iter().chain([Record::Roster(opened.into())]) {
        replay
            .record(record, |_| None, &mut Permits::default())
            .unwrap();
    }
    let mut safety = replay.finish();
    safety.lives.own.state.keeper = crate::record::Keeper::Witness;
    safety.doubt_disk();
    safety.judge_life(
        false,
        if stage == Vouched {
            Word::Disk
        } else {
            Word::None
        },
    );
    assert_eq!(safety.life_stage(), stage);
    safety.claim_life();
    assert_eq!(safety.claim(), None, "it is not durable yet");
    sync(&mut safety);
    safety
}

fn sync(safety: &mut Safety) {
    while safety.take_record().is_some() {}
    safety.on_synced(safety.wal.end());
}

fn claim(seat: ValidatorId, number: u64) -> Signed<Life> {
    Signed::new(&network(), seat, &key(seat), Life::new(0, number).unwrap())
}

/// The report of a peer in life 5.
fn life_report(stage: LifeStage) -> LifeReport {
    LifeReport {
        life: claim(1, 5).statement,
        stage,
        floors: Claims::default(),
        turn: 0,
        roster: None,
        page: no_locks(),
    }
}

fn ask(safety: &Safety, peer: ValidatorId) -> ReportQuestion {
    safety.report_question(peer, Voting).expect("it is wanted")
}

fn answer(safety: &mut Safety, question: ReportQuestion, report: &LifeReport) -> bool {
    let adopted = safety.adopt_life_report(Instant::ZERO, question, report, report.page.position);
    assert!(adopted.unwrap().next_page.is_none());
    safety.try_admit(Instant::ZERO)
}

/// Returns whether that admitted it.
fn hear(safety: &mut Safety, peer: ValidatorId, report: &LifeReport) -> bool {
    answer(safety, ask(safety, peer), report)
}

fn begin_round(safety: &mut Safety) {
    let members = (1..4).map(|peer| (peer, Some(claim(peer, 5))));
    safety.begin_round_among(Instant::ZERO, members.collect());
}

fn lodges(safety: &mut Safety, peer: ValidatorId, stage: LifeStage) {
    let survey = Survey {
        stage,
        claim: Some(claim(peer, 5)),
        position: Default::default(),
        is_lodged: true,
        your_claim: None,
        your_end: None,
    };
    let shown = lantern_protocol::Lineup::ZERO;
    safety.take_survey(Instant::ZERO, peer, &safety.lodging(), &survey, &shown);
}

/// Whether peers at these stages admit one at that `stage`, by both rounds.
fn admit(stage: LifeStage, peers: &[LifeStage]) -> bool {
    let mut safety = claiming(stage);
    begin_round(&mut safety);
    (1..)
        .zip(peers)
        .for_each(|(peer, &stage)| lodges(&mut safety, peer, stage));
    (1..)
        .zip(peers)
        .any(|(peer, &stage)| hear(&mut safety, peer, &life_report(stage)))
}

#[test]
fn each_count_needs_all_that_it_names() {
    assert!(admit(Lost, &[Voting, Voting, Voting]));
    assert!(!admit(Lost, &[Voting, Voting]));
    assert!(!admit(Lost, &[Voting, Voting, Vouched]));

    assert!(admit(Doubting, &[Doubting, Doubting, Doubting]));
    assert!(!admit(Doubting, &[Voting, Voting, Lost]));
    assert!(!admit(Doubting, &[Voting, Voting]));

    assert!(admit(Vouched, &[Voting, Vouched]));
    assert!(!admit(Vouched, &[Voting, Doubting]));
    assert!(!admit(Vouched, &[Voting]));
}

#[test]
fn a_report_stops_counting_once_its_life_is_below_a_floor() {
    let mut safety = claiming(Lost);
    hear(&mut safety, 1, &life_report(Voting));
    hear(&mut safety, 2, &life_report(Voting));
    let floors = Claims(vec![claim(1, 6)]);
    assert!(!hear(
        &mut safety,
        3,
        &LifeReport {
            floors,
            ..life_report(Voting)
        }
    ));
    let life = claim(1, 6).statement;
    assert!(hear(
        &mut safety,
        1,
        &LifeReport {
            life,
            ..life_report(Voting)
        }
    ));
}

/// Each committee may have a liar of its own.
#[test]
fn reports_from_two_committees_do_not_add_up() {
    let mut safety = claiming(Lost);
    hear(&mut safety, 1, &life_report(Voting));
    hear(&mut safety, 2, &life_report(Voting));

    let previous = safety.rosters().id();
    let newcomer = Descriptor::taking(3, "new", &network(), &key(9), previous, "example.org:1");
    let mut opened = safety.rosters().open()[0].clone();
    opened.roster = Roster {
        number: 2,
        previous,
        descriptors: vec![newcomer.unwrap()],
        ..opened.roster
    };
    assert!(safety.learn_roster(opened));
    let newcomers = LifeReport {
        life: Life::new(1, 5).unwrap(),
        ..life_report(Voting)
    };
    assert!(!hear(&mut safety, 3, &newcomers));
    hear(&mut safety, 1, &life_report(Voting));
    assert!(hear(&mut safety, 2, &life_report(Voting)));
}

#[test]
fn a_doubters_report_counts_only_if_it_was_asked_for_after_all_had_lodged() {
    let mut safety = claiming(Doubting);
    begin_round(&mut safety);
    [1, 2]
        .into_iter()
        .for_each(|peer| lodges(&mut safety, peer, Doubting));
    let early = ask(&safety, 1);
    lodges(&mut safety, 3, Doubting);
    answer(&mut safety, early, &life_report(Doubting));
    assert!(
        ![2, 3]
            .into_iter()
            .any(|peer| hear(&mut safety, peer, &life_report(Doubting)))
    );
    assert!(hear(&mut safety, 1, &life_report(Doubting)));
}

#[test]
fn and_only_from_the_life_that_lodged() {
    let mut safety = claiming(Doubting);
    begin_round(&mut safety);
    (1..4).for_each(|peer| lodges(&mut safety, peer, Doubting));
    let life = claim(1, 6).statement;
    hear(
        &mut safety,
        1,
        &LifeReport {
            life,
            ..life_report(Doubting)
        },
    );
    assert!(
        ![2, 3]
            .into_iter()
            .any(|peer| hear(&mut safety, peer, &life_report(Doubting)))
    );
}

#[test]
fn another_stores_claim_ends_the_word_and_a_higher_one_the_claim_too() {
    let mut safety = claiming(Vouched);
    let own = safety.life().unwrap().number();
    assert!(own < super::own::FIRST_LIFE + (1 << 28), "it is a step");
    safety.raise_floor(Instant::ZERO, &claim(0, own));
    assert_eq!(safety.life_stage(), Vouched);
    safety.raise_floor(Instant::ZERO, &claim(0, own - 1));
    assert_eq!(
        (safety.life_stage(), safety.is_superseded()),
        (Doubting, false)
    );

    let question = ask(&safety, 1);
    let floors = Claims(vec![claim(0, own + 1)]);
    let report = LifeReport {
        floors,
        ..life_report(Voting)
    };
    let adopted = safety.adopt_life_report(Instant::ZERO, question, &report, report.page.position);
    assert_eq!((adopted, safety.life()), (Err(NotAdopted::Stale), None));
    safety.claim_life();
    assert!(
        safety.life().unwrap().number() > own + (1 << 44),
        "it jumps"
    );
}

#[test]
fn a_lost_store_jumps_though_it_is_shown_nothing() {
    assert!(claiming(Lost).life().unwrap().number() >= 1 << 44);
}

/// Bug Z4800. Snapshots of one memory hold the same entropy. The simulator's do not.
#[test]
fn a_pause_ends_a_claim_and_two_snapshots_then_draw_different_lives() {
    let resume_at = |wall| {
        let mut safety = claiming(Lost);
        let (steady, wall) = (Instant::ZERO, WallTime(wall));
        safety.await_denials(Now { steady, wall });
        assert_eq!(safety.life(), None);
        safety.claim_life();
        safety.life().unwrap()
    };
    assert_eq!(resume_at(60_000), resume_at(60_000));
    assert_ne!(resume_at(60_000), resume_at(60_001));
}

/// Otherwise the lower one's next life could pass the other, and a word about its disk would undo a takeover.
#[test]
fn two_stores_that_jump_from_one_floor_seldom_land_within_a_step() {
    let jump = |secret| {
        let mut safety = claiming(Lost);
        safety.lives = super::Lives::new(&[secret]);
        safety.judge_life(false, Word::None);
        safety.raise_floor(Instant::ZERO, &claim(0, 1 << 50));
        safety.claim_life();
        safety.life().unwrap().number()
    };
    // About one pair in 2¹⁵ does tie, and by chance the secrets 1 and 2 are such a pair.
    let ties = (0..100).filter(|&secret| jump(secret).abs_diff(jump(secret + 1)) <= 1 << 28);
    assert_eq!(Vec::from_iter(ties), [1]);
}

#[test]
fn a_count_on_a_word_does_not_reopen_a_turn() {
    let mut safety = claiming(Vouched);
    safety.lives.own.state.closed_turn = 9;
    begin_round(&mut safety);
    [1, 2]
        .into_iter()
        .for_each(|peer| lodges(&mut safety, peer, Voting));
    assert!(
        [1, 2]
            .into_iter()
            .any(|peer| hear(&mut safety, peer, &life_report(Voting)))
    );
    assert_eq!(safety.closed_turn(), 9);
}

#[test]
fn no_ballot_is_signed_under_a_lineup_that_a_floor_has_passed() {
    let mut safety = claiming(Lost);
    assert!((1..4).any(|peer| hear(&mut safety, peer, &life_report(Voting))));
    sync(&mut safety);
    let previous = safety.rosters().id();
    let newcomer = Descriptor::taking(3, "new", &network(), &key(9), previous, "example.org:1");
    let draft = Roster {
        number: 2,
        previous,
        protocol: Protocol::LINEUPS,
        descriptors: vec![newcomer.unwrap()],
    };
    let turn_ms = network().parameters().checkpoint_turn_ms;
    safety.sign_ballot(WallTime(9 * turn_ms), Some(&draft));
    let ballot = safety.cast_ballots().next().expect("it backs the draft");

    let mut lives = [5; 4].map(|number| claim(1, number).statement);
    lives[0] = safety.life().unwrap();
    let lineup = lantern_protocol::Lineup::new(0, lives);
    assert!(safety.sign_ballot_under(ballot, &lineup).is_ok());
    safety.raise_floor(Instant::ZERO, &claim(1, 6));
    assert!(safety.sign_ballot_under(ballot, &lineup).is_err());
}

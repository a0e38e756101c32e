//! Which gateway comes first, and when a copy goes early.

use lantern_wallet_rules::{
    COPY_AFTER, Choices,
    Condition::{self, *},
    DETOUR, Health,
    Move::{self, *},
    Outlook, Route,
};
use std::time::Duration;

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

struct Three([Condition; 3]);

impl Choices for Three {
    fn order(&self) -> Vec<usize> {
        vec![0, 1, 2]
    }

    fn condition(&self, gateway: usize) -> Condition {
        self.0[gateway]
    }
}

fn moves(route: &mut Route, at: u64, conditions: [Condition; 3]) -> Vec<Move> {
    std::iter::from_fn(|| route.poll(ms(at), &Three(conditions))).collect()
}

fn waiting() -> Route {
    let mut route = Route::new(ms(0), 0, COPY_AFTER);
    assert_eq!(moves(&mut route, 0, [Ready; 3]), [Ask(0)]);
    route
}

/// What is known `at` that time of gateways whose first pulses take so long.
fn surveyed(at: u64, takes: &[u64]) -> Outlook {
    let survey = |&took: &u64| {
        let mut health = Health::default();
        health.begin_pulse(ms(0));
        if took <= at {
            health.end_pulse(ms(took), Some(Ready));
            health.set_distance(ms(took), ms(took), None);
        }
        health
    };
    Outlook {
        gateways: takes.iter().map(survey).collect(),
        detour: DETOUR,
        now: ms(at),
    }
}

#[test]
fn an_early_copy_goes_to_one_ready_gateway_and_is_withdrawn_if_that_ails_too() {
    let mut route = waiting();
    assert_eq!(moves(&mut route, 300, [Ailing, Busy, Ready]), [Ask(2)]);
    assert_eq!(moves(&mut route, 400, [Ailing, Ready, Ready]), []);
    assert_eq!(moves(&mut route, 500, [Ailing; 3]), [Withdraw(2)]);
}

#[test]
fn neither_a_backlog_nor_an_outage_nor_its_end_brings_an_early_copy() {
    let mut route = waiting();
    for conditions in [[Busy, Ready, Ready], [Ailing; 3], [Ailing, Busy, Busy]] {
        assert_eq!(moves(&mut route, 4_999, conditions), []);
    }
    assert_eq!(moves(&mut route, 5_000, [Ailing, Busy, Busy]), [Ask(1)]);
}

/// J19. Each copy would cost two gateways their time, just as the backlog drains.
#[test]
fn in_an_outage_a_copy_is_put_off_but_not_for_ever() {
    let mut route = waiting();
    for at in [5_000, 10_000, 15_000] {
        assert_eq!(moves(&mut route, at, [Ailing; 3]), []);
    }
    assert_eq!(moves(&mut route, 20_000, [Ailing; 3]), [Ask(1)]);
}

#[test]
fn devices_in_one_region_agree_whichever_of_its_gateways_is_nearest() {
    for takes in [[220, 5, 30], [200, 35, 2]] {
        assert_eq!(surveyed(300, &takes).order(&[0, 1, 2]), [1, 2, 0]);
    }
    let anywhere = Outlook {
        detour: Duration::MAX,
        ..surveyed(300, &[220, 5, 30])
    };
    assert_eq!(anywhere.order(&[0, 1, 2]), [0, 1, 2]);
}

#[test]
fn a_new_wallet_waits_only_until_its_first_choice_is_known_to_be_far() {
    let early = surveyed(10, &[440, 5]);
    assert_eq!(
        (early.first(&[0, 1]), early.first(&[1, 0])),
        (None, Some(1))
    );
    assert_eq!(early.next_change(), Some(ms(45)));
    assert_eq!(surveyed(45, &[440, 5]).first(&[0, 1]), Some(1));
}

/// Bug U43.
#[test]
fn a_first_gateway_that_sits_on_a_transfer_costs_under_a_second_and_two_cost_under_three() {
    let (mut route, well) = (waiting(), [Ready; 3]);
    let spare = |route: &mut Route, at| route.spare(ms(at), &Three(well));
    for (at, next) in [(834, 1), (2_500, 2)] {
        assert_eq!(spare(&mut route, at - 2), None);
        assert_eq!(spare(&mut route, at), Some(next));
        assert_eq!(moves(&mut route, at, well), []);
        route.copy_to(next);
        assert_eq!(moves(&mut route, at, well), [Ask(next)]);
    }
    assert_eq!(route.spare_at(), None);
}

/// Z4760.
#[test]
fn a_busy_first_gateway_has_half_as_long_to_itself() {
    let (starved, well) = (Three([Busy, Ready, Ready]), Three([Ready; 3]));
    let mut route = waiting();
    assert_eq!(route.spare(ms(416), &starved), None);
    assert!(route.spare_at() <= Some(ms(417)));
    assert_eq!(route.spare(ms(417), &starved), Some(1));
    assert_eq!(route.spare(ms(2_499), &starved), None);

    let mut route = waiting();
    assert_eq!(route.spare(ms(417), &well), None);
    assert!(route.spare_at() > Some(ms(833)));
    assert_eq!(route.spare(ms(600), &starved), Some(1));
}

#[test]
fn a_hung_gateway_is_passed_over_by_the_time_of_its_connection_until_it_answers() {
    let mut outlook = surveyed(107, &[u64::MAX, 440]);
    outlook.gateways[0].connected(ms(2));
    assert_eq!(outlook.first(&[0, 1]), None);
    outlook.now = outlook.next_change().unwrap();
    assert_eq!((outlook.now, outlook.first(&[0, 1])), (ms(108), Some(1)));

    let mut hung = outlook.gateways[0];
    hung.end_pulse(ms(5_000), None);
    assert!(hung.needs_survey(ms(9_000)) && hung.begin_pulse(ms(9_000)));
    assert_eq!(hung.condition(ms(9_000)), Ailing);
    hung.end_pulse(ms(9_002), Some(Ready));
    assert_eq!(hung.condition(ms(9_002)), Ready);
}

/// Z3504.
#[test]
fn while_every_gateway_is_busy_a_copy_is_put_off_but_not_for_ever() {
    let mut route = waiting();
    for at in [5_000, 10_000, 15_000] {
        assert_eq!(moves(&mut route, at, [Busy, Ailing, Busy]), []);
    }
    assert_eq!(moves(&mut route, 20_000, [Busy; 3]), [Ask(1)]);

    for conditions in [
        [Ready, Busy, Busy],
        [Busy, Busy, Ready],
        [Ailing, Busy, Busy],
    ] {
        assert_eq!(moves(&mut waiting(), 5_000, conditions), [Ask(1)]);
    }
}

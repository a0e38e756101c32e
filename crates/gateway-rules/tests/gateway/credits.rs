//! Asking which payments a read counted.

use crate::{scripted::Role, world::World};
use lantern_gateway_rules::{Call, Response};
use lantern_protocol::{CreditsQuery, ValidatorId, Verify as _, api::Code};

/// Who signed the pages that the gateway answers with.
fn ask(world: &mut World) -> Result<Vec<ValidatorId>, Code> {
    let query = CreditsQuery {
        roots: Vec::new(),
        slots: Vec::new(),
    };
    let query = query.verified(&world.network).unwrap();
    match world.call(Call::Credits(query)) {
        Ok(Response::Credits(pages)) => Ok(pages.iter().map(|page| page.signer).collect()),
        Ok(other) => panic!("{other:?}"),
        Err(failure) => Err(failure.code),
    }
}

#[test]
fn every_answer_that_comes_in_time_is_passed_on_and_f_plus_one_will_do() {
    let mut world = World::new(4, 20);
    assert_eq!(ask(&mut world), Ok(vec![0, 1, 2, 3]));
    world.cast(0..1, Role::Dark);
    assert_eq!(ask(&mut world), Ok(vec![1, 2, 3]));
    world.cast(1..2, Role::Dark);
    assert_eq!(ask(&mut world), Ok(vec![2, 3]));
    world.cast(2..3, Role::Dark);
    assert_eq!(ask(&mut world), Err(Code::Unavailable));
}

//! Each transfer ends in the right outcome, whoever lies.

use crate::{
    scripted::{OPENING_BALANCE, Role},
    world::World,
};
use lantern_gateway_rules::{Effect, Input};
use lantern_protocol::{
    Verify,
    api::Code,
    wire::{RelayedMessage, Reply, ReplyFrame, Request, RequestError},
};

fn many(world: &World, count: u64) -> Vec<lantern_protocol::SignedTransfer> {
    (0..count)
        .map(|from| world.transfer(from, 0, 9_999, 1))
        .collect()
}

#[test]
fn a_lone_payment_takes_one_round_trip_to_the_quorum() {
    let mut world = World::new(10, 100);
    world.round_trips[7..].fill(2_000);
    world.submit(0, 1, many(&world, 1));
    world.run(3_000);
    assert_eq!((world.confirmed.len(), world.slowest()), (1, 100));
    let certificates = world
        .requests()
        .filter(|(_, request)| matches!(request, Request::Certify(_)));
    assert_eq!(
        certificates.map(|(to, _)| to.len()).collect::<Vec<_>>(),
        [10]
    );
}

#[test]
fn fast_liars_cost_no_round_trip_and_are_left_out_of_the_certificate() {
    for role in [Role::Dark, Role::Refuser, Role::WrongBatch] {
        let mut world = World::new(10, 200);
        world.cast(0..3, role);
        world.round_trips[..3].fill(2);
        world.submit(0, 1, many(&world, 300));
        world.run(3_000);
        assert_eq!(
            (world.confirmed.len(), world.codes()),
            (300, vec![]),
            "{role:?}"
        );
        assert!(world.slowest() <= 210, "{role:?}: {}", world.slowest());
        assert_eq!(world.gateways[0].meter().batches, 1, "{role:?}");
        let last = world.requests().filter_map(|(_, request)| {
            if let Request::Certify(request) = request {
                Some(request)
            } else {
                None
            }
        });
        let voters: Vec<_> = last
            .last()
            .unwrap()
            .votes
            .iter()
            .map(|vote| vote.voter)
            .collect();
        assert_eq!(voters, [3, 4, 5, 6, 7, 8, 9], "{role:?}");
    }
}

#[test]
fn transfers_that_come_in_any_order_through_two_gateways_are_all_confirmed() {
    let mut world = World::new(4, 20);
    for sequence in (0..12).rev() {
        world.submit(
            sequence as usize % 2,
            1,
            vec![world.transfer(1, sequence, 2, 1)],
        );
        world.run(3);
    }
    world.run(3_000);
    assert_eq!((world.confirmed.len(), world.codes()), (12, vec![]));
}

#[test]
fn money_is_spent_soon_after_it_arrives_through_another_gateway() {
    let mut world = World::new(10, 100);
    world.cast(0..3, Role::Dark);
    world.submit(0, 1, vec![world.transfer(1, 0, 2, OPENING_BALANCE + 5)]);
    world.run(100);
    world.submit(1, 1, vec![world.transfer(3, 0, 1, 5)]);
    world.run(2_000);
    assert_eq!(world.confirmed.len(), 2);
    assert!(world.slowest() < 450, "{}", world.slowest());
}

#[test]
fn an_overdraft_is_named_truly_and_holds_up_only_its_successors() {
    let mut world = World::new(10, 50);
    world.cast(0..3, Role::Refuser);
    world.round_trips[..3].fill(2);
    let run = [(0, 1), (1, OPENING_BALANCE), (2, 1)]
        .map(|(sequence, amount)| world.transfer(100, sequence, 2, amount));
    world.submit(0, 1, [&run[..], &many(&world, 20)].concat());
    world.run(5_000);
    assert_eq!(world.confirmed.len(), 21);
    assert!(world.slowest() <= 60);
    assert_eq!(world.codes(), [Code::Pending, Code::MissingPredecessor]);
    assert_eq!(world.unconfirmed[0].1.reason, Some(Code::InsufficientFunds));
    assert_eq!(world.gateways[0].load().0, 0);
}

#[test]
fn refusals_by_f_validators_are_never_given_as_the_reason() {
    let mut world = World::new(4, 20);
    world.cast(0..1, Role::Dark);
    world.validators[1]
        .account(crate::world::wallet(1).address())
        .balance = 0;
    world.submit(0, 1, vec![world.transfer(1, 0, 2, 1)]);
    world.run(12_000);
    assert_eq!(world.codes(), [Code::Pending]);
}

#[test]
fn a_batch_that_is_lost_is_sent_again() {
    let mut world = World::new(4, 20);
    world.cast(0..4, Role::Dark);
    world.submit(0, 1, many(&world, 5));
    world.run(100);
    world.cast(0..4, Role::Honest);
    world.run(3_000);
    assert_eq!(
        (world.confirmed.len(), world.gateways[0].meter().batches),
        (5, 1)
    );
    assert_eq!(
        world
            .requests()
            .filter(|(_, request)| matches!(request, Request::Vote(_)))
            .count(),
        2
    );
}

/// Bug Z584.
#[test]
fn a_batch_that_a_needed_validator_could_not_expand_is_sent_again() {
    let mut world = World::new(4, 20);
    world.cast(0..1, Role::Forgetful);
    world.cast(1..2, Role::Dark);
    world.submit(0, 1, many(&world, 5));
    world.run(100);
    world.cast(0..1, Role::Honest);
    world.run(3_000);
    assert_eq!(
        (world.confirmed.len(), world.gateways[0].meter().batches),
        (5, 1)
    );
}

#[test]
fn without_a_quorum_of_links_it_says_so_and_holds_the_transfer_for_their_return() {
    for outage in [8_000, 31_000] {
        let mut world = World::new(4, 20);
        (0..2).for_each(|validator| {
            world.input(
                0,
                Input::Link {
                    validator,
                    up: false,
                },
            )
        });
        world.submit(0, 1, many(&world, 1));
        world.run(2_100);
        assert_eq!(
            world.gateways[0]
                .validators()
                .iter()
                .filter(|view| view.reachable)
                .count(),
            2
        );
        assert_eq!(
            world.gateways[0].meter().batches,
            0,
            "nothing is locked at a minority"
        );

        world.run(outage - 2_100);
        (0..2).for_each(|validator| {
            world.input(
                0,
                Input::Link {
                    validator,
                    up: true,
                },
            )
        });
        world.run(20);
        let expected = if outage < 30_000 {
            (1, vec![])
        } else {
            (0, vec![Code::Unavailable])
        };
        assert_eq!((world.confirmed.len(), world.codes()), expected);
    }
}

#[test]
fn a_resent_run_gets_its_receipts_from_validators_that_will_not_vote_again() {
    let mut world = World::new(4, 20);
    let run: Vec<_> = (0..300)
        .map(|sequence| world.transfer(1, sequence, 2, 1))
        .collect();
    world.submit(0, 1, run[..200].to_vec());
    world.run(200);
    // Neither a quorum of votes nor f + 1 refusals can be had.
    world.cast(0..1, Role::Dark);
    world.validators[1].remembers = false;
    world.submit(1, 1, run);
    world.run(5_000);
    assert_eq!((world.confirmed.len(), world.codes()), (500, vec![]));
}

#[test]
fn a_settled_slot_ends_in_conflict_or_expiry() {
    let mut world = World::new(4, 20);
    world.submit(0, 1, vec![world.transfer(1, 0, 2, 1)]);
    world.run(100);
    world.submit(1, 1, vec![world.transfer(1, 0, 3, 1)]);
    world.run(1_000);
    world
        .validators
        .iter_mut()
        .for_each(|validator| (validator.remembers, validator.keeps) = (false, false));
    world.submit(1, 1, vec![world.transfer(1, 0, 2, 1)]);
    world.run(1_000);
    assert_eq!(
        (world.confirmed.len(), world.codes()),
        (1, vec![Code::Conflict, Code::ReceiptExpired])
    );
}

#[test]
fn a_slow_spell_does_not_stretch_the_wait_for_a_dark_validator_for_good() {
    let mut world = World::new(4, 4_000);
    let transfer = world.transfer(1, 0, 2, 1);
    world.submit(0, 1, vec![transfer]);
    world.run(20_000);
    world.round_trips.fill(20);
    // Links keep their order, so the last slow status poll must arrive first.
    world.run(4_000);
    world.cast(0..1, Role::Dark);
    world.validators[1].remembers = false;
    world.submit(0, 1, vec![transfer]);
    world.run(2_000);
    assert_eq!(world.confirmed.len(), 2);
}

#[test]
fn of_two_transfers_for_one_slot_one_is_confirmed_and_the_other_gets_the_proof() {
    let mut world = World::new(4, 20);
    let [first, second] = [2, 3].map(|to| world.transfer(1, 0, to, 1));
    world.submit(0, 1, vec![first]);
    world.submit(0, 2, vec![second]);
    world.submit(0, 3, vec![first]);
    world.run(1_000);
    assert_eq!(
        world
            .confirmed
            .iter()
            .map(|outcome| outcome.0)
            .collect::<Vec<_>>(),
        [first.transfer; 2]
    );
    assert_eq!(world.codes(), [Code::Conflict]);
    world.unconfirmed[0]
        .1
        .proof
        .as_ref()
        .unwrap()
        .verify(&world.network)
        .unwrap();
}

#[test]
fn a_validator_that_signs_both_is_caught() {
    let mut world = World::new(4, 20);
    world.cast(0..1, Role::SignsAnything);
    for to in [2, 3] {
        world.submit(0, 1, vec![world.transfer(1, 0, to, 1)]);
        world.run(500);
    }
    let caught = world.effects.iter().filter_map(|effect| {
        if let Effect::Caught(proof) = effect {
            Some(proof)
        } else {
            None
        }
    });
    let [proof] = caught.collect::<Vec<_>>()[..] else {
        panic!("one validator lied")
    };
    assert_eq!((proof.voter, proof.verify(&world.network)), (0, Ok(())));
    let mut framed = proof.clone();
    framed.voter = 1;
    assert!(framed.verify(&world.network).is_err());
}

#[test]
fn an_offer_to_relay_names_only_the_validators_that_the_gateway_hears() {
    let mut world = World::new(4, 20);
    world.cast(0..1, Role::Dark);
    world.cast(1..2, Role::Deaf);
    world.run(5_000);
    // The deaf one misses the first certificate, and so refuses the second transfer.
    for sequence in 0..2 {
        world.submit(0, 1, vec![world.transfer(1, sequence, 2, 1)]);
        world.run(1_000);
    }

    let offer = world
        .requests()
        .find(|(_, request)| matches!(request, Request::OfferToRelay(_)));
    assert_eq!(
        offer.map(|(_, request)| request.clone()),
        Some(Request::OfferToRelay(vec![1, 2, 3]))
    );
}

#[test]
fn relayed_requests_are_carried_only_for_a_validator_that_keeps_saying_not_yet() {
    let mut world = World::new(4, 20);
    let relayed = world.validators[1].sign(RelayedMessage {
        generation: 0,
        to: 2,
        payload: Vec::new(),
    });
    let hand_over = |world: &mut World| {
        let answer = ReplyFrame {
            id: 0,
            reply: Reply::Relayed(relayed.clone()),
        }
        .verified(&world.network)
        .unwrap();
        world.input(0, Input::Reply(1, answer));
        world
            .requests()
            .any(|(to, request)| to == [2] && *request == Request::Relayed(relayed.clone()))
    };
    assert!(!hand_over(&mut world));
    world.cast(0..1, Role::Dark);
    world.cast(1..2, Role::Deaf);
    for sequence in 0..2 {
        world.submit(0, 1, vec![world.transfer(1, sequence, 2, 1)]);
        world.run(1_000);
    }
    let offers: Vec<_> = world
        .requests()
        .filter(|(_, request)| matches!(request, Request::OfferToRelay(_)))
        .collect();
    assert!(!offers.is_empty() && offers.iter().all(|(to, _)| *to == [1]));
    assert!(hand_over(&mut world));

    // Its relayed messages share a link with our batches, so a liar must not be able to fill it.
    let relayed = world.validators[1].sign(RelayedMessage {
        generation: 0,
        to: 3,
        payload: vec![0; 1 << 20],
    });
    let answer = ReplyFrame {
        id: 0,
        reply: Reply::Relayed(relayed),
    }
    .verified(&world.network)
    .unwrap();
    let carried = |world: &World| {
        world
            .requests()
            .filter(|(to, request)| *to == [3] && matches!(request, Request::Relayed(_)))
            .count()
    };
    (0..50).for_each(|_| world.input(0, Input::Reply(1, answer.clone())));
    let at_once = carried(&world);
    assert!((1..10).contains(&at_once), "{at_once}");
    world.run(1_000);
    world.input(0, Input::Reply(1, answer));
    assert_eq!(carried(&world), at_once + 1);
}

#[test]
fn those_who_have_yet_to_vote_are_sent_one_vouch_that_holds() {
    let mut world = World::new(7, 10);
    world.round_trips[4..].fill(200);
    let transfers = (0..20).map(|from| world.transfer(from, 0, 99, 1)).collect();
    world.submit(0, 0, transfers);
    world.run(500);
    let mut sent = world
        .requests()
        .filter(|(_, request)| matches!(request, Request::Vote(_) | Request::Vouch(_)));
    let (Some((_, batch)), Some((to, Request::Vouch(votes))), None) =
        (sent.next(), sent.next(), sent.next())
    else {
        panic!("expected one batch and one vouch");
    };
    assert_eq!((to, votes.len()), (&[3, 4, 5, 6][..], 3));
    assert!(
        lantern_protocol::wire::RequestFrame {
            id: 0,
            request: batch.clone()
        }
        .vouched(&world.network, votes)
        .is_ok()
    );
}

#[test]
fn a_liar_that_says_busy_has_nobody_else_sent_a_second_vouch() {
    let mut world = World::new(7, 10);
    world.round_trips[3..6].fill(1_400);
    world.cast(6..7, Role::Busy);
    let transfers = (0..20).map(|from| world.transfer(from, 0, 99, 1)).collect();
    world.submit(0, 0, transfers);
    world.run(1_200);
    let vouches = world
        .requests()
        .filter(|(_, request)| matches!(request, Request::Vouch(_)));
    assert_eq!(
        vouches.map(|(to, _)| to).collect::<Vec<_>>(),
        [&[3, 4, 5, 6][..], &[6], &[6]]
    );
}

#[test]
fn a_resend_gets_its_receipt_though_the_only_refuser_has_none() {
    let mut world = World::new(4, 20);
    let transfer = world.transfer(1, 0, 2, 1);
    world.submit(0, 1, vec![transfer]);
    world.run(200);
    // Validator 1 has installed a checkpoint. Validators 2 and 3 vote again, and keep the receipt.
    world.cast(0..1, Role::Dark);
    (world.validators[1].remembers, world.validators[1].keeps) = (false, false);
    world.submit(1, 1, vec![transfer]);
    world.run(60_000);
    assert_eq!((world.confirmed.len(), world.codes()), (2, vec![]));
}

/// Full disks are freed only by a checkpoint, whose signers may have no other way to each other.
#[test]
fn everyone_is_offered_a_relay_while_busy_validators_leave_no_quorum() {
    let offered = |busy| {
        let mut world = World::new(4, 20);
        world.cast(0..busy, Role::Busy);
        world.submit(0, 1, many(&world, 1));
        world.run(5_000);
        let mut requests = world.requests();
        let offer = requests.find(|(_, request)| matches!(request, Request::OfferToRelay(_)));
        offer.map(|(to, _)| to.to_vec())
    };
    assert_eq!(offered(1), None);
    assert_eq!(offered(2), Some(vec![0, 1, 2, 3]));
}

#[test]
fn everyone_is_offered_a_relay_while_joining_validators_leave_no_quorum() {
    let mut world = World::new(4, 20);
    world.cast(0..2, Role::Joining);
    world.submit(0, 1, many(&world, 1));
    world.run(5_000);
    let mut requests = world.requests();
    assert!(requests.any(|(to, ask)| matches!(ask, Request::OfferToRelay(_)) && to.contains(&3)));
}

/// Bug A11. It may be holding its votes until it hears from peers that it cannot reach.
#[test]
fn a_silent_validator_is_offered_a_relay_once_its_vote_is_needed() {
    for other in [Role::Honest, Role::Dark, Role::Settler] {
        let mut world = World::new(4, 20);
        world.cast(0..1, Role::Dark);
        world.cast(3..4, other);
        world.submit(0, 1, many(&world, 1));
        world.run(7_000);
        let is_offered = (world.requests())
            .any(|(to, ask)| matches!(ask, Request::OfferToRelay(_)) && to.contains(&0));
        assert_eq!(is_offered, other != Role::Honest, "{other:?}");
    }
}

/// Bug Z1004. A validator whose anchor is down gives no status and no vote, but still answers lookups.
#[test]
fn other_replies_do_not_keep_an_old_status_alive() {
    let mut world = World::new(4, 20);
    for second in 0..10 {
        if second == 3 {
            assert!(world.gateways[0].validators()[0].voting);
            world.cast(0..1, Role::Dark);
        }
        let clock = crate::world::EPOCH + world.now;
        world.validators.iter_mut().for_each(|it| it.clock = clock);
        let reply = Reply::Rejected(RequestError::NotKept);
        let answer = ReplyFrame { id: 0, reply }.verified(&world.network);
        world.input(0, Input::Reply(0, answer.unwrap()));
        world.run(1_000);
    }
    let views = world.gateways[0].validators();
    assert_eq!([views[0].voting, views[1].voting], [false, true]);
}

/// Bug Z1892. The predecessor is paid elsewhere as soon as the stall has ended.
#[test]
fn a_stall_does_not_use_up_the_wait_for_a_predecessor() {
    for (refused_for, stalled_for) in [(0, 15_000), (500, 6_000)] {
        let mut world = World::new(4, 20);
        if refused_for > 0 {
            world.submit(0, 1, vec![world.transfer(1, 1, 2, 1)]);
            world.run(refused_for);
        }
        (0..4).for_each(|validator| world.stall(validator, stalled_for));
        world.submit(0, 1, vec![world.transfer(1, 1, 2, 1)]);
        world.run(stalled_for + 200);
        world.submit(1, 1, vec![world.transfer(1, 0, 2, 1)]);
        world.run(3_000);
        assert_eq!((world.confirmed.len(), world.codes()), (2, vec![]));
    }
}

/// Bug Z1807. Two unfunded runs use up the stranger's room for stalled transfers.
#[test]
fn a_replay_by_a_stranger_with_no_room_does_not_drop_the_payers_new_transfer() {
    let mut world = World::new(4, 100);
    let [old, new] = [0, 1].map(|sequence| world.transfer(1, sequence, 2, 1));
    world.submit(0, 1, vec![old]);
    world.run(1_000);
    world
        .validators
        .iter_mut()
        .for_each(|it| it.remembers = false);
    for from in [8, 9] {
        let run = (0..4_096).map(|sequence| world.transfer(from, sequence, 2, 1 << 40));
        world.submit(0, 2, run.collect());
    }
    world.run(500);

    let transfers = vec![old].verified(&world.network).unwrap();
    let now = world.time();
    world.gateways[0].submit(now, 2, 2, now.steady, &transfers);
    world.submit(0, 1, vec![new]);
    world.run(2_000);
    assert_eq!(world.confirmed.last().unwrap().0, new.transfer);
}

/// Bug Z1809.
#[test]
fn a_validator_that_signs_an_unfunded_transfer_and_then_its_rival_is_caught() {
    let mut world = World::new(4, 20);
    world.cast(0..1, Role::SignsAnything);
    for amount in [1 << 40, 1] {
        world.submit(0, 1, vec![world.transfer(1, 0, 2, amount)]);
        world.run(5_000);
    }
    let is_proof = |it: &Effect| matches!(it, Effect::Caught(proof) if proof.voter == 0);
    assert!(world.effects.iter().any(is_proof));
}

/// Bug Z2001, which is open again: a final refusal now waits for a read, and takes over 2 s.
#[test]
#[should_panic(expected = "left: []")]
fn a_hold_that_is_shorter_than_a_round_soon_ends_in_a_reason() {
    has_a_reason_after_a_short_hold(2_000);
}

#[test]
fn a_hold_that_is_shorter_than_a_round_ends_in_a_reason_after_a_read() {
    has_a_reason_after_a_short_hold(3_000);
}

fn has_a_reason_after_a_short_hold(limit_ms: u64) {
    let settings = lantern_gateway_rules::Settings {
        refused_hold_ms: 150,
        ..Default::default()
    };
    let mut world = World::with_settings(4, 400, settings);
    world.submit(0, 1, vec![world.transfer(1, 0, 2, u64::MAX / 2)]);
    world.run(limit_ms);
    assert_eq!(world.codes(), [Code::InsufficientFunds]);
}

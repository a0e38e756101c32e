//! A trial of the seal and of the sender's signature, against the real rules (bug Z4804).

use super::{
    anchors::bob_pays,
    keys::{replace, succeeds},
    lives::of_four,
    retired::{forge, show_forged_checkpoint},
    *,
};
use lantern_protocol::{
    Entry, Roster, encode,
    wire::{Delivery, ReportedLock, RequestError},
};
use lantern_validator_rules::SealTrial;
use std::collections::BTreeMap;

fn rotate(cluster: &mut Cluster, seats: &[ValidatorId]) {
    for &seat in seats {
        replace(cluster, &[seat], ALL);
        succeeds(cluster, seat);
    }
}

/// Everyone takes stock and makes a checkpoint. Returns all that they then owe, merged as a drafter would.
fn take_stock(cluster: &mut Cluster) -> Vec<ReportedLock> {
    (ALL.iter()).for_each(|&id| cluster.try_seal(id, SealTrial::TakeStock));
    prune(cluster, ALL, 2);
    merged(cluster)
}

fn merged(cluster: &Cluster) -> Vec<ReportedLock> {
    let base = cluster.validator(0).status().checkpoint;
    let mut list = BTreeMap::new();
    for lock in (ALL.iter()).flat_map(|&id| cluster.validator(id).safety().owed_locks(base)) {
        let listed: &mut ReportedLock = list.entry(lock.slot()).or_insert(lock.signed.into());
        listed.has_more |= lock.has_more;
        for &one in lock.candidates() {
            if listed.candidates().all(|it| it.transfer != one.transfer) {
                listed.others.extend(listed.conflicting.replace(one));
            }
        }
    }
    list.into_values().collect()
}

fn opens(cluster: &mut Cluster, draft: &Roster, list: &[ReportedLock], by: &[ValidatorId]) -> bool {
    for &id in by {
        cluster.hand_list(id, list);
        cluster.approve(id, Some(draft));
    }
    let is_open = |it: &Cluster| by.iter().all(|&id| it.rosters(id).id() == draft.id());
    cluster.run_until(20_000, is_open)
}

fn seal_with(cluster: &mut Cluster, list: &[ReportedLock]) {
    let draft = cluster.draft_of_seal(0, list);
    assert!(opens(cluster, &draft, list, ALL), "the seal opens");
}

fn seal(cluster: &mut Cluster) -> Vec<ReportedLock> {
    let list = take_stock(cluster);
    seal_with(cluster, &list);
    list
}

/// A receipt that the founders' keys of `HONEST` make up.
fn forged(cluster: &mut Cluster, transfer: SignedTransfer) -> Receipt {
    let batch = cluster.batch_under(Lineup::ZERO, &[transfer]);
    let none = cluster.collect(&batch, &[], &[]);
    forge(cluster, &batch, none, HONEST)
}

fn theft(cluster: &mut Cluster, amount: u64) -> Receipt {
    let mut theft = cluster.founding.transfer(ALICE, 0, RIVAL, amount);
    theft.signature = Default::default();
    forged(cluster, theft)
}

fn lock(cluster: &mut Cluster, transfer: SignedTransfer, voters: &[ValidatorId]) {
    let batch = cluster.batch(&[transfer]);
    cluster.collect(&batch, voters, &[]);
}

/// Alice has a true receipt for 10 to the shop, which she hides. Validators 2 and 3 have locked `rivals`, so nobody can finish it.
fn with_a_hidden_receipt(rivals: [u64; 2]) -> (Cluster, SignedTransfer, Receipt) {
    let mut cluster = of_four();
    scatter(&mut cluster);
    let paid = cluster.founding.transfer(ALICE, 0, SHOP, 10);
    let receipt = pocket(&mut cluster, &[paid], &[0, 1]);
    for (voter, amount) in [2, LIAR].into_iter().zip(rivals) {
        let rival = cluster.founding.transfer(ALICE, 0, RIVAL, amount);
        lock(&mut cluster, rival, &[voter]);
    }
    cluster.heal();
    (cluster, paid, receipt)
}

fn balances(cluster: &Cluster, wallet: usize) -> Vec<u64> {
    Vec::from_iter(ALL.iter().map(|&id| cluster.account(id, wallet).balance))
}

#[test]
fn a_seal_stops_the_theft_across_pruning_a_restart_and_a_wipe() {
    let mut cluster = of_four();
    rotate(&mut cluster, HONEST);
    let list = seal(&mut cluster);
    prune(&mut cluster, ALL, 2);
    cluster.crash(0);
    cluster.start(0);
    joins(&mut cluster, 0);

    cluster.wipe(1);
    cluster.start(1);
    assert!(
        !cluster.run_until(20_000, |it| it.is_voting(1)),
        "it needs the list"
    );
    cluster.hand_list(1, &list);
    joins(&mut cluster, 1);

    let theft = theft(&mut cluster, 100);
    for &id in ALL {
        assert_eq!(
            cluster.deliver(id, theft.clone()),
            Err(RequestError::NotKept)
        );
    }
    assert_eq!(cluster.read(ALICE, ALL).unwrap().amount, 100);
}

#[test]
fn a_seal_stops_a_forged_checkpoint() {
    let mut cluster = of_four();
    rotate(&mut cluster, HONEST);
    seal(&mut cluster);
    show_forged_checkpoint(&mut cluster, 1_000_000);
    cluster.run(10_000);
    assert_eq!(cluster.read(RIVAL, HONEST).unwrap().amount, 0);
    prune(&mut cluster, HONEST, 1);
}

/// Rule 6 is not built, so validator 3 keeps what it took. Nobody takes it from its feed.
#[test]
fn a_laggard_is_fooled_and_spreads_nothing() {
    let mut cluster = of_four();
    rotate(&mut cluster, HONEST);
    let list = take_stock(&mut cluster);
    cluster.isolate(LIAR);
    let draft = cluster.draft_of_seal(0, &list);
    assert!(opens(&mut cluster, &draft, &list, HONEST));
    let theft = theft(&mut cluster, 100);
    assert_eq!(cluster.deliver(LIAR, theft), Ok(Delivery::Settled));
    cluster.heal();
    cluster.run(10_000);
    assert_eq!(balances(&cluster, RIVAL), [0, 0, 0, 100]);
    assert_eq!(cluster.read(ALICE, HONEST).unwrap().amount, 100);
}

#[test]
fn a_true_receipt_settles_after_a_seal_even_if_every_lock_has_dropped_it() {
    for rivals in [[20, 20], [20, 30]] {
        let (mut cluster, _, receipt) = with_a_hidden_receipt(rivals);
        rotate(&mut cluster, HONEST);
        seal(&mut cluster);
        assert_eq!(cluster.deliver(2, receipt), Ok(Delivery::Settled));
        settles(&mut cluster, ALL, SHOP, 10);
    }
}

#[test]
fn nobody_backs_a_list_that_leaves_out_a_lock_or_holds_an_unfunded_one() {
    let (mut cluster, _, _) = with_a_hidden_receipt([20, 20]);
    rotate(&mut cluster, &[0]);
    let whole = take_stock(&mut cluster);
    let mut padded = whole.clone();
    padded.push(cluster.founding.transfer(ALICE, 1, SHOP, 95).into());
    for (list, is_sound) in [(Vec::new(), false), (padded, false), (whole, true)] {
        let draft = cluster.draft_of_seal(0, &list);
        assert_eq!(opens(&mut cluster, &draft, &list, ALL), is_sound);
    }
}

/// Flaw 1. Three rivals are listed, and only the newcomer has dropped one.
#[test]
fn a_list_flags_no_read() {
    let (mut cluster, _, _) = with_a_hidden_receipt([20, 30]);
    rotate(&mut cluster, &[0]);
    assert_eq!(seal(&mut cluster)[0].candidates().count(), 3);
    cluster.crash(1);
    cluster.start(1);
    joins(&mut cluster, 1);
    assert!(!cluster.read(BOB, &[1, 2, 3]).unwrap().counters.undecided);
    assert!(cluster.read(BOB, &[0, 1, 2]).unwrap().counters.undecided);
}

/// Flaw 5. Validator 2 has locked a run of 1 and 95, and a rival of 10 settles after its stock.
#[test]
fn a_lock_that_has_gone_out_of_reach_stops_no_seal() {
    let mut cluster = of_four();
    scatter(&mut cluster);
    let pay = |sequence, amount| cluster.founding.transfer(ALICE, sequence, SHOP, amount);
    let (run, rival) = ([pay(0, 1), pay(1, 95)], pay(0, 10));
    let batch = cluster.batch(&run);
    cluster.collect(&batch, &[2, LIAR], &[]);
    let receipt = pocket(&mut cluster, &[rival], &[0, 1]);
    cluster.heal();
    rotate(&mut cluster, &[0]);
    assert_eq!(take_stock(&mut cluster).len(), 2);

    cluster.deliver(0, receipt).unwrap();
    prune(&mut cluster, ALL, 2);
    assert_eq!(merged(&cluster), []);
    seal_with(&mut cluster, &[]);
}

/// A lock is open at the stock, and settles beyond the base. Payments go on while the seal is drafted and approved.
#[test]
fn a_seal_opens_under_load_and_a_sleeper_rejoins() {
    let (mut cluster, _, receipt) = with_a_hidden_receipt([20, 20]);
    rotate(&mut cluster, &[0]);
    take_stock(&mut cluster);
    cluster.crash(LIAR);
    cluster.deliver(0, receipt).unwrap();
    settles(&mut cluster, HONEST, SHOP, 10);

    let base = cluster.validator(0).status().checkpoint;
    let list = cluster.validator(0).safety().owed_locks(base);
    let [short, whole] = [&[][..], &list].map(|list| cluster.draft_of_seal(0, list));
    assert!(!opens(&mut cluster, &short, &[], HONEST));
    for &id in HONEST {
        cluster.hand_list(id, &list);
        cluster.approve(id, Some(&whole));
    }
    prune(&mut cluster, HONEST, 3);
    assert_eq!(cluster.rosters(0).id(), whole.id());
    cluster.start(LIAR);
    joins(&mut cluster, LIAR);
    settles(&mut cluster, ALL, SHOP, 10);
}

/// Flaw 6.
#[test]
fn a_restart_keeps_the_stock() {
    let (mut cluster, _, _) = with_a_hidden_receipt([20, 20]);
    rotate(&mut cluster, &[0]);
    let list = take_stock(&mut cluster);
    for &id in ALL {
        cluster.crash(id);
        cluster.start(id);
        joins(&mut cluster, id);
    }
    seal_with(&mut cluster, &list);
}

/// A liar lists what nobody has locked. A rival or an opening that is signed later could be displaced by its forged receipt.
#[test]
fn a_list_bars_a_later_rival_and_an_opening_that_leaves_no_room() {
    let mut cluster = of_four();
    rotate(&mut cluster, &[0]);
    take_stock(&mut cluster);
    let listed = cluster.founding.transfer(ALICE, 0, SHOP, 60);
    seal_with(&mut cluster, &[listed.into()]);

    let founding = cluster.founding.clone();
    for barred in [
        founding.transfer(ALICE, 0, RIVAL, 60),
        founding.opening(ALICE, 1, 59),
    ] {
        let batch = cluster.batch(&[barred]);
        assert_eq!(cluster.vote(1, &batch).unwrap().1.len(), 1);
    }
    cluster.pay(founding.opening(ALICE, 1, 60), ALL);
}

/// The model found this. Validator 2 has backed a list with one payment, and is shown a forged rival before the seal is final.
#[test]
fn a_fooled_backer_votes_for_no_rival_of_its_list() {
    let mut cluster = of_four();
    rotate(&mut cluster, HONEST);
    take_stock(&mut cluster);
    let list = [cluster.founding.transfer(ALICE, 0, SHOP, 60).into()];
    let draft = cluster.draft_of_seal(0, &list);
    assert!(!opens(&mut cluster, &draft, &list, &[2]));

    cluster.isolate(2);
    let rival = cluster.founding.transfer(ALICE, 0, RIVAL, 60);
    let receipt = forged(&mut cluster, rival);
    assert_eq!(cluster.deliver(2, receipt), Ok(Delivery::Settled));
    let batch = cluster.batch(&[rival]);
    assert_eq!(cluster.vote(2, &batch).unwrap().1.len(), 1);
}

/// The limit. Mallory, who has Alice's wallet, freezes it with two payments of 1, and has no receipt for either.
#[test]
fn one_frozen_account_and_the_retired_keys_split_ledgers_and_stop_checkpoints() {
    let mut cluster = of_four();
    scatter(&mut cluster);
    let rivals = [SHOP, RIVAL].map(|to| cluster.founding.transfer(ALICE, 0, to, 1));
    lock(&mut cluster, rivals[0], &[0, 1]);
    lock(&mut cluster, rivals[1], &[2, 3]);
    cluster.heal();
    rotate(&mut cluster, HONEST);
    seal(&mut cluster);

    for &id in ALL {
        let receipt = forged(&mut cluster, rivals[usize::from(id / 2)]);
        assert_eq!(cluster.deliver(id, receipt), Ok(Delivery::Settled));
    }
    cluster.run(10_000);
    let made =
        |it: &Cluster| Vec::from_iter(ALL.iter().map(|&id| it.count(id, Event::Checkpointed)));
    let before = made(&cluster);
    for _ in 0..300 {
        bob_pays(&mut cluster, ALL);
        cluster.run(400);
    }
    assert_eq!(balances(&cluster, SHOP), [1, 1, 0, 0]);
    assert_eq!(balances(&cluster, RIVAL), [0, 0, 1, 1]);
    assert_eq!(made(&cluster), before, "40 turns have made no checkpoint");
}

/// The same attacker needs no validator's help to take back a payment whose true receipt a shop holds.
#[test]
fn a_listed_rival_displaces_a_true_receipt() {
    let (mut cluster, _, receipt) = with_a_hidden_receipt([20, 20]);
    rotate(&mut cluster, HONEST);
    seal(&mut cluster);
    let rival = cluster.founding.transfer(ALICE, 0, RIVAL, 20);
    let rival = forged(&mut cluster, rival);
    cluster.deliver(0, rival).unwrap();
    settles(&mut cluster, ALL, RIVAL, 20);
    assert_eq!(cluster.deliver(0, receipt), Ok(Delivery::Settled));
    assert_eq!(balances(&cluster, SHOP), [0; 4]);
}

/// Flaw 8. Alice signed two rivals, and a drafter says that there were more.
#[test]
fn a_false_flag_lets_retired_keys_choose_the_payee() {
    let (mut cluster, _, _) = with_a_hidden_receipt([20, 20]);
    rotate(&mut cluster, HONEST);
    let mut list = take_stock(&mut cluster);
    assert!(!std::mem::replace(&mut list[0].has_more, true));
    seal_with(&mut cluster, &list);
    let [too_much, as_much] = [11, 10].map(|amount| theft(&mut cluster, amount));
    assert_eq!(cluster.deliver(0, too_much), Err(RequestError::NotKept));
    cluster.deliver(0, as_much).unwrap();
    settles(&mut cluster, ALL, RIVAL, 10);
}

/// With no leak. The liar has locked a rival and gives it to the drafter, and Alice then pays with no thought of it.
#[test]
fn a_listed_transfer_that_no_voter_has_locked_is_never_finished() {
    let mut cluster = of_four();
    rotate(&mut cluster, &[0]);
    take_stock(&mut cluster);
    let listed = cluster.founding.transfer(ALICE, 0, SHOP, 60);
    seal_with(&mut cluster, &[listed.into()]);
    cluster.run(60_000);
    let read = cluster.read(ALICE, ALL).unwrap();
    assert_eq!((read.amount, read.counters.undecided), (100, false));
    let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, RIVAL, 5)]);
    for &id in ALL {
        assert_eq!(cluster.vote(id, &batch).unwrap().1.len(), 1);
    }
}

fn has_signature(bytes: &[u8], signed: &SignedTransfer) -> bool {
    bytes.windows(64).any(|it| it == signed.signature.0)
}

fn logs_signature(cluster: &Cluster, signed: &SignedTransfer) -> Vec<bool> {
    let logs =
        |&id| (cluster.disk(id).latest_first()).any(|it| has_signature(&encode(&it), signed));
    ALL.iter().map(logs).collect()
}

#[test]
fn only_a_voters_unpruned_log_has_the_senders_signature() {
    let mut cluster = of_four();
    let signed = cluster.founding.transfer(ALICE, 0, SHOP, 10);
    let receipt = cluster.pay(signed, HONEST);
    settles(&mut cluster, ALL, SHOP, 10);
    assert!(!has_signature(&encode(&Entry::from(receipt)), &signed));
    assert_eq!(logs_signature(&cluster, &signed), [true, true, true, false]);
    prune(&mut cluster, ALL, 8);
    assert_eq!(logs_signature(&cluster, &signed), [false; 4]);
}

fn demand_signatures(cluster: &mut Cluster) {
    (ALL.iter()).for_each(|&id| cluster.try_seal(id, SealTrial::DemandSignatures));
}

#[test]
fn demanding_the_signature_stops_the_theft_and_no_forged_checkpoint() {
    let mut cluster = of_four();
    rotate(&mut cluster, HONEST);
    demand_signatures(&mut cluster);
    let theft = theft(&mut cluster, 100);
    assert_eq!(cluster.deliver(0, theft), Err(RequestError::NotKept));
    show_forged_checkpoint(&mut cluster, 1_000_000);
    cluster.run(5_000);
    assert_eq!(cluster.read(RIVAL, HONEST).unwrap().amount, 1_000_000);
}

/// With no leak and no rival. A newcomer must settle its peers' feeds, and has no lock.
#[test]
fn demanding_the_signature_keeps_a_newcomer_from_voting() {
    for is_demanded in [false, true] {
        let mut cluster = of_four();
        if is_demanded {
            demand_signatures(&mut cluster);
        }
        cluster.pay(cluster.founding.transfer(ALICE, 0, SHOP, 10), ALL);
        replace(&mut cluster, &[0], ALL);
        cluster.hand_over(0);
        cluster.start(0);
        if is_demanded {
            cluster.try_seal(0, SealTrial::DemandSignatures);
        }
        assert_eq!(
            cluster.run_until(60_000, |it| it.is_voting(0)),
            !is_demanded
        );
    }
}

/// With no leak. Today it settles. However signatures were passed round, nobody has this one.
#[test]
fn a_true_receipt_can_outlive_every_copy_of_its_senders_signature() {
    let (mut cluster, signed, receipt) = with_a_hidden_receipt([20, 30]);
    rotate(&mut cluster, &[0, 1, 0]);
    prune(&mut cluster, ALL, 8);
    assert_eq!(logs_signature(&cluster, &signed), [false; 4]);
    assert_eq!(cluster.deliver(0, receipt), Ok(Delivery::Settled));
    settles(&mut cluster, ALL, SHOP, 10);
}

#[test]
#[should_panic(expected = "the supply never changes")]
fn a_forged_checkpoint_stops_every_validator_at_its_next_build() {
    let mut cluster = of_four();
    rotate(&mut cluster, HONEST);
    prune(&mut cluster, ALL, 1);
    show_forged_checkpoint(&mut cluster, 1_000_000);
    cluster.run(5_000);
    prune(&mut cluster, HONEST, 1);
}

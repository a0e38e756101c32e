//! Copies of one key follow [`Rules::turn`] in a random order, with stale reads, old outboxes and new lanes. The network
//! certifies any transfer that was ever signed and that its lane can pay, at any time.

use lantern_protocol::{Address, Transfer};
use lantern_wallet_rules::{Asked, Books, Earlier, Errand, Row, Rules, stamp};
use std::collections::{BTreeMap, BTreeSet};

const OWNER: Address = Address([1; 32]);
const IDS: [&str; 4] = ["a", "b", "c", "d"];
const AMOUNT: u64 = 10;

/// Each slot's transfer, its key if this copy signed it, and whether it is certified.
type Outbox = BTreeMap<u64, (Transfer, Option<&'static str>, bool)>;

/// A part of the rule that a driver leaves out.
#[derive(Clone, Copy, PartialEq)]
enum Slip {
    None,
    SkipsHistory,
    SkipsClosedLanes,
}

fn asked(id: &str) -> Asked<'_> {
    let transfer = Transfer {
        sender: OWNER,
        sequence: 0,
        recipient: Address([2; 32]),
        amount: AMOUNT,
        reference: stamp(OWNER, id),
    };
    Asked {
        transfer,
        key: Some(id),
        is_rest: false,
    }
}

fn books(outbox: &Outbox, rows: &[Row], slip: Slip) -> Books {
    let mut books = Books::default();
    for &(transfer, key, is_certified) in outbox.values() {
        let earlier = Earlier {
            transfer,
            key: key.map(Into::into),
            is_own: key.is_some(),
            is_dead: false,
        };
        if is_certified {
            books.newest = Some(earlier.clone());
            books.certified.push(earlier);
        } else {
            books.pending.push(earlier);
        }
    }
    let unproved = |row: &Row| match slip {
        Slip::SkipsHistory => Some(row.next),
        _ => (row.used(&(0..u64::MAX)).start..).find(|it| !outbox.get(it).is_some_and(|it| it.2)),
    };
    books.looked_at = rows.last().map(|top| top.next);
    books.unproved = rows.iter().filter_map(unproved).collect();
    books
}

/// Plays one seed. Returns how many ids were paid, or nothing if one was paid twice.
fn play(mut seed: u64, slip: Slip) -> Option<usize> {
    let mut draw = move |bound: usize| {
        seed =
            (seed.wrapping_mul(6_364_136_223_846_793_005)).wrapping_add(1_442_695_040_888_963_407);
        (seed >> 33) as usize % bound
    };
    let rules = Rules::new(OWNER, 0);
    let mut rows = vec![Row {
        credited: 1_000,
        ..Row::default()
    }];
    let (mut signed, mut ledger) = (Vec::<Transfer>::new(), BTreeMap::new());
    let (mut outboxes, mut backups) = (vec![Outbox::new(); 3], vec![Outbox::new(); 3]);
    let mut reads = vec![None; 3];
    for _ in 0..300 {
        let copy = draw(3);
        match draw(40) {
            0 => backups[copy] = outboxes[copy].clone(),
            1 => (outboxes[copy], reads[copy]) = (backups[copy].clone(), None),
            2 if rows.len() < 3 => {
                let next = OWNER.lane(rows.len() as u16).first() + 1;
                let top = rows.last_mut().unwrap();
                let debited = top.debited + [0, 5, 20][draw(3)];
                let new = Row {
                    next,
                    debited,
                    ..*top
                };
                top.credited = debited;
                rows.push(new);
            }
            3..10 if !signed.is_empty() => {
                let transfer = signed[signed.len() - 1 - draw(signed.len().min(4))];
                let row = &mut rows[usize::from(transfer.lane().number)];
                if row.next == transfer.sequence && rules.spare(row) >= AMOUNT.into() {
                    (row.next, row.debited) = (row.next + 1, row.debited + u128::from(AMOUNT));
                    ledger.insert(transfer.sequence, transfer);
                }
            }
            _ => {
                let (outbox, id) = (&mut outboxes[copy], IDS[draw(IDS.len())]);
                let Some(read) = reads[copy].take() else {
                    reads[copy] = Some(rows.clone());
                    continue;
                };
                let (top, closed) = read.split_last().unwrap();
                let closed = if slip == Slip::SkipsClosedLanes {
                    &[]
                } else {
                    closed
                };
                let books = books(outbox, &read, slip);
                if books
                    .pending
                    .iter()
                    .any(|it| it.transfer.lane().number < top.lane())
                    && closed.is_empty()
                {
                    continue;
                }
                match rules.errand(Some(asked(id)), &books, (top, closed), false) {
                    Errand::Paid(it) => {
                        assert_eq!((ledger[&it.sequence], it.reference), (it, stamp(OWNER, id)));
                    }
                    Errand::Recall(slots) => {
                        outbox.insert(slots.start, (ledger[&slots.start], None, true));
                    }
                    Errand::Void(it) => _ = outbox.remove(&it.sequence),
                    Errand::Sign(it) => {
                        assert_eq!(outbox.insert(it.sequence, (it, Some(id), false)), None);
                        signed.push(it);
                    }
                    Errand::Send(_) | Errand::Held(_) | Errand::MayBeHeld(_) => {}
                    other => panic!("{other:?}"),
                }
            }
        }
    }
    let paid = BTreeSet::from_iter(ledger.values().map(|it| it.reference));
    (paid.len() == ledger.len()).then_some(paid.len())
}

#[test]
fn no_id_is_paid_twice_and_most_are_paid() {
    let paid: Option<usize> = (0..5_000).map(|seed| play(seed, Slip::None)).sum();
    assert!(paid.unwrap() > 5_000 * IDS.len() / 2, "{paid:?}");
}

#[test]
fn each_half_of_the_rule_is_needed() {
    for slip in [Slip::SkipsHistory, Slip::SkipsClosedLanes] {
        assert!((0..5_000).any(|seed| play(seed, slip).is_none()));
    }
}

#[test]
fn a_marker_is_made_from_the_id() {
    let mut rent = asked("rent");
    assert_eq!(rent.marker(), None);
    rent.transfer.reference.0 = [7; 16];
    let marker = rent.marker().unwrap();
    assert_eq!((marker.recipient, marker.amount), (OWNER, 1));
    assert_eq!(
        marker.reference.to_string(),
        "6c702f6e6f6e6365d58a1df862f15c68"
    );
}

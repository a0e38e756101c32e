//! Each case states the answer that the rules must give, and is recorded in `docs/wallet-cases.json`.
//!
//! To change one on purpose, run this with `UPDATE_VECTORS=1`.

use lantern_protocol::{Address, Reference, SecretKey, Transfer};
use lantern_wallet_rules::*;
use serde_json::{Value, json};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/wallet-cases.json");
const RESERVE: u64 = 5;
const LANE: u64 = 1 << 40;

fn address(seed: u8) -> Address {
    SecretKey::from_seed(&[seed; 32]).address()
}

fn rules() -> Rules {
    Rules::new(address(1), RESERVE)
}

fn pay(sequence: u64, amount: u64) -> Transfer {
    Transfer {
        sender: address(1),
        sequence,
        recipient: address(2),
        amount,
        reference: Reference::default(),
    }
}

fn to_self(sequence: u64, amount: u64, reference: Reference) -> Transfer {
    Transfer {
        recipient: address(1),
        reference,
        ..pay(sequence, amount)
    }
}

fn open(lane: u16, base: u128) -> Transfer {
    Transfer::opening(address(1).lane(lane), base)
}

fn row(next: u64, debited: u128, credited: u128) -> Row {
    Row {
        next,
        debited,
        credited,
        undecided: true,
    }
}

/// Checks and records one step. The order in which transfers became known must not matter.
fn step(name: &str, row: Row, known: &[Transfer], wish: Wish, expected: Step) -> Value {
    for known in [known.to_vec(), known.iter().rev().copied().collect()] {
        let step = rules().step(&row, &Known::from_iter(known), wish);
        assert_eq!(step, expected, "{name}");
    }
    json!({ "name": name, "row": row, "known": known, "wish": wish, "step": expected })
}

fn waited() -> Wish {
    Wish {
        has_waited: true,
        ..Wish::default()
    }
}

#[rustfmt::skip]
fn contests() -> Vec<Value> {
    use Step::*;
    let (top, fresh, waited) = (row(3, 100, 1000), Wish::default(), waited());
    let calm = Row { undecided: false, ..top };
    let own = |own| Wish { own: Some(own), ..fresh };
    let lost = Wish { wants_lane: true, ..fresh };
    let rivals = [pay(3, 10), pay(3, 30)];
    let call_off = to_self(3, 1, CALL_OFF);
    let twins = [pay(3, 10), Transfer { reference: Reference([1; 16]), ..pay(3, 10) }];
    vec![
        step("nothing is known", top, &[], waited, Pay),
        step("one lock is no contest", top, &[pay(3, 10)], waited, Pay),
        step("a settled contest is over", top, &[pay(2, 10), pay(2, 30)], waited, Pay),
        step("a contest past a gap waits its turn", top, &[pay(4, 10), pay(4, 30)], waited, Pay),
        step("a bystander finishes the lighter rival", top, &rivals, fresh, Finish(rivals[0])),
        step("a device finishes the other's rival", top, &rivals, own(rivals[0]), Finish(rivals[1])),
        step("a call-off goes before any payment", top, &[call_off, to_self(3, 1, Reference::default())], fresh, Finish(call_off)),
        step("even for a device that has queued it", top, &[call_off, pay(3, 10)], own(call_off), Finish(call_off)),
        step("bytes break a tie", top, &twins, fresh, Finish(twins[0])),
        step("an unfunded rival is not finished", top, &[pay(3, 10), pay(3, 896)], own(pay(3, 10)), Finish(pay(3, 10))),
        step("the slot before a contest goes first", top, &[pay(3, 7), pay(4, 10), pay(4, 30)], fresh, Finish(pay(3, 7))),
        step("a gateway's word alone opens nothing", calm, &rivals, waited, Finish(rivals[0])),
        step("a deadlock holds the larger rival and a reserve", top, &rivals, waited, Open(open(1, 135))),
        step("the locked run behind it is held too", top, &[pay(3, 10), pay(3, 30), pay(4, 7), pay(6, 50)], waited, Open(open(1, 142))),
        step("an unfunded rival is not held", top, &[pay(3, 10), pay(3, 896)], waited, Open(open(1, 115))),
        step("the new lane needs its reserve and a unit", top, &[pay(3, 10), pay(3, 890)], waited, Unfunded { lacking: 1 }),
        step("that much is enough", top, &[pay(3, 10), pay(3, 889)], waited, Open(open(1, 994))),
        step("a later lane thaws likewise", row(LANE + 1, 136, 1001), &[pay(3, 10), pay(3, 30), open(1, 135), pay(LANE + 1, 1), pay(LANE + 1, 2)], waited, Open(open(2, 143))),
        step("a thawed account pays", row(LANE + 1, 136, 1001), &[pay(3, 10), pay(3, 30), open(1, 135)], waited, Pay),
        step("a lost device costs a reserve", calm, &[], lost, Open(open(1, 105))),
        step("its lock is covered", calm, &[pay(3, 10)], lost, Open(open(1, 115))),
    ]
}

#[rustfmt::skip]
fn openings() -> Vec<Value> {
    use Step::*;
    let (top, fresh, waited) = (row(3, 100, 1000), Wish::default(), waited());
    let consents = Wish { consents: true, ..waited };
    let lost = Wish { wants_lane: true, ..fresh };
    let twice = [open(1, 105), open(1, 135), open(2, 141), open(2, 150)];
    let last = row(8191 * LANE + 1, 100, 1000);
    vec![
        step("an opening stops payments", top, &[open(1, 105)], fresh, Finish(open(1, 105))),
        step("a sound opening is only ever sent again", top, &[pay(3, 10), pay(3, 30), open(1, 135)], waited, Finish(open(1, 135))),
        step("a short opening is tried first", top, &[pay(3, 30), open(1, 105)], fresh, Finish(open(1, 105))),
        step("a short opening leads to the next lane", top, &[pay(3, 30), open(1, 105)], waited, Open(open(2, 135))),
        step("of rival openings the heavier is tried", top, &twice[..2], fresh, Finish(open(1, 135))),
        step("rival openings lead to the next lane", top, &twice[..2], waited, Open(open(2, 141))),
        step("a third try needs consent", top, &twice, waited, Ask(open(3, 156))),
        step("with consent it is made", top, &twice, consents, Open(open(3, 156))),
        step("an opening that the row has passed stops nothing", top, &[open(1, 104)], waited, Pay),
        step("its lane is not used again", top, &[open(1, 104)], lost, Open(open(2, 110))),
        step("an unfunded opening stops nothing", top, &[open(1, 995)], waited, Pay),
        step("a payment in an opening's slot is no opening", top, &[pay(LANE, 200)], waited, Pay),
        step("the window ends", top, &[open(8, 105), open(8, 106)], consents, NoLane),
        step("the lanes end", last, &[], lost, NoLane),
    ]
}

#[rustfmt::skip]
fn closed_lanes() -> Vec<Value> {
    use Closed::*;
    let case = |name: &str, row: Row, known: &[Transfer], expected: Closed, amount, claims: &[Transfer]| {
        let all = Known::from_iter(known.iter().copied());
        let hold = Hold { amount, claims: claims.to_vec() };
        assert_eq!((rules().closed(&row, &all), &rules().hold(&row, &all)), (expected, &hold), "{name}");
        json!({ "name": name, "row": row, "known": known, "closed": expected, "hold": hold })
    };
    let known = [pay(3, 10), pay(3, 30), open(1, 135)];
    let refund = |sequence, amount| to_self(sequence, amount, REFUND);
    vec![
        case("a deadlock is held", row(3, 100, 135), &known, Held, 30, &known[..2]),
        case("the larger rival leaves nothing", row(4, 130, 135), &known, Spent, 0, &[]),
        case("the smaller leaves a refund", row(4, 110, 135), &known, Refund(refund(4, 20)), 20, &[]),
        case("a signed refund is sent again", row(4, 110, 135), &[refund(4, 20)], Finish(refund(4, 20)), 20, &[refund(4, 20)]),
        case("a lone lock is finished", row(4, 110, 135), &[pay(4, 7)], Finish(pay(4, 7)), 20, &[pay(4, 7)]),
        case("a refund with a rival is held", row(4, 110, 135), &[pay(4, 7), refund(4, 20)], Held, 20, &[pay(4, 7), refund(4, 20)]),
        case("an unfunded transfer claims nothing", row(4, 110, 135), &[pay(4, 21)], Refund(refund(4, 20)), 20, &[]),
        case("a refund stays below a failed opening", row(4, 110, 141), &[open(1, 135), open(2, 141)], Refund(refund(4, 20)), 26, &[]),
        case("what is above a failed opening stays held", row(5, 130, 141), &[open(1, 135), open(2, 141)], Held, 6, &[]),
        case("a passed opening holds nothing", row(4, 110, 135), &[open(1, 105), open(2, 135)], Refund(refund(4, 20)), 20, &[]),
    ]
}

fn standings() -> Vec<Value> {
    let row = row(3, 100, 135);
    let case = |(transfer, is_closed, standing): (Transfer, bool, Standing)| {
        assert_eq!(rules().standing(&transfer, &row, is_closed), standing);
        json!({ "transfer": transfer, "row": row, "is_closed": is_closed, "standing": standing })
    };
    let cases = [
        (pay(2, 500), true, Standing::Settled),
        (pay(3, 500), false, Standing::Open),
        (pay(3, 30), true, Standing::Held),
        (pay(3, 31), true, Standing::Void),
        (pay(5, 28), true, Standing::Held),
        (pay(5, 29), true, Standing::Void),
    ];
    cases.map(case).into()
}

#[rustfmt::skip]
fn hidden_ids() -> Vec<Value> {
    let case = |name: &str, row: Row, amount: u64, may_hide: bool| {
        assert_eq!(rules().may_hide(&row, amount), may_hide, "{name}");
        json!({ "name": name, "row": row, "amount": amount, "may_hide": may_hide })
    };
    let held = row(3, 100, 135);
    vec![
        case("the lane can afford it", held, 30, true),
        case("the lane cannot afford it", held, 31, false),
        case("a spent lane hides nothing", row(4, 130, 135), 1, false),
    ]
}

fn agreements() -> Vec<Value> {
    let (before, after, mixed) = (row(3, 100, 135), row(4, 130, 135), row(3, 130, 135));
    let case = |(witnesses, agreed): (&[Row], Option<Row>)| {
        assert_eq!(Row::agreed(witnesses, 1), agreed);
        json!({ "witnesses": witnesses, "faults": 1, "agreed": agreed })
    };
    vec![
        case((&[before, mixed, before], Some(before))),
        case((&[before, mixed, after], None)),
        case((&[after, before, before, after], Some(after))),
    ]
}

fn used_slots() -> Vec<Value> {
    let rows = [row(3, 0, 0), row(2 * LANE + 5, 0, 0)];
    let case = |(first, end, used)| {
        assert_eq!(slots_used(&rows, first..end), used);
        json!({ "rows": rows, "first": first, "end": end, "used": used })
    };
    let cases = [(0, 3 * LANE, 7), (2, 2 * LANE + 2, 2), (3, 2 * LANE + 1, 0)];
    cases.map(case).into()
}

fn tills() -> Vec<Value> {
    let case = |(expires, now, sending)| {
        let till = Till {
            unasked_until: 100,
            expires,
        };
        assert_eq!(till.sending(now), sending);
        json!({ "till": till, "now": now, "sending": sending })
    };
    let cases = [
        (None, 99, Sending::Send),
        (None, 100, Sending::Ask),
        (Some(200), 199, Sending::Ask),
        (Some(200), 200, Sending::CallOff),
        (Some(50), 50, Sending::CallOff),
    ];
    cases.map(case).into()
}

#[rustfmt::skip]
fn call_offs(consents: bool) -> Vec<Value> {
    use CallOff::*;
    let (transfer, other, call_off) = (pay(3, 30), pay(3, 40), to_self(3, 1, CALL_OFF));
    let case = |name: &str, next, known: &[Transfer], waits, step| {
        let row = row(next, 100, 1000);
        let all = Known::from_iter(known.iter().copied());
        assert_eq!(rules().call_off(&transfer, &row, &all, waits, consents), step, "{name}");
        json!({ "name": name, "transfer": transfer, "row": row, "known": known, "waits": waits, "step": step })
    };
    let or_ask = |step| if consents { step } else { Ask };
    vec![
        case("its slot has settled", 4, &[transfer], 1, Settled),
        case("it may be on its way", 3, &[], 0, or_ask(Wait)),
        case("it has had its time", 3, &[], 1, or_ask(Fill(call_off))),
        case("one that is shown gets more time, and is not sent", 3, &[transfer], 1, or_ask(Wait)),
        case("a gateway cannot keep its slot by showing it", 3, &[transfer], 2, or_ask(Fill(call_off))),
        case("another device's transfer takes the slot", 3, &[transfer, other], 0, Finish(other)),
        case("a call-off is sent again", 3, &[transfer, other, call_off], 0, Finish(call_off)),
    ]
}

#[rustfmt::skip]
fn likenesses() -> Vec<Value> {
    use Likeness::*;
    let case = |name: &str, asked: Asked<'_>, earlier: Earlier, likeness: Likeness| {
        assert_eq!(asked.likeness(&earlier), likeness, "{name}");
        json!({ "name": name, "asked": asked, "earlier": earlier, "likeness": likeness })
    };
    let plain = pay(3, 7);
    let billed = Transfer { reference: Reference([0xab; 16]), ..plain };
    let stamped = Transfer { reference: stamp(address(1), "rent"), ..plain };
    let link = order_key((billed.recipient, 7, billed.reference));
    let link = link.as_deref();
    let ask = |transfer, key| Asked { transfer, key, is_rest: false };
    let (order, bill, rent) = (ask(billed, link), ask(billed, Some("bill")), ask(stamped, Some("rent")));
    let own = |transfer, key: Option<&str>| Earlier { transfer, key: key.map(Into::into), is_own: true, is_dead: false };
    let theirs = |transfer, key| Earlier { is_own: false, ..own(transfer, key) };
    let dead = |earlier| Earlier { is_dead: true, ..earlier };
    vec![
        case("an order that was paid as a link", order, own(billed, link), Same),
        case("an order that was paid under an id", order, own(billed, Some("bill")), Same),
        case("an order that was paid with no key, or signed offline", order, own(billed, None), Same),
        case("an order that another device paid", order, theirs(billed, None), Same),
        case("an order whose transfer is dead", order, dead(own(billed, link)), Other),
        case("another amount of an order", order, own(Transfer { amount: 8, ..billed }, None), Other),
        case("another shop's order", order, own(Transfer { recipient: address(3), ..billed }, None), Other),
        case("an order is no payment without its reference", order, theirs(plain, None), Other),
        case("an id", bill, own(billed, Some("bill")), Same),
        case("an id with another amount", bill, own(Transfer { amount: 8, ..billed }, Some("bill")), Reused),
        case("another id", bill, own(billed, Some("other")), Other),
        case("an id is not this wallet's payment with no key", bill, own(billed, None), Other),
        case("an id may be another device's payment", bill, theirs(billed, None), Alike),
        case("even one that a link was taken for", bill, theirs(billed, link), Alike),
        case("but not one that has another id", bill, theirs(billed, Some("other")), Other),
        case("an id may be a link that this wallet paid", bill, own(billed, link), Alike),
        case("unless it is the rest of that order", Asked { is_rest: true, ..bill }, own(billed, link), Other),
        case("a stamp", rent, theirs(stamped, None), Same),
        case("a stamp on another amount", rent, theirs(Transfer { amount: 8, ..stamped }, None), Reused),
        case("a stamp on a dead transfer", rent, dead(theirs(stamped, None)), Other),
        case("another id's stamp", ask(plain, Some("bill")), theirs(stamped, None), Other),
        case("an id that was signed with no stamp", rent, own(plain, Some("rent")), Same),
        case("another device may not stamp", rent, theirs(plain, None), Alike),
        case("an id may be a payment that has only a nonce", rent, theirs(Transfer { reference: nonce([7; 8]), ..plain }, None), Alike),
        case("so may a payment with no key", ask(plain, None), theirs(Transfer { reference: nonce([7; 8]), ..plain }, None), Alike),
        case("with no key, each is new", ask(billed, None), own(billed, None), Other),
        case("with no key, it may be a link that this wallet paid", ask(billed, None), own(billed, link), Alike),
        case("with no key, it may be what another device has paid since it was signed", ask(plain, None), theirs(plain, None), Alike),
    ]
}

/// Everything stands in the way at first. Each case clears one more thing.
fn turns() -> Vec<Value> {
    let mut footing = Footing {
        is_made: true,
        is_taken: true,
        is_whole: false,
        is_called_off: true,
        is_doubted: true,
        may_hide: true,
        has_word: false,
        needed: 10,
        spare: 9,
        is_undecided: true,
        is_alone: false,
        has_looked: false,
        lacks_marker: true,
    };
    let mut case = |change: fn(&mut Footing), expected: Turn| {
        change(&mut footing);
        assert_eq!(Rules::turn(footing), expected, "{footing:?}");
        json!({ "footing": footing, "turn": expected })
    };
    vec![
        case(|_| {}, Turn::Made),
        case(|it| it.is_made = false, Turn::Finish),
        case(|it| it.is_taken = false, Turn::Recall),
        case(|it| it.has_word = true, Turn::CalledOff),
        case(|it| it.is_called_off = false, Turn::Unfunded),
        case(|it| (it.has_word, it.is_whole) = (false, true), Turn::Doubt),
        case(|it| it.is_doubted = false, Turn::MayBeHeld),
        case(|it| it.may_hide = false, Turn::Unfunded),
        case(|it| (it.spare, it.is_alone) = (10, true), Turn::Look),
        case(
            |it| (it.is_undecided, it.is_alone) = (false, false),
            Turn::Look,
        ),
        case(|it| it.has_looked = true, Turn::Mark),
        case(
            |it| (it.has_looked, it.is_alone) = (false, true),
            Turn::Mark,
        ),
        case(|it| it.lacks_marker = false, Turn::Sign),
    ]
}

fn gateway_orders() -> Vec<Value> {
    let order = |sender, urls: &[&'static str]| {
        let mut urls = urls.to_vec();
        urls.sort_by_key(|url| gateway_rank(sender, url));
        urls
    };
    let urls = [
        "https://a.example",
        "HTTPS://B.example:443/",
        "http://c.example:81/pay",
    ];
    let case = |sender| {
        // A device that lacks one gateway orders the rest alike.
        let mut rest = order(sender, &urls);
        rest.retain(|url| *url != urls[0]);
        assert_eq!(order(sender, &urls[1..]), rest);
        json!({ "sender": sender, "urls": urls, "order": order(sender, &urls) })
    };
    (1..5).map(address).map(case).collect()
}

#[test]
fn the_rules_give_each_recorded_answer() {
    let sections = [
        ("steps", [contests(), openings()].concat()),
        ("closed", closed_lanes()),
        ("standings", standings()),
        ("hidden_ids", hidden_ids()),
        ("agreements", agreements()),
        ("slots_used", used_slots()),
        ("tills", tills()),
        ("call_offs", call_offs(true)),
        ("unconsented_call_offs", call_offs(false)),
        ("likeness", likenesses()),
        ("turns", turns()),
        ("gateway_orders", gateway_orders()),
    ];
    let section = |(name, cases): (&str, Vec<Value>)| {
        let lines: Vec<_> = cases.iter().map(|case| format!("    {case}")).collect();
        format!("  \"{name}\": [\n{}\n  ]", lines.join(",\n"))
    };
    let made = format!(
        "{{\n  \"owner\": \"{}\",\n  \"reserve\": \"{RESERVE}\",\n{}\n}}\n",
        address(1),
        sections.map(section).join(",\n")
    );
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(PATH, &made).unwrap();
    }
    assert!(
        std::fs::read_to_string(PATH).unwrap() == made,
        "the recorded cases differ"
    );
}

//! Which payments a read counted: no liar can hide what the books lack, or keep whole books from their proof.

use crate::{fixture::*, reads};
use lantern_protocol::{Invalid::*, *};
use serde_json::{Value, json};

/// What the books held before the read.
const SURE: u128 = 100;

/// Two payments that came after it began.
fn unsure() -> [(Slot, u64); 2] {
    [(ALICE, 10), (BOB, 20)].map(|(sender, amount)| (transfer(sender, 3, amount).slot(), amount))
}

/// One witness's `credited`, the place of its answer, and those of the two payments.
type Said = (u128, u64, [Option<u64>; 2]);

/// A read that validators 0, 1 and 2 witness, and their pages.
fn case(said: [Said; 3]) -> (ReadProof, Reckoning, Vec<Signed<Credits>>) {
    let network = network();
    let proof = reads::proof(&network, &said.map(|(sum, ..)| reads::counters(0, sum, 0)));
    let reckoning = Reckoning::new(&network, &reads::query(), &proof).unwrap();
    let query = reckoning.query(&unsure().map(|it| it.0));
    let page = |((_, place, places), signer): (Said, ValidatorId)| {
        let root = query.roots[usize::from(signer)];
        let credits = Credits {
            asked: query.id(),
            numbering: Nonce([signer as u8; 16]),
            read: Some(ReadPlace { root, place }),
            places: places.into(),
            committee: 0,
        };
        Signed::new(&network, signer, &validator(signer), credits)
    };
    let pages = said.into_iter().zip(0..).map(page).collect();
    (proof, reckoning, pages)
}

fn hear(reckoning: &mut Reckoning, pages: &[Signed<Credits>]) -> Result<bool, Invalid> {
    reckoning.hear(&network(), &unsure().map(|it| it.0), pages)
}

const WHOLE: [Said; 3] = [
    (110, 7, [Some(7), Some(8)]),
    (120, 5, [None, Some(0)]),
    (u128::MAX, 0, [None, None]),
];

fn cases() -> [(&'static str, [Said; 3], i128); 2] {
    let hidden = [
        (120, 7, [Some(7), Some(8)]),
        (110, 5, [Some(6), None]),
        (0, 9, [Some(1); 2]),
    ];
    [
        (
            "the books are whole, and a liar says that they lack much",
            WHOLE,
            0,
        ),
        (
            "10 is hidden, later payments cover it, and a liar agrees",
            hidden,
            10,
        ),
    ]
}

pub fn vectors() -> Value {
    let vector = |(name, said, lack): (_, _, i128)| {
        let (proof, reckoning, pages) = case(said);
        json!({
            "name": name,
            "read": proof,
            "sure": SURE.to_string(),
            "asked": reckoning.query(&unsure().map(|it| it.0)),
            "amounts": unsure().map(|it| it.1.to_string()),
            "pages": pages,
            "lack": lack.to_string(),
        })
    };
    cases().into_iter().map(vector).collect()
}

#[test]
fn places_make_the_bounds_exact_whatever_one_liar_says() {
    for (name, said, exact) in cases() {
        let (_, mut reckoning, pages) = case(said);
        let Lack { at_least, at_most } = reckoning.lack(SURE, &unsure());
        assert!(
            at_least < exact && exact <= at_most,
            "{name}, by sums alone"
        );

        assert_eq!(hear(&mut reckoning, &pages), Ok(true));
        let Lack { at_least, at_most } = reckoning.lack(SURE, &unsure());
        assert_eq!([at_least, at_most], [exact; 2], "{name}");
    }
}

#[test]
fn pages_that_are_repeated_forged_or_for_another_question_are_refused() {
    let (_, mut reckoning, pages) = case(WHOLE);
    let (.., stale) = case([(1, 1, [None; 2]); 3]);
    let refused = [
        (Vec::new(), Size),
        (vec![pages[0].clone(), pages[0].clone()], Order),
        (stale, Root),
        (
            spoilt(&pages, |it| it[1].statement.places[0] = Some(1)),
            Invalid::Signature,
        ),
        (
            spoilt(&pages, |it| it[1].statement.places.truncate(1)),
            Root,
        ),
        (
            spoilt(&pages, |it| it[1].statement.places[0] = Some(1 << 53)),
            Sequence,
        ),
    ];
    for (pages, reason) in refused {
        assert_eq!(hear(&mut reckoning, &pages), Err(reason));
    }
    assert_eq!(hear(&mut reckoning, &pages[1..]), Ok(false));
    assert_eq!(reckoning.lack(SURE, &unsure()).at_most, 10);
}

#[test]
fn a_payment_is_new_only_if_f_plus_one_say_so_and_settled_only_if_a_quorum_does() {
    let said = [
        (0, 7, [Some(7), Some(8)]),
        (0, 5, [Some(2), Some(6)]),
        (0, 0, [Some(1), Some(0)]),
    ];
    let (_, mut reckoning, pages) = case(said);
    let [old, new] = unsure().map(|it| it.0);
    hear(&mut reckoning, &pages[..2]).unwrap();
    assert!(!reckoning.is_settled(new) && reckoning.marks().is_none());

    hear(&mut reckoning, &pages).unwrap();
    let marks = reckoning.marks().unwrap();
    assert!(reckoning.is_settled(new) && reckoning.is_after(&marks, new));
    assert!(!reckoning.is_after(&marks, old) && !reckoning.is_after_all(&marks, new));
}

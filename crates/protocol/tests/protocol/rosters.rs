//! Only a quorum's opening of the very next roster extends a chain.

use crate::fixture::*;
use lantern_protocol::*;

fn prove(roster: Roster, step: Step, signers: &[ValidatorId]) -> ProvedRoster {
    let ballot = roster.ballot(7, step);
    let sign = |&signer| BallotSignature {
        signer,
        signature: Signed::new(&network(), signer, &validator(signer), ballot).signature,
    };
    ProvedRoster {
        roster,
        turn: ballot.turn,
        step,
        signatures: signers.iter().map(sign).collect(),
        lineup: LineupId::ZERO,
    }
}

fn moved(seat: u16, previous: Digest) -> Descriptor {
    Descriptor::new(&network(), &validator(seat), previous, "example.org:7400").unwrap()
}

fn draft() -> Roster {
    let previous = network().id();
    Roster {
        number: 1,
        previous,
        protocol: Protocol::THAWS,
        descriptors: vec![moved(1, previous), moved(2, previous)],
    }
}

pub fn good() -> ProvedRoster {
    prove(draft(), Step::Open, &[0, 1, 3])
}

/// None of these is roster 1, by checks that every client must make.
pub fn bad() -> Vec<Bad<ProvedRoster>> {
    let opened = |spoil: fn(&mut Roster)| prove(spoilt(&draft(), spoil), Step::Open, &[0, 1, 3]);
    let only_final = prove(draft(), Step::Commit, &[0, 1, 3]);
    vec![
        (
            "too few signers",
            prove(draft(), Step::Open, &[0, 1]),
            Invalid::Quorum,
        ),
        (
            "a repeated signer",
            prove(draft(), Step::Open, &[0, 1, 1]),
            Invalid::Order,
        ),
        (
            "commitments passed off as an opening",
            spoilt(&only_final, |it| it.step = Step::Open),
            Invalid::Signature,
        ),
        ("final, and not open", only_final, Invalid::Order),
        (
            "another version",
            spoilt(&good(), |it| it.roster.protocol.0 += 1),
            Invalid::Signature,
        ),
        (
            "another turn",
            spoilt(&good(), |it| it.turn += 1),
            Invalid::Signature,
        ),
        (
            "a number skipped",
            opened(|it| it.number = 2),
            Invalid::Order,
        ),
        (
            "another predecessor",
            opened(|it| (it.previous, it.descriptors) = Default::default()),
            Invalid::Order,
        ),
    ]
}

#[test]
fn a_chain_takes_only_the_next_open_roster() {
    let network = network();
    let mut rosters = Rosters::new(&network);
    for (name, proved, reason) in bad() {
        assert_eq!(
            rosters.extend(&network, vec![proved]),
            Err(reason),
            "{name}"
        );
        network.follow(&rosters);
        assert!(!network.thaws(), "{name}");
    }
    rosters.extend(&network, vec![good()]).unwrap();
    network.follow(&rosters);
    assert!(network.thaws());
    assert!(rosters.endpoints(1).eq(["example.org:7400"]));

    let falls = Roster {
        number: 2,
        previous: rosters.id(),
        protocol: Protocol(0),
        descriptors: Vec::new(),
    };
    assert!(!rosters.admits(&falls));
}

#[test]
fn the_version_applies_from_the_opening() {
    let mut rosters = Rosters::new(&network());
    let draft = spoilt(&draft(), |draft| draft.protocol = Protocol::LINEUPS);
    let steps = [Step::Back, Step::Commit, Step::Open].map(|step| {
        assert!(rosters.learn(prove(draft.clone(), step, &[0, 1, 2])));
        rosters.protocol().0
    });
    assert_eq!(steps, [0, 0, 2]);
}

#[test]
fn a_draft_holds_only_fresh_descriptors_that_their_own_keys_have_signed() {
    let check = |spoil: fn(&mut Vec<Descriptor>)| {
        spoilt(&draft(), |draft| spoil(&mut draft.descriptors)).verify(&network())
    };
    assert_eq!(check(|_| {}), Ok(()));
    assert_eq!(check(|all| all.reverse()), Err(Invalid::Order));
    assert_eq!(check(|all| all[1].seat = 4), Err(Invalid::Signer));
    assert_eq!(
        check(|all| all[0].member.key = address(ALICE)),
        Err(Invalid::Signature)
    );
    assert_eq!(
        check(|all| all[0].endpoint = "evil:1".into()),
        Err(Invalid::Signature)
    );
    assert_eq!(
        check(|all| all[0].endpoint = "a\r:1".into()),
        Err(Invalid::Encoding)
    );
    assert_eq!(
        check(|all| all[0].extension = "x".repeat(513)),
        Err(Invalid::Size)
    );
    assert_eq!(
        check(|all| all[0] = moved(1, Digest::default())),
        Err(Invalid::Signature)
    );
}

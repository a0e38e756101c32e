//! A read of many accounts proves what a read of each would, wherever its queries lie, and nothing else.

use crate::{fixture::*, reads::counters};
use lantern_protocol::*;

fn question(count: usize) -> ManyQuery {
    let accounts = (0..count).map(|it| Address([it as u8; 32])).collect();
    ManyQuery {
        nonce: Nonce([1; 16]),
        accounts,
    }
}

/// Validator 2 lies about every other account, and validator 0 has seen one more payment to every third.
fn proof(
    network: &Network,
    leaves: usize,
    range: std::ops::Range<usize>,
) -> (ManyQuery, ManyProof) {
    let mut query = question(leaves);
    let read = Read::new(query.queries());
    let answer = |signer| {
        let says = |at: usize| match signer {
            2 if at.is_multiple_of(2) => counters(9, u128::MAX, 0),
            0 if at.is_multiple_of(3) => counters(0, at as u128 + 1, 0),
            _ => counters(0, at as u128, 0),
        };
        let all = Vec::from_iter((0..leaves).map(says));
        let tree = read.tree(&all);
        let result = ReadResult {
            leaves: leaves as u16,
            root: tree.root(),
            committee: 0,
        };
        let signed = Signed::new(network, signer, &validator(signer), result);
        (
            signer,
            all[range.clone()].to_vec(),
            tree.edges(range.clone()),
            signed.signature,
        )
    };
    query.accounts = query.accounts[range.clone()].to_vec();
    (
        query,
        ManyProof::new(0, range.start as u32, leaves as u16, [2, 0, 1].map(answer)),
    )
}

#[test]
fn every_stretch_of_every_small_read_gives_the_medians() {
    let network = network();
    for leaves in 1..12 {
        for range in (0..leaves).flat_map(|start| (start + 1..=leaves).map(move |end| start..end)) {
            let (query, proof) = proof(&network, leaves, range.clone());
            let amounts = proof
                .verify(&network, &query)
                .unwrap()
                .into_iter()
                .map(|it| it.amount as usize);
            assert!(amounts.eq(range.map(|at| at + usize::from(at.is_multiple_of(6)))));
        }
    }
}

#[test]
fn no_part_of_the_question_or_the_proof_can_be_changed() {
    let network = network();
    let forgeries: [fn(&mut ManyQuery, &mut ManyProof); 14] = [
        |query, _| query.nonce.0[0] ^= 1,
        |query, _| query.accounts.swap(0, 1),
        |query, _| query.accounts.truncate(2),
        |query, proof| (query.accounts, proof.counters) = (vec![], vec![]),
        |_, proof| proof.leaf += 2,
        |_, proof| proof.leaf = u32::MAX,
        |_, proof| proof.leaves += 1,
        |_, proof| proof.counters[2].credited += 1,
        |_, proof| proof.witnesses[1].changes[0].counters.undecided = true,
        |_, proof| proof.witnesses[2].changes.last_mut().unwrap().index = 999,
        |_, proof| (proof.witnesses[2].changes, proof.witnesses[2].edges) = (vec![], None),
        |_, proof| {
            proof.witnesses[0]
                .edges
                .as_mut()
                .unwrap()
                .push(Digest::default())
        },
        |_, proof| proof.witnesses.truncate(2),
        |_, proof| proof.witnesses[2] = proof.witnesses[1].clone(),
    ];
    for (number, forge) in forgeries.into_iter().enumerate() {
        let (mut query, mut proof) = proof(&network, 11, 3..9);
        forge(&mut query, &mut proof);
        assert!(proof.verify(&network, &query).is_err(), "forgery {number}");
    }
}

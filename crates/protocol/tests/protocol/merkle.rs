//! The tree is built from the leaves up. RFC 6962 defines it from the root down.

use lantern_protocol::{
    Digest,
    merkle::{Tree, climb, leaf},
};

fn split(leaves: &[Digest]) -> (&[Digest], &[Digest]) {
    leaves.split_at(leaves.len().next_power_of_two() / 2)
}

/// `MTH` of section 2.1.
pub fn root(leaves: &[Digest]) -> Digest {
    if let [only] = leaves {
        return *only;
    }
    let (left, right) = split(leaves);
    Digest::of(&[&[1], &root(left).0, &root(right).0])
}

/// `PATH` of section 2.1.1.
fn path(index: usize, leaves: &[Digest]) -> Vec<Digest> {
    match split(leaves) {
        ([], _) => Vec::new(),
        (left, right) if index < left.len() => [path(index, left), vec![root(right)]].concat(),
        (left, right) => [path(index - left.len(), right), vec![root(left)]].concat(),
    }
}

fn leaves(count: u32) -> Vec<Digest> {
    (0..count).map(|index| leaf(&index.to_le_bytes())).collect()
}

#[test]
fn every_root_and_path_matches_the_recursion() {
    for count in 1..=130 {
        let leaves = leaves(count);
        let tree = Tree::new(leaves.clone());
        assert_eq!(tree.root(), root(&leaves));
        for (index, &leaf) in leaves.iter().enumerate() {
            assert_eq!(tree.path(index), path(index, &leaves));
            assert_eq!(
                climb(leaf, index as u32, count, &tree.path(index)),
                Some(tree.root())
            );
        }
    }
}

#[test]
fn the_root_matches_the_certificate_transparency_vector() {
    let data = [
        "",
        "00",
        "10",
        "2021",
        "3031",
        "40414243",
        "5051525354555657",
        "606162636465666768696a6b6c6d6e6f",
    ];
    let tree = Tree::new(
        data.iter()
            .map(|data| leaf(&hex::decode(data).unwrap()))
            .collect(),
    );
    assert_eq!(
        tree.root().to_string(),
        "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328"
    );
}

#[test]
fn a_path_proves_only_its_own_leaf_at_its_own_index() {
    for count in 1..=20 {
        let leaves = leaves(count);
        let tree = Tree::new(leaves.clone());
        for (index, &leaf) in (0..count).zip(&leaves) {
            let path = tree.path(index as usize);
            for other in (0..count + 2)
                .chain([u32::MAX])
                .filter(|&other| other != index)
            {
                assert_ne!(climb(leaf, other, count, &path), Some(tree.root()));
            }

            assert_ne!(
                climb(Digest::default(), index, count, &path),
                Some(tree.root())
            );
            assert_eq!(
                climb(leaf, index, count, &[&path[..], &[leaf]].concat()),
                None
            );
            if let Some((_, short)) = path.split_last() {
                assert_eq!(climb(leaf, index, count, short), None);
            }
        }
    }
    assert_eq!(climb(Digest::default(), 0, 0, &[]), None);
    assert_eq!(climb(Digest::default(), u32::MAX - 1, u32::MAX, &[]), None);
}

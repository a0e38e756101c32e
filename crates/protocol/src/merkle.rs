//! The Merkle tree of RFC 6962. Whoever signs a root also signs the number of leaves.

use crate::{
    Digest,
    crypto::{join, tag},
};

/// The hash of a leaf that holds `data`.
pub fn leaf(data: &[u8]) -> Digest {
    Digest::of(&[tag::LEAF, data])
}

fn node(left: &Digest, right: &Digest) -> Digest {
    Digest::of(&[&node_bytes(left, right)])
}

fn node_bytes(left: &Digest, right: &Digest) -> [u8; 65] {
    join(&[tag::NODE, &left.0, &right.0])
}

/// A whole tree, level by level from the leaves up.
#[derive(Clone, Debug)]
pub struct Tree {
    levels: Vec<Vec<Digest>>,
}

impl Tree {
    /// The tree over `leaves`, of which there is at least one.
    pub fn new(leaves: Vec<Digest>) -> Self {
        assert!(!leaves.is_empty(), "a tree has a leaf");
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            // Promoting an unpaired node unchanged gives the same tree as the RFC's recursion.
            let (pairs, unpaired) = level.as_chunks();
            let mut parents = Digest::of_each(pairs.iter().map(|[left, right]| node_bytes(left, right)));
            parents.extend(unpaired);
            levels.push(parents);
        }
        Self { levels }
    }

    /// The root.
    pub fn root(&self) -> Digest {
        self.levels[self.levels.len() - 1][0]
    }

    /// The siblings on the way from leaf `index` to the root.
    pub fn path(&self, index: usize) -> Vec<Digest> {
        let levels = self.levels.iter().enumerate();
        levels.filter_map(|(height, level)| level.get((index >> height) ^ 1).copied()).collect()
    }
}

/// The root that `path` leads to from leaf `index` of `leaves`, unless it has the wrong length.
pub fn climb(leaf: Digest, mut index: u32, mut leaves: u32, path: &[Digest]) -> Option<Digest> {
    let mut hash = (index < leaves).then_some(leaf)?;
    let mut siblings = path.iter();
    while leaves > 1 {
        if index % 2 == 1 {
            hash = node(siblings.next()?, &hash);
        } else if index + 1 < leaves {
            hash = node(&hash, siblings.next()?);
        }
        (index, leaves) = (index / 2, leaves.div_ceil(2));
    }
    siblings.next().is_none().then_some(hash)
}

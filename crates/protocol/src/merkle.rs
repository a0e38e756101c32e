//! The Merkle tree of RFC 6962. Whoever signs a root also signs the number of leaves.

use crate::{
    Digest,
    crypto::{join, tag},
};
use std::ops::Range;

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

/// The level above `level`. Promoting an unpaired node unchanged gives the same tree as the RFC's recursion.
fn parents(level: &[Digest]) -> Vec<Digest> {
    let (pairs, unpaired) = level.as_chunks();
    let mut parents = Digest::of_each(pairs.iter().map(|[left, right]| node_bytes(left, right)));
    parents.extend(unpaired);
    parents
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
            levels.push(parents(level));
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
        let mut path = Vec::with_capacity(self.levels.len() - 1);
        path.extend(levels.filter_map(|(height, level)| level.get((index >> height) ^ 1)));
        path
    }

    /// The nodes beside some consecutive `leaves`, from the bottom up, and at each level the left before the right.
    pub fn edges(&self, mut leaves: Range<usize>) -> Vec<Digest> {
        let mut edges = Vec::new();
        for level in &self.levels {
            if leaves.start % 2 == 1 {
                edges.push(level[leaves.start - 1]);
            }
            if leaves.end % 2 == 1 {
                edges.extend(level.get(leaves.end));
            }
            leaves = leaves.start / 2..leaves.end.div_ceil(2);
        }
        edges
    }
}

/// The root of a tree of `width` leaves that has `nodes` from index `start`, unless their [`edges`](Tree::edges) do not fit.
pub fn climb_range(
    mut nodes: Vec<Digest>,
    mut start: usize,
    mut width: usize,
    edges: &[Digest],
) -> Option<Digest> {
    if nodes.is_empty() || nodes.len() > width.checked_sub(start)? {
        return None;
    }
    let mut edges = edges.iter().copied();
    while width > 1 {
        let end = start + nodes.len();
        if start % 2 == 1 {
            nodes.insert(0, edges.next()?);
        }
        if end % 2 == 1 && end < width {
            nodes.push(edges.next()?);
        }
        nodes = parents(&nodes);
        start /= 2;
        width = width.div_ceil(2);
    }
    edges.next().is_none().then_some(nodes[0])
}

/// How long the path is from leaf `index` of `leaves`.
pub(crate) fn depth(index: u32, leaves: u32) -> usize {
    let has_sibling = |height: &u32| (index >> height) ^ 1 < leaves.div_ceil(1 << height);
    (0..u32::BITS).filter(has_sibling).count()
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
        index /= 2;
        leaves = leaves.div_ceil(2);
    }
    siblings.next().is_none().then_some(hash)
}

/// The part of a tree that lies over some consecutive leaves. It has the path of each of them.
#[derive(Debug)]
pub(crate) struct Span {
    /// Each level's nodes over those leaves, with the siblings of the two at the ends, and the index of the first.
    levels: Vec<(usize, Vec<Digest>)>,
}

impl Span {
    /// The span over `nodes`, which are the leaves from index `start` on, in a tree of `width` leaves. All that it
    /// needs from outside them is in the paths of the first and the last, which must have been checked.
    pub fn new(
        mut start: usize,
        mut nodes: Vec<Digest>,
        mut width: usize,
        first_path: &[Digest],
        last_path: &[Digest],
    ) -> Self {
        let mut first_path = first_path.iter().copied();
        let mut last_path = last_path.iter().copied();
        let mut levels = Vec::new();
        while width > 1 {
            // A path skips the levels at which its node has no sibling.
            let last = start + nodes.len() - 1;
            let left = if start ^ 1 < width {
                first_path.next()
            } else {
                None
            };
            let right = if last ^ 1 < width {
                last_path.next()
            } else {
                None
            };
            if start % 2 == 1 {
                nodes.splice(..0, left);
                start -= 1;
            }

            if last.is_multiple_of(2) {
                nodes.extend(right);
            }

            let above = parents(&nodes);
            levels.push((start, std::mem::replace(&mut nodes, above)));
            start /= 2;
            width = width.div_ceil(2);
        }
        Self { levels }
    }

    /// The siblings on the way to the root from leaf `index` of the whole tree, which is in this span.
    pub fn path(&self, index: usize) -> Vec<Digest> {
        let levels = self.levels.iter().enumerate();
        levels
            .filter_map(|(height, (start, nodes))| {
                nodes.get(((index >> height) ^ 1) - start).copied()
            })
            .collect()
    }
}

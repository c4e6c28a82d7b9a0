//! The entries in which two trees differ.
//!
//! Both are walked in order, and a node that they share is skipped without being read. So comparing a
//! tree with an earlier copy of itself costs in proportion to the writes in between.

use std::cmp::Ordering;

use smallvec::SmallVec;

use super::entries::Unpack;
use super::tree::{Node, Tree};

/// One entry that was added, replaced or removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Change<'a> {
    pub(crate) key: &'a [u8],
    pub(crate) old: Option<&'a [u8]>,
    pub(crate) new: Option<&'a [u8]>,
}

impl Tree {
    pub(crate) fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut cursor = Cursor::new(Some(self));
        std::iter::from_fn(move || cursor.take_entry())
    }
}

impl PartialEq for Tree {
    fn eq(&self, other: &Self) -> bool {
        (self.len(), self.bytes()) == (other.len(), other.bytes())
            && changes(Some(self), Some(other)).next().is_none()
    }
}

/// In order of key. `None` stands for an empty tree.
pub(crate) fn changes<'a>(
    old: Option<&'a Tree>,
    new: Option<&'a Tree>,
) -> impl Iterator<Item = Change<'a>> {
    let (mut old, mut new) = (Cursor::new(old), Cursor::new(new));
    std::iter::from_fn(move || {
        loop {
            if old.node().zip(new.node()).is_some_and(|(a, b)| a.is_shared_with(b)) {
                old.take_node();
                new.take_node();
                continue;
            }
            let order = match (old.key(), new.key()) {
                (None, None) => return None,
                (Some(a), Some(b)) => a.cmp(b),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
            };
            let heights = [&old, &new].map(|cursor| cursor.node().map(Node::height));
            if order.is_eq() && heights != [None; 2] {
                // The taller node may begin with the shorter one.
                if heights[0] >= heights[1] {
                    old.open()
                } else {
                    new.open()
                }
                continue;
            }
            let old = order.is_le().then(|| old.take_entry()).flatten();
            let new = order.is_ge().then(|| new.take_entry()).flatten();
            if old != new {
                let [old_value, new_value] = [old, new].map(|entry| entry.map(|(_, value)| value));
                return Some(Change { key: old.or(new)?.0, old: old_value, new: new_value });
            }
        }
    })
}

/// What is left of a tree: the rest of a leaf, and then the later siblings at each level above it.
struct Cursor<'a> {
    entries: Unpack<'a>,
    /// The lowest level comes last. None is empty.
    levels: SmallVec<[&'a [Node]; 8]>,
}

impl<'a> Cursor<'a> {
    fn new(tree: Option<&'a Tree>) -> Self {
        let root = tree.and_then(|tree| tree.root.as_ref());
        Self { entries: Unpack(&[]), levels: root.map(std::slice::from_ref).into_iter().collect() }
    }

    /// What comes next, if that is a whole node.
    fn node(&self) -> Option<&'a Node> {
        self.levels.last().filter(|_| self.entries.0.is_empty())?.first()
    }

    fn key(&self) -> Option<&'a [u8]> {
        self.node().map(Node::least_key).or_else(|| Some({ self.entries }.next()?.0))
    }

    fn take_node(&mut self) -> &'a Node {
        let (node, rest) = self.levels.pop().and_then(<[_]>::split_first).expect("a node is next");
        self.levels.extend((!rest.is_empty()).then_some(rest));
        node
    }

    /// Replaces the next node with its contents.
    fn open(&mut self) {
        match self.take_node() {
            Node::Leaf(leaf) => self.entries = Unpack(leaf),
            Node::Branch(branch) => self.levels.push(&branch.children),
        }
    }

    fn take_entry(&mut self) -> Option<(&'a [u8], &'a [u8])> {
        while self.node().is_some() {
            self.open();
        }
        self.entries.next()
    }
}

//! An ordered map from bytes to bytes, which is copied in constant time.
//!
//! It is a B+ tree whose copies share their nodes. A write copies one leaf, and those branches above
//! it that another copy also has. A leaf is one allocation with its entries end to end, so an entry
//! takes little more than its own bytes. (A general persistent map would allocate for each.)
//!
//! Invariants: no node is empty, and all leaves are at the same depth. The shape depends on the order
//! of the writes, so nothing that an epoch produces may depend on it.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use itertools::Itertools;
use smallvec::SmallVec;

use super::entries::{Unpack, pack};
use crate::tuning::TUNING;

#[derive(Clone, Default)]
pub(crate) struct Tree {
    pub(super) root: Option<Node>,
    len: usize,
    bytes: usize,
    /// The sum of its entries' [weights](weight).
    weight: usize,
}

/// A longer value is not copied when its entry is removed or replaced: see [`Tree::share`].
pub(crate) const COPIED_VALUE_BYTES: usize = 256;

/// The same when most of a map goes at once, so that whole leaves are kept anyway. A [`SharedValue`]
/// takes about this much.
pub(crate) const CLEARED_VALUE_BYTES: usize = 32;

/// The bytes of an entry that are copied when its map is cleared.
pub(super) fn weight((key, value): (&[u8], &[u8])) -> usize {
    key.len() + value.len().min(CLEARED_VALUE_BYTES)
}

/// An entry's value, which keeps the leaf that it lies in.
pub(crate) struct SharedValue {
    leaf: Arc<[u8]>,
    range: Range<usize>,
}

impl SharedValue {
    pub(crate) fn of(value: &[u8]) -> Self {
        Self { leaf: value.into(), range: 0..value.len() }
    }

    pub(crate) fn value(&self) -> &[u8] {
        &self.leaf[self.range.clone()]
    }

    pub(crate) fn held_bytes(&self) -> usize {
        self.leaf.len()
    }
}

#[derive(Clone)]
pub(super) enum Node {
    Leaf(Arc<[u8]>),
    Branch(Arc<Branch>),
}

#[derive(Clone)]
pub(super) struct Branch {
    pub(super) children: Vec<Node>,
    /// The leftmost leaf below it, which has its least key.
    first: Arc<[u8]>,
    height: u8,
}

/// What takes the place of a node after a write.
type Nodes = SmallVec<[Node; 3]>;

impl Tree {
    /// Builds one from packed entries whose keys ascend.
    pub(crate) fn from_packed(packed: &[u8]) -> Self {
        let mut builder = TreeBuilder::default();
        Unpack(packed).for_each(|(key, value)| builder.push(key, value));
        builder.finish()
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The length of its packed entries.
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn weight(&self) -> usize {
        self.weight
    }

    pub(crate) fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.find(key).map(|(_, value)| value)
    }

    /// An entry's value, without copying it.
    pub(crate) fn share(&self, key: &[u8]) -> Option<SharedValue> {
        let (leaf, value) = self.find(key)?;
        let start = value.as_ptr().addr() - leaf.as_ptr().addr();
        Some(SharedValue { leaf: leaf.clone(), range: start..start + value.len() })
    }

    /// An entry's leaf and value.
    fn find(&self, key: &[u8]) -> Option<(&Arc<[u8]>, &[u8])> {
        let mut node = self.root.as_ref()?;
        let way = node.way_to(key);
        loop {
            match node {
                Node::Branch(branch) => node = &branch.children[branch.child_for(way)],
                Node::Leaf(leaf) => {
                    let (found, value) = Unpack(leaf).find(|(found, _)| *found >= key)?;
                    return (found == key).then_some((leaf, value));
                }
            }
        }
    }

    /// Sets an entry, or removes it. A write that changes nothing copies nothing.
    pub(crate) fn put(&mut self, key: &[u8], value: Option<&[u8]>) {
        let old = self.get(key);
        if old == value {
            return;
        }
        let [removed, added] = [old, value].map(|it| it.map(|value| weight((key, value))));
        self.len = self.len + usize::from(added.is_some()) - usize::from(removed.is_some());
        self.weight = self.weight + added.unwrap_or(0) - removed.unwrap_or(0);
        let root = self.root.take().unwrap_or_else(|| Node::Leaf(Arc::default()));
        let way = if removed.is_some() { root.way_to(key) } else { key };
        let mut nodes = root.put((key, way), value, true, &mut self.bytes);
        self.root =
            if nodes.len() > 1 { Some(Node::branch(nodes.into_vec())) } else { nodes.pop() };
        while let Some(Node::Branch(root)) = &self.root
            && let [only] = &root.children[..]
        {
            self.root = Some(only.clone());
        }
    }

    /// Visits the entries from `low` on in ascending order, for as long as `visit` returns true.
    pub(crate) fn ascend<'a>(&'a self, low: &[u8], mut visit: impl Visitor<'a>) {
        self.root.iter().for_each(|root| _ = root.ascend(low, &mut visit));
    }

    /// The same for the entries below `high`, or for all of them, in descending order.
    pub(crate) fn descend<'a>(&'a self, high: Option<&[u8]>, mut visit: impl Visitor<'a>) {
        self.root.iter().for_each(|root| _ = root.descend(high, &mut visit));
    }

    /// Appends all its entries, in the form that [`from_packed`](Self::from_packed) takes.
    pub(crate) fn pack(&self, packed: &mut Vec<u8>) {
        self.iter().for_each(|(key, value)| pack(packed, key, value));
    }
}

/// Builds a tree from entries whose keys ascend, in little more memory than the tree then takes.
#[derive(Default)]
pub(crate) struct TreeBuilder {
    /// It has the totals so far, and no root.
    tree: Tree,
    leaves: Vec<Node>,
    /// The entries of the next leaf.
    pub(super) packed: Vec<u8>,
}

impl TreeBuilder {
    pub(crate) fn push(&mut self, key: &[u8], value: &[u8]) {
        let Self { tree, leaves, packed } = self;
        let before = packed.len();
        pack(packed, key, value);
        (tree.len, tree.bytes) = (tree.len + 1, tree.bytes + packed.len() - before);
        tree.weight += weight((key, value));
        if packed.len() > TUNING.maps.leaf_bytes && before > 0 {
            leaves.push(Node::Leaf(packed[..before].into()));
            packed.drain(..before);
        }
    }

    pub(crate) fn finish(self) -> Tree {
        let Self { tree, leaves: mut level, packed } = self;
        level.extend((!packed.is_empty()).then(|| Node::Leaf(packed.into())));
        while level.len() > 1 {
            level = level
                .chunks(TUNING.maps.branch_children)
                .map(|it| Node::branch(it.to_vec()))
                .collect();
        }
        Tree { root: level.pop(), ..tree }
    }
}

impl std::fmt::Debug for Tree {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}

/// Takes a key and its value, and says whether to go on.
pub(crate) trait Visitor<'a>: FnMut(&'a [u8], &'a [u8]) -> bool {}

impl<'a, F: FnMut(&'a [u8], &'a [u8]) -> bool> Visitor<'a> for F {}

impl Branch {
    /// The last child whose least key is at most `key`, or else the first child.
    fn child_for(&self, key: &[u8]) -> usize {
        if key.is_empty() {
            return 0;
        }
        self.children[1..].partition_point(|child| child.least_key() <= key)
    }

    /// Merges a small child with a neighbour, if one node has room for both.
    fn merge_around(&mut self, at: usize) {
        let Some(child) = self.children.get(at) else { return };
        let capacity =
            if child.height() == 0 { TUNING.maps.leaf_bytes } else { TUNING.maps.branch_children };
        if child.size() > capacity / 4 {
            return;
        }
        let fits = |left: &usize| {
            let pair = self.children.get(*left..left + 2);
            pair.is_some_and(|pair| pair[0].size() + pair[1].size() <= capacity)
        };
        let Some(left) = (at.saturating_sub(1)..=at).find(fits) else { return };
        let right = self.children.remove(left + 1);
        self.children[left] = match (&self.children[left], &right) {
            (Node::Leaf(a), Node::Leaf(b)) => Node::Leaf([&a[..], &b[..]].concat().into()),
            (Node::Branch(a), Node::Branch(b)) => {
                Node::branch([&a.children[..], &b.children[..]].concat())
            }
            _ => unreachable!("all leaves are at the same depth"),
        };
    }
}

impl Node {
    fn branch(children: Vec<Self>) -> Self {
        let (first, height) = (children[0].first_leaf().clone(), children[0].height() + 1);
        Self::Branch(Arc::new(Branch { children, first, height }))
    }

    pub(super) fn least_key(&self) -> &[u8] {
        Unpack(self.first_leaf()).next().expect("no leaf is empty").0
    }

    /// A key that leads to the same leaf. For a queue's next entry that is the empty one, which needs no comparison.
    fn way_to<'a>(&self, key: &'a [u8]) -> &'a [u8] {
        if self.height() > 1 && self.least_key() == key { &[] } else { key }
    }

    pub(super) fn height(&self) -> u8 {
        match self {
            Self::Leaf(_) => 0,
            Self::Branch(branch) => branch.height,
        }
    }

    pub(super) fn is_shared_with(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Leaf(a), Self::Leaf(b)) => Arc::ptr_eq(a, b),
            (Self::Branch(a), Self::Branch(b)) => Arc::ptr_eq(a, b),
            _ => false,
        }
    }

    fn first_leaf(&self) -> &Arc<[u8]> {
        match self {
            Self::Leaf(leaf) => leaf,
            Self::Branch(branch) => &branch.first,
        }
    }

    /// A leaf's bytes, or a branch's children.
    fn size(&self) -> usize {
        match self {
            Self::Leaf(leaf) => leaf.len(),
            Self::Branch(branch) => branch.children.len(),
        }
    }

    /// `is_last` says that no node is to the right of this one. `bytes` is the tree's total.
    fn put(
        self,
        (key, way): (&[u8], &[u8]),
        value: Option<&[u8]>,
        is_last: bool,
        bytes: &mut usize,
    ) -> Nodes {
        let mut shared = match self {
            Self::Leaf(leaf) => return put_in_leaf(&leaf, key, value, is_last, bytes),
            Self::Branch(shared) => shared,
        };
        let branch = Arc::make_mut(&mut shared);
        let at = branch.child_for(way);
        let is_last = is_last && at + 1 == branch.children.len();
        let nodes = branch.children.remove(at).put((key, way), value, is_last, bytes);
        match nodes.into_iter().exactly_one() {
            Ok(only) => branch.children.insert(at, only),
            Err(nodes) => _ = branch.children.splice(at..at, nodes),
        }
        if value.is_none() {
            branch.merge_around(at);
        }
        let Some(first) = branch.children.first().map(Self::first_leaf) else {
            return Nodes::new();
        };
        if !Arc::ptr_eq(first, &branch.first) {
            branch.first = first.clone();
        }
        let count = branch.children.len();
        let right =
            (count > TUNING.maps.branch_children).then(|| branch.children.split_off(count / 2));
        [Self::Branch(shared)].into_iter().chain(right.map(Self::branch)).collect()
    }

    fn ascend<'a>(&'a self, low: &[u8], visit: &mut impl Visitor<'a>) -> ControlFlow<()> {
        match self {
            Self::Leaf(leaf) => {
                let mut entries = Unpack(leaf).skip_while(|(key, _)| is_below(key, low));
                continue_if(entries.all(|(key, value)| visit(key, value)))
            }
            Self::Branch(branch) => {
                let at = branch.child_for(low);
                branch.children[at].ascend(low, visit)?;
                branch.children[at + 1..].iter().try_for_each(|child| child.ascend(&[], visit))
            }
        }
    }

    fn descend<'a>(&'a self, high: Option<&[u8]>, visit: &mut impl Visitor<'a>) -> ControlFlow<()> {
        match self {
            Self::Leaf(leaf) => {
                let below = Unpack(leaf).take_while(|(key, _)| high.is_none_or(|high| *key < high));
                let below = SmallVec::<[_; 32]>::from_iter(below);
                continue_if(below.iter().rev().all(|(key, value)| visit(key, value)))
            }
            Self::Branch(branch) => {
                let at = high.map_or(branch.children.len() - 1, |high| branch.child_for(high));
                branch.children[at].descend(high, visit)?;
                branch.children[..at].iter().rev().try_for_each(|child| child.descend(None, visit))
            }
        }
    }
}

/// Most ranges begin at the empty key. Its pointer dangles, and a vectorized `memcmp` is slow with that.
pub(super) fn is_below(key: &[u8], low: &[u8]) -> bool {
    !low.is_empty() && key < low
}

fn continue_if(goes_on: bool) -> ControlFlow<()> {
    if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
}

fn put_in_leaf(
    leaf: &[u8],
    key: &[u8],
    value: Option<&[u8]>,
    is_last: bool,
    bytes: &mut usize,
) -> Nodes {
    let (mut entries, mut start, mut after) = (Unpack(leaf), 0, leaf);
    while let Some((found, _)) = entries.next().filter(|(found, _)| *found <= key) {
        after = entries.0;
        if found < key {
            start = leaf.len() - after.len();
        }
    }
    let mut packed = Vec::with_capacity(leaf.len() + key.len() + value.map_or(0, <[u8]>::len) + 8);
    packed.extend_from_slice(&leaf[..start]);
    value.inspect(|value| pack(&mut packed, key, value));
    packed.extend_from_slice(after);
    *bytes = *bytes + packed.len() - leaf.len();
    // Keys that keep ascending, as in a queue, then leave full leaves behind them.
    let is_appended = is_last && start == leaf.len();
    let is_split_evenly = packed.len() > TUNING.maps.leaf_bytes && !is_appended;
    leaves(
        &packed,
        if is_split_evenly { TUNING.maps.leaf_bytes * 2 / 3 } else { TUNING.maps.leaf_bytes },
    )
}

/// Cuts packed entries into leaves of at most `size` bytes. A longer entry gets a leaf of its own.
fn leaves(mut packed: &[u8], size: usize) -> Nodes {
    let mut leaves = Nodes::new();
    while packed.len() > size {
        let mut entries = Unpack(packed);
        let mut ends =
            std::iter::from_fn(|| entries.next().map(|_| packed.len() - entries.0.len()));
        let first = ends.next().expect("whole entries");
        let (leaf, rest) =
            packed.split_at(ends.take_while(|end| *end <= size).last().unwrap_or(first));
        leaves.push(Node::Leaf(leaf.into()));
        packed = rest;
    }
    leaves.extend((!packed.is_empty()).then(|| Node::Leaf(packed.into())));
    leaves
}

//! Visits that are valid without being run, so that a hot entity costs its owner almost nothing.
//!
//! A visit that only reads some fields and adds to others has [known accesses](crate::run::Access).
//! Its sender puts it in a *group* with its other visits that use the same fields of that entity.
//! The owner keeps a group packed for as long as the entity's row meets two conditions:
//!
//! - each field that the group reads is unchanged in this epoch, and no group adds to it;
//! - each field that it adds to stays in range with all groups' positive amounts, and with all
//!   negative ones.
//!
//! Then every visit of the group is valid, whichever others are left out and however they
//! interleave, as in escrow locking (O'Neil, 1986). The conditions are tested when a pass begins,
//! and after each ordinary visit that changes the row. Once one fails, the group's later visits are
//! *unpacked*, and are checked by running them like any others. So an overflow always happens in
//! the function's own code. A group that comes to an entity [in escrow](super::escrow) is unpacked at once.
//!
//! Amounts are added to the row lazily. Before an ordinary visit, the row gets the amounts of all
//! earlier transactions, and it gets the rest when the pass ends. So every function sees exactly
//! the row of the serial order.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Message;
use super::entities::{Entities, EntityId, RowId, Writers};
use super::failures::Failures;
use super::visits::VisitHeader;
use crate::commit::Context;
use crate::model::encoding::{append, read_all};
use crate::model::key::KeyRef;
use crate::model::row::Row;
use crate::model::transaction::Order;
use crate::run::Access;
use crate::step::escrow::Bounds;
use crate::step::failure::Chain;
use crate::{FieldId, IntegerField, WorkerIndex};

/// What one visit's order and chain take in [`PackedGroup::amounts`].
const NAME_BYTES: usize = size_of::<Order>() + size_of::<Chain>();

/// An [`Access`] without its amount.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Use {
    Read(FieldId),
    Add(IntegerField),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PackedGroup<'a> {
    #[serde(borrow)]
    pub(crate) key: KeyRef<'a>,
    /// Its transactions aborted when they ran, so their amounts must fit but are never added.
    aborted: bool,
    /// Encoded [`Use`]s.
    #[serde(with = "serde_bytes")]
    uses: &'a [u8],
    count: u32,
    /// The largest size of the small fields, in bytes, at which every visit stays within its
    /// allowance.
    room: u32,
    /// For each visit, in order: its order, its chain and eight bytes for each addition.
    #[serde(with = "serde_bytes")]
    amounts: &'a [u8],
    /// The header and the trace of each visit. They are read only if the group is unpacked.
    #[serde(with = "serde_bytes")]
    visits: &'a [u8],
}

impl<'a> PackedGroup<'a> {
    #[cfg(test)]
    pub(crate) fn headers(&self) -> impl Iterator<Item = VisitHeader> + use<'a> {
        read_all::<(VisitHeader, &[u8])>(self.visits).map(|(header, _)| header)
    }
}

/// One worker's visits with known accesses, until it has run all its transactions.
#[derive(Default)]
pub(super) struct Outgoing {
    members: Vec<Member>,
    bytes: Vec<u8>,
}

/// Its heading, its amounts and its visit lie end to end in [`Outgoing::bytes`].
struct Member {
    hash: u64,
    heading: Range<usize>,
    visit: Range<usize>,
    room: u32,
}

impl Outgoing {
    pub(super) fn push(
        &mut self,
        key: KeyRef,
        header: VisitHeader,
        accesses: &[Access],
        room: usize,
        trace: &[u8],
    ) {
        let Self { members, bytes } = self;
        let start = bytes.len();
        append(bytes, &(key, header.aborted));
        for access in accesses {
            match *access {
                Access::Read(field) => append(bytes, &Use::Read(field)),
                Access::Add(field, _) => append(bytes, &Use::Add(field)),
            }
        }
        let heading = start..bytes.len();
        for access in accesses {
            if let Access::Add(_, amount) = access {
                if bytes.len() == heading.end {
                    bytes.extend_from_slice(&header.order.0.to_le_bytes());
                    bytes.extend_from_slice(&header.chain);
                }
                bytes.extend_from_slice(&amount.to_le_bytes());
            }
        }
        let start = bytes.len();
        append(bytes, &(header, serde_bytes::Bytes::new(trace)));
        members.push(Member {
            hash: key.hash(),
            heading,
            visit: start..bytes.len(),
            room: room as u32,
        });
    }

    pub(super) fn send(self, cx: &mut Context) {
        let Self { mut members, bytes } = self;
        let heading = |member: &Member| &bytes[member.heading.clone()];
        members.sort_by(|a, b| a.hash.cmp(&b.hash).then_with(|| heading(a).cmp(heading(b))));
        let (mut amounts, mut visits) = (Vec::new(), Vec::new());
        for members in members.chunk_by(|a, b| heading(a) == heading(b)) {
            let mut room = u32::MAX;
            for member in members {
                amounts.extend_from_slice(&bytes[member.heading.end..member.visit.start]);
                visits.extend_from_slice(&bytes[member.visit.clone()]);
                room = room.min(member.room);
            }
            let ((key, aborted), uses): ((KeyRef, _), _) =
                postcard::take_from_bytes(heading(&members[0])).expect("it was just encoded");
            let count = members.len() as u32;
            let group =
                PackedGroup { key, aborted, uses, count, room, amounts: &amounts, visits: &visits };
            cx.outbox.send(cx.state.owner(key.hash()), &Message::Group(group));
            amounts.clear();
            visits.clear();
        }
    }
}

/// A group at its entity's owner. Its ranges point into [`Groups`].
struct Group {
    from: WorkerIndex,
    aborted: bool,
    room: u32,
    /// Its places in [`Visited::reads`], and in [`Visited::sums`] for each addition.
    reads: SmallVec<[u32; 4]>,
    sums: SmallVec<[u32; 4]>,
    amounts: Range<usize>,
    /// The first amounts that the current pass has yet to add.
    next: usize,
    visits: Range<usize>,
    /// Its visits from here on have been unpacked.
    end: Order,
}

/// What all groups add to one field.
struct Sum {
    field: IntegerField,
    /// Of all positive amounts, and of all negative ones.
    up: i128,
    down: i128,
    /// What is about to be added to the row.
    due: Option<i128>,
}

/// An entity that has groups.
struct Visited {
    entity: EntityId,
    count: usize,
    groups: SmallVec<[Group; 1]>,
    reads: SmallVec<[FieldId; 4]>,
    sums: SmallVec<[Sum; 2]>,
    /// The minimum `room` of its groups.
    room: u32,
    /// By order, the row that each ordinary visit last found. A visit that finds the same row again
    /// needs no check, which the last pass relies on.
    found: BTreeMap<Order, RowId>,
}

/// A visit that has left its group.
pub(super) struct Unpacked<'a> {
    pub(super) entity: EntityId,
    pub(super) from: WorkerIndex,
    pub(super) header: VisitHeader,
    pub(super) trace: &'a [u8],
}

#[derive(Default)]
pub(super) struct Groups {
    visited: Vec<Visited>,
    bytes: Vec<u8>,
}

impl Groups {
    pub(super) fn receive(
        &mut self,
        from: WorkerIndex,
        packed: &PackedGroup,
        entity: EntityId,
        entities: &mut Entities,
    ) {
        let at = *entities[entity].groups.get_or_insert_with(|| {
            let (groups, reads, sums, found) = Default::default();
            let room = u32::MAX;
            self.visited.push(Visited { entity, count: 0, groups, reads, sums, room, found });
            self.visited.len() as u32 - 1
        });
        let [amounts, visits] = [packed.amounts, packed.visits].map(|part| {
            self.bytes.extend_from_slice(part);
            self.bytes.len() - part.len()..self.bytes.len()
        });
        let PackedGroup { aborted, room, .. } = *packed;
        let (next, end) = (amounts.start, Order::END);
        let (reads, sums) = Default::default();
        let mut group = Group { from, aborted, room, reads, sums, amounts, next, visits, end };
        let visited = &mut self.visited[at as usize];
        for used in read_all(packed.uses) {
            match used {
                Use::Read(field) => {
                    group.reads.push(place(&mut visited.reads, |it| *it == field, field))
                }
                Use::Add(field) => {
                    let new = Sum { field, up: 0, down: 0, due: None };
                    group.sums.push(place(&mut visited.sums, |sum| sum.field == field, new));
                }
            }
        }
        for (column, &at) in group.sums.iter().enumerate() {
            let (mut up, mut down) = (0, 0);
            for visit in packed.amounts.chunks_exact(group.stride()) {
                up += i128::from(amount(visit, column).max(0));
                down += i128::from(amount(visit, column).min(0));
            }
            let sum = &mut visited.sums[at as usize];
            (sum.up, sum.down) = (sum.up + up, sum.down + down);
        }
        (visited.count, visited.room) =
            (visited.count + packed.count as usize, visited.room.min(room));
        visited.groups.push(group);
    }

    /// Each entity, and how many visits its groups have.
    pub(super) fn counts(&self) -> impl Iterator<Item = (EntityId, usize)> {
        self.visited.iter().map(|visited| (visited.entity, visited.count))
    }

    /// The entities whose groups have at least so many visits and only add, each with the amounts.
    pub(super) fn only_adding(
        &self,
        min_visits: u64,
    ) -> impl Iterator<Item = (EntityId, Vec<Bounds>)> {
        let adds = move |it: &&Visited| {
            it.count as u64 >= min_visits
                && it.groups.iter().all(|group| group.reads.is_empty() && !group.sums.is_empty())
        };
        let bounds = |&Sum { field, up, down, .. }: &Sum| Bounds { field, up, down };
        self.visited
            .iter()
            .filter(adds)
            .map(move |it| (it.entity, it.sums.iter().map(bounds).collect()))
    }

    pub(super) fn begin_pass(&mut self, entities: &Entities, unpack: &mut impl FnMut(Unpacked)) {
        for visited in &mut self.visited {
            visited.groups.iter_mut().for_each(|group| group.next = group.amounts.start);
            visited.guard(Order(i64::MIN), &self.bytes, entities, unpack);
        }
    }

    /// Gives an entity the amounts of the transactions before `order`.
    #[inline]
    pub(super) fn catch_up(
        &mut self,
        entity: EntityId,
        order: Order,
        entities: &mut Entities,
        failures: &Failures,
    ) {
        if let Some(at) = entities[entity].groups {
            self.visited[at as usize].catch_up(order, &self.bytes, entities, failures);
        }
    }

    /// Unpacks the visits that may be invalid because the transaction with this order changed the
    /// row.
    #[inline]
    pub(super) fn guard(
        &mut self,
        entity: EntityId,
        order: Order,
        entities: &Entities,
        unpack: &mut impl FnMut(Unpacked),
    ) {
        if let Some(at) = entities[entity].groups {
            self.visited[at as usize].guard(order, &self.bytes, entities, unpack);
        }
    }

    pub(super) fn end_pass(&mut self, entities: &mut Entities, failures: &Failures) {
        for visited in &mut self.visited {
            visited.catch_up(Order::END, &self.bytes, entities, failures);
        }
    }
}

impl Group {
    fn stride(&self) -> usize {
        NAME_BYTES + self.sums.len() * size_of::<i64>()
    }
}

impl Visited {
    fn guard(
        &mut self,
        after: Order,
        bytes: &[u8],
        entities: &Entities,
        unpack: &mut impl FnMut(Unpacked),
    ) {
        let (base, row) = (entities.base(self.entity), entities.row(entities[self.entity].current));
        let is_steady = |field: &FieldId| {
            row.has_same(*field, base) && self.sums.iter().all(|sum| sum.field.id() != *field)
        };
        let fits = |sum: &Sum| self.fits(sum, row);
        let size = row.small.len() + self.sums.len() * IntegerField::MAX_BYTES;
        let is_whole = !entities[self.entity].is_in_escrow;
        if is_whole
            && self.reads.iter().all(is_steady)
            && self.sums.iter().all(fits)
            && size <= self.room as usize
        {
            return;
        }
        let steady = SmallVec::<[_; 16]>::from_iter(self.reads.iter().map(is_steady));
        let fitting = SmallVec::<[_; 16]>::from_iter(self.sums.iter().map(fits));
        for group in self.groups.iter_mut().filter(|group| group.end > Order(after.0 + 1)) {
            let holds = is_whole
                && group.reads.iter().all(|at| steady[*at as usize])
                && group.sums.iter().all(|at| fitting[*at as usize])
                && size <= group.room as usize;
            if holds {
                continue;
            }
            let disturbed = Order(after.0 + 1)..group.end;
            for (header, trace) in read_all::<(VisitHeader, &[u8])>(&bytes[group.visits.clone()]) {
                if disturbed.contains(&header.order) {
                    unpack(Unpacked { entity: self.entity, from: group.from, header, trace });
                }
            }
            group.end = disturbed.start;
        }
    }

    /// Whether the field stays within its type, after any of the amounts in any order.
    fn fits(&self, sum: &Sum, row: &Row) -> bool {
        let (field, range) = (sum.field, sum.field.range());
        let has_one_type =
            self.sums.iter().all(|it| it.field == field || it.field.id() != field.id());
        let has_room =
            |value| range.contains(&(value + sum.up)) && range.contains(&(value + sum.down));
        has_one_type && field.read(row).is_some_and(has_room)
    }

    fn catch_up(
        &mut self,
        order: Order,
        bytes: &[u8],
        entities: &mut Entities,
        failures: &Failures,
    ) {
        if self.sums.is_empty() {
            return;
        }
        let mut writers = entities[self.entity].writers;
        for group in self.groups.iter_mut().filter(|group| !group.aborted) {
            let (stride, end) = (group.stride(), order.min(group.end));
            for visit in bytes[group.next..group.amounts.end].chunks_exact(stride) {
                let (order, chain) = name(visit);
                if order >= end {
                    break;
                }
                group.next += stride;
                if failures.against(order, chain).is_none() {
                    writers = writers.and(Writers::Of(chain));
                    for (column, at) in group.sums.iter().enumerate() {
                        let due = &mut self.sums[*at as usize].due;
                        *due = Some(due.unwrap_or(0) + i128::from(amount(visit, column)));
                    }
                }
            }
        }
        let before = entities[self.entity].current;
        let mut row = entities.row(before).clone();
        for sum in &mut self.sums {
            let fits = sum.due.take().is_none_or(|due| sum.field.add(&mut row, due));
            assert!(fits, "a group stayed packed although its amounts did not fit");
        }
        let mut known = self.found.get(&order).copied().into_iter().chain([before]);
        let current =
            known.find(|id| *entities.row(*id) == row).unwrap_or_else(|| entities.add(row));
        (entities[self.entity].current, entities[self.entity].writers) = (current, writers);
        if order < Order::END {
            self.found.insert(order, current);
        }
    }
}

/// The index of the matching item, which is added if there is none.
fn place<A: smallvec::Array>(
    all: &mut SmallVec<A>,
    is_it: impl Fn(&A::Item) -> bool,
    new: A::Item,
) -> u32 {
    all.iter().position(is_it).unwrap_or_else(|| {
        all.push(new);
        all.len() - 1
    }) as u32
}

fn name(visit: &[u8]) -> (Order, Chain) {
    let (order, rest) = visit.split_first_chunk().expect("it begins with its order");
    (Order(i64::from_le_bytes(*order)), *rest.first_chunk().expect("its chain follows"))
}

fn amount(visit: &[u8], column: usize) -> i64 {
    let bytes = visit[NAME_BYTES + column * size_of::<i64>()..].first_chunk();
    i64::from_le_bytes(*bytes.expect("an amount for each addition"))
}

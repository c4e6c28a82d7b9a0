//! Visits that are valid without being run, so that a hot entity costs its owner almost nothing.
//!
//! A visit [commutes](crate::run::Accesses::commutes) if it only reads some fields, adds to others, and
//! sets or removes entries of sorted maps. Its sender puts it in a *group* with its other visits that read
//! the same values of that entity, and add to the same fields. The owner keeps a group packed for as long
//! as the entity's row meets two conditions:
//!
//! - each field that the group reads has the value that it found, and no group adds to it;
//! - each field that it adds to stays in range with all groups' positive amounts, and with all
//!   negative ones.
//!
//! Then every visit of the group is valid, whichever others are left out and however they
//! interleave, as in escrow locking (O'Neil, 1986). The conditions are tested when a pass begins,
//! and after each ordinary visit that changes the row. Once one fails, the group's later visits are
//! *unpacked*, and are checked by running them like any others. So an overflow always happens in
//! the function's own code. A group that comes to an entity [in escrow](super::escrow) is unpacked at once.
//!
//! Amounts and entries reach the row lazily. Before an ordinary visit, the row gets those of all
//! earlier transactions, in their order, and it gets the rest when the pass ends. So every function
//! sees exactly the row of the serial order.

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
use crate::model::extent::CopyExtent;
use crate::model::key::{EntityKey, KeyRef};
use crate::model::row::Row;
use crate::model::transaction::Order;
use crate::run::{Accesses, Operation, Operations, weigh_put};
use crate::step::escrow::Bounds;
use crate::step::failure::Chain;
use crate::tuning::TUNING;
use crate::{IntegerField, WorkerIndex};

/// What one visit's order and chain take in [`PackedGroup::amounts`].
const NAME_BYTES: usize = size_of::<Order>() + size_of::<Chain>();

/// What the visits of a group have in common.
#[derive(Serialize, Deserialize)]
struct Heading<'a> {
    #[serde(borrow)]
    key: KeyRef<'a>,
    /// Its transactions aborted when they ran, so their amounts must fit but are never added.
    aborted: bool,
    reads: Operations<'a>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PackedGroup<'a> {
    #[serde(borrow)]
    heading: Heading<'a>,
    /// The encoded [`IntegerField`] of each addition.
    #[serde(with = "serde_bytes")]
    sums: &'a [u8],
    count: u32,
    /// The largest size of the small fields, in bytes, at which every visit stays within its
    /// allowance.
    room: u32,
    /// For each visit, in order: its order, its chain and eight bytes for each addition.
    #[serde(with = "serde_bytes")]
    amounts: &'a [u8],
    /// Encoded [`Puts`], in order.
    #[serde(with = "serde_bytes")]
    puts: &'a [u8],
    /// The header and the trace of each visit. They are read only if the group is unpacked.
    #[serde(with = "serde_bytes")]
    visits: &'a [u8],
}

/// The entries that one visit sets or removes.
type Puts<'a> = (Order, Chain, Operations<'a>);

impl<'a> PackedGroup<'a> {
    pub(crate) fn key(&self) -> KeyRef<'a> {
        self.heading.key
    }

    pub(crate) fn headers(&self) -> impl Iterator<Item = VisitHeader> + use<'a> {
        read_all::<(VisitHeader, &[u8])>(self.visits).map(|(header, _)| header)
    }
}

/// One worker's visits that commute, until it has run all its transactions.
#[derive(Default)]
pub(super) struct Outgoing {
    members: Vec<Member>,
    bytes: Vec<u8>,
    /// Those of the latest visit.
    reads: Vec<u8>,
    puts: Vec<u8>,
}

/// Its heading with its sums, its amounts, its puts and its visit lie end to end in [`Outgoing::bytes`].
struct Member {
    hash: u64,
    heading: Range<usize>,
    puts_start: usize,
    visit: Range<usize>,
    room: u32,
}

impl Outgoing {
    /// Returns false if the visit's entries alone exceed `room`.
    pub(super) fn push(
        &mut self,
        key: &EntityKey,
        header: VisitHeader,
        accesses: &Accesses,
        mut room: usize,
        trace: &[u8],
    ) -> bool {
        let Self { members, bytes, reads, puts } = self;
        reads.clear();
        puts.clear();
        let operations = accesses.recorded().unwrap_or_default();
        if accesses.only_reads() {
            reads.extend_from_slice(operations.0);
        }
        for operation in
            if accesses.only_reads() { Operations::default() } else { operations }.iter()
        {
            match operation {
                Operation::Read(..) => append(reads, &operation),
                Operation::Put(_, entry, value) => {
                    let weight = weigh_put(key, entry, value.map_or(0, |it| it.len()));
                    let Some(left) = room.checked_sub(weight) else { return false };
                    room = left;
                    append(puts, &operation);
                }
                Operation::Add(..) => {}
                _ => unreachable!("it commutes"),
            }
        }
        let (start, additions) = (bytes.len(), accesses.additions());
        append(
            bytes,
            &Heading { key: key.as_ref(), aborted: header.aborted, reads: Operations(reads) },
        );
        additions.iter().for_each(|(field, _)| append(bytes, field));
        let heading = start..bytes.len();
        if !additions.is_empty() {
            bytes.extend_from_slice(&header.order.0.to_le_bytes());
            bytes.extend_from_slice(&header.chain);
            additions.iter().for_each(|(_, amount)| bytes.extend_from_slice(&amount.to_le_bytes()));
        }
        let puts_start = bytes.len();
        if !puts.is_empty() && !header.aborted {
            append(bytes, &(header.order, header.chain, Operations(puts)));
        }
        let start = bytes.len();
        append(bytes, &(header, serde_bytes::Bytes::new(trace)));
        let (hash, visit) = (key.hash(), start..bytes.len());
        members.push(Member { hash, heading, puts_start, visit, room: room as u32 });
        true
    }

    pub(super) fn send(self, cx: &mut Context) {
        let Self { mut members, bytes, .. } = self;
        let heading = |member: &Member| &bytes[member.heading.clone()];
        members.sort_by(|a, b| a.hash.cmp(&b.hash).then_with(|| heading(a).cmp(heading(b))));
        let [mut amounts, mut puts, mut visits] = [const { Vec::new() }; 3];
        for members in members.chunk_by(|a, b| heading(a) == heading(b)) {
            let mut room = u32::MAX;
            for member in members {
                amounts.extend_from_slice(&bytes[member.heading.end..member.puts_start]);
                if member.puts_start < member.visit.start {
                    puts.extend_from_slice(&bytes[member.puts_start..member.visit.start]);
                }
                visits.extend_from_slice(&bytes[member.visit.clone()]);
                room = room.min(member.room);
            }
            let (heading, sums) =
                postcard::take_from_bytes(heading(&members[0])).expect("it was just encoded");
            let count = members.len() as u32;
            let group = PackedGroup {
                heading,
                sums,
                count,
                room,
                amounts: &amounts,
                puts: &puts,
                visits: &visits,
            };
            cx.outbox.send(cx.state.owner(members[0].hash), &Message::Group(group));
            [&mut amounts, &mut puts, &mut visits].into_iter().for_each(Vec::clear);
        }
    }
}

/// A group at its entity's owner. Its ranges point into [`Groups`].
struct Group {
    from: WorkerIndex,
    aborted: bool,
    room: u32,
    /// Its place in [`Visited::reads`], and in [`Visited::sums`] for each addition.
    reads: u32,
    sums: SmallVec<[u32; 4]>,
    amounts: Range<usize>,
    /// The first amounts that the current pass has yet to add.
    next: usize,
    /// The same for its entries.
    puts: Range<usize>,
    next_puts: usize,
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
    /// Each different list of [`Operations`] that its groups have read.
    reads: SmallVec<[Range<usize>; 2]>,
    has_puts: bool,
    /// Each visit must be checked by itself.
    must_unpack: bool,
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
            let (groups, reads, has_puts, sums, found) = Default::default();
            let room = u32::MAX;
            self.visited.push(Visited {
                entity,
                count: 0,
                groups,
                reads,
                has_puts,
                must_unpack: false,
                sums,
                room,
                found,
            });
            self.visited.len() as u32 - 1
        });
        let PackedGroup { heading: Heading { aborted, reads, .. }, room, .. } = *packed;
        let [amounts, puts, visits, reads] = [packed.amounts, packed.puts, packed.visits, reads.0]
            .map(|part| {
                self.bytes.extend_from_slice(part);
                self.bytes.len() - part.len()..self.bytes.len()
            });
        let visited = &mut self.visited[at as usize];
        let is_same = |it: &Range<usize>| self.bytes[it.clone()] == *packed.heading.reads.0;
        let reads = place(&mut visited.reads, is_same, reads);
        let sums = read_all(packed.sums).map(|field| {
            let new = Sum { field, up: 0, down: 0, due: None };
            place(&mut visited.sums, |sum| sum.field == field, new)
        });
        let (sums, next, next_puts, end) = (sums.collect(), amounts.start, puts.start, Order::END);
        let group =
            Group { from, aborted, room, reads, sums, amounts, next, puts, next_puts, visits, end };
        visited.has_puts |= !group.puts.is_empty();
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

    /// Has the passes unpack the groups that may add to the state.
    pub(super) fn unpack_growing(&mut self, entities: &Entities) {
        for visited in &mut self.visited {
            visited.must_unpack = visited.has_puts || !entities.base(visited.entity).exists();
        }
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
                && !it.has_puts
                && it.reads.iter().all(Range::is_empty)
                && it.groups.iter().all(|group| !group.sums.is_empty())
        };
        let bounds = |&Sum { field, up, down, .. }: &Sum| Bounds { field, up, down };
        self.visited
            .iter()
            .filter(adds)
            .map(move |it| (it.entity, it.sums.iter().map(bounds).collect()))
    }

    /// The groups that have read values which their entities no longer have: each one's sender, and
    /// what it needs of the entity.
    pub(super) fn outdated<'a>(
        &'a self,
        entities: &'a Entities,
    ) -> impl Iterator<Item = (WorkerIndex, EntityId, CopyExtent)> {
        let all = self.visited.iter().flat_map(|it| it.groups.iter().map(move |group| (it, group)));
        all.filter_map(|(Visited { entity, reads, .. }, group)| {
            let reads = Operations(&self.bytes[reads[group.reads as usize].clone()]);
            let row = entities.row(entities[*entity].current);
            let large = reads.iter().filter_map(|read| match read {
                Operation::Read(field, _) => row.large(field).map(|_| CopyExtent::for_field(field)),
                _ => None,
            });
            (!reads.hold(row))
                .then(|| (group.from, *entity, large.fold(CopyExtent::Row, CopyExtent::union)))
        })
    }

    /// Returns whether it has postponed the entries of some hot entity.
    pub(super) fn begin_pass(
        &mut self,
        postpones: bool,
        entities: &mut Entities,
        unpack: &mut impl FnMut(Unpacked),
    ) -> bool {
        let mut has_postponed = false;
        for visited in &mut self.visited {
            let entity = &mut entities[visited.entity];
            entity.lacks_entries = postpones
                && visited.has_puts
                && visited.count >= TUNING.commit.hot_visits as usize
                && !entity.is_root;
            has_postponed |= entity.lacks_entries;
            for group in &mut visited.groups {
                (group.next, group.next_puts) = (group.amounts.start, group.puts.start);
            }
            visited.guard(Order(i64::MIN), &self.bytes, entities, unpack);
        }
        has_postponed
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
    #[inline(always)]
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
        let row = entities.row(entities[self.entity].current);
        let is_steady = |reads: &Range<usize>| {
            Operations(&bytes[reads.clone()]).iter().all(|read| {
                let is_added_to =
                    |sum: &Sum| matches!(read, Operation::Read(it, _) if it == sum.field.id());
                read.holds(row) && !self.sums.iter().any(is_added_to)
            })
        };
        let fits = |sum: &Sum| self.fits(sum, row);
        let size = row.small.len() + self.sums.len() * IntegerField::MAX_BYTES;
        let is_whole = !entities[self.entity].is_in_escrow && !self.must_unpack;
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
                && steady[group.reads as usize]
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
        if self.sums.is_empty() && !self.has_puts {
            return;
        }
        let (mut writers, mut due_puts) = (entities[self.entity].writers, Vec::new());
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
            while group.next_puts < group.puts.end {
                let ((order, chain, puts), rest): (Puts, _) =
                    postcard::take_from_bytes(&bytes[group.next_puts..group.puts.end])
                        .expect("bytes from another engine");
                if order >= end {
                    break;
                }
                group.next_puts = group.puts.end - rest.len();
                if failures.against(order, chain).is_none() {
                    writers = writers.and(Writers::Of(chain));
                    due_puts.push((order, puts));
                }
            }
        }
        let before = entities[self.entity].current;
        let mut row = entities.row(before).clone();
        for sum in &mut self.sums {
            let fits = sum.due.take().is_none_or(|due| sum.field.add(&mut row, due));
            assert!(fits, "a group stayed packed although its amounts did not fit");
        }
        if !due_puts.is_empty() && !entities[self.entity].lacks_entries {
            // Two visits may write the same entry.
            due_puts.sort_by_key(|(order, _)| *order);
            row.edit_maps(|maps| {
                for put in due_puts.iter().flat_map(|(_, puts)| puts.iter()) {
                    let Operation::Put(field, key, value) = put else { unreachable!("only puts") };
                    maps.put(field, key, value.map(|it| &it[..]));
                }
            });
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

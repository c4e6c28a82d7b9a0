//! Additions to a hot entity that never travel to its owner, whose work so does not grow with them.
//!
//! A [group](super::groups) still costs the owner a little for each visit, and with hundreds of
//! workers that is most of an epoch. So an entity that for some epochs has only been added to is put
//! *in escrow* (O'Neil, 1986), for one epoch at a time: see [`Grantor`](super::grantor::Grantor).
//!
//! 1. In the first step its owner announces a [`Grant`]: each worker's share of the room in its fields.
//! 2. A visit that only adds, and fits in what is left of its worker's share, is valid in any order.
//!    The worker sends nothing, and keeps the amounts.
//! 3. In the last step each worker announces the [`Total`] of those whose transactions have committed.
//!    Totals are added up on their way, as all summaries are, and the owner writes one.
//!
//! Until then the owner's row lacks those amounts, so no function may see it. The owner's own
//! additions are valid as long as they leave room for all shares. Every other visit fails as a
//! conflict, and ends the escrow, so that it finds groups again in the next epoch.
//!
//! The serial lane comes before all those visits, and may use the entity freely. If it leaves a row
//! of which the grant is not true, all other transactions of the epoch are deferred.

use std::ops::Range;

use bytes::Bytes;

use super::entities::{Entities, EntityId};
use super::failures::Failures;
use super::visits::VisitHeader;
use crate::model::key::{EntityKey, KeyMap};
use crate::model::row::Row;
use crate::model::transaction::Order;
use crate::run::Addition;
use crate::state::State;
use crate::step::escrow::{Bounds, Grant, Total, Totals, key_of};
use crate::step::failure::Chain;

/// One worker's view of all the entities that an epoch has in escrow.
#[derive(Default)]
pub(super) struct Escrow {
    accounts: KeyMap<Account>,
    additions: Vec<Addition>,
    workers: u16,
}

struct Account {
    grant: Grant,
    /// If this worker owns it.
    entity: Option<EntityId>,
    /// What this worker has used of its share.
    used: Vec<Bounds>,
    kept: Vec<KeptVisit>,
}

struct KeptVisit {
    order: Order,
    chain: Chain,
    /// In [`Escrow::additions`].
    additions: Range<usize>,
}

/// Adds a visit's amounts to `used`, and tells whether there are any and all are within the share.
fn spend(used: &mut Vec<Bounds>, additions: &[Addition], share: &[Bounds]) -> bool {
    additions.iter().for_each(|&(field, amount)| Bounds::of(field, amount).add_to(used));
    let is_covered = |used: &Bounds| {
        share.iter().any(|it| it.field == used.field && used.up <= it.up && used.down >= it.down)
    };
    !additions.is_empty() && used.iter().all(is_covered)
}

impl Escrow {
    pub(super) fn new(grants: Vec<Grant>, entities: &mut Entities, state: &State) -> Self {
        let mut escrow = Self { workers: state.placement.workers, ..Self::default() };
        for grant in grants {
            let key = key_of(&grant.entity).to_key();
            let entity = state.owns(&key).then(|| entities.open(key.as_ref(), state));
            entity.into_iter().for_each(|entity| entities[entity].is_in_escrow = true);
            escrow
                .accounts
                .push(key, Account { grant, entity, used: Vec::new(), kept: Vec::new() });
        }
        escrow
    }

    /// Keeps a visit that only adds to another worker's entity, or returns false if it must be sent. `room` is what
    /// its allowance leaves for small fields.
    #[inline]
    pub(super) fn keep(
        &mut self,
        key: &EntityKey,
        header: &VisitHeader,
        amounts: &[Addition],
        room: usize,
    ) -> bool {
        let Some(at) = self.accounts.find(key) else { return false };
        let Account { grant, used, kept, .. } = &mut self.accounts[at];
        let is_valid = grant.size as usize <= room && spend(used, amounts, &grant.share);
        if is_valid && !header.aborted {
            let additions = self.additions.len()..self.additions.len() + amounts.len();
            self.additions.extend_from_slice(amounts);
            kept.push(KeptVisit { order: header.order, chain: header.chain, additions });
        }
        is_valid
    }

    /// Whether the owner may check a visit on the entity's current row. `additions` is empty if the
    /// visit does anything else.
    #[inline(always)]
    pub(super) fn admits(
        &self,
        entity: EntityId,
        additions: &[Addition],
        allowance: u8,
        entities: &mut Entities,
    ) -> bool {
        let is_admitted = !entities[entity].is_in_escrow || {
            let grant = &self.accounts.get(entities.key(entity)).expect("it is in escrow").grant;
            grant.size as usize >> allowance == 0
                && spend(&mut Vec::new(), additions, &grant.share)
                && grant.holds(entities.row(entities[entity].current), self.workers)
        };
        entities[entity].was_needed |= !is_admitted || additions.is_empty();
        is_admitted
    }

    /// This worker's entities that are in escrow.
    pub(super) fn own(&self) -> impl Iterator<Item = (EntityId, &Grant)> {
        self.accounts.iter().filter_map(|(_, account)| Some((account.entity?, &account.grant)))
    }

    /// Takes out of escrow the entities whose grants the serial lane has broken. If there are any it
    /// returns true, and no visit that any worker has kept may count.
    pub(super) fn revoke_broken(&mut self, entities: &mut Entities) -> bool {
        let mut has_revoked = false;
        for Account { grant, entity, .. } in self.accounts.values_mut() {
            let is_broken = |&mut entity: &mut EntityId| {
                let (base, row) = (entities.base(entity), entities.row(entities[entity].start));
                // The other workers make the digest from the small fields alone.
                !grant.holds(row, self.workers) || has_large_changes(base, row)
            };
            if let Some(entity) = entity.take_if(is_broken) {
                (entities[entity].is_in_escrow, entities[entity].was_needed) = (false, true);
                has_revoked = true;
            }
        }
        has_revoked
    }

    /// This worker's part of the totals, if no other transaction fails.
    pub(super) fn totals(&self, entities: &Entities, failures: &Failures) -> Totals {
        let mut totals = Totals::default();
        for (_, Account { grant, entity, kept, .. }) in self.accounts.iter() {
            let rows = entity.map(|it| [entities.base(it), entities.row(entities[it].current)]);
            let rows = rows.map(|rows| rows.map(|row| Bytes::copy_from_slice(&row.small)));
            let mut total = Total { rows, ..Total::default() };
            for visit in kept.iter().filter(|it| failures.against(it.order, it.chain).is_none()) {
                total.visits += 1;
                for &(field, amount) in &self.additions[visit.additions.clone()] {
                    Bounds::of(field, amount).add_to(&mut total.amounts);
                }
            }
            if total != Total::default() {
                totals.0.insert(grant.entity.clone(), total);
            }
        }
        totals
    }

    /// Gives this worker's entities all workers' amounts, once the epoch is over.
    pub(super) fn settle(&self, totals: &Totals, entities: &mut Entities) {
        for (entity, grant) in self.own() {
            let row = entities.row(entities[entity].current).clone();
            let row = totals.0[&grant.entity].added_to(row);
            if row != *entities.row(entities[entity].current) {
                entities[entity].current = entities.add(row);
            }
        }
    }
}

fn has_large_changes(old: &Row, new: &Row) -> bool {
    new.large_changes(old).next().is_some() || new.entry_changes(old).next().is_some()
}

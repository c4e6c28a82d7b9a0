//! One entity type with one sorted map, and transactions that use the maps of several entities.

pub mod model;
pub mod workload;

use epochwright::{Result, SortedMap, abort, entity, functions, value};

pub type Entries = Vec<(u64, u64)>;

#[value]
pub enum Operation {
    /// Sets so many keys, from this one on, each to itself.
    Fill(u64, u64),
    /// Sets a key to a value, without reading it.
    Put(u64, u64),
    Remove(u64),
    Clear,
    /// Adds to the value of a key, and returns the entry.
    Add(u64, u64),
    /// Adds a value after the last key.
    Push(u64),
    /// Takes up to so many entries from the front, one at a time.
    Pop(u64),
    /// Looks up each key in turn, and aborts if one is absent.
    Get(Vec<u64>),
    /// Returns up to so many entries from this key on, or before it.
    From(u64, usize),
    Before(u64, usize),
    /// Aborts unless the keys from the first to before the second are all absent. Sets the third.
    Claim(u64, u64, u64),
    /// Returns the number of entries, as a key.
    Count,
    /// Aborts if there are so many entries already. Otherwise it sets the key, without reading it.
    Admit(u64, usize),
}

#[entity]
pub struct Queue {
    entries: SortedMap<u64, u64>,
}

#[functions]
impl Queue {
    pub fn apply(&mut self, operation: Operation) -> Result<Entries> {
        match operation {
            Operation::Fill(first, count) => {
                (first..first + count).for_each(|key| self.entries.insert(key, key));
            }
            Operation::Put(key, value) => self.entries.insert(key, value),
            Operation::Remove(key) => self.entries.remove(key),
            Operation::Clear => self.entries.clear(),
            Operation::Add(key, amount) => {
                let sum = self.entries.get(key).unwrap_or(0) + amount;
                self.entries.insert(key, sum);
                return Ok(vec![(key, sum)]);
            }
            Operation::Push(value) => {
                let key = self.entries.last().map_or(0, |(last, _)| last + 1);
                self.entries.insert(key, value);
            }
            Operation::Pop(count) => {
                return Ok((0..count).map_while(|_| self.entries.pop_first()).collect());
            }
            Operation::Get(keys) => {
                let found = keys.into_iter().map(|key| Some((key, self.entries.get(key)?)));
                return found.collect::<Option<_>>().map_or_else(|| abort("absent", ""), Ok);
            }
            Operation::From(key, limit) => return Ok(self.entries.range(key..).ascending(limit)),
            Operation::Before(key, limit) => {
                return Ok(self.entries.range(..key).descending(limit));
            }
            Operation::Claim(low, high, key) => {
                if !self.entries.range(low..high).ascending(1).is_empty() {
                    return abort("taken", "");
                }
                self.entries.insert(key, 0);
            }
            Operation::Admit(key, capacity) => {
                if self.entries.len() >= capacity {
                    return abort("full", "");
                }
                self.entries.insert(key, 0);
            }
            Operation::Count => return Ok(vec![(self.entries.len() as u64, 0)]),
        }
        Ok(Entries::new())
    }

    /// Applies each operation to its queue, which may be this one, and returns all their entries.
    pub fn ask(&self, steps: Vec<(String, Operation)>) -> Result<Entries> {
        let mut all = Entries::new();
        for (queue, operation) in steps {
            all.extend(self.entity::<Queue>(&queue).apply(operation)?);
        }
        Ok(all)
    }

    /// The same, but it uses none of their results, and returns no entries.
    pub fn tell(&self, steps: Vec<(String, Operation)>) -> Result<Entries> {
        for (queue, operation) in steps {
            self.entity::<Queue>(&queue).apply(operation)?;
        }
        Ok(Entries::new())
    }

    /// Moves up to so many values from the front of another queue to the back of this one.
    pub fn take(&mut self, from: &str, count: u64) -> Result<Entries> {
        let taken = self.entity::<Queue>(from).apply(Operation::Pop(count))?;
        for (_, value) in &taken {
            self.apply(Operation::Push(*value))?;
        }
        Ok(taken)
    }
}

//! The application again, on plain maps, with one transaction at a time.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::{Entries, Operation};

#[derive(Clone, Debug)]
pub struct Transaction {
    pub root: String,
    pub body: Body,
    pub is_read: bool,
}

#[derive(Clone, Debug)]
pub enum Body {
    Ask(Vec<(String, Operation)>),
    Tell(Vec<(String, Operation)>),
    Take(String, u64),
}

impl Transaction {
    pub fn new(root: impl ToString, body: Body) -> Self {
        Self { root: root.to_string(), body, is_read: false }
    }

    /// Its function and arguments.
    pub fn call(&self) -> (&'static str, Value) {
        match &self.body {
            Body::Ask(steps) => ("ask", json!({"steps": steps})),
            Body::Tell(steps) => ("tell", json!({"steps": steps})),
            Body::Take(from, count) => ("take", json!({"from": from, "count": count})),
        }
    }
}

/// The entries that a transaction returned, or the code of its abort.
pub type Outcome = Result<Entries, String>;

#[derive(Default)]
pub struct Model {
    pub queues: BTreeMap<String, BTreeMap<u64, u64>>,
    /// What the running transaction has overwritten.
    undo: Vec<(String, u64, Option<u64>)>,
}

impl Model {
    pub fn run(&mut self, transaction: &Transaction) -> Outcome {
        let outcome = self.try_run(transaction);
        let undo = std::mem::take(&mut self.undo);
        for (queue, key, value) in undo.into_iter().rev().filter(|_| outcome.is_err()) {
            self.set(&queue, key, value);
        }
        self.undo.clear();
        outcome
    }

    fn try_run(&mut self, Transaction { root, body, .. }: &Transaction) -> Outcome {
        let mut all = Entries::new();
        match body {
            Body::Ask(steps) | Body::Tell(steps) => {
                for (queue, operation) in steps {
                    all.extend(self.apply(queue, operation)?);
                }
            }
            Body::Take(from, count) => {
                all = self.apply(from, &Operation::Pop(*count))?;
                for (_, value) in &all {
                    self.apply(root, &Operation::Push(*value))?;
                }
            }
        }
        Ok(if matches!(body, Body::Tell(_)) { Entries::new() } else { all })
    }

    fn apply(&mut self, queue: &str, operation: &Operation) -> Outcome {
        let map = &*self.queues.entry(queue.into()).or_default();
        let copied = |(key, value): (&u64, &u64)| (*key, *value);
        let (mut result, mut writes) = (Entries::new(), Vec::new());
        match *operation {
            Operation::Fill(first, count) => {
                writes.extend((first..first + count).map(|n| (n, Some(n))))
            }
            Operation::Put(key, value) => writes.push((key, Some(value))),
            Operation::Remove(key) => writes.push((key, None)),
            Operation::Clear => writes.extend(map.keys().map(|key| (*key, None))),
            Operation::Add(key, amount) => {
                result.push((key, map.get(&key).unwrap_or(&0) + amount));
                writes.push((key, Some(result[0].1)));
            }
            Operation::Push(value) => {
                writes.push((map.keys().next_back().map_or(0, |last| last + 1), Some(value)));
            }
            Operation::Pop(count) => {
                result.extend(map.iter().take(count as usize).map(copied));
                writes.extend(result.iter().map(|(key, _)| (*key, None)));
            }
            Operation::Get(ref keys) => {
                for key in keys {
                    result.push(map.get_key_value(key).map(copied).ok_or("absent")?);
                }
            }
            Operation::From(key, limit) => result.extend(map.range(key..).take(limit).map(copied)),
            Operation::Before(key, limit) => {
                result.extend(map.range(..key).rev().take(limit).map(copied))
            }
            Operation::Claim(low, high, key) => match map.range(low..high).next() {
                Some(_) => return Err("taken".into()),
                None => writes.push((key, Some(0))),
            },
            Operation::Admit(_, capacity) if map.len() >= capacity => return Err("full".into()),
            Operation::Admit(key, _) => writes.push((key, Some(0))),
            Operation::Count => result.push((map.len() as u64, 0)),
        }
        writes.into_iter().for_each(|(key, value)| self.set(queue, key, value));
        Ok(result)
    }

    fn set(&mut self, queue: &str, key: u64, value: Option<u64>) {
        let map = self.queues.entry(queue.into()).or_default();
        let old = if let Some(value) = value { map.insert(key, value) } else { map.remove(&key) };
        self.undo.push((queue.into(), key, old));
    }
}

//! A priority queue for work that mostly comes in order.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

/// The least item comes out first.
#[derive(Default)]
pub(super) struct Queue<T> {
    in_order: VecDeque<T>,
    others: BinaryHeap<Reverse<T>>,
}

impl<T: Copy + Ord> Queue<T> {
    pub(super) fn push(&mut self, item: T) {
        match self.in_order.back() {
            Some(last) if item < *last => self.others.push(Reverse(item)),
            _ => self.in_order.push_back(item),
        }
    }

    pub(super) fn first(&self) -> Option<T> {
        let other = self.others.peek().map(|Reverse(item)| item);
        self.in_order.front().into_iter().chain(other).min().copied()
    }

    pub(super) fn pop(&mut self) {
        if self.in_order.front().copied() == self.first() {
            self.in_order.pop_front();
        } else {
            self.others.pop();
        }
    }
}

//! What a function does depends neither on where it runs nor on the process that runs it.

use std::collections::{HashMap, HashSet};
use std::hint::black_box;
use std::sync::LazyLock;

use epochwright::testing::Kit;
use epochwright::{Opaque, Result, application, entity, functions};

type Index = HashMap<String, u64>;

static TABLE: LazyLock<HashSet<u64>> = LazyLock::new(|| (0..100).collect());

#[entity]
pub struct Diver {
    index: Opaque<Index>,
    dives: u64,
    order: Vec<u64>,
}

#[functions]
impl Diver {
    /// Calls the next entity with `kib` of stack in use.
    pub fn dive(&mut self, kib: usize, route: &[String]) -> Result<()> {
        let top = 0u8;
        descend((&raw const top).addr() - (kib << 10), &mut || {
            self.dives += 1;
            match route {
                [next, rest @ ..] => self.entity::<Diver>(next).dive(kib, rest),
                [] => Ok(()),
            }
        })
    }

    pub fn swap_index(&mut self, index: HashMap<String, u64>) -> HashMap<String, u64> {
        std::mem::replace(&mut self.index.0, index)
    }

    pub fn copy_table(&mut self, sorted: bool) {
        self.order = TABLE.iter().copied().collect();
        if sorted {
            self.order.sort();
        }
    }
}

fn descend(address: usize, then: &mut dyn FnMut() -> Result<()>) -> Result<()> {
    let frame = black_box([0u8; 4096]);
    let result = if frame.as_ptr().addr() < address { then() } else { descend(address, then) };
    black_box(&frame);
    result
}

fn kit(workers: u16) -> Kit {
    Kit::with_workers(application!(Diver), workers)
}

#[test]
fn each_function_has_the_same_stack_wherever_it_runs() {
    for kit in [kit(1), kit(3)] {
        let diver = kit.entity::<Diver>("a");
        let route = Vec::from_iter((0..10).map(|n| (n % 4).to_string()));
        assert_eq!(diver.dive(8000, &route), Ok(()));
        assert_eq!(diver.dive(8300, &route).unwrap_err().code, "too_deep");
    }
}

#[test]
fn a_hash_map_is_passed_stored_and_returned() {
    let (kit, index) = (kit(3), Index::from([("only".into(), 1)]));
    let diver = kit.entity::<Diver>("a");
    assert_eq!(diver.swap_index(index.clone()), Ok(Index::new()));
    assert_eq!(diver.swap_index(Index::new()), Ok(index));
}

#[test]
fn a_deterministic_test_agrees_with_another_process() {
    let kit = kit(3);
    kit.entity::<Diver>("a").copy_table(true).unwrap();
    kit.compare_with_another_process();
}

#[test]
#[should_panic = "differed in another process"]
fn the_kit_catches_what_is_stable_only_within_a_process() {
    let kit = kit(3);
    kit.entity::<Diver>("a").copy_table(false).unwrap();
    kit.compare_with_another_process();
}

//! A function cannot store a value that is nested too deeply to be read again.

#![allow(unreachable_pub)]

use epochwright::testing::Kit;
use epochwright::{SortedMap, application, entity, functions, value};

#[value]
#[derive(Default)]
pub struct Tree(Vec<Tree>);

impl Tree {
    fn of_depth(depth: usize) -> Self {
        (1..depth).fold(Self::default(), |tree, _| Self(vec![tree]))
    }

    fn depth(&self) -> usize {
        std::iter::successors(Some(self), |tree| tree.0.first()).count()
    }
}

#[entity]
pub struct Forest {
    field: Tree,
    map: SortedMap<u8, Tree>,
}

#[functions]
impl Forest {
    pub fn set_field(&mut self, depth: usize) {
        self.field = Tree::of_depth(depth);
    }

    pub fn set_entry(&mut self, depth: usize) {
        self.map.insert(0, Tree::of_depth(depth));
    }

    pub fn depths(&self) -> (usize, Option<usize>) {
        (self.field.depth(), self.map.get(0).map(|tree| tree.depth()))
    }
}

#[test]
fn the_call_that_nests_too_deeply_aborts_and_not_every_later_one() {
    let kit = Kit::new(application!(Forest));
    let forest = kit.entity::<Forest>("f");
    assert!(forest.set_field(1023).is_ok() && forest.set_entry(1023).is_ok());
    assert!(forest.set_field(1024).is_err() && forest.set_entry(1024).is_err());
    assert_eq!(forest.depths(), Ok((1023, Some(1023))));
}

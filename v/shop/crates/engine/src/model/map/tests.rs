use std::collections::BTreeMap;

use super::tree::Node;
use super::*;
use crate::model::encoding::append;
use crate::testing::SeededRng;
use crate::tuning::TUNING;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

const FIELD: FieldId = FieldId(1);

fn key(number: u64) -> Vec<u8> {
    (number as u32).to_be_bytes().into()
}

/// Checks the invariants, and returns the number of leaves.
fn count_leaves(node: &Node) -> usize {
    let Node::Branch(branch) = node else { return 1 };
    assert!(branch.children.len() <= TUNING.maps.branch_children);
    assert_eq!(node.least_key(), branch.children[0].least_key());
    assert!(branch.children.iter().all(|child| child.height() + 1 == node.height()));
    branch.children.iter().map(count_leaves).sum()
}

fn assert_holds(tree: &Tree, model: &Model) {
    assert!(tree.iter().eq(model.iter().map(|(key, value)| (&key[..], &value[..]))));
    let mut packed = Vec::new();
    tree.pack(&mut packed);
    assert_eq!((tree.len(), tree.bytes()), (model.len(), packed.len()));
    assert!(Tree::from_packed(&packed) == *tree);
    tree.root.as_ref().map(count_leaves);
}

#[test]
fn a_tree_and_its_earlier_copies_hold_what_a_plain_map_does() {
    let (mut tree, mut model, rng) = (Tree::default(), Model::new(), &mut SeededRng(1));
    let (mut earlier, mut earlier_model) = (tree.clone(), model.clone());
    for step in 0..60_000 {
        let (key, removes) = (key(rng.below(8000)), rng.below(20) < [2, 19, 8][step / 20_000]);
        assert_eq!(tree.get(&key), model.get(&key).map(Vec::as_slice));
        let length = if rng.below(50) == 0 { 900 } else { rng.below(40) as usize };
        let value = (!removes).then(|| vec![step as u8; length]);
        tree.put(&key, value.as_deref());
        match value {
            Some(value) => model.insert(key, value),
            None => model.remove(&key),
        };
        if rng.below(300) == 0 {
            assert_holds(&tree, &model);
            assert_holds(&earlier, &earlier_model);
            let keys =
                std::collections::BTreeSet::from_iter(model.keys().chain(earlier_model.keys()));
            let expected = keys.into_iter().map(|key| {
                let [old, new] = [&earlier_model, &model].map(|it| it.get(key).map(Vec::as_slice));
                Change { key, old, new }
            });
            assert!(
                diff::changes(Some(&earlier), Some(&tree))
                    .eq(expected.filter(|it| it.old != it.new))
            );
            (earlier, earlier_model) = (tree.clone(), model.clone());
        }
    }
}

#[test]
fn leaves_stay_well_filled_in_any_order_of_writes() {
    const ENTRIES: u64 = 50_000;
    let fill = |tree: &Tree| {
        tree.bytes() * 100 / (count_leaves(tree.root.as_ref().unwrap()) * TUNING.maps.leaf_bytes)
    };
    type Order = fn(u64) -> u64;
    let orders: [(Order, _); 3] =
        [(|n| n, 95), (|n| ENTRIES - n, 30), (|n| SeededRng(n).below(1 << 30), 55)];
    for (order, least_percent) in orders {
        let mut tree = Tree::default();
        (0..ENTRIES).for_each(|n| tree.put(&key(order(n)), Some(&[7; 10])));
        assert!(fill(&tree) >= least_percent, "{}%", fill(&tree));
        (0..ENTRIES).filter(|n| n % 20 > 0).for_each(|n| tree.put(&key(order(n)), None));
        assert!(fill(&tree) >= 25, "{}% after removals", fill(&tree));
    }
}

fn copy_of(owner: &Maps, spans: &[Span]) -> Maps {
    let (mut requests, mut copy) = (Vec::new(), Maps::new());
    spans.iter().for_each(|&span| append(&mut requests, &SpanRequest { span, read_ahead: 0 }));
    owner.pack(Spans(&requests), 300).iter().for_each(|packed| copy.unpack(packed));
    copy
}

#[test]
fn an_excerpt_answers_as_the_whole_map_does_and_returns_its_writes() {
    for seed in 0..300 {
        let (mut owner, rng) = (Maps::new(), &mut SeededRng(seed));
        (0..100).for_each(|_| owner.put(FIELD, &key(rng.below(200)), Some(&[1; 20])));
        let (mut whole, mut received) = (owner.clone(), copy_of(&owner, &[]));
        let mut copy = received.clone();
        for step in 0..60 {
            let (low, high) = (key(rng.below(200)), key(rng.below(200)));
            let after = [&low[..], &[0]].concat();
            let span = match rng.below(200) {
                0 => {
                    [&mut whole, &mut copy]
                        .into_iter()
                        .for_each(|maps| maps.replace(FIELD, Tree::default()));
                    continue;
                }
                1..90 => {
                    let value = (rng.below(2) == 0).then_some([step; 20]);
                    [&mut whole, &mut copy]
                        .into_iter()
                        .for_each(|it| it.put(FIELD, &low, value.as_ref().map(|it| &it[..])));
                    continue;
                }
                90..130 => Span::of_key(FIELD, &after),
                _ => Span {
                    field: FIELD,
                    low: if rng.below(3) == 0 { &[] } else { &low },
                    high: (rng.below(3) > 0).then_some(&high[..]),
                    is_descending: rng.below(2) == 0,
                    limit: rng.below(30) as u32,
                },
            };
            while let Some(gap) = copy.scan(span, usize::MAX).missing {
                assert!(!copy.has_start_of(&gap), "seed {seed}: the gap would not be asked for");
                let more = copy_of(&owner, &vec![gap; 1 + rng.below(2) as usize]);
                [&mut received, &mut copy].into_iter().for_each(|maps| maps.fill_from(&more));
            }
            assert_eq!(copy.scan(span, usize::MAX).entries, whole.scan(span, usize::MAX).entries);
            assert!(
                copy.blind_writes(FIELD).next().is_some() || copy.len(FIELD) == whole.len(FIELD),
                "seed {seed}"
            );
        }
        copy.pack_since(&received).iter().for_each(|packed| owner.unpack(packed));
        assert!(owner == whole, "seed {seed}");
    }
}

#[test]
fn a_map_that_is_being_loaded_is_not_held_twice() {
    let (mut builder, mut model) = (TreeBuilder::default(), Model::new());
    for number in 0..10_000 {
        let value = vec![0; if number % 1000 == 0 { 700 } else { number as usize % 40 }];
        builder.push(&key(number), &value);
        model.insert(key(number), value);
        assert!(builder.packed.capacity() <= 8 * TUNING.maps.leaf_bytes);
    }
    assert_holds(&builder.finish(), &model);
}

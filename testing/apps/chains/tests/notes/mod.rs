//! What entities note for their indexes, across upgrades.

use epochwright_engine::indexes::{catalog_partition, stale_indexes};

use super::*;

impl Cluster {
    /// Runs the timers of builds.
    fn settle(&mut self) -> &mut Self {
        for _ in 0..100 {
            let mut input = Input { shards: vec![Vec::new()], ..Input::default() };
            input.stamp.time = self.engines.epoch * 1_000_000;
            self.engines.run(&input);
        }
        self.save();
        self
    }

    fn stale_indexes(&self) -> Vec<String> {
        let id = catalog_partition(&Placement::even(8, 1), &Secret::PUBLIC);
        let mut partitions = self.engines.engines[0].partitions();
        stale_indexes(partitions.find(|it| it.id() == id).unwrap(), &Secret::PUBLIC)
    }
}

#[test]
fn a_type_that_returns_without_its_index_forgets_the_indexed_values() {
    for times in [1, 80] {
        let first = version!(Purse(index(by_home = [home])) { home: String });
        let mut cluster = Cluster::new(first, &format!("{:?}", "secret".repeat(times)));
        cluster.upgrade(version!(Wallet() { funds: u64 }).dropped(["purse"])).settle();
        cluster.upgrade(version!(Purse(stored_as = "purse") { home: String })).set(r#""moved""#);
        assert_eq!(cluster.stale_indexes(), ["purse.by_home"]);
        assert!(!cluster.settle().holds("secret") && cluster.stale_indexes().is_empty());
    }
}

#[test]
fn an_index_is_built_on_the_conversion_of_a_huge_value_and_notices_its_edit() {
    macro_rules! measuring {
        ($most:expr) => {{
            fn length(text: String) -> usize {
                text.len().min($most)
            }
            version!(Purse(index(by_size = [it], again = [it])) { #[field(convert = [length])] it: usize })
        }};
    }
    let mut cluster =
        Cluster::new(version!(Purse() { it: String }), &format!("{:?}", "x".repeat(9 << 20)));
    let listed =
        cluster.upgrade(measuring!(1 << 30)).settle().call_at(("$indexes", "all"), "list", "{}");
    assert_eq!(listed.matches(r#""state":"ready","entries":1"#).count(), 2, "{listed}");
    cluster.refuse(measuring!(1 << 20), "give another value than the index");
    cluster.upgrade(measuring!(1 << 29));
}

//! Compares a registry with `docs/operations/metrics.md`. The worker's tests use this file too.

use std::collections::{BTreeMap, BTreeSet};

use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;

const DOCUMENT: &str = include_str!("../../../../docs/operations/metrics.md");

/// Each metric's type and label names, by its name.
type Table = BTreeMap<String, (String, BTreeSet<String>)>;

/// Asserts that the section `role` has exactly the registry's metrics, with their types and labels.
pub(super) fn assert_documented(registry: &Registry, role: &str) {
    let (exported, documented) = (exported(registry), documented(role));
    // A labelled metric is not encoded until it has a series, but `Debug` always shows it.
    let registered = format!("{registry:?}").matches("Descriptor {").count();
    assert_eq!(exported.len(), registered, "this test must give every labelled metric a value");
    for name in exported.keys().chain(documented.keys()) {
        let (code, document) = (exported.get(name), documented.get(name));
        assert_eq!(
            code, document,
            "{name} differs between the code and docs/operations/metrics.md"
        );
    }
}

fn exported(registry: &Registry) -> Table {
    let mut text = String::new();
    encode(&mut text, registry).unwrap();
    let metric = |block: &str| {
        let (name, kind) = block.lines().next().unwrap().split_once(' ').unwrap();
        let samples = block.lines().filter(|line| line.starts_with(name));
        let pairs = samples.filter_map(|line| line.split(['{', '}']).nth(1));
        let labels = pairs.flat_map(|it| it.split(',')).filter_map(|it| it.split_once('='));
        let labels = labels.map(|(label, _)| label.to_owned()).filter(|label| label != "le");
        let suffix = if kind == "counter" { "_total" } else { "" };
        (format!("{name}{suffix}"), (kind.to_owned(), labels.collect()))
    };
    text.split("# TYPE ").skip(1).map(metric).collect()
}

fn documented(role: &str) -> Table {
    let mut sections = DOCUMENT.split("\n## ");
    let section = sections.find(|section| section.lines().next() == Some(role)).unwrap();
    let metric = |row: &str| {
        let cells = Vec::from_iter(row.split('|').map(str::trim));
        let labels = cells[3].split('`').skip(1).step_by(2).map(str::to_owned);
        (cells[1].trim_matches('`').to_owned(), (cells[2].to_owned(), labels.collect()))
    };
    section.lines().filter(|line| line.starts_with("| `epochwright_")).map(metric).collect()
}

//! The JSON of stored entities.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochwright::{Application, SortedMap, application, entity, functions, value};
use epochwright_engine::{
    Action, Batch, BatchWriter, Call, Engine, Exporter, GatewayId, Input, Lockstep, Placement,
    Request, SchemaCheck, SchemaHistory, Unmonitored,
};
use serde_json::{Value, json};

#[value]
#[derive(Default)]
pub struct Place {
    row: u8,
    note: Option<String>,
}

#[entity]
pub struct Shelf {
    price: u64,
    place: Place,
    grid: BTreeMap<(u8, u8), String>,
    books: SortedMap<(String, u16), u64>,
}

#[functions]
impl Shelf {
    pub fn fill(&mut self) {
        self.price = 3;
        self.grid.insert((1, 2), "long".repeat(100));
        self.books.insert(("b", 1), 1);
        self.books.insert(("a", 2), u64::MAX / 100);
    }

    pub fn remind(&mut self) {
        self.after(Duration::from_secs(1)).fill();
    }
}

mod next_version {
    use super::*;

    fn cents(dollars: u64) -> u64 {
        dollars * 100
    }

    #[entity(dropped = ["place", "grid"])]
    pub(super) struct Shelf {
        #[field(stored_as = "price", convert = [cents])]
        cost: u64,
        #[field(convert = [cents])]
        books: SortedMap<(String, u16), u64>,
    }

    #[functions]
    impl Shelf {}
}

/// Runs each function on an entity of its own name.
fn filled(writer: Application) -> Lockstep {
    let writer: Arc<dyn epochwright_engine::Application> = Arc::new(writer);
    let mut cluster = Lockstep::new(&writer, &Placement::even(1, 1), || Box::new(Unmonitored));
    let mut batch = BatchWriter::new(GatewayId(0));
    for id in ["fill", "remind"] {
        let action = Action::Run(Call { entity: "shelf", key: id, function: id, arguments: b"{}" });
        batch.push(&Request { ticket: 0, id, action });
    }
    let shards = vec![vec![Batch::verify(batch.finish().into()).unwrap()]];
    cluster.run(&Input { shards, ..Input::default() });
    cluster
}

fn export(reader: Application, max_entries: usize) -> Vec<Value> {
    let cluster = filled(application!(Shelf));
    let exporter = Exporter::new(Arc::new(reader), "shelf").unwrap();
    let entities = Exporter::entities(cluster.engines[0].partitions().next().unwrap(), max_entries);
    let describe = |entity| {
        let mut line = Vec::new();
        exporter.write(entity, true, &mut line).unwrap();
        serde_json::from_slice(&line).unwrap()
    };
    entities.iter().map(describe).collect()
}

#[test]
fn it_has_every_field_and_an_entity_with_only_timers_has_none() {
    let fields = json!({
        "price": 3,
        "place": {"row": 0, "note": null},
        "grid": {"[1,2]": "long".repeat(100)},
        "books": [[["a", 2], u64::MAX / 100], [["b", 1], 1]],
    });
    let timer = json!({
        "name": null, "due": 1_000_000, "entity": "shelf", "key": "remind", "function": "fill", "args": {},
    });
    let expected = [
        json!({"key": "fill", "fields": fields, "timers": []}),
        json!({"key": "remind", "fields": null, "timers": [timer]}),
    ];
    assert_eq!(export(application!(Shelf), usize::MAX), expected);
}

#[test]
fn it_has_the_names_and_types_of_the_version_that_reads() {
    let line = &export(application!(next_version::Shelf), 1)[0];
    assert_eq!(line["fields"], json!({"cost": 300, "books": [[["a", 2], u64::MAX / 100 * 100]]}));
    assert_eq!(line["truncated"], true);
}

#[test]
fn a_selection_never_skips_a_block_that_has_one_of_its_entries() {
    let exporter = Exporter::new(Arc::new(application!(Shelf)), "shelf").unwrap();
    let tag = epochwright_engine::FieldId::named("shelf").0.to_le_bytes();
    let names = ["a", "aa", "ab", "aba", "b", "ba", "bb", "c"];
    let entities = Vec::from_iter(
        [[0; 4], tag, [255; 4]]
            .iter()
            .flat_map(|tag| names.map(|name| [tag, name.as_bytes()].concat())),
    );
    type SnapshotKey = fn(&[u8], u8) -> Vec<u8>;
    let forms: [SnapshotKey; 3] = [
        |entity, _| [b"e", entity].concat(),
        |entity, field| [b"f", entity, &[field; 4]].concat(),
        |entity, field| [&[b'm', entity.len() as u8], entity, &[field; 5]].concat(),
    ];
    let selections = [
        (exporter.select("a"), 4),
        (exporter.select("ab"), 2),
        (exporter.select_keys(["ba", "b"]), 2),
    ];
    for (form, (selection, count)) in
        forms.iter().flat_map(|form| selections.iter().map(move |it| (form, it)))
    {
        let mut keys = Vec::from_iter(
            entities.iter().flat_map(|entity| [0, b'a', 255].map(|it| form(entity, it))),
        );
        keys.sort();
        assert_eq!(keys.iter().filter(|key| selection.contains(key)).count(), count * 3);
        for block in (1..=keys.len()).flat_map(|length| keys.windows(length)) {
            let is_read = selection.may_overlap(&block[0], &block[block.len() - 1]);
            assert!(is_read || !block.iter().any(|key| selection.contains(key)), "{block:?}");
        }
        assert!(!selection.may_overlap(&keys[0], &keys[3]));
    }
}

#[allow(unreachable_pub)]
mod awkward {
    use epochwright::Opaque;
    use serde::{Deserialize, Serialize, Serializer, ser};

    use super::*;

    #[value]
    pub(super) struct Link {
        next: Option<Box<Link>>,
        best: f64,
    }

    /// It writes two parts that it never reads.
    #[value]
    #[derive(Default)]
    #[serde(tag = "kind")]
    pub(super) struct Tagged {
        #[serde(skip_deserializing)]
        spare: u8,
    }

    #[derive(Clone, Default, PartialEq, Deserialize)]
    pub(super) struct Binary(u8);

    impl Serialize for Binary {
        fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
            match out.is_human_readable() {
                true => Err(ser::Error::custom("it has no text")),
                false => out.serialize_u8(self.0),
            }
        }
    }

    #[entity]
    pub(super) struct Shelf {
        chain: Option<Box<Link>>,
        tagged: Tagged,
        binary: Opaque<Binary>,
    }

    #[functions]
    impl Shelf {
        pub fn fill(&mut self) {
            self.chain = (0..1023).fold(None, |next, _| Some(Link { next, best: f64::NAN }.into()));
            self.tagged = Tagged::default();
            self.binary = Opaque(Binary(7));
        }

        pub fn remind(&self) {}
    }
}

#[test]
fn whatever_commits_is_exported_and_passes_an_upgrade_to_the_same_types() {
    let check = || {
        let mut cluster = filled(application!(awkward::Shelf));
        let partition = cluster.engines[0].partitions().next().unwrap();
        let application = Arc::new(application!(awkward::Shelf));
        let (exporter, mut line) =
            (Exporter::new(application.clone(), "shelf").unwrap(), Vec::new());
        exporter.write(&Exporter::entities(partition, 0)[0], false, &mut line).unwrap();
        let line = String::from_utf8(line).unwrap();
        assert_eq!(line.matches("NaN").count(), 1023);
        assert!(line.ends_with(r#""tagged":{"kind":"Tagged","spare":0},"binary":7}}"#));
        let history = SchemaHistory::default().with(&*application);
        let check = SchemaCheck::new(application, &history);
        let changes = cluster.engines[0].checkpoint(cluster.epoch);
        let stored = Vec::from_iter(changes.iter().flat_map(|(_, it)| it.to_vec()));
        assert!(stored.iter().any(|(key, _)| SchemaCheck::KINDS.contains(&key[0])));
        stored.iter().for_each(|(key, value)| check.check(key, value.as_ref().unwrap()).unwrap());
    };
    let thread = std::thread::Builder::new().stack_size(Engine::DECODER_STACK_BYTES);
    thread.spawn(check).unwrap().join().unwrap();
}

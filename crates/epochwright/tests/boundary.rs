//! What a function asks of the engine, seen through a scope that only takes notes.

use std::any::Any;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use epochwright::{Application, Result, all, application, entity, functions};
use epochwright_engine::{
    Application as _, Caller, Entries, FieldId, FunctionId, Invocation, Json, Scope, Span, Stop,
    Stored,
};

#[entity]
pub struct Shelf {
    count: u32,
    titles: Vec<String>,
}

#[functions]
impl Shelf {
    pub fn bump(&mut self) -> u32 {
        self.count += 1;
        self.count
    }

    pub fn touch(&self) {}

    pub fn title(&self, index: usize) -> String {
        self.titles[index].clone()
    }

    pub fn append(&mut self, title: &str) {
        self.titles.push(title.into());
    }

    pub fn clear(&mut self) {
        self.titles.clear();
    }

    pub fn replace(&mut self, titles: Vec<String>) {
        self.titles = titles;
    }

    pub fn visit(&mut self) -> Result<u32> {
        self.count = 7;
        self.entity::<Shelf>("dropped").bump()?;
        let nothing = self.entity::<Shelf>("unit");
        nothing.touch()?;
        self.entity::<Shelf>("used").bump()
    }

    pub fn lend(&self, title: &str) -> Result<()> {
        self.entity::<Shelf>("other").append(title)
    }

    pub fn bump_all(&self, keys: &[String]) -> Result<Vec<u32>> {
        all(keys.iter().map(|key| self.entity::<Shelf>(key).bump()))
    }
}

#[entity(name = "stock-room")]
pub struct Depot;

#[functions]
impl Depot {
    pub fn look(&self) -> Result<()> {
        self.entity::<Shelf>("a").touch()
    }
}

const FIELDS: [&str; 2] = ["count", "titles"];

/// `titles` is always large. A call's key says how it is answered.
#[derive(Default)]
struct Notes {
    lines: Vec<String>,
    fields: BTreeMap<&'static str, Vec<u8>>,
    decoded: Option<Arc<dyn Any + Send + Sync>>,
    called: Vec<FunctionId>,
    passed: Vec<Vec<u8>>,
    elsewhere: bool,
    is_earlier_release: bool,
}

impl Notes {
    fn with(field: &'static str, value: impl serde::Serialize) -> Self {
        Self { fields: [(field, rmp_serde::to_vec(&value).unwrap())].into(), ..Self::default() }
    }

    fn note(&mut self, verb: &str, field: FieldId) -> &'static str {
        let name = FIELDS.into_iter().find(|name| FieldId::named(name) == field).unwrap();
        self.lines.push(format!("{verb} {name}"));
        name
    }

    fn run(&mut self, function: &str, arguments: &str) -> Result<String, Stop> {
        self.run_in(&application!(Shelf), function, arguments)
    }

    fn run_in(&mut self, app: &Application, name: &str, arguments: &str) -> Result<String, Stop> {
        let (function, arguments) = (id(app, name), arguments.as_bytes());
        let invocation = Invocation { function, key: "me", arguments, result_used: true };
        catch_unwind(AssertUnwindSafe(|| app.invoke(invocation, self)))
            .unwrap_or_else(|payload| Err(*payload.downcast().unwrap()))
            .map(|json| String::from_utf8(json.to_vec()).unwrap())
    }
}

impl Scope for Notes {
    fn emit(&mut self, _: &str, _: &[u8]) {}

    fn read(&mut self, field: FieldId) -> Result<Option<Stored<'_>>, Stop> {
        let name = self.note("read", field);
        if self.elsewhere {
            return Err(Stop::Pending);
        }
        Ok(self.fields.get(name).map(|bytes| match name {
            "titles" => Stored::Large { bytes, decoded: self.decoded.clone() },
            _ => Stored::Small(bytes),
        }))
    }

    fn remember(&mut self, field: FieldId, decoded: Arc<dyn Any + Send + Sync>) {
        self.note("remember", field);
        self.decoded = Some(decoded);
    }

    fn write(&mut self, field: FieldId, value: &[u8]) {
        let name = self.note("write", field);
        self.fields.insert(name, value.into());
    }

    fn exists(&mut self) -> Result<bool, Stop> {
        unreachable!("only an index asks")
    }

    fn delete(&mut self) {
        unreachable!()
    }

    fn read_entries(&mut self, _: Span<'_>) -> Result<Entries, Stop> {
        unreachable!("there are no sorted maps here")
    }

    fn count_entries(&mut self, _: FieldId) -> Result<usize, Stop> {
        unreachable!("there are no sorted maps here")
    }

    fn put_entry(&mut self, _: FieldId, _: &[u8], _: Option<&[u8]>) -> Result<(), Stop> {
        unreachable!("there are no sorted maps here")
    }

    fn schedule(&mut self, _: Option<&str>, _: u64, _: Invocation<'_>) -> Result<(), Stop> {
        unreachable!("these functions set no timer")
    }

    fn clear_entries(&mut self, _: FieldId) -> Result<(), Stop> {
        unreachable!("there are no sorted maps here")
    }

    fn call(&mut self, invocation: Invocation<'_>) -> Result<Json, Stop> {
        let verb = if invocation.result_used { "ask" } else { "tell" };
        self.lines.push(format!("{verb} {}", invocation.key));
        self.called.push(invocation.function);
        self.passed.push(invocation.arguments.into());
        match invocation.key {
            "far" => Err(Stop::Pending),
            "bad" => Err(Stop::abort("bad", "")),
            _ if invocation.result_used => Ok(Json::from_slice(b"1")),
            _ => Ok(Json::new()),
        }
    }

    fn passes_only_json(&self) -> bool {
        self.is_earlier_release
    }

    fn revision(&self) -> u32 {
        self.lines.iter().filter(|line| line.starts_with("write")).count() as u32
    }

    fn now(&mut self) -> u64 {
        0
    }

    fn caller(&mut self) -> Caller<'_> {
        Caller::Token
    }

    fn random(&mut self) -> u64 {
        0
    }
}

fn id(app: &Application, name: &str) -> FunctionId {
    FunctionId(app.functions().iter().position(|function| function.name == name).unwrap() as u16)
}

fn code(outcome: Result<String, Stop>) -> String {
    match outcome {
        Err(Stop::Abort(abort)) => abort.code,
        other => panic!("expected an abort, got {other:?}"),
    }
}

#[test]
fn a_function_touches_only_the_fields_that_it_uses() {
    let mut notes = Notes::with("titles", ["a", "b"]);
    assert_eq!(notes.run("bump", "{}").unwrap(), "1");
    assert_eq!(notes.lines, ["read count", "write count"]);
}

#[test]
fn assigning_a_field_does_not_read_it() {
    let mut notes = Notes::with("titles", ["a", "b"]);
    notes.run("replace", r#"{"titles":[]}"#).unwrap();
    assert_eq!(notes.lines, ["write titles"]);
}

#[test]
fn a_change_in_place_is_written_even_if_it_leaves_the_default() {
    let mut notes = Notes::default();
    notes.run("clear", "{}").unwrap();
    assert_eq!(notes.lines, ["read titles", "write titles"]);
}

#[test]
fn a_large_field_is_decoded_once_and_copied_on_write() {
    let mut notes = Notes::with("titles", ["a", "b"]);
    assert_eq!(notes.run("title", r#"{"index":0}"#).unwrap(), r#""a""#);
    assert_eq!(notes.run("title", r#"{"index":1}"#).unwrap(), r#""b""#);
    assert_eq!(notes.lines, ["read titles", "remember titles", "read titles"]);

    notes.run("append", r#"{"title":"c\"\u00e9"}"#).unwrap();
    assert_eq!(notes.fields["titles"], rmp_serde::to_vec(&["a", "b", "c\"é"]).unwrap());
    assert_eq!(*notes.decoded.unwrap().downcast::<Vec<String>>().unwrap(), ["a", "b"]);
}

#[test]
fn a_field_that_is_elsewhere_or_unreadable_stops_the_function() {
    let mut notes = Notes { elsewhere: true, ..Notes::default() };
    assert_eq!(notes.run("bump", "{}"), Err(Stop::Pending));
    assert_eq!(code(Notes::with("count", "three").run("bump", "{}")), "unreadable_state");
}

#[test]
fn changes_are_written_before_a_call_and_only_used_results_are_asked_for() {
    let mut notes = Notes::default();
    notes.run("visit", "{}").unwrap();
    assert_eq!(notes.lines, ["write count", "tell dropped", "tell unit", "ask used"]);
}

#[test]
fn functions_pass_no_json_except_in_a_replay_of_an_earlier_release() {
    for (is_earlier_release, passed) in [(false, "\0\x04Emma"), (true, r#"{"title":"Emma"}"#)] {
        let mut notes = Notes { is_earlier_release, ..Notes::default() };
        notes.run("lend", r#"{"title":"Emma"}"#).unwrap();
        assert_eq!(notes.passed, [passed.as_bytes()]);
    }
    let mut notes = Notes::with("titles", ["a", "b"]);
    assert_eq!(notes.run("title", "\0\x01").unwrap(), "\0\x01b");
}

#[test]
fn a_result_that_is_not_used_is_empty() {
    let app = application!(Shelf);
    let function = id(&app, "bump");
    let invocation = Invocation { function, key: "me", arguments: b"{}", result_used: false };
    assert_eq!(app.invoke(invocation, &mut Notes::default()), Ok(Json::new()));
}

#[test]
fn all_goes_on_past_a_missing_answer_but_not_past_an_abort() {
    let mut notes = Notes::default();
    let outcome = notes.run("bump_all", r#"{"keys":["far","near","far","bad","never"]}"#);
    assert_eq!(outcome, Err(Stop::Pending));
    assert_eq!(notes.lines, ["ask far", "ask near", "ask far", "ask bad"]);

    let mut notes = Notes::default();
    assert_eq!(code(notes.run("bump_all", r#"{"keys":["near","bad","never"]}"#)), "bad");
    assert_eq!(notes.lines, ["ask near", "ask bad"]);
}

#[test]
fn references_follow_the_application_that_is_running() {
    for app in [application!(Shelf, Depot), application!(Depot, Shelf)] {
        let mut notes = Notes::default();
        notes.run_in(&app, "look", "{}").unwrap();
        assert_eq!(notes.called, [id(&app, "touch")]);
    }
    let alone = application!(Depot);
    assert_eq!(alone.functions()[0].entity, "stock-room");
    assert_eq!(code(Notes::default().run_in(&alone, "look", "{}")), "unlisted_entity");
}

#[test]
fn bad_arguments_are_named() {
    let app = application!(Shelf);
    let check =
        |name, json: &str| app.check_arguments(id(&app, name), json.as_bytes()).unwrap_err();
    assert_eq!(check("title", "{}"), "missing argument `index`; shelf.title takes {index}");
    assert_eq!(
        check("title", r#"{"index":1,"page":2}"#),
        "`page`: unknown field `page`, expected `index`; shelf.title takes {index}"
    );
    assert_eq!(
        check("replace", r#"{"titles":["a",2]}"#),
        "`titles[1]`: invalid type: integer `2`, expected a string; shelf.replace takes {titles}"
    );
    assert!(check("touch", r#"{"__json":null}"#).ends_with("shelf.touch takes {}"));
}

#[test]
fn the_version_follows_the_code_even_with_a_name_of_its_own() {
    let one = application!(Shelf);
    assert!(one.version().starts_with(env!("CARGO_PKG_VERSION")));
    assert_eq!(one.version(), application!(Shelf).version());
    assert_ne!(one.version(), application!(Shelf, Depot).version());
    let named = one.with_version("f00d");
    assert!(named.version().starts_with("f00d+"));
    assert_ne!(named.version(), application!(Shelf, Depot).with_version("f00d").version());
}

#[test]
#[should_panic = "two entity types are named `shelf`"]
fn a_name_is_used_once() {
    let _ = application!(Shelf, Shelf);
}

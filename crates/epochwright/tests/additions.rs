//! `+=` and `-=` on fields mean what they do in plain Rust, although the engine may do the adding.

use std::any::Any;
use std::hint::black_box;
use std::num::Wrapping;
use std::ops::AddAssign;
use std::panic::catch_unwind;
use std::sync::Arc;

use epochwright::testing::Kit;
use epochwright::{Result, abort, application, entity, functions, value};
use epochwright_engine::{
    Application, Caller, Entries, FieldId, FunctionId, IntegerField, Invocation, Json, Scope, Span,
    Stop, Stored,
};

/// Adding keeps the greater.
#[value]
#[derive(Default, Copy)]
pub struct Record(i64);

impl AddAssign<i64> for Record {
    fn add_assign(&mut self, other: i64) {
        self.0 = self.0.max(other);
    }
}

/// Adding one appends a digit.
struct Digit(i64);

impl AddAssign<Digit> for i64 {
    fn add_assign(&mut self, Digit(digit): Digit) {
        *self = *self * 10 + digit;
    }
}

#[entity]
pub struct Jar {
    coins: i64,
    small: u8,
    huge: u64,
    record: Record,
    wrapping: Wrapping<u8>,
    digits: i64,
    notes: String,
}

#[functions]
impl Jar {
    pub fn tip(&mut self, by: i64) {
        self.coins += &by;
        self.huge += 1;
        self.coins -= 2;
    }

    pub fn others(&mut self, by: i64) {
        self.record += by;
        self.wrapping += Wrapping(200);
        self.digits += Digit(by);
        self.notes += &by.to_string();
    }

    pub fn double(&mut self) {
        self.coins += self.coins;
    }

    /// The sum fits wherever the first step does.
    pub fn swing(&mut self, up: u8, down: u8) {
        self.small += up;
        self.small -= down;
    }

    pub fn grow(&mut self, by: u64) {
        self.huge += by;
    }

    pub fn tip_and_refuse(&mut self) -> Result<()> {
        self.coins += 1000;
        abort("refused", "")
    }

    pub fn tip_around_a_call(&mut self, refuses: bool) -> Result<i64> {
        self.coins += 1;
        self.entity::<Jar>(self.key()).tip(12)?;
        self.coins += self.entity::<Jar>(self.key()).state()?.0;
        if refuses {
            self.entity::<Jar>("other").tip_and_refuse()?;
        }
        Ok(self.coins)
    }

    pub fn state(&self) -> (i64, u8, u64) {
        (self.coins, self.small, self.huge)
    }

    pub fn other_state(&self) -> (i64, u8, i64, String) {
        (self.record.0, self.wrapping.0, self.digits, self.notes.clone())
    }
}

/// Calls the jar from any worker.
#[entity]
pub struct Guest {}

#[functions]
impl Guest {
    pub fn visit(&self, function: &str, a: i64, b: i64) -> Result<()> {
        let jar = self.entity::<Jar>("jar");
        match function {
            "tip" => jar.tip(a),
            "others" => jar.others(a),
            "double" => jar.double(),
            "swing" => jar.swing(a as u8, b as u8),
            "grow" => jar.grow(a as u64),
            _ => jar.tip_and_refuse(),
        }
    }
}

/// The same in plain Rust, with whatever this build does about an overflow.
fn plainly(
    (mut coins, mut small, mut huge): (i64, u8, u64),
    call: (&str, i64, i64),
) -> Option<(i64, u8, u64)> {
    let run = move || {
        match black_box(call) {
            ("tip", by, _) => (coins, huge) = (coins + by - 2, huge + 1),
            ("double", ..) => coins += coins,
            ("swing", up, down) => small = small + up as u8 - down as u8,
            ("grow", by, _) => huge += by as u64,
            _ => return None,
        }
        Some((coins, small, huge))
    };
    catch_unwind(run).ok().flatten()
}

fn kits() -> [Kit; 3] {
    [1, 3, 8].map(|workers| Kit::with_workers(application!(Jar, Guest), workers))
}

#[test]
fn concurrent_additions_overflow_exactly_where_a_serial_run_would() {
    let tips = [5, -70, 300, -40_000, 1 << 40, 2, -(1 << 41)].map(|by| ("tip", by, 0));
    let epochs: [&[_]; 6] = [
        &tips,
        &[tips[0], ("double", 0, 0), ("refuse", 0, 0), tips[3]],
        &[("swing", 30, 10), ("swing", 100, 100), ("swing", 0, 15)],
        &[("swing", 200, 10), ("swing", 100, 100), ("swing", 0, 250)],
        &[("tip", i64::MAX, 0), ("tip", i64::MIN, 0), ("tip", i64::MAX, 0)],
        &[("grow", i64::MAX, 0), ("grow", i64::MIN, 0), tips[0]],
    ];
    for kit in kits() {
        let mut state = (0, 0, 0);
        for calls in epochs {
            let calls = (0..12).zip(calls.iter().cycle()).map(|(guest, &(function, a, b))| {
                ((function, a, b), kit.queue::<Guest>(&guest.to_string()).visit(function, a, b))
            });
            let mut calls = Vec::from_iter(calls);
            calls.sort_by_key(|(_, queued)| queued.position());
            for (call, queued) in calls {
                let next = plainly(state, call);
                assert_eq!(queued.outcome().is_ok(), next.is_some(), "{call:?} on {state:?}");
                state = next.unwrap_or(state);
            }
            assert_eq!(kit.entity::<Jar>("jar").state(), Ok(state));
        }
    }
}

#[test]
fn an_operator_of_the_application_keeps_its_meaning() {
    for kit in kits() {
        for by in [7, 3] {
            kit.entity::<Guest>(&by.to_string()).visit("others", by, 0).unwrap();
        }
        assert_eq!(kit.entity::<Jar>("jar").other_state(), Ok((7, 144, 73, "73".into())));
    }
}

#[test]
fn additions_are_seen_by_calls_that_come_back_and_undone_by_one_that_fails() {
    for kit in kits() {
        assert_eq!(kit.entity::<Jar>("jar").tip_around_a_call(false), Ok(22));
        assert_eq!(kit.entity::<Jar>("jar").tip_around_a_call(true).unwrap_err().code, "refused");
        assert_eq!(kit.entity::<Jar>("jar").state(), Ok((22, 0, 1)));
        assert_eq!(kit.entity::<Jar>("other").state(), Ok((0, 0, 0)));
    }
}

/// Takes every addition, and counts the reads.
#[derive(Default)]
struct Adder(Vec<(IntegerField, i64)>, usize);

impl Scope for Adder {
    fn emit(&mut self, _: &str, _: &[u8]) {}

    fn read(&mut self, _: FieldId) -> Result<Option<Stored<'_>>, Stop> {
        self.1 += 1;
        Ok(None)
    }

    fn remember(&mut self, _: FieldId, _: Arc<dyn Any + Send + Sync>) {}

    fn write(&mut self, _: FieldId, _: &[u8]) {}

    fn add(&mut self, field: IntegerField, amount: i64) -> bool {
        self.0.push((field, amount));
        true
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

    fn call(&mut self, _: Invocation<'_>) -> Result<Json, Stop> {
        unreachable!()
    }

    fn revision(&self) -> u32 {
        0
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

#[test]
fn only_the_sums_of_unread_integers_are_left_to_the_engine() {
    let run = |function| {
        let (mut scope, function) = (Adder::default(), FunctionId(function));
        let arguments = if function.0 < 2 { &br#"{"by":9}"#[..] } else { b"{}" };
        let invocation = Invocation { function, key: "jar", arguments, result_used: false };
        application!(Jar).invoke(invocation, &mut scope).unwrap();
        (scope.0, scope.1)
    };
    let coins = IntegerField::new(FieldId::named("coins"), 64, true);
    let huge = IntegerField::new(FieldId::named("huge"), 64, false);
    assert_eq!(run(0), (vec![(coins, 9), (huge, 1), (coins, -2)], 0));
    assert_eq!(run(1), (vec![], 4));
    assert_eq!(run(2), (vec![], 1));
}

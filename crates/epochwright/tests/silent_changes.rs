//! Values that Rust or JSON would change without a word.

// As in a new project. They must spare the casts that are checked.
#![deny(clippy::cast_possible_truncation, clippy::cast_possible_wrap, clippy::cast_sign_loss)]

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use epochwright::testing::{Kit, Value, json};
use epochwright::{Opaque, Result, abort, application, entity, functions, truncate, value};
use epochwright_engine::{Application, FunctionId};

type Cents = u32;
const SLOTS: u64 = 2;
static IS_CLOSED: AtomicBool = AtomicBool::new(false);

fn add_dot(out: &mut dyn std::fmt::Write) {
    out.write_char('.').unwrap();
}

#[expect(clippy::cast_sign_loss)]
fn unsigned(amount: i64) -> u64 {
    amount as u64
}

#[value]
#[derive(Copy)]
pub enum Tier {
    Plain,
    Gold,
}

#[value]
pub struct Whole {
    note: Option<Option<u8>>,
}

#[value]
pub struct Patch {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    note: Option<Option<u8>>,
}

#[value]
#[serde(untagged)]
pub enum Booking {
    Charge { cents: u32 },
    Refund { cents: u32 },
}

impl Booking {
    fn new(is_refund: bool) -> Self {
        if is_refund { Self::Refund { cents: 5 } } else { Self::Charge { cents: 5 } }
    }
}

#[value]
pub struct Receipt {
    booking: Booking,
    #[serde(skip)]
    margin: u32,
}

/// A client sees only whether it is set.
#[value]
#[serde(into = "bool", from = "bool")]
pub struct Pin(u32);

impl From<Pin> for bool {
    fn from(pin: Pin) -> Self {
        pin.0 > 0
    }
}

impl From<bool> for Pin {
    fn from(is_set: bool) -> Self {
        Self(is_set.into())
    }
}

#[value]
pub struct Statement {
    lines: Vec<(Pin, Option<Box<Receipt>>)>,
    #[serde(skip_serializing)]
    draft: Option<Booking>,
    #[serde(skip_deserializing)]
    count: u32,
    #[serde(default, skip_serializing_if = "is_small")]
    fee: u32,
}

fn is_small(fee: &u32) -> bool {
    *fee < 5
}

#[value]
pub struct Mixed {
    wide: u128,
    any: Value,
}

#[derive(serde::Serialize, serde::Deserialize)]
pub struct Undeclared {
    any: Value,
    float: Option<f64>,
    more: Option<std::collections::HashMap<String, Vec<serde_json::Number>>>,
}

#[derive(serde::Serialize)]
struct Written<'a> {
    by: &'a str,
    note: Option<Option<u8>>,
}

#[entity]
pub struct Till {
    total: u64,
    seed: u64,
    balance: i64,
}

#[functions]
impl Till {
    pub fn add(&mut self, way: u8, amount: i64) -> Value {
        self.total += 1;
        match way {
            0 => self.total += amount as u64,
            1 => self.total = u64::from((amount + 1 - 1) as Cents),
            2 => self.total = [amount].iter().map(|it| *it as u64).sum(),
            3 => self.total = amount as _,
            4 => return json!({"paid": [amount as u16], "none": null}),
            5 => assert!(amount as u64 >= 5),
            6 => self.finish_order(amount as u64),
            _ => return format!("{:>3}", amount as usize).into(),
        }
        Value::Null
    }

    pub fn add_if(&mut self, way: u8, amount: i64, is_refunded: bool) {
        let (lines, is_due) = ([amount].into_iter(), !is_refunded);
        self.total = match way {
            0 => lines.filter(|_| !is_refunded).sum::<i64>() as u64,
            1 => lines.filter(|it| it & 1 == 1).sum::<i64>() as u64,
            2 => lines.take_while(|_| is_due | is_refunded).map(|it| it as u64).sum(),
            3 => (is_due as i64 * amount) as u64,
            _ => (is_due & (amount as u64 > 3)).into(),
        };
    }

    pub fn add_near_bits(&mut self, way: u8, amount: i64) {
        macro_rules! paid {
            ($cents:expr) => {
                $cents
            };
        }
        let (quota, half) = (1 << 2, 8 >> 1);
        let bonus = self.random().rem_euclid(2) as i64;
        let mut reused: i64 = truncate(self.random());
        self.seed = truncate(reused);
        reused = amount;
        self.total = match way {
            0 => (amount * (1 << 20)) as u64,
            1 => (amount << 20) as u64,
            2 => (quota + amount) as u64,
            3 => (half + amount) as u64,
            4 => (amount + bonus) as u64,
            5 => (amount + (self.random() & 1) as i64) as u64,
            6 => [self.random()].iter().map(|_| amount).sum::<i64>() as u64,
            7 => reused as u64,
            8 => matches!(amount as u64, 5..).into(),
            9 => matches!(way, 9 if amount as u64 > 0).into(),
            10 => paid!([amount].iter().fold(0, |sum, it| sum + *it as u64)),
            11 => {
                [self.random()]
                    .into_iter()
                    .for_each(|amount| self.seed = truncate::<u8>(amount).into());
                amount as u64
            }
            12 => {
                let drawn = self.random();
                match Some(amount).filter(|_| drawn > 0) {
                    Some(drawn) => drawn as u64,
                    None => drawn,
                }
            }
            _ => amount as u64,
        };
        let amount = self.random();
        self.seed = truncate::<u8>(amount).into();
    }

    pub fn add_on_a_path(&mut self, way: u8, amount: i64) {
        macro_rules! line {
            ($name:expr => $cents:expr) => {
                $cents
            };
        }
        let (mut seats, mut changed) = (BTreeSet::new(), false);
        let (mut due, mut drawn) = (amount, (self.random() >> 1) as i64);
        match way {
            0 => self.total = line!("credit" => amount as u64),
            1 => changed |= seats.insert(amount as u64),
            2 => self.total = 1 | [amount].map(|it| it as u64)[0],
            3 => self.total = self.seed.wrapping_add(u64::max(amount as u64, 1)),
            4 if amount == 0 => due = (self.random() & 63) as i64,
            4 => self.total = due as u64,
            5 => {
                if amount == 0 {
                    due = drawn;
                } else {
                    self.total = due as u64;
                }
            }
            6 => self.total = (if amount == 0 { drawn } else { amount }) as u64,
            7 => self.total = Some(amount).unwrap_or_else(|| drawn & 63) as u64,
            8 => self.total = [drawn].iter().fold(amount, |sum, _| (sum as u64 / 2) as i64) as u64,
            9 => self.total = Some(amount).map(|drawn| drawn).unwrap() as u64,
            10 => {
                (0..amount).for_each(|_| due ^= 1);
                self.total = due as u64;
            }
            11 => {
                for _ in 0..1 {
                    drawn = amount;
                    if amount != 0 {
                        break;
                    }
                    drawn = truncate(self.random());
                }
                self.total = drawn as u64;
            }
            12 => {
                std::mem::swap(&mut drawn, &mut due);
                self.total = drawn as u64;
            }
            13 => {
                (drawn, due) = (due, drawn);
                self.total = drawn as u64;
            }
            14 => {
                let mut both = [drawn, drawn];
                both[1] = amount;
                self.total = both[1] as u64;
            }
            15 => {
                self.balance = drawn;
                self.settle(amount);
                self.total = self.balance as u64;
            }
            16 => self.total = seats.iter().fold(amount, |all, it| all ^ *it as i64) as u64,
            17 => self.total = *BTreeMap::from([(0, amount)]).entry(0).or_insert(drawn) as u64,
            18 => self.total = (if amount < 0 { -5 } else { amount >> 1 }) as u64,
            19 => {
                let round = [amount].map(|it| {
                    if it < 100 {
                        return it;
                    }
                    it & !7
                });
                self.total = round[0] as u64;
            }
            20 => {
                due = 'pick: {
                    if amount != 0 {
                        break 'pick amount;
                    }
                    drawn
                };
                self.total = due as u64;
            }
            21 => {
                let _note = format!("{due} KiB", due = (due >> 10) as i32);
                self.total = due as u64;
            }
            22 => self.total = (((drawn & 63) + 100) / amount) as u64,
            23 if amount < 0 => self.total = -(drawn & 63 | 1) as u64,
            24 => self.total = (amount as u64 + 3) & !3,
            25 => {
                self.total =
                    u8::try_from(0u32).map(|_| amount).map_err(|_| 3 & drawn).unwrap() as u64
            }
            26 => {
                self.total = if let Some(due) = seats.first().map(|_| amount) {
                    due as u64
                } else {
                    amount as u64
                }
            }
            27 => self.total = amount as _,
            _ => {
                if amount == 0 {
                    due = drawn;
                }
                self.total = due as u64;
            }
        }
        self.emit("changes", (changed, due));
    }

    fn settle(&mut self, balance: i64) {
        self.balance = balance;
    }

    pub fn cast_like_bits(&self, way: u8, amount: i64) -> u64 {
        trait Paid: Into<i64> {
            fn paid(self) -> u64 {
                self.into() as u64
            }
        }
        impl Paid for i64 {}
        struct Due(i64);
        impl Due {
            fn cents(&self) -> u64 {
                self.0 as u64
            }
        }
        type Same<T> = T;
        let (random_discount, hash) = (|it: i64| it, amount);
        match way {
            0 => random_discount(amount) as u64,
            1 => hash as u64,
            2 => (amount >> 1) as u64,
            3 => amount as u64 & 0xff,
            4 => 1u64.wrapping_add(amount as u64),
            5 => *(&BTreeSet::from([amount]) & &BTreeSet::from([amount])).first().unwrap() as u64,
            6 => amount.paid(),
            7 => Due(amount).cents(),
            8 => amount as Same<u64>,
            9 => amount as <u64 as std::ops::Add>::Output,
            _ => (if amount < 0 { '€' } else { 'e' } as u8).into(),
        }
    }

    pub fn coerce(&self, names: Vec<String>) -> usize {
        type Rule = fn(&str) -> usize;
        let mut all: Vec<&dyn std::fmt::Display> = names.iter().map(|it| it as _).collect();
        all.push(&names[0] as _);
        let back = Box::new(names.iter().rev());
        let back: Box<dyn Iterator<Item = &String>> = back as _;
        ((|it| it.len()) as Rule)(&all[1].to_string()) + back.count()
    }

    pub fn write_twice(&self) -> String {
        let mut text = String::new();
        let out = &mut text;
        add_dot(out as _);
        add_dot(out as _);
        text
    }

    pub fn refund(&self) -> u64 {
        const REFUND: i64 = -5;
        REFUND as u64
    }

    pub fn last_roll(&self) -> u32 {
        let mut rolls = Vec::new();
        rolls.extend([self.random() | 1 << 40]);
        truncate(rolls[0])
    }

    pub fn look_up_price(&self, cents: i64) -> u64 {
        let prices_by_hash = [cents];
        prices_by_hash[0] as u64
    }

    pub fn pay_or_draw(&mut self, cents: Option<u64>) -> u32 {
        cents.unwrap_or(self.random()) as u32
    }

    /// Its macros' arguments are rewritten, and must still compile.
    pub fn describe(&self, amounts: Vec<i64>) -> Value {
        let (first, wide) = (amounts[0], vec![0u8; amounts.len() as u8 as usize]);
        json!({
            "sum": amounts.iter().fold(0, |sum: u64, it| sum + *it as u64),
            "all": amounts.iter().map(|it| (it, self.total)).collect::<BTreeMap<_, _>>().len() as u8,
            "size": size_of::<Result<u8, u8>>() as u8,
            "each": amounts.iter().map(|it| json!({"cents": *it as u8})).collect::<Vec<_>>(),
            "text": if first > 0 { format!("{first} {0:1$}", first as u8, wide.len()) } else { String::new() },
        })
    }

    fn finish_order(&mut self, total: u64) {
        self.total = total;
    }

    pub fn set(&mut self, amount: i64) {
        self.total = unsigned(amount);
    }

    pub fn close(&self) -> Result<()> {
        IS_CLOSED.store(true, Relaxed);
        abort("not_allowed", "")
    }

    pub fn is_closed(&self) -> bool {
        IS_CLOSED.load(Relaxed)
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    #[allow(clippy::unnecessary_cast)]
    pub fn drop_bits(&self, number: u64, tier: Tier) -> Vec<u8> {
        let _ = (self.random() as usize % 6, [0; SLOTS as usize], 0xff_ffff_ffff as u64);
        let mut bytes = vec![truncate(number >> 8), (number & 0xff) as u8, truncate(-1i8)];
        bytes.extend([tier as u8, (number > 0) as u8, number as f64 as u8]);
        bytes
    }

    pub fn tell(&self, way: u8) {
        let note = Some(None);
        match way {
            0 => self.emit("notes", note),
            1 => self.emit("notes", Whole { note }),
            2 => self.emit("notes", [Written { by: self.key(), note }]),
            3 => self.emit("notes", Patch { note }),
            4 => self.emit("notes", json!(Whole { note })),
            5 => self.emit("notes", Written { by: self.key(), note: None }),
            6 => self.emit("notes", Some(())),
            _ => self.emit("notes", [Some(Value::Null)]),
        }
    }

    pub fn announce(&self, is_refund: bool) {
        self.emit("bookings", Booking::new(is_refund));
    }

    pub fn book(&self, is_refund: bool) -> Booking {
        Booking::new(is_refund)
    }

    pub fn receipt(&self, is_refund: bool) -> Receipt {
        Receipt { booking: Booking::new(is_refund), margin: 1 }
    }

    pub fn statement(&self, is_refund: bool) -> Statement {
        let lines = vec![(Pin(1234), Some(self.receipt(is_refund).into()))];
        Statement { lines, draft: Some(Booking::new(true)), count: (!is_refund).into(), fee: 3 }
    }

    pub fn send_statement(&self, is_refund: bool) {
        self.emit("statements", self.statement(is_refund));
    }

    pub fn book_opaquely(&self) -> Opaque<Booking> {
        Booking::new(true).into()
    }

    pub fn take(&self, _mixed: Option<Mixed>, _undeclared: Option<Undeclared>) {}

    pub fn echo(&self, any: Vec<Value>, _wide: Option<u128>) -> Vec<Value> {
        any
    }
}

#[test]
fn a_cast_that_changes_an_integer_aborts() {
    let kit = Kit::new(application!(Till));
    let till = kit.entity::<Till>("a");
    for way in 0..8 {
        let abort = till.add(way, -5).unwrap_err();
        assert!(abort.message.contains("-5 does not fit in `u"), "{way}: {abort:?}");
    }
    assert_eq!(till.add(1, 1 << 32).unwrap_err().code, "panic");
    assert_eq!(till.total(), Ok(0));
    (0..8).for_each(|way| _ = till.add(way, 5).unwrap());
    assert_eq!(till.total(), Ok(5 + 1));
}

#[test]
fn a_condition_does_not_turn_off_the_check_of_a_cast() {
    let kit = Kit::new(application!(Till));
    for way in 0..5 {
        let add = |amount| kit.entity::<Till>("a").add_if(way, amount, false).is_ok();
        assert_eq!([5, -5].map(add), [true, false], "{way}");
    }
}

#[test]
fn bits_nearby_do_not_turn_off_the_check_of_a_cast() {
    let kit = Kit::new(application!(Till));
    let add = |way, amount| kit.entity::<Till>("a").add_near_bits(way, amount).is_ok();
    assert_eq!(Vec::from_iter((0..14).filter(|way| !add(*way, 5) || add(*way, -5))), [0u8; 0]);
}

#[test]
fn bits_on_another_path_do_not_turn_off_the_check_of_a_cast() {
    let kit = Kit::new(application!(Till));
    let add = |way, amount| kit.entity::<Till>("a").add_on_a_path(way, amount).is_ok();
    assert_eq!(Vec::from_iter((0..29).filter(|way| !add(*way, 5) || add(*way, -5))), [0u8; 0]);
}

#[test]
fn no_name_or_operator_or_inner_item_turns_off_the_check_of_a_cast() {
    let kit = Kit::new(application!(Till));
    let cast = |way, amount| kit.entity::<Till>("a").cast_like_bits(way, amount).is_ok();
    assert_eq!(Vec::from_iter((0..11).filter(|way| !cast(*way, 5) || cast(*way, -5))), [0u8; 0]);
}

#[test]
fn a_cast_of_a_borrow_or_a_closure_compiles() {
    let kit = Kit::new(application!(Till));
    assert_eq!(kit.entity::<Till>("a").coerce(vec!["amy".into()]), Ok(4));
    assert_eq!(kit.entity::<Till>("a").write_twice(), Ok("..".into()));
}

#[test]
fn a_negative_constant_aborts_too() {
    Kit::new(application!(Till)).entity::<Till>("a").refund().expect_err("it committed");
}

#[test]
fn a_random_number_may_be_cut_off_after_it_was_in_a_collection() {
    Kit::new(application!(Till)).entity::<Till>("a").last_roll().expect("it aborted");
}

#[test]
fn a_large_amount_that_may_have_been_random_aborts_too() {
    let kit = Kit::new(application!(Till));
    kit.entity::<Till>("a").pay_or_draw(Some(1 << 32)).expect_err("it committed");
}

#[test]
fn a_negative_amount_aborts_whatever_its_table_is_called() {
    Kit::new(application!(Till)).entity::<Till>("a").look_up_price(-5).expect_err("it committed");
}

#[test]
fn macros_keep_their_meaning() {
    let described = Kit::new(application!(Till)).entity::<Till>("a").describe(vec![7]);
    let each = [json!({"cents": 7})];
    assert_eq!(described, Ok(json!({"sum": 7, "all": 1, "size": 2, "each": each, "text": "7 7"})));
}

#[test]
fn truncate_drops_bits() {
    let kit = Kit::new(application!(Till));
    let bytes = kit.entity::<Till>("a").drop_bits(0x03_0201, Tier::Gold);
    assert_eq!(bytes, Ok(vec![2, 1, 255, 1, 1, 255]));
}

#[test]
fn an_event_has_no_null_that_stands_for_two_values() {
    let kit = Kit::new(application!(Till));
    let till = kit.entity::<Till>("a");
    for way in [0, 1, 2, 6, 7] {
        assert!(till.tell(way).unwrap_err().message.contains("`Some(None)`"), "{way}");
    }
    (3..6).for_each(|way| till.tell(way).unwrap());
    assert_eq!(kit.events("notes").len(), 3);
}

#[test]
fn an_integer_that_a_json_value_would_round_is_rejected() {
    let application = application!(Till);
    let echo = application.functions().iter().position(|it| it.name == "echo").unwrap();
    let check = |any: &str| {
        let arguments = format!(r#"{{"any":[{any}],"_wide":18446744073709551617}}"#);
        application.check_arguments(FunctionId(truncate(echo)), arguments.as_bytes())
    };
    for rounded in ["18446744073709551617", r#"{"a\"":[-9223372036854775809]}"#] {
        assert!(check(rounded).unwrap_err().contains("would be rounded"));
    }
    for kept in [
        "18446744073709551615",
        r#""\" 18446744073709551617""#,
        "100000000000000000000",
        "0.12345678901234567890",
    ] {
        assert_eq!(check(kept), Ok(()));
    }
}

#[test]
fn a_variant_that_would_be_read_as_another_is_refused() {
    let kit = Kit::new(application!(Till));
    let till = kit.entity::<Till>("a");
    assert_eq!((till.book(false), till.announce(false)), (Ok(Booking::new(false)), Ok(())));
    assert_eq!(till.receipt(false).unwrap().margin, 0);
    assert_eq!(till.book(true).unwrap_err().code, "unreadable_result");
    assert!(till.announce(true).unwrap_err().message.contains("another value"));
}

#[test]
fn only_the_long_integers_that_would_be_rounded_are_rejected() {
    const LONG: &str = "18446744073709551617";
    assert!(takes(&format!(r#"{{"_mixed":{{"wide":{LONG},"any":1}}}}"#)));
    assert!(!takes(&format!(r#"{{"_mixed":{{"wide":1,"any":{LONG}}}}}"#)));
}

fn takes(arguments: &str) -> bool {
    let application = application!(Till);
    let take = application.functions().iter().position(|it| it.name == "take").unwrap();
    application.check_arguments(FunctionId(truncate(take)), arguments.as_bytes()).is_ok()
}

#[test]
fn a_long_integer_is_rejected_in_a_type_that_declares_nothing_too() {
    assert!(!takes(r#"{"_undeclared":{"any":18446744073709551617}}"#), "it was rounded");
    assert!(!takes(r#"{"_undeclared":{"any":1,"more":{"a":[18446744073709551617]}}}"#));
    assert!(takes(r#"{"_undeclared":{"any":1,"float":18446744073709551617}}"#));
}

#[test]
fn such_a_variant_is_refused_beside_a_hidden_member_too() {
    let kit = Kit::new(application!(Till));
    let till = kit.entity::<Till>("a");
    till.receipt(true).expect_err("it became a charge");
    till.statement(true).expect_err("it became a charge");
    till.send_statement(true).expect_err("it became a charge");
    assert_eq!(till.statement(false).unwrap().draft, None);
    till.send_statement(false).unwrap();
}

/// A known issue: see journal/bugs/K14-rust.md.
#[test]
#[should_panic = "it became a charge"]
fn such_a_variant_is_refused_in_a_type_that_declares_nothing_too() {
    let kit = Kit::new(application!(Till));
    kit.entity::<Till>("a").book_opaquely().expect_err("it became a charge");
}

/// A known issue: see journal/bugs/K15.md.
#[test]
#[should_panic = "it committed"]
fn a_cast_in_a_helper_aborts_too() {
    Kit::new(application!(Till)).entity::<Till>("a").set(-5).expect_err("it committed");
}

/// A known issue: see journal/bugs/K11-rust.md.
#[test]
#[should_panic = "the change stayed"]
fn an_abort_undoes_a_change_to_a_static() {
    let kit = Kit::new(application!(Till));
    kit.entity::<Till>("a").close().unwrap_err();
    assert_eq!(kit.entity::<Till>("a").is_closed(), Ok(false), "the change stayed");
}

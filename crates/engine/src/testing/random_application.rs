//! An application whose functions are drawn from a seed.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::random_maps::MapStatement;
use crate::{
    Application, Call, Caller, FieldId, Function, FunctionId, IntegerField, Invocation, Json,
    Leftovers, Scope, Stop, Stored,
};

/// A small deterministic generator.
#[derive(Clone, Debug)]
pub struct SeededRng(pub u64);

impl SeededRng {
    pub fn roll(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        xxh3_64(&self.0.to_le_bytes())
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        self.roll() % bound
    }
}

/// One statement. Each works on a running value, which starts as the argument and ends as the result.
#[derive(Clone, Copy, Debug)]
enum Statement {
    /// Adds to a field without looking at it, as a credit does.
    Add(FieldId),
    /// Adds to an integer field or takes from it, blindly where it can. An overflow aborts, or wraps.
    Count {
        field: FieldId,
        is_checked: bool,
    },
    /// Sets an integer field, often close to the end of its range.
    Reset(FieldId),
    /// Makes the value depend on a field.
    Read(FieldId),
    /// Makes a field depend on the value, and on itself: no two of these commute.
    Mix(FieldId),
    /// Writes a field that is sometimes large.
    Fill(FieldId),
    /// Deletes the entity, for one value in so many.
    Delete(u64),
    /// Aborts, or sometimes panics, for one value in this many.
    Refuse(u64),
    /// Aborts for one state of a field in this many, and leaves the value as it is.
    Require(FieldId, u64),
    /// Returns, but for one value in this many.
    OnlyIf(u64),
    Draw,
    AskForCaller,
    /// Calls on the caller's own key, or on one that the value chooses.
    Call {
        function: FunctionId,
        own_key: bool,
        result_used: bool,
        swallows_errors: bool,
    },
    /// Makes several independent calls, going on past those that are pending.
    FanOut(FunctionId),
    Map(MapStatement),
    /// Emits the value, unless that is a multiple of 3, to one of two topics.
    Emit,
    /// Writes a value that is sometimes large, and that a purge erases.
    Litter,
    /// Sets a timer that calls the caller's own key, or one that the value chooses.
    Schedule {
        function: FunctionId,
        own_key: bool,
        is_named: bool,
    },
    Cancel,
}

const TYPES: u64 = 2;
const FUNCTIONS: u64 = 8;
/// The fields from this one on are integers, of one type each.
const FIRST_INTEGER: u32 = 3;
const FIELDS: u32 = 5;
/// No function reads it, so it may be erased at any time.
const DROPPED: FieldId = FieldId(99);
/// The argument's lowest digit is the depth that remains.
const DEPTHS: u64 = 10;

/// Its calls depend on data, come back to their callers, abort, panic and swallow errors. The seed
/// also decides how many keys there are, and so how much the calls contend.
#[derive(Clone)]
pub struct RandomApplication {
    functions: Vec<Function>,
    bodies: Vec<Vec<Statement>>,
    keys: u64,
    /// Most writes are of large values, and often of the one that is there already.
    is_bulky: bool,
    /// Most calls between entities go to one of each type, which only an audit calls directly.
    has_hot_entities: bool,
    /// The width of its integer fields, which decides how often they overflow.
    bits: u32,
    /// Its timers are up to five times this many microseconds ahead. Zero if it sets none.
    delay_unit: u64,
    transaction_bytes: usize,
    /// A function that gets half of the random calls.
    favourite: Option<u64>,
    /// The digit that ends the prefix by which each type is placed, if one does.
    separators: Vec<Option<u8>>,
    callers: &'static [Caller<'static>],
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OwnedCall {
    pub entity: String,
    pub key: String,
    pub function: String,
    pub arguments: String,
}

impl OwnedCall {
    pub fn borrow(&self) -> Call<'_> {
        let Self { entity, key, function, arguments } = self;
        Call { entity, key, function, arguments: arguments.as_bytes() }
    }
}

impl RandomApplication {
    pub fn new(seed: u64) -> Self {
        Self::of_statements(seed, statement)
    }

    /// An application with hot entities, which mostly adds to integers or reads them.
    pub fn with_counters(seed: u64) -> Self {
        Self { has_hot_entities: true, ..Self::of_statements(seed, counting_statement) }
    }

    /// One whose hot entities are only added to for epochs on end, and then suddenly read or written.
    pub fn with_sums(seed: u64) -> Self {
        let rng = &mut SeededRng(!seed);
        let bits = [12, 14, 16, 64, 64][rng.below(5) as usize];
        let mut application = Self { bits, favourite: Some(5), ..Self::with_counters(seed) };
        let call = |function, result_used| Statement::Call {
            function: FunctionId(function),
            own_key: false,
            result_used,
            swallows_errors: false,
        };
        let count = |rng: &mut SeededRng| Statement::Count {
            field: integer_field(rng),
            is_checked: rng.below(4) > 0,
        };
        let rarely = Statement::OnlyIf([3, 20, 100][rng.below(3) as usize]);
        let other = match rng.below(7) {
            0 | 3 => Statement::Fill(FieldId(0)),
            1 => Statement::Delete(1),
            2 => Statement::Read(integer_field(rng)),
            _ => Statement::Reset(integer_field(rng)),
        };
        // Functions 2 and 4 visit the hot entity of the first type, and 3 may refuse at the other.
        application.bodies.splice(
            TYPES as usize..,
            [
                (0..=rng.below(3)).map(|_| count(rng)).collect(),
                vec![Statement::Read(FieldId(1)), Statement::Refuse(2 + rng.below(30))],
                vec![other],
                vec![call(2, false), call(3, false), Statement::Refuse(10)],
                vec![Statement::Mix(FieldId(2)), rarely, call(4, rng.below(2) == 0)],
                vec![counting_statement(rng), call(2, false)],
            ],
        );
        application
    }

    /// One like a shop. A purchase reads fields of a hot entity that rarely change, writes others blindly,
    /// and goes through entities that check their state, call on and emit.
    pub fn with_purchases(seed: u64) -> Self {
        let rng = &mut SeededRng(!seed);
        let bits = [12, 16, 64, 64][rng.below(4) as usize];
        let mut application = Self { bits, favourite: Some(5), ..Self::with_counters(seed) };
        let call = |function, result_used| Statement::Call {
            function: FunctionId(function),
            own_key: false,
            result_used,
            swallows_errors: false,
        };
        let map = |rng: &mut SeededRng| Statement::Map(MapStatement::draw(rng));
        let terms = (0..=rng.below(2)).map(|_| match rng.below(10) {
            0 => map(rng),
            1 => Statement::Read(integer_field(rng)),
            _ => Statement::Read(FieldId(rng.below(2) as u32)),
        });
        let terms = terms.collect();
        let hold = (0..=rng.below(5)).map(|_| match rng.below(10) {
            0 | 1 => Statement::Require(FieldId(rng.below(3) as u32), 2 + rng.below(20)),
            2 | 3 => Statement::Map(MapStatement::claim()),
            4 => Statement::Fill(FieldId(rng.below(3) as u32)),
            5 => call(4, false),
            6 => map(rng),
            7 => counting_statement(rng),
            _ => Statement::Emit,
        });
        let hold = hold.collect();
        let record = (0..=rng.below(4)).map(|_| match rng.below(8) {
            0..3 => Statement::Count { field: integer_field(rng), is_checked: rng.below(4) > 0 },
            3..6 => Statement::Map(MapStatement::blind(rng)),
            6 => Statement::Require(FieldId(rng.below(2) as u32), 10),
            _ => Statement::Emit,
        });
        let record = record.collect();
        let change = (0..=rng.below(2)).map(|_| match rng.below(6) {
            0 => Statement::Fill(FieldId(0)),
            1 => Statement::Mix(FieldId(rng.below(2) as u32)),
            2 => Statement::Delete(2),
            3 => Statement::Reset(integer_field(rng)),
            _ => map(rng),
        });
        let change = change.collect();
        let mut buy = vec![call(2, true), call(3, false), call(4, false), Statement::Refuse(15)];
        buy.swap(rng.below(4) as usize, rng.below(4) as usize);
        buy.retain(|_| rng.below(6) > 0);
        let rarely = Statement::OnlyIf([3, 10, 30][rng.below(3) as usize]);
        let bodies = [terms, hold, record, buy, change, vec![rarely, call(6, rng.below(2) == 0)]];
        application.bodies.splice(TYPES as usize.., bodies);
        application.auditing_maps()
    }

    /// One whose calls mostly use the answer of a hot entity that each of them changes. The answer chooses their
    /// other entities, and some of those refuse.
    pub fn with_allocators(seed: u64) -> Self {
        let rng = &mut SeededRng(!seed);
        let application =
            if seed.is_multiple_of(2) { Self::with_maps } else { Self::with_counters };
        let mut application =
            Self { favourite: Some(5), has_hot_entities: true, ..application(seed) };
        let call = |function, result_used| Statement::Call {
            function: FunctionId(function),
            own_key: false,
            result_used,
            swallows_errors: false,
        };
        let mut allocate = vec![Statement::Mix(FieldId(2))];
        allocate.extend((0..rng.below(3)).map(|_| match rng.below(8) {
            0..3 => Statement::Map(MapStatement::draw(rng)),
            3 => Statement::Fill(FieldId(0)),
            4 => Statement::Emit,
            5 => call(3, false),
            _ => statement(rng),
        }));
        let pay = vec![Statement::Refuse(5 + rng.below(100)), counting_statement(rng)];
        let mut buy =
            vec![call(3, false), call(2, true), call(3, false), call(2, true), statement(rng)];
        let mut places = 0..;
        buy.retain(|_| places.next() == Some(1) || rng.below(2) == 0);
        (application.bodies[2], application.bodies[3], application.bodies[5]) =
            (allocate, pay, buy);
        application
    }

    /// One whose entities are often deleted. Every other seed gives one that also has counters.
    pub fn with_deletions(seed: u64) -> Self {
        let has_hot_entities = seed.is_multiple_of(2);
        let statement: fn(&mut SeededRng) -> Statement = if has_hot_entities {
            |rng| deletion(rng).unwrap_or_else(|| counting_statement(rng))
        } else {
            |rng| deletion(rng).unwrap_or_else(|| statement(rng))
        };
        Self { has_hot_entities, ..Self::of_statements(seed, statement) }
    }

    /// One in which half the statements use sorted maps.
    pub fn with_maps(seed: u64) -> Self {
        Self::of_statements(seed, |rng| match rng.below(20) {
            0..10 => Statement::Map(MapStatement::draw(rng)),
            10 => deletion(rng).unwrap_or_else(|| statement(rng)),
            _ => statement(rng),
        })
        .auditing_maps()
    }

    fn auditing_maps(mut self) -> Self {
        for audit in &mut self.bodies[..TYPES as usize] {
            audit.extend(MapStatement::audit().map(Statement::Map));
        }
        // With more keys the maps would stay so small that they are always copied whole.
        Self { keys: self.keys.min(12), ..self }
    }

    /// One that often sets, replaces and cancels timers, and sometimes deletes an entity that has some.
    pub fn with_timers(seed: u64, delay_unit: u64) -> Self {
        Self { delay_unit, ..Self::of_statements(seed, timer_statement) }
    }

    /// One with timers, sorted maps, counters and deletions, so that they meet in one entity.
    pub fn with_everything(seed: u64, delay_unit: u64) -> Self {
        let application = Self::of_statements(seed, |rng| match rng.below(8) {
            0..4 => timer_statement(rng),
            4..7 => Statement::Map(MapStatement::draw(rng)),
            _ => counting_statement(rng),
        });
        Self { delay_unit, ..application.auditing_maps() }
    }

    pub fn has_timers(&self) -> bool {
        self.delay_unit > 0
    }

    fn of_statements(seed: u64, statement: fn(&mut SeededRng) -> Statement) -> Self {
        let rng = &mut SeededRng(seed);
        let functions = (0..FUNCTIONS).map(|n| Function {
            entity: format!("type{}", n % TYPES),
            name: format!("function{n}"),
            internal: false,
        });
        let bodies = (0..FUNCTIONS).map(|n| match n {
            // The first of each type reads all of its fields, so that tests can see any state.
            0..TYPES => (0..FIELDS).map(|field| Statement::Read(FieldId(field))).collect(),
            _ => (0..=rng.below(4)).map(|_| statement(rng)).collect(),
        });
        let bodies = bodies.collect();
        Self {
            functions: functions.collect(),
            bodies,
            keys: [2, 6, 30, 300][rng.below(4) as usize],
            is_bulky: rng.below(4) == 0,
            has_hot_entities: false,
            bits: [10, 14, 17, 64][rng.below(4) as usize],
            delay_unit: 0,
            transaction_bytes: crate::limits::TRANSACTION_BYTES,
            favourite: None,
            separators: Vec::new(),
            callers: &[],
        }
    }

    /// Places most of its types by a prefix of their keys.
    #[must_use]
    pub fn placed_by_prefix(self, seed: u64) -> Self {
        let rng = &mut SeededRng(seed);
        let choices = [None, Some(b'0'), Some(b'1'), Some(b'1')];
        Self { separators: (0..TYPES).map(|_| choices[rng.below(4) as usize]).collect(), ..self }
    }

    pub fn with_hot_entities(seed: u64) -> Self {
        Self { has_hot_entities: true, ..Self::new(seed) }
    }

    /// One in which `function2` writes a large value, `function0` reads it, and `function4` calls
    /// that on a key that is another in every epoch.
    pub fn with_random_reads(keys: u64) -> Self {
        let mut application = Self { keys, is_bulky: true, ..Self::new(0) };
        let (function, own_key, result_used, swallows_errors) = (FunctionId(0), false, true, false);
        application.bodies[2] = vec![Statement::Add(FieldId(0))];
        application.bodies[4] = vec![
            Statement::Draw,
            Statement::Call { function, own_key, result_used, swallows_errors },
        ];
        application
    }

    /// Has about half of its functions emit events too, at any point.
    pub fn emitting(mut self, seed: u64) -> Self {
        let rng = &mut SeededRng(seed);
        for body in &mut self.bodies[TYPES as usize..] {
            for _ in 0..rng.below(4).saturating_sub(1) {
                body.insert(rng.below(body.len() as u64 + 1) as usize, Statement::Emit);
            }
        }
        self
    }

    /// Has about half of its functions ask who began the transaction, and most of its calls come from the public.
    pub fn with_callers(mut self, seed: u64) -> Self {
        let rng = &mut SeededRng(!seed);
        for body in &mut self.bodies[TYPES as usize..] {
            if rng.below(2) == 0 {
                body.insert(rng.below(body.len() as u64 + 1) as usize, Statement::AskForCaller);
            }
        }
        Self {
            callers: &[Caller::Token, Caller::Anonymous, Caller::User("1"), Caller::User("é{2")],
            ..self
        }
    }

    /// Has its functions leave data behind, as a version does whose field is later dropped.
    pub fn littering(mut self) -> Self {
        self.bodies[TYPES as usize..].iter_mut().for_each(|body| body.push(Statement::Litter));
        self
    }

    /// Where [`littering`](Self::littering) leaves its data.
    pub fn leftovers(&self) -> Leftovers {
        Leftovers::dropped(self.functions[..TYPES as usize].iter().map(|it| &*it.entity), DROPPED)
    }

    /// Gives it a limit on a transaction's size that its calls often pass. It must set no timers.
    pub fn with_tiny_limit(self, seed: u64) -> Self {
        let rng = &mut SeededRng(seed);
        let most = [500, 1500, 6000][rng.below(3) as usize];
        Self { transaction_bytes: 200 + rng.below(most) as usize, ..self }
    }

    pub fn emits(&self) -> bool {
        self.bodies.iter().flatten().any(|statement| matches!(statement, Statement::Emit))
    }

    pub fn random_call(&self, rng: &mut SeededRng) -> OwnedCall {
        let argument = rng.below(1000) * DEPTHS + rng.below(4);
        let function = self.favourite.filter(|_| rng.below(2) == 0);
        let call = self.call(
            function.unwrap_or_else(|| rng.below(FUNCTIONS)),
            rng.below(self.keys),
            argument,
        );
        let mut caller = String::new();
        if !self.callers.is_empty() {
            self.callers[rng.below(self.callers.len() as u64) as usize].write(&mut caller);
        }
        let (is_public, mut arguments) = (!caller.is_empty(), caller + &call.arguments);
        if is_public {
            crate::AllowHash::of(&[]).write(&mut arguments);
        }
        OwnedCall { arguments, ..call }
    }

    /// Calls that write nothing, and whose results between them depend on the whole state.
    pub fn audit(&self) -> impl Iterator<Item = OwnedCall> {
        let keys = self.keys + u64::from(self.has_hot_entities);
        (0..TYPES).flat_map(move |n| (0..keys).map(move |key| self.call(n, key, 0)))
    }

    /// The least value of an integer field. Those with even numbers are signed.
    fn min(&self, field: FieldId) -> i128 {
        if field.0.is_multiple_of(2) { -1 << (self.bits - 1) } else { 0 }
    }

    pub fn call(&self, function: u64, key: u64, argument: u64) -> OwnedCall {
        let Function { entity, name, .. } = self.functions[function as usize].clone();
        OwnedCall { entity, key: key.to_string(), function: name, arguments: arguments(argument) }
    }
}

fn timer_statement(rng: &mut SeededRng) -> Statement {
    match rng.below(16) {
        0..5 => Statement::Schedule {
            function: FunctionId((TYPES + rng.below(FUNCTIONS - TYPES)) as u16),
            own_key: rng.below(2) == 0,
            is_named: rng.below(3) > 0,
        },
        5 => Statement::Cancel,
        6 => Statement::Delete(1 + rng.below(4)),
        _ => statement(rng),
    }
}

fn statement(rng: &mut SeededRng) -> Statement {
    let field = FieldId(rng.below(3) as u32);
    let function = FunctionId(rng.below(FUNCTIONS) as u16);
    match rng.below(16) {
        0..3 => Statement::Add(field),
        3..5 => Statement::Read(field),
        5 => Statement::Mix(field),
        6 => Statement::Fill(field),
        7..9 => Statement::Refuse(2 + rng.below(10)),
        9 => Statement::Draw,
        10 => Statement::FanOut(function),
        _ => Statement::Call {
            function,
            own_key: rng.below(5) == 0,
            result_used: rng.below(2) == 0,
            swallows_errors: rng.below(10) == 0,
        },
    }
}

fn integer_field(rng: &mut SeededRng) -> FieldId {
    FieldId(FIRST_INTEGER + rng.below((FIELDS - FIRST_INTEGER).into()) as u32)
}

fn counting_statement(rng: &mut SeededRng) -> Statement {
    let field = integer_field(rng);
    let function = FunctionId((TYPES + rng.below(FUNCTIONS - TYPES)) as u16);
    match rng.below(20) {
        0..8 => Statement::Count { field, is_checked: rng.below(4) > 0 },
        8 => Statement::Read(field),
        9 => Statement::Reset(field),
        10..15 => Statement::Call {
            function,
            own_key: false,
            result_used: rng.below(5) == 0,
            swallows_errors: false,
        },
        15 => Statement::Refuse(2 + rng.below(30)),
        _ => statement(rng),
    }
}

fn deletion(rng: &mut SeededRng) -> Option<Statement> {
    (rng.below(6) == 0).then(|| Statement::Delete(1 + rng.below(4)))
}

fn write_integer(scope: &mut dyn Scope, field: FieldId, value: i128) {
    let mut bytes = Vec::new();
    match u64::try_from(value) {
        Ok(value) => rmp::encode::write_uint(&mut bytes, value),
        Err(_) => rmp::encode::write_sint(&mut bytes, value as i64),
    }
    .expect("a vector takes any write");
    scope.write(field, &bytes);
}

/// The long one makes its entity's timers too many to be copied whole.
fn timer_name(value: u64) -> &'static str {
    const LONG: &str = match str::from_utf8(&[b'n'; 250]) {
        Ok(name) => name,
        Err(_) => unreachable!(),
    };
    ["a", "b", LONG, &LONG[1..]][value as usize / 6 % 4]
}

fn arguments(argument: u64) -> String {
    format!(r#"{{"n":{argument}}}"#)
}

fn read(scope: &mut dyn Scope, field: FieldId) -> Result<u64, Stop> {
    Ok(match scope.read(field)? {
        None => 0,
        Some(Stored::Small(bytes) | Stored::Large { bytes, .. }) => {
            bytes.try_into().map_or_else(|_| xxh3_64(bytes), u64::from_le_bytes)
        }
    })
}

impl Application for RandomApplication {
    fn version(&self) -> &str {
        "random"
    }

    fn functions(&self) -> &[Function] {
        &self.functions
    }

    fn check_arguments(&self, _: FunctionId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn place_by_prefix(&self, entity: &str) -> Option<u8> {
        let mut types = self.functions.iter().zip(&self.separators);
        *types.find(|(function, _)| function.entity == entity)?.1
    }

    fn transaction_bytes(&self) -> usize {
        self.transaction_bytes
    }

    fn invoke(&self, invocation: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        let digits = invocation.arguments.iter().filter(|byte| byte.is_ascii_digit());
        let argument = digits.fold(0, |n, digit| n * 10 + u64::from(digit - b'0'));
        let (mut value, depth) = (argument / DEPTHS, argument % DEPTHS);
        let mix = |value: u64, with: &[u8]| xxh3_64_with_seed(with, value) % 1000;
        let call = |scope: &mut dyn Scope, function, key: &str, value: u64, result_used| {
            let arguments = arguments(value * DEPTHS + depth - 1);
            scope.call(Invocation { function, key, arguments: arguments.as_bytes(), result_used })
        };
        for statement in &self.bodies[usize::from(invocation.function.0)] {
            match *statement {
                Statement::Add(field) if self.is_bulky => {
                    scope.write(field, &[value as u8 % 2; 256]);
                }
                Statement::Add(field) => {
                    let sum = read(scope, field)?.wrapping_add(value);
                    scope.write(field, &sum.to_le_bytes());
                }
                Statement::Count { field, is_checked } => {
                    let amount = value as i64 - 300;
                    if !scope.add(IntegerField::new(field, self.bits, field.0 % 2 == 0), amount) {
                        let sum = i128::from(amount)
                            + match scope.read(field)? {
                                Some(Stored::Small(mut bytes)) => {
                                    rmp::decode::read_int(&mut bytes).expect("an integer")
                                }
                                _ => 0,
                            };
                        let wrapped =
                            self.min(field) + (sum - self.min(field)).rem_euclid(1 << self.bits);
                        if is_checked && wrapped != sum {
                            return Err(Stop::abort("overflow", sum.to_string()));
                        }
                        write_integer(scope, field, wrapped);
                    }
                }
                Statement::Reset(field) => {
                    let part = i128::from(value % 3) * ((1 << (self.bits - 1)) - 1);
                    write_integer(scope, field, self.min(field) + part);
                }
                Statement::Read(field) => value = mix(value, &read(scope, field)?.to_le_bytes()),
                Statement::Mix(field) => {
                    value = mix(value, &read(scope, field)?.to_le_bytes());
                    scope.write(field, &value.to_le_bytes());
                }
                Statement::Fill(field) => {
                    scope.write(field, &vec![value as u8; value as usize / 2])
                }
                Statement::Delete(one_in) if value % one_in == 0 => scope.delete(),
                Statement::OnlyIf(one_in) if value % one_in != 2 => break,
                Statement::Require(field, one_in) => {
                    if read(scope, field)? % one_in == 1 {
                        return Err(Stop::abort("closed", value.to_string()));
                    }
                }
                Statement::Delete(_) | Statement::OnlyIf(_) => {}
                Statement::Refuse(_) if value % 97 == 1 => {
                    std::panic::resume_unwind(Box::new(format!("at {value}")));
                }
                Statement::Refuse(one_in) if value % one_in == 0 => {
                    return Err(Stop::abort("refused", value.to_string()));
                }
                Statement::Emit if value % 3 > 0 => {
                    scope.emit(["even", "odd"][value as usize % 2], value.to_string().as_bytes());
                }
                Statement::Emit => {}
                Statement::Litter => scope.write(DROPPED, &vec![1; 1 + value as usize / 2]),
                Statement::AskForCaller => {
                    let caller = scope.caller();
                    value = mix(value, caller.subject().unwrap_or(caller.kind()).as_bytes());
                }
                Statement::Draw => value = mix(scope.random(), &scope.now().to_le_bytes()),
                Statement::Call { function, own_key, result_used, swallows_errors }
                    if depth > 0 =>
                {
                    let to_hot_entity = self.has_hot_entities && value % 5 != 0;
                    let chosen =
                        if to_hot_entity { self.keys } else { value % self.keys }.to_string();
                    let key = if own_key { invocation.key } else { &chosen };
                    match call(scope, function, key, value, result_used) {
                        Ok(result) => value = mix(value, &result),
                        Err(stop) if !swallows_errors => return Err(stop),
                        Err(_) => {}
                    }
                }
                Statement::FanOut(function) if depth > 0 => {
                    let keys = (value..value + 3).map(|key| (key % self.keys).to_string());
                    let results: Vec<_> =
                        keys.map(|key| call(scope, function, &key, value, true)).collect();
                    for result in results {
                        value = mix(value, &result?);
                    }
                }
                Statement::Schedule { function, own_key, is_named } if depth > 0 => {
                    let (chosen, name) = ((value % self.keys).to_string(), timer_name(value));
                    let key = if own_key { invocation.key } else { &chosen };
                    let arguments = arguments(value * DEPTHS + depth - 1);
                    let arguments = arguments.as_bytes();
                    let time = scope.now() + value % 6 * self.delay_unit;
                    let call = Invocation { function, key, arguments, result_used: false };
                    scope.schedule(is_named.then_some(name), time, call)?;
                }
                Statement::Schedule { .. } => {}
                Statement::Cancel => crate::cancel_timer(scope, timer_name(value))?,
                Statement::Map(statement) => value = statement.run(value, scope)?,
                Statement::Refuse(_) | Statement::Call { .. } | Statement::FanOut(_) => {}
            }
        }
        Ok(Json::from_slice(value.to_string().as_bytes()))
    }
}

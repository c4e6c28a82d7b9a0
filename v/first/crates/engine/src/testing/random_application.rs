//! An application whose functions are drawn from a seed.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{
    Application, Call, FieldId, Function, FunctionId, Invocation, Json, Scope, Stop, Stored,
};

/// A small deterministic generator.
#[derive(Clone, Debug)]
pub struct Dice(pub u64);

impl Dice {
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
    /// Makes the value depend on a field.
    Read(FieldId),
    /// Makes a field depend on the value, and on itself: no two of these commute.
    Mix(FieldId),
    /// Writes a field that is sometimes large.
    Fill(FieldId),
    /// Aborts, or now and then panics, for one value in so many.
    Refuse(u64),
    Draw,
    /// Calls on the caller's own key, or on one that the value chooses.
    Call {
        function: FunctionId,
        own_key: bool,
        result_used: bool,
        swallows_errors: bool,
    },
    /// Makes several independent calls, going on past those that are pending.
    FanOut(FunctionId),
}

const TYPES: u64 = 2;
const FUNCTIONS: u64 = 8;
/// The argument's lowest digit is the depth that remains.
const DEPTHS: u64 = 10;

/// Its calls depend on data, come back to their callers, abort, panic and swallow errors. The seed
/// also decides how many keys there are, and so how much the calls contend.
pub struct RandomApplication {
    functions: Vec<Function>,
    bodies: Vec<Vec<Statement>>,
    keys: u64,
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
        let dice = &mut Dice(seed);
        let functions = (0..FUNCTIONS).map(|n| Function {
            entity: format!("type{}", n % TYPES),
            name: format!("function{n}"),
            internal: false,
        });
        let bodies = (0..FUNCTIONS).map(|n| match n {
            // The first of each type reads all of its fields, so that tests can see any state.
            0..TYPES => (0..3).map(|field| Statement::Read(FieldId(field))).collect(),
            _ => (0..=dice.below(4)).map(|_| statement(dice)).collect(),
        });
        let bodies = bodies.collect();
        Self {
            functions: functions.collect(),
            bodies,
            keys: [2, 6, 30, 300][dice.below(4) as usize],
        }
    }

    pub fn random_call(&self, dice: &mut Dice) -> OwnedCall {
        let argument = dice.below(1000) * DEPTHS + dice.below(4);
        self.call(dice.below(FUNCTIONS), dice.below(self.keys), argument)
    }

    /// Calls that write nothing, and whose results between them depend on the whole state.
    pub fn audit(&self) -> impl Iterator<Item = OwnedCall> {
        (0..TYPES).flat_map(move |n| (0..self.keys).map(move |key| self.call(n, key, 0)))
    }

    fn call(&self, function: u64, key: u64, argument: u64) -> OwnedCall {
        let Function { entity, name, .. } = self.functions[function as usize].clone();
        OwnedCall { entity, key: key.to_string(), function: name, arguments: arguments(argument) }
    }
}

fn statement(dice: &mut Dice) -> Statement {
    let field = FieldId(dice.below(3) as u32);
    let function = FunctionId(dice.below(FUNCTIONS) as u16);
    match dice.below(16) {
        0..3 => Statement::Add(field),
        3..5 => Statement::Read(field),
        5 => Statement::Mix(field),
        6 => Statement::Fill(field),
        7..9 => Statement::Refuse(2 + dice.below(10)),
        9 => Statement::Draw,
        10 => Statement::FanOut(function),
        _ => Statement::Call {
            function,
            own_key: dice.below(5) == 0,
            result_used: dice.below(2) == 0,
            swallows_errors: dice.below(10) == 0,
        },
    }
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
                Statement::Add(field) => {
                    let sum = read(scope, field)?.wrapping_add(value);
                    scope.write(field, &sum.to_le_bytes());
                }
                Statement::Read(field) => value = mix(value, &read(scope, field)?.to_le_bytes()),
                Statement::Mix(field) => {
                    value = mix(value, &read(scope, field)?.to_le_bytes());
                    scope.write(field, &value.to_le_bytes());
                }
                Statement::Fill(field) => {
                    scope.write(field, &vec![value as u8; value as usize / 2])
                }
                Statement::Refuse(_) if value % 97 == 1 => {
                    std::panic::resume_unwind(Box::new(format!("at {value}")));
                }
                Statement::Refuse(one_in) if value % one_in == 0 => {
                    return Err(Stop::abort("refused", value.to_string()));
                }
                Statement::Draw => value = mix(scope.random(), &scope.now().to_le_bytes()),
                Statement::Call { function, own_key, result_used, swallows_errors }
                    if depth > 0 =>
                {
                    let chosen = (value % self.keys).to_string();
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
                Statement::Refuse(_) | Statement::Call { .. } | Statement::FanOut(_) => {}
            }
        }
        Ok(Json::from_slice(value.to_string().as_bytes()))
    }
}

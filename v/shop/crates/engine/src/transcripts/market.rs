//! An application in which every entity is a number. Arguments are words, not JSON.

use crate::{
    Application, FieldId, Function, FunctionId, IntegerField, Invocation, Json, Scope, Stop, Stored,
};

const NUMBER: FieldId = FieldId::named("number");
/// The first three are debits under other names, which a relay may use.
const NAMES: [&str; 16] = [
    "charge", "take", "spend", "get", "credit", "debit", "pay", "buy", "enter", "add", "follow",
    "relay", "tip", "treat", "peek", "quote",
];

pub(super) struct Market([Function; NAMES.len()]);

impl Market {
    pub(super) fn new() -> Self {
        Self(NAMES.map(|name| Function {
            entity: "entity".into(),
            name: name.into(),
            internal: false,
        }))
    }

    pub(super) fn name(function: FunctionId) -> &'static str {
        NAMES[usize::from(function.0)]
    }
}

fn call(scope: &mut dyn Scope, key: &str, name: &str, argument: &str) -> Result<u8, Stop> {
    let function = FunctionId(NAMES.iter().position(|other| *other == name).unwrap() as u16);
    let (arguments, result_used) = (argument.as_bytes(), matches!(name, "get" | "peek"));
    let result = scope.call(Invocation { function, key, arguments, result_used })?;
    Ok(str::from_utf8(&result).unwrap().parse().unwrap_or(0))
}

impl Application for Market {
    fn version(&self) -> &str {
        "1"
    }

    fn functions(&self) -> &[Function] {
        &self.0
    }

    fn check_arguments(&self, _: FunctionId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    /// Every function but a tip returns its entity's number.
    fn invoke(&self, invocation: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        let words =
            Vec::from_iter(str::from_utf8(invocation.arguments).unwrap().split_whitespace());
        let amount = |word: &str| word.parse::<u8>().unwrap();
        let name = Self::name(invocation.function);
        if name == "tip" && scope.add(IntegerField::new(NUMBER, 7, false), amount(words[0]).into())
        {
            return Ok(Json::new());
        }
        let mut number = match scope.read(NUMBER)? {
            Some(Stored::Small(&[number])) => number,
            _ => 0,
        };
        let take = |word| number.checked_sub(amount(word)).ok_or_else(|| Stop::abort("broke", ""));
        match (name, &words[..]) {
            ("peek", []) => return Ok(number.to_string().as_bytes().into()),
            ("quote", [other]) => number = call(scope, other, "peek", "")?,
            ("tip", [word]) if number + amount(word) > 127 => {
                return Err(Stop::abort("overflow", ""));
            }
            ("tip", [word]) => number += amount(word),
            ("treat", [fan, jar, word]) => {
                call(scope, fan, "debit", "1")?;
                call(scope, jar, "tip", word)?;
            }
            ("get", []) => {}
            ("credit", [word]) => number += amount(word),
            ("debit" | "charge" | "take" | "spend", [word]) => number = take(word)?,
            ("pay", [to, word]) => {
                number = take(word)?;
                call(scope, to, "credit", word)?;
            }
            ("relay", [from, to, debit @ ..]) => {
                _ = (
                    call(scope, from, debit.first().unwrap_or(&"debit"), "1")?,
                    call(scope, to, "credit", "1")?,
                )
            }
            ("buy", _) if number > 0 => return Err(Stop::abort("sold", "")),
            ("buy" | "enter", [fan, promoter]) => {
                number += 1;
                call(scope, fan, "debit", "1")?;
                call(scope, promoter, "credit", &number.to_string())?;
            }
            ("add", [other]) => number += call(scope, other, "get", "")?,
            // Reads the entity whose place in the list the first one holds.
            ("follow", [pointer, list @ ..]) => {
                let at = call(scope, pointer, "get", "")?;
                number = call(scope, list[usize::from(at)], "get", "")?;
            }
            other => panic!("{other:?}"),
        }
        scope.write(NUMBER, &[number]);
        Ok(number.to_string().as_bytes().into())
    }
}

//! An application in which every entity is a number. Arguments are words, not JSON.

use crate::{Application, FieldId, Function, FunctionId, Invocation, Json, Scope, Stop, Stored};

const NUMBER: FieldId = FieldId::named("number");
/// The first three are debits under other names, which a relay may use.
const NAMES: [&str; 12] = [
    "charge", "take", "spend", "get", "credit", "debit", "pay", "buy", "enter", "add", "follow",
    "relay",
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
    let (arguments, result_used) = (argument.as_bytes(), name == "get");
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

    /// Every function returns its entity's number.
    fn invoke(&self, invocation: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        let mut number = match scope.read(NUMBER)? {
            Some(Stored::Small(&[number])) => number,
            _ => 0,
        };
        let words =
            Vec::from_iter(str::from_utf8(invocation.arguments).unwrap().split_whitespace());
        let amount = |word: &str| word.parse::<u8>().unwrap();
        let take = |word| number.checked_sub(amount(word)).ok_or_else(|| Stop::abort("broke", ""));
        match (Self::name(invocation.function), &words[..]) {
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

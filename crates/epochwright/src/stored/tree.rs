//! What a stored value was read as, in a form that can be held against its stored bytes.

use epochwright_engine::Shape;
use rmpv::Value;
use serde::Serialize;

use epochwright_api::tokens::{Compound, Token, walk};

pub(super) enum Tree {
    /// As it would be stored.
    Scalar(Value),
    /// An integer of 128 bits, which is stored as these bytes, and its value if it fits.
    Wide([u8; 16], Option<i128>),
    /// Its items may have changed their order, as in a set.
    List(Vec<Tree>),
    /// Its members keep their places, and it may have gained some at its end.
    Tuple(Vec<Tree>),
    Map(Vec<(Tree, Tree)>),
    /// A member that `skip_serializing_if` leaves out has no value.
    Struct(Vec<(&'static str, Option<Tree>)>),
    Variant(&'static str, Option<Box<Tree>>),
}

impl Tree {
    pub(super) fn of(value: &impl Serialize) -> Result<Self, String> {
        let mut open = vec![(Self::List(Vec::new()), None)];
        walk(value, |token| {
            let (parent, _) = open.last_mut().expect("the outermost list stays");
            let tree = match token {
                Token::None | Token::Unit => Self::Scalar(Value::Nil),
                Token::Bool(flag) => Self::Scalar(flag.into()),
                Token::Signed(number, 128) => Self::Wide(number.to_be_bytes(), Some(number)),
                Token::Unsigned(it, 128) => Self::Wide(it.to_be_bytes(), it.try_into().ok()),
                Token::Signed(number, _) => Self::Scalar((number as i64).into()),
                Token::Unsigned(number, _) => Self::Scalar((number as u64).into()),
                Token::Float(bits, _) => Self::Scalar(f64::from_bits(bits).into()),
                Token::Text(text) => Self::Scalar(text.into()),
                Token::Bytes(bytes) => Self::Scalar(bytes.into()),
                Token::Wrapper(_) => return,
                Token::Member(name) | Token::Skipped(name) => {
                    if let Self::Struct(members) = parent {
                        members.push((name, None));
                    }
                    return;
                }
                Token::Begin(compound) => {
                    return open.push((Self::empty(compound), None));
                }
                Token::End => open.pop().expect("it has begun").0,
            };
            let (parent, key) = open.last_mut().expect("the outermost list stays");
            parent.push(tree, key);
        })?;
        match open.pop() {
            Some((Self::List(mut whole), _)) if whole.len() == 1 => Ok(whole.remove(0)),
            _ => Err("it does not serialize as one value".into()),
        }
    }

    fn empty(compound: Compound) -> Self {
        match compound {
            Compound::List => Self::List(Vec::new()),
            Compound::Tuple => Self::Tuple(Vec::new()),
            Compound::Map => Self::Map(Vec::new()),
            Compound::Struct(_) => Self::Struct(Vec::new()),
            Compound::Variant(name) => Self::Variant(name, None),
        }
    }

    /// A map's key waits in `key` for its value.
    fn push(&mut self, part: Self, key: &mut Option<Self>) {
        match self {
            Self::List(items) | Self::Tuple(items) => items.push(part),
            Self::Map(entries) => match key.take() {
                Some(key) => entries.push((key, part)),
                None => *key = Some(part),
            },
            Self::Struct(members) => {
                members.last_mut().expect("its name came first").1 = Some(part)
            }
            Self::Variant(_, content) => *content = Some(part.into()),
            Self::Scalar(_) | Self::Wide(..) => unreachable!("only a compound is open"),
        }
    }
}

impl From<Value> for Tree {
    fn from(value: Value) -> Self {
        match value {
            Value::Array(mut items) => {
                let end = items.pop_if(|last| last.is_ext() && *last == Shape::end_of_record());
                let items = items.into_iter().map(Self::from).collect();
                if end.is_some() { Self::Tuple(items) } else { Self::List(items) }
            }
            Value::Map(entries) => {
                Self::Map(entries.into_iter().map(|(key, it)| (key.into(), it.into())).collect())
            }
            scalar => Self::Scalar(scalar),
        }
    }
}

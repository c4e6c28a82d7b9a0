//! The run's application, with members that are indexed, and a function that holds each index against a scan.

use std::sync::Arc;

use epochwright_engine::indexes::{self, IndexType, IndexedField, Page, Query, ValueKind};
use epochwright_engine::{
    Application, Claim, FieldId, Function, FunctionId, Invocation, Json, Named, Scope, Stop,
    Stored, TypeSchema, actions,
};
use serde_json::{Value, json};

pub(super) const MEMBERS: usize = 40;
/// Each index with its fields. The first is unique.
pub(super) const INDEXES: [(&str, &[&str]); 3] =
    [("by_card", &["card"]), ("by_city", &["city", "card"]), ("all", &[])];
const FIELDS: [&str; 3] = ["card", "city", "visits"];
const FUNCTIONS: [&str; 6] = ["set", "get", "leave", "hand_over", "audit", "renew"];
/// In MessagePack, where a number below 128 is one byte too.
const NULL: u8 = 0xc0;

pub(super) struct Club {
    inner: Arc<dyn Application>,
    functions: Vec<Function>,
    schema: [TypeSchema; 1],
    indexes: [IndexType; 3],
}

fn named<T>(name: &str, parts: T) -> Named<T> {
    Named { name: name.into(), stored: name.into(), claim: Claim::Implicit, parts }
}

pub(super) fn key(member: usize) -> String {
    format!("{member:02}")
}

impl Club {
    pub(super) fn around(inner: Arc<dyn Application>) -> Arc<dyn Application> {
        let own = FUNCTIONS.map(|name| Function {
            entity: "member".into(),
            name: name.into(),
            internal: false,
        });
        let field = |name: &&str| IndexedField {
            name: name.to_string(),
            kind: ValueKind::Integer,
            default: vec![NULL],
        };
        let indexes = INDEXES.map(|(name, fields)| IndexType {
            entity: "member".into(),
            name: name.into(),
            is_unique: name == INDEXES[0].0,
            fields: fields.iter().map(field).collect(),
        });
        let schema = [named("member", FIELDS.map(|name| named(name, Vec::new())).into())];
        actions::install(Arc::new(Self {
            functions: [inner.functions(), &own].concat(),
            inner,
            schema,
            indexes,
        }))
    }

    fn call(
        &self,
        scope: &mut dyn Scope,
        key: &str,
        name: &str,
        arguments: &Value,
    ) -> Result<Value, Stop> {
        let own = FUNCTIONS.iter().position(|it| *it == name).expect("it is listed");
        let (function, arguments) =
            (FunctionId((self.inner.functions().len() + own) as u16), arguments.to_string());
        let result = scope.call(Invocation {
            function,
            key,
            arguments: arguments.as_bytes(),
            result_used: name == "get",
        })?;
        Ok(serde_json::from_slice(&result).unwrap_or_default())
    }

    /// Returns what the index has, and what it should have.
    fn audit(&self, scope: &mut dyn Scope, index: usize, mut query: Query) -> Result<Value, Stop> {
        let (mut found, function) = (Vec::new(), indexes::query_function(self, index));
        let members =
            Vec::from_iter((0..MEMBERS).map(|it| self.call(scope, &key(it), "get", &json!({}))));
        while found.len() <= MEMBERS {
            let arguments = &serde_json::to_vec(&query).expect("it is JSON");
            let page =
                scope.call(Invocation { function, key: "any", arguments, result_used: true })?;
            let Page { entries, next } = serde_json::from_slice(&page).expect("a page");
            found.extend(entries.into_iter().map(|it| (it.values, it.key)));
            query.after = next;
            if query.after.is_none() {
                break;
            }
        }
        let mut expected = Vec::new();
        for (number, member) in members.into_iter().enumerate() {
            let member = member?;
            let values =
                Vec::from_iter(INDEXES[index].1.iter().map(|field| member[field].as_u64()));
            let matches =
                query.prefix.iter().zip(&values).all(|(wanted, it)| wanted.as_u64() == *it);
            if member != json!({}) && matches && (index > 0 || values[0].is_some()) {
                expected.push((values, key(number)));
            }
        }
        expected.sort_by(|a, b| if query.descending { b.cmp(a) } else { a.cmp(b) });
        Ok(json!([found, expected]))
    }

    fn run(&self, name: &str, arguments: &Value, scope: &mut dyn Scope) -> Result<Value, Stop> {
        if ["leave", "renew"].contains(&name) {
            scope.delete();
        }
        let card = if name == "hand_over" { fields(scope)?["card"].take() } else { Value::Null };
        for field in FIELDS {
            if let Some(value) = arguments.get(field) {
                scope.write(FieldId::named(field), &[value.as_u64().map_or(NULL, |it| it as u8)]);
            }
        }
        match name {
            "get" => fields(scope),
            "hand_over" => self.call(
                scope,
                arguments["to"].as_str().expect("a key"),
                "set",
                &json!({"card": card}),
            ),
            "audit" => {
                let query = serde_json::from_value(arguments["query"].clone()).expect("a query");
                self.audit(scope, arguments["index"].as_u64().expect("a number") as usize, query)
            }
            _ => Ok(Value::Null),
        }
    }
}

/// Those that have been written.
fn fields(scope: &mut dyn Scope) -> Result<Value, Stop> {
    let mut fields = json!({});
    for field in FIELDS {
        if let Some(Stored::Small(&[byte])) = scope.read(FieldId::named(field))? {
            fields[field] = (byte != NULL).then_some(byte).into();
        }
    }
    Ok(fields)
}

impl Application for Club {
    fn version(&self) -> &str {
        self.inner.version()
    }

    fn functions(&self) -> &[Function] {
        &self.functions
    }

    fn schema(&self) -> &[TypeSchema] {
        &self.schema
    }

    fn indexes(&self) -> &[IndexType] {
        &self.indexes
    }

    fn check_arguments(&self, _: FunctionId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn invoke(&self, invocation: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        let Some(own) =
            usize::from(invocation.function.0).checked_sub(self.inner.functions().len())
        else {
            return self.inner.invoke(invocation, scope);
        };
        let arguments = serde_json::from_slice(invocation.arguments).expect("they are JSON");
        Ok(Json::from_slice(self.run(FUNCTIONS[own], &arguments, scope)?.to_string().as_bytes()))
    }
}

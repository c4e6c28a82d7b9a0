//! Larkspur over plain JSON, with room for planted bugs. It is a second reading of the
//! specification, so the tests also hold the checker's model against it.

use std::collections::HashMap;

use serde_json::{Value, json};

use super::Bug;

type Outcome = Result<Value, &'static str>;

#[derive(Default)]
pub(crate) struct Larkspur {
    /// By entity, key and field.
    fields: HashMap<[String; 3], Value>,
    written: HashMap<[String; 3], Value>,
    /// Strikes once, at its first chance.
    pub bug: Option<Bug>,
}

impl Larkspur {
    pub(crate) fn transact(
        &mut self,
        entity: &str,
        key: &str,
        function: &str,
        args: &Value,
    ) -> Outcome {
        let outcome = self.call(entity, key, function, args);
        let written = std::mem::take(&mut self.written);
        if outcome.is_ok() || (!written.is_empty() && self.strikes(Bug::KeepsAbortedWrites)) {
            self.fields.extend(written);
        }
        outcome
    }

    pub(crate) fn strikes(&mut self, bug: Bug) -> bool {
        self.bug.take_if(|planted| *planted == bug).is_some()
    }

    fn call(&mut self, entity: &str, key: &str, function: &str, args: &Value) -> Outcome {
        for name in ["amount", "price", "capacity"] {
            let valid = |number: i64| (1..=1_000_000_000_000).contains(&number);
            check(args[name].as_i64().is_none_or(valid), "bad_amount")?;
        }
        let this = [entity, key];
        let amount = args["amount"].as_i64().unwrap_or(0);
        let fan = args["fan"].as_str().unwrap_or("");
        Ok(match (entity, function) {
            ("wallet", "deposit") => json!({"balance": self.add(this, "balance", amount)?}),
            ("wallet", "transfer") | ("promoter", "payout") => {
                self.add(this, "balance", -amount)?;
                self.add(["wallet", text(&args["to"])], "balance", amount)?;
                json!({"balance": self.number(this, "balance")})
            }
            ("wallet", "set_profile") => {
                let mut profile = text(&args["profile"]).to_owned();
                check(profile.len() <= 256 * 1024, "too_long")?;
                if self.strikes(Bug::CorruptsProfile) {
                    profile.replace_range(..1, "\n");
                }
                self.set(this, "profile", profile.into())
            }
            ("wallet", "profile") => json!({"profile": text(&self.get(this, "profile"))}),
            ("wallet", "get") => json!({
                "balance": self.number(this, "balance"),
                "profile_bytes": text(&self.get(this, "profile")).len(),
            }),
            ("promoter", "get") => {
                json!({"balance": self.number(this, "balance"), "sales": self.number(this, "sales")})
            }
            ("ticket", "get") => self.get(this, "all"),
            ("seat", "list") | ("floor" | "section", "open") => {
                check(self.get(this, "terms").is_null(), "exists")?;
                self.set(this, "terms", args.clone())
            }
            ("seat", "purchase") => {
                check(!self.get(this, "terms").is_null(), "unknown_seat")?;
                check(self.get(this, "owner").is_null() || self.strikes(Bug::SellsTwice), "sold")?;
                self.set(this, "owner", fan.into());
                self.sell(this, fan)?
            }
            ("seat", "refund") => self.refund(this, fan)?,
            ("seat", "get") => {
                json!({"owner": self.get(this, "owner"), "ticket": self.get(this, "ticket")})
            }
            ("floor", "purchase") => {
                let capacity =
                    self.get(this, "terms")["capacity"].as_i64().ok_or("unknown_floor")?;
                check(self.number(this, "sold") < capacity, "sold_out")?;
                self.sell(this, fan)?
            }
            ("floor", "get") => json!({"sold": self.number(this, "sold")}),
            ("section", "best_available") => {
                let seats = self.get(this, "terms")["seats"].clone();
                while let Some(seat) = seats[self.number(this, "next") as usize].as_str() {
                    self.add(this, "next", 1)?;
                    if self.get(["seat", seat], "owner").is_null() {
                        return self.call("seat", seat, "purchase", args);
                    }
                }
                Value::Null
            }
            ("section", "get") => json!({"next": self.number(this, "next")}),
            ("order", "place") => {
                let tickets = keys(&args["seats"])
                    .map(|seat| Ok(self.call("seat", seat, "purchase", args)?["ticket"].take()));
                json!({"tickets": tickets.collect::<Result<Vec<_>, &str>>()?})
            }
            ("report", "total") => {
                let wallets = keys(&args["wallets"]).map(|key| ["wallet", key]);
                let all = wallets.chain(keys(&args["promoters"]).map(|key| ["promoter", key]));
                json!({"total": all.map(|each| self.number(each, "balance")).sum::<i64>()})
            }
            _ => panic!("no function {entity}.{function}"),
        })
    }

    fn sell(&mut self, this: [&str; 2], fan: &str) -> Outcome {
        let terms = self.get(this, "terms");
        let (price, promoter) = (terms["price"].as_i64().unwrap(), text(&terms["promoter"]));
        let ticket = format!("{}:{}#{}", this[0], this[1], self.add(this, "sold", 1)?);
        self.set(this, "ticket", ticket.clone().into());
        self.add(["wallet", fan], "balance", -price)?;
        self.add(["promoter", promoter], "sales", 1)?;
        if !self.strikes(Bug::LosesCredit) {
            self.add(["promoter", promoter], "balance", price)?;
        }
        if !self.strikes(Bug::LosesTicket) {
            self.set(
                ["ticket", &ticket],
                "all",
                json!({"fan": fan, "price": price, "void": false}),
            );
        }
        Ok(json!({"ticket": ticket, "price": price}))
    }

    fn refund(&mut self, this: [&str; 2], fan: &str) -> Outcome {
        check(self.get(this, "owner") == fan, "not_owner")?;
        let (terms, ticket) = (self.get(this, "terms"), self.get(this, "ticket"));
        let (price, promoter) = (terms["price"].as_i64().unwrap(), text(&terms["promoter"]));
        self.set(this, "owner", Value::Null);
        self.set(this, "ticket", Value::Null);
        self.add(["promoter", promoter], "balance", -price)?;
        self.add(["promoter", promoter], "sales", -1)?;
        self.add(["wallet", fan], "balance", price)?;
        self.set(
            ["ticket", text(&ticket)],
            "all",
            json!({"fan": fan, "price": price, "void": true}),
        );
        Ok(json!({"ticket": ticket}))
    }

    fn get(&self, [entity, key]: [&str; 2], field: &str) -> Value {
        let name = [entity, key, field].map(String::from);
        self.written.get(&name).or(self.fields.get(&name)).cloned().unwrap_or_default()
    }

    fn set(&mut self, [entity, key]: [&str; 2], field: &str, value: Value) -> Value {
        self.written.insert([entity, key, field].map(String::from), value);
        Value::Null
    }

    fn number(&self, this: [&str; 2], field: &str) -> i64 {
        self.get(this, field).as_i64().unwrap_or(0)
    }

    fn add(&mut self, this: [&str; 2], field: &str, amount: i64) -> Result<i64, &'static str> {
        let sum = self.number(this, field) + amount;
        check(sum >= 0, "insufficient_funds")?;
        self.set(this, field, sum.into());
        Ok(sum)
    }
}

fn check(condition: bool, code: &'static str) -> Result<(), &'static str> {
    condition.then_some(()).ok_or(code)
}

pub(crate) fn text(value: &Value) -> &str {
    value.as_str().unwrap_or("")
}

fn keys(list: &Value) -> impl Iterator<Item = &str> {
    list.as_array().unwrap().iter().map(text)
}

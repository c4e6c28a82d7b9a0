//! A small sale, which makes engines send and store most of what they can.

use epochwright_engine::{Action, BatchWriter, Call, GatewayId, Request};
use serde_json::{Value, json};

/// Each epoch's input record.
pub fn sale() -> Vec<Vec<u8>> {
    Vec::from_iter((1..).zip(epochs()).map(|(epoch, calls)| {
        let mut writer = BatchWriter::new(GatewayId(1));
        for (ticket, (entity, key, function, arguments)) in (0..).zip(&calls) {
            let (id, arguments) = (&format!("{epoch}-{}", ticket % 500), arguments.to_string());
            let call = Call { entity, key, function, arguments: arguments.as_bytes() };
            writer.push(&Request { ticket, id, action: Action::Run(call) });
        }
        writer.finish()
    }))
}

/// Each epoch's calls. They include aborts, repairs, hot entities, large values, timers and events.
fn epochs() -> Vec<Vec<(&'static str, String, &'static str, Value)>> {
    let each = |entity, prefix: &str, function, arguments: &dyn Fn(u32) -> Value| {
        Vec::from_iter((0..60).map(|n| (entity, format!("{prefix}{n}"), function, arguments(n))))
    };
    let one = |entity, function, arguments: &dyn Fn(u32) -> Value| {
        Vec::from_iter((0..60).map(|n| (entity, "one".to_owned(), function, arguments(n))))
    };
    let seats = Vec::from_iter((0..60).map(|n| format!("s{n}")));
    let fan = |n: u32| json!({"fan": format!("w{}", n % 23)});
    let mut epochs = vec![
        each("wallet", "w", "deposit", &|n| json!({"amount": 1 + 3 * n})),
        each("wallet", "w", "set_profile", &|n| json!({"profile": "p".repeat(20 * n as usize)})),
        each("seat", "s", "list", &|_| json!({"price": 5, "promoter": "p"})),
        one("section", "open", &|_| json!({"seats": seats[20..]})),
        one("floor", "open", &|_| json!({"capacity": 50, "price": 1, "promoter": "p"})),
        each(
            "hold",
            "h",
            "place",
            &|n| json!({"fan": format!("w{n}"), "seat": seats[n as usize % 20], "seconds": 1 + n % 9}),
        ),
        one("section", "best_available", &fan),
        one("floor", "purchase", &fan),
        each("hold", "h", "confirm", &|_| json!({})),
        each("wallet", "w", "transfer", &|n| json!({"to": format!("w{}", n % 7), "amount": 40})),
        each("seat", "s", "purchase", &fan),
    ];
    epochs.push(epochs.concat());
    epochs
}

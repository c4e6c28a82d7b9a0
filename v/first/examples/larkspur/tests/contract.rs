//! Every function's checks, effects and exact JSON, as a client sees them.

use epochwright::testing::{Kit, Value, json};
use larkspur::{Floor, Promoter, Report, Seat, Section, Wallet};

/// Runs one call a line: `entity/key/function arguments => result`, or `=> !code` for an error.
fn transcript(lines: &str) {
    for workers in [1, 3] {
        let kit = Kit::with_workers(larkspur::application(), workers);
        for line in lines.lines().map(str::trim).filter(|line| !line.is_empty()) {
            let (call, expected) = line.split_once(" => ").unwrap();
            let (path, arguments) = call.split_once(' ').unwrap_or((call, "{}"));
            let [entity, key, function] = path.split('/').collect::<Vec<_>>()[..] else {
                panic!("bad path in {line}");
            };
            let expected = match expected.strip_prefix('!') {
                Some(code) => Err(code.to_owned()),
                None => Ok(expected.parse::<Value>().unwrap()),
            };
            let outcome = kit.call(entity, key, function, arguments.parse().unwrap());
            assert_eq!(outcome.map_err(|refusal| refusal.code), expected, "{line}");
        }
    }
}

#[test]
fn wallet() {
    transcript(
        r#"
        wallet/ada/get => {"balance":0,"profile_bytes":0}
        wallet/ada/profile => {"profile":""}
        wallet/ada/deposit {"amount":100} => {"balance":100}
        wallet/ada/transfer {"to":"bo","amount":101} => !insufficient_funds
        wallet/ada/transfer {"to":"bo","amount":30} => {"balance":70}
        wallet/ada/transfer {"to":"ada","amount":70} => {"balance":70}
        wallet/ada/transfer {"to":"ada","amount":71} => !insufficient_funds
        wallet/ada/set_profile {"profile":"Zoë \"Z\""} => null
        wallet/ada/profile => {"profile":"Zoë \"Z\""}
        wallet/ada/get => {"balance":70,"profile_bytes":8}
        wallet/bo/get => {"balance":30,"profile_bytes":0}
        wallet/bo/transfer {"to":"\"é\\","amount":30} => {"balance":0}
        wallet/"é\/get => {"balance":30,"profile_bytes":0}
        "#,
    );
}

#[test]
fn a_profile_is_limited_in_bytes() {
    let longest = "é".repeat(128 * 1024);
    transcript(&format!(
        r#"
        wallet/ada/set_profile {{"profile":"{longest}"}} => null
        wallet/ada/set_profile {{"profile":"{longest}."}} => !too_long
        wallet/ada/deposit {{"amount":1}} => {{"balance":1}}
        wallet/ada/get => {{"balance":1,"profile_bytes":262144}}
        wallet/ada/profile => {{"profile":"{longest}"}}
        "#
    ));
}

#[test]
fn a_bad_amount_aborts_before_any_other_check() {
    let huge = format!("1{}", "0".repeat(60));
    let beyond_64_bits = ["9223372036854775808", "-9223372036854775809", "18446744073709551616"];
    for bad in ["0", "-1", "1000000000001", &huge].into_iter().chain(beyond_64_bits) {
        transcript(&format!(
            r#"
            wallet/ada/deposit {{"amount":{bad}}} => !bad_amount
            wallet/ada/transfer {{"to":"bo","amount":{bad}}} => !bad_amount
            promoter/p/payout {{"to":"bo","amount":{bad}}} => !bad_amount
            seat/A/list {{"price":1,"promoter":"p"}} => null
            seat/A/list {{"price":{bad},"promoter":"p"}} => !bad_amount
            floor/F/open {{"capacity":1000000000000,"price":1000000000000,"promoter":"p"}} => null
            floor/F/open {{"capacity":{bad},"price":1,"promoter":"p"}} => !bad_amount
            floor/F/open {{"capacity":1,"price":{bad},"promoter":"p"}} => !bad_amount
            "#
        ));
    }
}

#[test]
fn bad_arguments_and_internal_functions_are_rejected() {
    transcript(
        r#"
        wallet/ada/deposit => !bad_request
        wallet/ada/deposit {"amount":1.5} => !bad_request
        wallet/ada/deposit {"amount":"5"} => !bad_request
        wallet/ada/deposit {"amount":true} => !bad_request
        wallet/ada/deposit {"amount":null} => !bad_request
        wallet/ada/deposit {"amount":5,"tip":1} => !bad_request
        wallet/ada/get {"amount":5} => !bad_request
        seat/A/purchase {"fan":7} => !bad_request
        order/o/place {"fan":"ada","seats":"A"} => !bad_request
        wallet/ada/debit {"amount":1} => !unknown_function
        promoter/p/credit {"amount":1} => !unknown_function
        promoter/p/reverse {"amount":1} => !unknown_function
        promoter/p/withdraw {"amount":1} => !unknown_function
        ticket/t/issue {"fan":"ada","price":1} => !unknown_function
        ticket/t/void => !unknown_function
        "#,
    );
}

#[test]
fn seat_promoter_and_ticket() {
    transcript(
        r#"
        seat/A/get => {"owner":null,"ticket":null}
        seat/A/purchase {"fan":"ada"} => !unknown_seat
        seat/A/refund {"fan":"ada"} => !not_owner
        seat/A/list {"price":40,"promoter":"p"} => null
        seat/A/list {"price":50,"promoter":"q"} => !exists
        seat/A/refund {"fan":"ada"} => !not_owner

        seat/A/purchase {"fan":"ada"} => !insufficient_funds
        seat/A/get => {"owner":null,"ticket":null}
        promoter/p/get => {"balance":0,"sales":0}
        ticket/seat:A#1/get => null

        wallet/ada/deposit {"amount":100} => {"balance":100}
        seat/A/purchase {"fan":"ada"} => {"ticket":"seat:A#1","price":40}
        seat/A/purchase {"fan":"broke"} => !sold
        seat/A/get => {"owner":"ada","ticket":"seat:A#1"}
        wallet/ada/get => {"balance":60,"profile_bytes":0}
        promoter/p/get => {"balance":40,"sales":1}
        ticket/seat:A#1/get => {"fan":"ada","price":40,"void":false}

        seat/A/refund {"fan":"bo"} => !not_owner
        seat/A/refund {"fan":"ada"} => {"ticket":"seat:A#1"}
        seat/A/refund {"fan":"ada"} => !not_owner
        seat/A/get => {"owner":null,"ticket":null}
        wallet/ada/get => {"balance":100,"profile_bytes":0}
        promoter/p/get => {"balance":0,"sales":0}
        ticket/seat:A#1/get => {"fan":"ada","price":40,"void":true}

        seat/A/purchase {"fan":"ada"} => {"ticket":"seat:A#2","price":40}
        promoter/p/payout {"to":"bo","amount":41} => !insufficient_funds
        promoter/p/payout {"to":"bo","amount":15} => {"balance":25}
        wallet/bo/get => {"balance":15,"profile_bytes":0}
        seat/A/refund {"fan":"ada"} => !insufficient_funds
        seat/A/get => {"owner":"ada","ticket":"seat:A#2"}
        promoter/p/get => {"balance":25,"sales":1}
        ticket/seat:A#2/get => {"fan":"ada","price":40,"void":false}

        report/r/total {"wallets":["ada","bo","nobody"],"promoters":["p"]} => {"total":100}
        report/r/total {"wallets":["bo","bo"],"promoters":[]} => {"total":30}
        report/r/total {"wallets":[],"promoters":[]} => {"total":0}
        "#,
    );
}

#[test]
fn floor() {
    transcript(
        r#"
        floor/F/get => {"sold":0}
        floor/F/purchase {"fan":"ada"} => !unknown_floor
        floor/F/open {"capacity":2,"price":10,"promoter":"p"} => null
        floor/F/open {"capacity":9,"price":10,"promoter":"p"} => !exists
        floor/F/purchase {"fan":"ada"} => !insufficient_funds
        wallet/ada/deposit {"amount":20} => {"balance":20}
        floor/F/purchase {"fan":"ada"} => {"ticket":"floor:F#1","price":10}
        floor/F/purchase {"fan":"ada"} => {"ticket":"floor:F#2","price":10}
        floor/F/purchase {"fan":"ada"} => !sold_out
        floor/F/get => {"sold":2}
        wallet/ada/get => {"balance":0,"profile_bytes":0}
        promoter/p/get => {"balance":20,"sales":2}
        ticket/floor:F#2/get => {"fan":"ada","price":10,"void":false}
        "#,
    );
}

#[test]
fn section() {
    transcript(
        r#"
        section/S/get => {"next":0}
        section/S/best_available {"fan":"ada"} => null
        section/S/open {"seats":["A","B","C"]} => null
        section/S/open {"seats":["D"]} => !exists
        seat/A/list {"price":1,"promoter":"p"} => null
        seat/C/list {"price":3,"promoter":"p"} => null
        wallet/ada/deposit {"amount":9} => {"balance":9}
        seat/A/purchase {"fan":"ada"} => {"ticket":"seat:A#1","price":1}

        section/S/best_available {"fan":"ada"} => !unknown_seat
        seat/B/list {"price":2,"promoter":"p"} => null
        section/S/best_available {"fan":"broke"} => !insufficient_funds
        section/S/get => {"next":0}

        section/S/best_available {"fan":"ada"} => {"ticket":"seat:B#1","price":2}
        section/S/get => {"next":2}
        seat/C/purchase {"fan":"ada"} => {"ticket":"seat:C#1","price":3}
        section/S/best_available {"fan":"ada"} => null
        section/S/get => {"next":3}
        "#,
    );
}

#[test]
fn order() {
    transcript(
        r#"
        seat/A/list {"price":5,"promoter":"p"} => null
        seat/B/list {"price":5,"promoter":"p"} => null
        seat/C/list {"price":5,"promoter":"p"} => null
        wallet/ada/deposit {"amount":10} => {"balance":10}
        order/o/place {"fan":"ada","seats":[]} => {"tickets":[]}
        order/o/place {"fan":"ada","seats":["A","A"]} => !sold
        order/o/place {"fan":"ada","seats":["A","B","C","X"]} => !insufficient_funds
        order/o/place {"fan":"ada","seats":["A","X","B","C"]} => !unknown_seat
        seat/A/get => {"owner":null,"ticket":null}
        order/o/place {"fan":"ada","seats":["C","A"]} => {"tickets":["seat:C#1","seat:A#1"]}
        promoter/p/get => {"balance":10,"sales":2}
        "#,
    );
}

#[test]
fn a_rush_sells_nothing_twice_and_loses_no_money() {
    let kit = Kit::new(larkspur::application());
    let names = |prefix: &str, n| (0..n).map(|i| format!("{prefix}{i}")).collect::<Vec<_>>();
    let (fans, seats) = (names("fan", 30), names("seat", 10));
    for fan in &fans {
        kit.entity::<Wallet>(fan).deposit(100).unwrap();
    }
    for seat in &seats {
        kit.entity::<Seat>(seat).list(10, "p".into()).unwrap();
    }
    kit.entity::<Section>("S").open(seats.clone()).unwrap();
    kit.entity::<Floor>("F").open(5, 10, "p".into()).unwrap();

    let (mut bought, mut found, mut totals) = (Vec::new(), Vec::new(), Vec::new());
    for (fan, seat) in fans.iter().zip(seats.iter().rev().cycle()) {
        bought.push(kit.queue::<Seat>(seat).purchase(fan));
        bought.push(kit.queue::<Floor>("F").purchase(fan));
        found.push(kit.queue::<Section>("S").best_available(fan));
        totals.push(kit.queue::<Report>("r").total(&fans, &["p".into()]));
    }

    let bought = bought.iter().filter_map(|call| call.outcome().ok());
    let found = found.iter().filter_map(|call| call.outcome().unwrap());
    let mut tickets: Vec<_> = bought.chain(found).map(|sale| sale.ticket).collect();
    tickets.sort();
    let floor = (1..=5).map(|n| format!("floor:F#{n}"));
    let each_once: Vec<_> =
        floor.chain(seats.iter().map(|seat| format!("seat:{seat}#1"))).collect();
    assert_eq!(tickets, each_once);
    assert!(totals.iter().all(|call| call.outcome().unwrap().total == 3000));
    assert_eq!(
        json!(kit.entity::<Promoter>("p").get().unwrap()),
        json!({"balance": 150, "sales": 15})
    );
}

//! One token's flood, beside another token's calls of the same function.

use super::*;
use crate::in_flight::{TICKETS_EACH, split_ticket};

#[test]
fn a_flood_gets_no_call_of_another_token_refused() {
    let keys: [fn() -> Key; 2] = [any_key, || 0];
    for (key, shares_gateway) in keys.into_iter().flat_map(|key| [(key, true), (key, false)]) {
        for (flood, gap, batch) in [(30, 1, 1), (200, 1, 1), (30, 500, 400), (200, 500, 400)] {
            let cluster = Cluster { has_tokens: true, shares_gateway, ..Cluster::new(20) };
            let load =
                |time| [flood * usize::from(time >= 500), batch * usize::from(time % gap == 0)];
            let run = Run::through([key; 2], cluster, 4000, 0..0, load);
            let case = format!("{batch} beside {flood}, at one gateway: {shares_gateway}");
            assert!(run.total(0..4000, |seen| seen.refused_at[0]) > 0, "{case}");
            assert_eq!(run.total(0..4000, |seen| seen.refused_at[1] + seen.timed_out), 0, "{case}");
            let p99 = run.p99(1..2, 1500..3500);
            assert!(p99 <= if batch == 1 { 250 } else { 500 }, "{p99} ms for {case}");
        }
    }
}

#[test]
fn a_ticket_finds_its_call_however_many_came_before() {
    for number in [0, (1 << 36) - 1, 1 << 36, (5 << 36) + 7] {
        for client in [0, 1, u16::MAX].map(Client) {
            let ticket =
                client.ticket(number * TICKETS_EACH + 3) | epochwright_engine::Request::TRACED;
            assert_eq!(split_ticket(ticket, number + 1000), (number, 3));
            assert_eq!(Client::of_ticket(ticket), client);
        }
    }
}

//! Small requests for large replies take bounded memory, and all are answered in the end.

use std::collections::BTreeSet;
use std::sync::Arc;

use epochwright_engine::{
    Action, Answer, Application, Batch, BatchWriter, Call, EpochReport, Function, FunctionId,
    GatewayId, Input, Invocation, Json, Lockstep, Placement, Reply, Request, Retention, Scope,
    Stop, Unmonitored,
};

const RESULT_BYTES: usize = 10_000;
const LIMIT: usize = 10 * RESULT_BYTES;

/// Its result is its key, again and again.
struct Verbose([Function; 1]);

impl Application for Verbose {
    fn version(&self) -> &str {
        "test"
    }

    fn functions(&self) -> &[Function] {
        &self.0
    }

    fn check_arguments(&self, _: FunctionId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn invoke(&self, invocation: Invocation<'_>, _: &mut dyn Scope) -> Result<Json, Stop> {
        Ok(result_of(invocation.key).as_bytes().into())
    }
}

fn result_of(key: &str) -> String {
    key.repeat(RESULT_BYTES / key.len())
}

fn cluster(mistake_one_in: u64) -> Lockstep {
    let function = Function { entity: "e".into(), name: "f".into(), internal: false };
    let application: Arc<dyn Application> = Arc::new(Verbose([function]));
    let mut cluster = Lockstep::new(&application, &Placement::even(4, 1), || Box::new(Unmonitored));
    let retention = Retention { repeat_bytes: LIMIT, mistake_one_in, ..Retention::default() };
    cluster.engines[0].retain(retention);
    cluster
}

/// Sends a request for each ticket: calls for the even ones, and lookups for the odd.
fn send(cluster: &mut Lockstep, tickets: &BTreeSet<u64>, id: fn(u64) -> String) -> EpochReport {
    let mut batch = BatchWriter::new(GatewayId(0));
    for &ticket in tickets {
        let id = &id(ticket);
        let call = Call { entity: "e", key: id, function: "f", arguments: b"{}" };
        let action = if ticket % 2 == 0 { Action::Run(call) } else { Action::Lookup };
        batch.push(&Request { ticket, id, action });
    }
    let shards = vec![vec![Batch::verify(batch.finish().into()).unwrap()]];
    cluster.run(&Input { shards, ..Input::default() }).remove(0)
}

fn bytes(report: &EpochReport) -> usize {
    report.replies.iter().map(|(_, frame)| frame.len()).sum()
}

/// The tickets that were told to retry. The others must have had their own result.
fn deferred(report: &EpochReport, id: fn(u64) -> String) -> BTreeSet<u64> {
    let replies = report.replies.iter().flat_map(|(_, frame)| Reply::read_all(frame));
    let deferred = replies.map(Result::unwrap).filter(|reply| match reply.answer {
        Answer::Committed { result, .. } if result == result_of(&id(reply.ticket)).as_bytes() => {
            false
        }
        Answer::SendAgain => true,
        _ => panic!("a wrong answer to {}", reply.ticket),
    });
    deferred.map(|reply| reply.ticket).collect()
}

#[test]
fn repeats_of_one_id_share_a_reply_when_it_is_new_and_when_it_is_stored() {
    let (mut cluster, id) = (cluster(0), |_| "p".to_owned());
    for _ in 0..2 {
        let report = send(&mut cluster, &(0..4096).collect(), id);
        assert!(bytes(&report) < 4 * RESULT_BYTES, "{} bytes", bytes(&report));
        assert!(deferred(&report, id).is_empty());
        assert_eq!(report.replies.iter().flat_map(|it| Reply::read_all(&it.1)).count(), 4096);
    }
}

#[test]
fn repeats_of_many_ids_take_turns_while_earlier_replies_have_not_left() {
    let (mut cluster, id) = (cluster(0), |ticket| format!("r{}", ticket / 2));
    let new = send(&mut cluster, &(0..600).step_by(2).collect(), id);
    assert!(deferred(&new, id).is_empty());
    assert!(new.replies.iter().all(|(_, frame)| frame.len() < (1 << 20) + 2 * RESULT_BYTES));

    let mut open = BTreeSet::from_iter(0..600);
    while !open.is_empty() {
        let unsent = send(&mut cluster, &open, id);
        assert!(bytes(&unsent) < LIMIT + 2 * RESULT_BYTES, "{} bytes", bytes(&unsent));
        let left = deferred(&unsent, id);
        assert!(left.len() < open.len());
        assert_eq!(deferred(&send(&mut cluster, &left, id), id), left);
        open = left;
    }
}

#[test]
fn a_search_of_the_store_that_was_deferred_clears_no_id() {
    let (mut cluster, id) = (cluster(1), |_| "old".to_owned());
    let tickets = BTreeSet::from_iter(0..200);
    for _ in 0..2 {
        assert!(send(&mut cluster, &tickets, id).replies.is_empty());
        let mut lookups = cluster.engines[0].take_reply_lookups();
        lookups[0].is_deferred = true;
        cluster.engines[0].replies_looked_up(lookups);
        assert_eq!(deferred(&send(&mut cluster, &BTreeSet::new(), id), id), tickets);
    }
}

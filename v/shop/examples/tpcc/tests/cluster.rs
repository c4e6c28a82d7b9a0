//! The standard mix on real processes, with the consistency conditions before and after a failure.

use std::time::Duration;

use epochwright::client::{Client, Entities};
use epochwright_infra::Cluster;
use tpcc::bench::{Load, Mix, Population, Report, Wave, check, populate, run};
use tpcc::district::Counters;
use tpcc::{District, Warehouse};

/// So small that many transactions conflict.
const POPULATION: Population = Population { warehouses: 2, items: 500, customers: 30 };

fn send(gateways: &[String], seconds: u64, seed: u64) -> Report {
    let waves = vec![Wave { rate: 400, duration: Duration::from_secs(seconds) }];
    let load = Load { waves, mix: Mix::Standard, retry_refused: true, threads: 1, seed };
    run(gateways, POPULATION, &load).unwrap()
}

#[test]
fn the_consistency_conditions_hold_also_after_a_worker_is_killed_under_load() {
    let dir = tempfile::tempdir().unwrap();
    let options = ["--workers", "3", "--partitions", "24", "--no-restart"];
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_tpcc"), dir.path(), &options).unwrap();
    let gateways = &cluster.manifest().gateways;
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::new(gateways) }).unwrap();
    runtime.block_on(populate(&client, POPULATION)).unwrap();

    let (mut orders, mut payments) = (0, 0);
    let mut audit = |report: Report| {
        assert_eq!(report.first_failure, None, "{report}");
        assert!(report.functions.values().filter(|it| it.committed > 0).count() == 5, "{report}");
        orders += report.functions["new_order"].committed;
        payments += report.functions["payment"].committed;
        let audit = runtime.block_on(check(&client, POPULATION)).unwrap();
        assert_eq!(audit.violations, [""; 0]);
        assert_eq!((audit.orders, audit.payments), (orders, payments));
    };
    audit(send(gateways, 2, 1));

    let next_order =
        || runtime.block_on(client.entity::<District>("1-1").get()).unwrap().next_order;
    let before = next_order();
    audit(std::thread::scope(|threads| {
        let load = threads.spawn(|| send(gateways, 4, 2));
        while next_order() < before + 10 {
            assert!(!load.is_finished(), "the load ended before the kill");
            std::thread::sleep(Duration::from_millis(20));
        }
        cluster.kill("worker-1").unwrap();
        load.join().unwrap()
    }));

    // The check must notice damage.
    let violations = runtime.block_on(async {
        let district = client.entity::<District>("2-3");
        let counters = district.get().await.unwrap();
        let next_order = counters.next_order - 1;
        district.populate(Counters { next_order, ..counters }).await.unwrap();
        client.entity::<Warehouse>("1").populate(0).await.unwrap();
        check(&client, POPULATION).await.unwrap().violations
    });
    for expected in ["condition 1, at 1:", "condition 8, at 1:", "condition 2, at 2-3:"] {
        assert!(violations.iter().any(|it| it.starts_with(expected)), "{violations:?}");
    }
}

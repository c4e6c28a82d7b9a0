//! TPC-C on a cluster of engines in one thread. The counts do not depend on the machine.
//!
//!     cargo bench -p tpcc --bench engine -- [WORKERS] [CALLS_PER_EPOCH] [WORKLOAD,...]
//!
//! The workloads are `standard-N` and `two-N` (NewOrder and Payment), for 1 or 10 warehouses. Conflicts
//! depend on the calls that each warehouse has in an epoch, so 10 with 150 behave as 100 with 1,500.

#[path = "../../larkspur/benches/rig/mod.rs"]
mod rig;

use rig::{Line, Workload};
use tpcc::bench::{Mix, Population, Request, Terminal};

fn line(Request { entity, key, function, arguments }: Request) -> Line {
    (entity, key, function, arguments.get().into())
}

fn workload(name: &'static str, mix: Mix, warehouses: u32) -> Workload {
    let population = Population { warehouses, items: 100_000, customers: 3000 };
    let mut terminal = Terminal::new(population, mix, 1);
    Workload {
        name,
        setup: Box::new(population.stock().chain(population.sales()).map(line)),
        call: Box::new(move |_, _| line(terminal.request())),
    }
}

fn main() {
    rig::main(tpcc::application(), |_| {
        vec![
            workload("standard-1", Mix::Standard, 1),
            workload("standard-10", Mix::Standard, 10),
            workload("two-1", Mix::NewOrderPayment, 1),
            workload("two-10", Mix::NewOrderPayment, 10),
        ]
    });
}

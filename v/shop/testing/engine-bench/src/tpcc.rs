//! TPC-C: the standard mix, or only NewOrder and Payment, for 1 or 10 warehouses.
//!
//! Conflicts depend on the calls that each warehouse has in an epoch, so 10 with 150 behave as 100
//! with 1,500.

use std::num::NonZero;

use tpcc::bench::{Mix, Population, Request, Terminal};

use crate::cluster::{Line, Suite, Workload};
use crate::{Mode, Options};

fn line(Request { entity, key, function, arguments }: Request) -> Line {
    (entity, key, function, arguments.get().into())
}

pub(crate) fn workloads(options: &Options) -> [Workload; 4] {
    let suite =
        Suite { application: tpcc::application, calls: options.calls.map_or(150, NonZero::get) };
    let (items, customers) = if options.mode == Mode::Time { (100_000, 3000) } else { (3000, 30) };
    let workload = |name, mix, warehouses| {
        let population = Population { warehouses, items, customers };
        let mut terminal = Terminal::new(population, mix, 1);
        Workload {
            suite,
            name,
            setup: Box::new(population.stock().chain(population.sales()).map(line)),
            call: Box::new(move |_, _| line(terminal.request())),
        }
    };
    [
        workload("tpcc-standard-1", Mix::Standard, 1),
        workload("tpcc-standard-10", Mix::Standard, 10),
        workload("tpcc-two-1", Mix::NewOrderPayment, 1),
        workload("tpcc-two-10", Mix::NewOrderPayment, 10),
    ]
}

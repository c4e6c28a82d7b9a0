//! Larkspur with queues added, so that `chaos` can run its usual load and the queues' side by side.

use epochwright_chaos::{ChaosArgs, Promise};
use larkspur::{Floor, Hold, Order, Promoter, Report, Seat, Section, Ticket, Wallet};
use queues::Queue;
use queues::workload::{Checked, Clients};

#[derive(clap::Subcommand)]
enum Tools {
    /// Do as `larkspur chaos` does, and also check random transactions on sorted maps against a model
    Chaos(Box<ChaosArgs>),
    #[command(flatten)]
    Launcher(epochwright_infra::Launcher),
}

impl epochwright::Subcommands for Tools {
    fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Chaos(args) => args.run_beside(|gateways, seed| {
                let clients = Clients::start(gateways, seed)?;
                Ok(|| Some(judge(clients.finish())))
            }),
            Self::Launcher(launcher) => launcher.run(),
        }
    }
}

fn judge(checked: anyhow::Result<Checked>) -> Promise {
    let kept = checked.is_ok();
    let evidence = match checked {
        Ok(Checked { transactions, .. }) => {
            format!("{transactions} replayed, and every map read back")
        }
        Err(error) => format!("{error:#}"),
    };
    Promise { promise: "Transactions on sorted maps are serializable, and survive", kept, evidence }
}

fn main() -> std::process::ExitCode {
    let application = epochwright::application!(
        Queue, Wallet, Promoter, Ticket, Seat, Floor, Section, Order, Report, Hold
    );
    epochwright::main!(application = application, subcommands = Tools)
}

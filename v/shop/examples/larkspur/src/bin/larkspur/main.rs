//! Larkspur's binary: the runtime's subcommands, plus `demo`, `bench` and `chaos`.
//!
//! An application without subcommands of its own needs only `epochwright::main!(Wallet, Seat)`.

mod demo;

#[derive(clap::Subcommand)]
enum Tools {
    /// Run a short, checked ticket sale on a throwaway cluster
    Demo(demo::Args),
    /// Send load to a Larkspur cluster, time it and check every reply
    Bench(Box<larkspur_bench::BenchArgs>),
    /// Inject faults into a temporary Larkspur cluster under load, and check each guarantee
    ///
    /// Network faults need root, iproute2 and nftables, and are skipped without them. The other
    /// faults need nothing. One line of JSON goes to stdout.
    Chaos(Box<epochwright_chaos::ChaosArgs>),
    #[command(flatten)]
    Launcher(epochwright_infra::Launcher),
}

impl epochwright::Subcommands for Tools {
    fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Demo(args) => demo::run(&args),
            Self::Bench(args) => args.run(),
            Self::Chaos(args) => args.run(),
            Self::Launcher(launcher) => launcher.run(),
        }
    }

    fn keeps_memory_reserve(&self) -> bool {
        matches!(self, Self::Bench(_))
    }
}

fn main() -> std::process::ExitCode {
    epochwright::main!(application = larkspur::application(), subcommands = Tools)
}

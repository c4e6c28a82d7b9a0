//! TPC-C's binary. It is its own launcher, so that benchmarks can run `up --replicated`.

#[derive(clap::Subcommand)]
enum Tools {
    #[command(flatten)]
    Launcher(epochwright_infra::Launcher),
}

impl epochwright::Subcommands for Tools {
    fn run(self) -> anyhow::Result<()> {
        let Self::Launcher(launcher) = self;
        launcher.run()
    }
}

fn main() -> std::process::ExitCode {
    epochwright::main!(application = tpcc::application(), subcommands = Tools)
}

use clap::Parser;

fn main() -> anyhow::Result<()> {
    let load = epochwright_load::Load::parse();
    let report = load.run()?;
    match load.json {
        true => println!("{}", serde_json::to_string(&report)?),
        false => print!("{report}"),
    }
    anyhow::ensure!(report.violations.is_empty(), "the check failed");
    Ok(())
}

use clap::Parser;

fn main() -> anyhow::Result<()> {
    print!("{}", epochwright_measure::Command::parse().run()?);
    Ok(())
}

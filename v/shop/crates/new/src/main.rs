use clap::Parser;
use epochwright_new::{Language, NewProject};

fn main() -> anyhow::Result<()> {
    NewProject::parse().create(Language::Rust)
}

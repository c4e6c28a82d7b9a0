//! Writes each target's valid seed inputs where `cargo fuzz` looks for them.

fn main() -> std::io::Result<()> {
    for target in epochwright_fuzz::ALL {
        let folder = format!("{}/../../fuzz/corpus/{}", env!("CARGO_MANIFEST_DIR"), target.name);
        std::fs::create_dir_all(&folder)?;
        for (index, seed) in (target.seeds)().iter().filter(|seed| (target.run)(seed)).enumerate() {
            std::fs::write(format!("{folder}/seed-{index}"), seed)?;
        }
    }
    Ok(())
}

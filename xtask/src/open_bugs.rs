//! Checks that the README links to every bug whose file in the journal says that it is still open.

use std::fs;

use anyhow::ensure;

pub(crate) fn check() -> anyhow::Result<()> {
    let (readme, mut missing) = (fs::read_to_string("README.md")?, Vec::new());
    for entry in fs::read_dir("journal/bugs")? {
        let path = entry?.path();
        let is_open = fs::read_to_string(&path)?.lines().any(|it| it.starts_with("**Still open"));
        if is_open && !readme.contains(&format!("({}", path.display())) {
            missing.push(path);
        }
    }
    ensure!(missing.is_empty(), "the README's known issues leave out {missing:?}");
    Ok(())
}

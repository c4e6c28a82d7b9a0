//! Checks that docs/known-issues.md links to every bug whose file in the journal says that it is still open.

use std::fs;

use anyhow::ensure;

pub(crate) fn check() -> anyhow::Result<()> {
    let (list, mut missing) = (fs::read_to_string("docs/known-issues.md")?, Vec::new());
    for entry in fs::read_dir("journal/bugs")? {
        let path = entry?.path();
        let is_open = fs::read_to_string(&path)?.lines().any(|it| it.starts_with("**Still open"));
        if is_open && !list.contains(&format!("(../{}", path.display())) {
            missing.push(path);
        }
    }
    ensure!(missing.is_empty(), "docs/known-issues.md leaves out {missing:?}");
    Ok(())
}

//! Whether a crate's functions may call other crates that were written for the application.
//!
//! Cargo's setting of overflow checks for one package does not reach those. See `overflow.rs` in the
//! crate `epochwright`. Cargo builds a crate again when its dependencies change.

use std::fs;
use std::path::Path;

use toml_edit::{DocumentMut, Item};

/// The name of a dependency of the package in `folder` that is neither from crates.io nor Epochwright's.
pub(crate) fn any_dependency(folder: &Path) -> Option<String> {
    let manifest = read(folder)?;
    let root = folder.ancestors().filter_map(read).find(|it| it.contains_key("workspace"));
    let inherited = root.as_ref().and_then(|root| root["workspace"].get("dependencies"));
    let platforms = entries(manifest.get("target")).map(|(_, platform)| platform);
    let tables = [manifest.as_item()].into_iter().chain(platforms);
    tables.flat_map(|it| entries(it.get("dependencies"))).find_map(|(name, mut dependency)| {
        if dependency.get("workspace").is_some() {
            let Some(found) = inherited.and_then(|it| it.get(name)) else {
                return Some(name.into());
            };
            dependency = found;
        }
        let package = dependency.get("package").and_then(Item::as_str).unwrap_or(name);
        let is_ours = package == "epochwright" || package.starts_with("epochwright-");
        let is_own = ["path", "git", "registry"].iter().any(|key| dependency.get(key).is_some());
        (is_own && !is_ours).then(|| package.into())
    })
}

fn read(folder: &Path) -> Option<DocumentMut> {
    fs::read_to_string(folder.join("Cargo.toml")).ok()?.parse().ok()
}

fn entries(table: Option<&Item>) -> impl Iterator<Item = (&str, &Item)> {
    table.and_then(Item::as_table_like).into_iter().flat_map(|table| table.iter())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_a_crate_of_the_application_however_it_is_named() {
        let root = tempfile::tempdir().unwrap();
        let member = root.path().join("shop");
        fs::create_dir(&member).unwrap();
        let shared = "[workspace.dependencies]\nfees.path = 'fees'\nserde = '1'";
        fs::write(root.path().join("Cargo.toml"), shared).unwrap();
        for (manifest, is_found) in [
            ("[dependencies]\nepochwright.path = 'e'\nuuid = '1'\nserde.workspace = true", false),
            ("[dev-dependencies]\nfees.path = '../fees'", false),
            ("[dependencies]\nfees = { path = '../fees' }", true),
            ("[dependencies]\nfees.workspace = true", true),
            ("[dependencies.costs]\npackage = 'fees'\ngit = 'file:///fees'", true),
            ("[target.'cfg(unix)'.dependencies]\nfees = { version = '1', registry = 'own' }", true),
        ] {
            fs::write(member.join("Cargo.toml"), manifest).unwrap();
            assert_eq!(
                any_dependency(&member).as_deref(),
                is_found.then_some("fees"),
                "{manifest}"
            );
        }
    }
}

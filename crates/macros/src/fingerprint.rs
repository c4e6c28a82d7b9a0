//! A hash of source code that ignores its layout and its comments.

use std::fs;
use std::path::{Path, PathBuf};

use proc_macro2::{TokenStream, TokenTree};
use xxhash_rust::xxh3::Xxh3;

pub(crate) fn fingerprint(code: TokenStream) -> u64 {
    let mut hasher = Xxh3::new();
    absorb(code, &mut hasher);
    hasher.digest()
}

/// The same for all the Rust files under `folder`, wherever that lies.
pub(crate) fn of_folder(folder: &Path) -> u64 {
    files(folder).into_iter().map(|(_, code)| fingerprint(code)).fold(0, u64::wrapping_add)
}

pub(crate) fn files(folder: &Path) -> Vec<(PathBuf, TokenStream)> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let files = entries.filter_map(|entry| {
        let path = entry.path();
        if entry.file_type().ok()?.is_dir() {
            // Cargo marks its output, which may lie beside a library's root module.
            return (!path.join("CACHEDIR.TAG").exists()).then(|| files(&path));
        }
        path.extension().filter(|extension| *extension == "rs")?;
        Some(vec![(path.clone(), tokens(&path)?)])
    });
    files.flatten().collect()
}

pub(crate) fn tokens(file: &Path) -> Option<TokenStream> {
    fs::read_to_string(file).ok()?.parse().ok()
}

fn absorb(code: TokenStream, hasher: &mut Xxh3) {
    let mut tokens = code.into_iter().peekable();
    while let Some(token) = tokens.next() {
        match token {
            TokenTree::Punct(p) if p.as_char() == '#' && tokens.next_if(is_doc).is_some() => {
                continue;
            }
            // Formatters add and remove a trailing comma as lines grow and shrink.
            TokenTree::Punct(p) if p.as_char() == ',' && tokens.peek().is_none() => continue,
            TokenTree::Group(group) => {
                hasher.update(format!("{:?}", group.delimiter()).as_bytes());
                absorb(group.stream(), hasher);
            }
            token => hasher.update(token.to_string().as_bytes()),
        }
        hasher.update(&[0]);
    }
}

pub(crate) fn is_doc(attribute: &TokenTree) -> bool {
    let TokenTree::Group(group) = attribute else { return false };
    matches!(group.stream().into_iter().next(), Some(TokenTree::Ident(name)) if name == "doc")
}

#[cfg(test)]
mod tests {
    fn of(code: &str) -> u64 {
        super::fingerprint(code.parse().unwrap())
    }

    #[test]
    fn follows_code_and_ignores_prose_and_layout() {
        let plain = of("fn f(a: u8) { g(a, 1) }");
        assert_eq!(plain, of("/// Why.\nfn f(\n a: u8,\n) { /* how */ g(a, 1) }"));
        assert_ne!(plain, of("fn f(a: u8) { g(a, 2) }"));
        assert_ne!(plain, of("fn f(a: u8) { g(a), 1 }"));
    }
}

//! A hash of source code that ignores its layout and its comments.

use proc_macro2::{TokenStream, TokenTree};
use xxhash_rust::xxh3::Xxh3;

pub(crate) fn fingerprint(code: TokenStream) -> u64 {
    let mut hasher = Xxh3::new();
    absorb(code, &mut hasher);
    hasher.digest()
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

fn is_doc(attribute: &TokenTree) -> bool {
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

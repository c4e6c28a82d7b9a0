//! The options of `#[entity(...)]` and `#[field(...)]`.

use proc_macro2::TokenStream;
use quote::quote;
use syn::meta::ParseNestedMeta;
use syn::parse::{Parse, Parser};
use syn::{Error, LitStr, Path, Token, bracketed};

use crate::index::Index;

#[derive(Default)]
pub(crate) struct EntityOptions {
    pub(crate) name: Option<String>,
    pub(crate) stored_as: Option<String>,
    pub(crate) dropped: Vec<String>,
    pub(crate) place_by_prefix: Option<u8>,
    pub(crate) indexes: Vec<Index>,
}

#[derive(Default)]
pub(crate) struct FieldOptions {
    pub(crate) stored_as: Option<String>,
    /// Oldest first.
    pub(crate) convert: Vec<Path>,
    pub(crate) is_unique: bool,
}

impl EntityOptions {
    pub(crate) fn parse(tokens: TokenStream) -> syn::Result<Self> {
        let mut options = Self::default();
        let parser = syn::meta::parser(|option| {
            if option.path.is_ident("name") {
                options.name = Some(name(&option)?);
            } else if option.path.is_ident("stored_as") {
                options.stored_as = Some(name(&option)?);
            } else if option.path.is_ident("dropped") {
                options.dropped.extend(list(&option)?.iter().map(LitStr::value));
            } else if option.path.is_ident("place_by_prefix") {
                options.place_by_prefix = Some(separator(&option)?);
            } else if option.path.is_ident("index") || option.path.is_ident("unique") {
                let is_unique = option.path.is_ident("unique");
                option.parse_nested_meta(|index| {
                    let name = index.path.require_ident()?.clone();
                    options.indexes.push(Index { name, is_unique, fields: list(&index)? });
                    Ok(())
                })?;
            } else {
                return Err(option.error(
                    r#"the options are `name = "..."`, `stored_as = "..."`, `dropped = ["..."]`, `index(by_x = [x])`, `unique(by_x = [x])` and `place_by_prefix = "-"`"#,
                ));
            }
            Ok(())
        });
        parser.parse2(tokens)?;
        Ok(options)
    }
}

impl FieldOptions {
    /// Also removes the attribute, which means nothing to the compiler.
    pub(crate) fn take(field: &mut syn::Field) -> syn::Result<Self> {
        let mut options = Self::default();
        for attribute in field.attrs.extract_if(.., |it| it.path().is_ident("field")) {
            attribute.parse_nested_meta(|option| {
                if option.path.is_ident("stored_as") {
                    options.stored_as = Some(name(&option)?);
                } else if option.path.is_ident("convert") {
                    options.convert.extend(list(&option)?);
                } else if option.path.is_ident("unique") {
                    options.is_unique = true;
                } else {
                    let message =
                        r#"the options are `unique`, `stored_as = "..."` and `convert = [...]`"#;
                    return Err(option.error(message));
                }
                Ok(())
            })?;
        }
        Ok(options)
    }
}

/// The stored name of a type or a field, and its `Claim`.
pub(crate) fn storage(
    name: &str,
    stored_as: Option<&str>,
    dropped: &[String],
) -> (String, TokenStream) {
    let mut stored = stored_as.unwrap_or(name).to_owned();
    while dropped.contains(&stored) {
        stored.push('\'');
    }
    let claim = if stored_as.is_some() { quote!(Explicit) } else { quote!(Implicit) };
    (stored, quote!(::epochwright::glue::Claim::#claim))
}

fn name(option: &ParseNestedMeta<'_>) -> syn::Result<String> {
    let name: LitStr = option.value()?.parse()?;
    if name.value().is_empty() {
        return Err(Error::new(name.span(), "a name cannot be empty"));
    }
    Ok(name.value())
}

fn separator(option: &ParseNestedMeta<'_>) -> syn::Result<u8> {
    let text: LitStr = option.value()?.parse()?;
    match text.value().as_bytes() {
        [separator] => Ok(*separator),
        _ => Err(Error::new(
            text.span(),
            r#"give the one ASCII character that ends the prefix, as in "-""#,
        )),
    }
}

fn list<T: Parse>(option: &ParseNestedMeta<'_>) -> syn::Result<Vec<T>> {
    let value = option.value()?;
    let items;
    bracketed!(items in value);
    Ok(items.parse_terminated(T::parse, Token![,])?.into_iter().collect())
}

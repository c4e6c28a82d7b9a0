//! What a declared type looks like in an export.

use epochwright_engine::FieldType;

use super::value::{Body, Kind, Style, Tagging, Type, Variant};

/// An option, a pointer or a newtype has the type of its content.
pub fn field_type(ty: Type) -> FieldType {
    let is_name = |it: &Variant| it.tagging == Tagging::External && it.body.style == Style::Unit;
    let (mut ty, mut wrappers) = (ty, Vec::new());
    while !wrappers.contains(&ty.id) {
        wrappers.push(ty.id);
        ty = match (ty.kind)() {
            Kind::Pointer(inner) | Kind::Option(inner) => inner,
            Kind::Struct(Body { style: Style::Newtype | Style::Transparent, members, .. }) => {
                let [only] = &members[..] else { break };
                only.ty
            }
            Kind::Bool => return FieldType::Boolean,
            Kind::Integer { bits: 64, is_signed: false } => return FieldType::Unsigned,
            Kind::Integer { bits: ..=64, .. } => return FieldType::Integer,
            _ if ty.id == Type::of::<crate::Integer>().id => return FieldType::Integer,
            Kind::Float { .. } => return FieldType::Float,
            Kind::Text | Kind::Fixed { is_text: true, .. } => return FieldType::Text,
            Kind::Enum(variants) if variants.iter().all(is_name) => return FieldType::Text,
            Kind::Fixed { .. } | Kind::Converted(_) | Kind::Opaque => break,
            _ => return FieldType::Json,
        };
    }
    FieldType::Unknown
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wrappers_have_the_type_of_their_content() {
        assert_eq!(field_type(Type::of::<Option<Box<u64>>>()), FieldType::Unsigned);
        assert_eq!(field_type(Type::of::<u32>()), FieldType::Integer);
        assert_eq!(field_type(Type::of::<Option<char>>()), FieldType::Text);
        assert_eq!(field_type(Type::of::<i128>()), FieldType::Json);
        assert_eq!(field_type(Type::of::<Vec<bool>>()), FieldType::Json);
        assert_eq!(field_type(Type::of::<std::net::IpAddr>()), FieldType::Unknown);
    }
}

//! The gaps in the shapes that commit cd38d0cb inferred from Rust types.
//!
//! Such a shape is compared like any other. But it may lack a part of the type, or have only a text or a
//! hash for it. A value that depends on such a part is taken over only if the new version
//! [has the same types](crate::Application::same_types_as).

use rmpv::Value;

use super::nodes::{Member, Node};
use super::{Shape, is_described};

impl Shape {
    /// Whether this shape may have been inferred, and `new` is a declared one. They may then describe the
    /// same type with more detail or less.
    pub(crate) fn is_inferred_unlike(&self, new: &Self) -> bool {
        let is_declared = |shape: &Self| shape.0.first().is_some_and(|it| it.is_declared);
        !is_declared(self) && is_declared(new)
    }

    /// Whether it may have one for this `Type.member`. Many texts are of a library's private members.
    fn has_default_for(&self, path: &str) -> bool {
        let code = path.rsplit('.').next().unwrap_or(path);
        self.0.iter().any(|node| {
            let mut members = node.records.iter().filter_map(|it| it.in_code(code));
            members.any(|it| it.default.is_some())
                || code.parse().is_ok_and(|at: usize| at < node.defaults.len())
        })
    }
}

impl Node {
    /// What `stored` depends on, although this node does not record it. `new` is a node of the `whole`
    /// new shape. This one `is_observed` if it is among those that [supplement](Node::observed) another node.
    pub(super) fn gap(
        &self,
        new: &Self,
        whole: &Shape,
        stored: &Value,
        is_observed: bool,
    ) -> Option<String> {
        if stored.is_nil() {
            None
        } else if let Some(member) = self.constants.keys().find(|it| whole.has_default_for(it)) {
            Some(format!("the default of `{member}`"))
        } else if self.definition.is_some_and(|(_, is_partial)| is_partial) {
            Some("every part of a type that lacked `#[value]`".into())
        } else if is_observed {
            self.unrecorded_reader(new, stored).map(|code| format!("how `{code}` is stored"))
        } else {
            self.lacks_skipped(new, stored).then(|| "the default of a skipped member".into())
        }
    }

    fn lacks_skipped(&self, new: &Self, stored: &Value) -> bool {
        let mut skipped = new.members(stored).filter(|it| it.name.is_empty());
        new.unstored.len() > self.unstored.len()
            || skipped.any(|is| self.members(stored).all(|was| was.code() != is.code()))
    }

    /// A variant or a member of `new` that reads a number or another name, and is not known to have done so.
    fn unrecorded_reader<'a>(&self, new: &'a Self, stored: &Value) -> Option<&'a str> {
        let numbered = new.names.iter().find(|(_, it)| !it.is_string() && is_described(stored, it));
        if let Some((code, _)) = numbered.filter(|_| self.names.is_empty()) {
            return Some(code);
        }
        let variants = new.tags.iter().filter(|is| self.tags.iter().all(|was| was.code != is.code));
        let variants = variants.filter_map(|it| Some((&it.code[..], it.name_in(stored)?)));
        let is_new = |is: &Member| self.members(stored).all(|was| was.code() != is.code());
        let members = new.members(stored).filter(|it| it.is_in(stored) && is_new(it));
        let mut readers = variants.chain(members.map(|it| (it.code(), &it.name[..])));
        let letters = |name: &str| name.replace(['_', '-'], "").to_lowercase();
        readers.find(|(code, name)| letters(code) != letters(name)).map(|(code, _)| code)
    }

    fn members(&self, stored: &Value) -> std::slice::Iter<'_, Member> {
        self.record(stored).map(|it| it.members.iter()).unwrap_or_default()
    }
}

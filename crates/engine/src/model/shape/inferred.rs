//! The gaps in the shapes that commit cd38d0cb inferred from Rust types.
//!
//! Such a shape is compared like any other. But it may lack a part of the type, or have only a text or a
//! hash for it. A value that depends on such a part is taken over only if the new version
//! [has the same types](crate::Application::same_types_as).

use rmpv::Value;

use super::Shape;
use super::nodes::{Member, Node};

impl Shape {
    /// Whether this shape may have been inferred, and `new` is a declared one. They may then describe the
    /// same type with more detail or less.
    pub(crate) fn is_inferred_unlike(&self, new: &Self) -> bool {
        let is_declared = |shape: &Self| shape.0.first().is_some_and(|it| it.is_declared);
        !is_declared(self) && is_declared(new)
    }
}

impl Node {
    /// What `stored` depends on, although this node does not record it. It `is_observed` if it is one of
    /// those that [supplement](Node::observed) another node.
    pub(super) fn gap(&self, new: &Self, stored: &Value, is_observed: bool) -> Option<String> {
        if stored.is_nil() {
            None
        } else if let Some(member) = self.constants.keys().next() {
            Some(format!("the default of `{member}`"))
        } else if self.definition.is_some_and(|(_, is_partial)| is_partial) {
            Some("every part of a type that lacked `#[value]`".into())
        } else if is_observed {
            self.unrecorded_reader(new, stored).map(|code| format!("the stored name of `{code}`"))
        } else {
            self.lacks_skipped(new, stored).then(|| "the default of a skipped member".into())
        }
    }

    fn lacks_skipped(&self, new: &Self, stored: &Value) -> bool {
        let mut skipped = new.members(stored).filter(|it| it.name.is_empty());
        new.unstored.len() > self.unstored.len()
            || skipped.any(|is| self.members(stored).all(|was| was.code() != is.code()))
    }

    /// A variant or a member of `new` that reads a name other than its own, and is not known to have done so.
    fn unrecorded_reader<'a>(&self, new: &'a Self, stored: &Value) -> Option<&'a str> {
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

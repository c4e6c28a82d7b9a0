//! `self.delete()`, on the real engine.

use epochwright::testing::Kit;
use epochwright::{Entity, Result, abort, application, entity, functions};

#[entity]
pub struct Note {
    text: String,
    edits: u32,
}

#[functions]
impl Note {
    pub fn write(&mut self, text: String) {
        self.text = text;
        self.edits += 1;
    }

    #[read_only]
    pub fn get(&self) -> (String, u32) {
        (self.text.clone(), self.edits)
    }

    pub fn remove(&mut self) {
        self.delete();
    }

    #[read_only]
    pub fn remove_in_a_read(&self) -> Result<()> {
        self.entity::<Note>(self.key()).remove()
    }

    pub fn restart(&mut self) -> (String, u32) {
        self.text.push('!');
        self.delete();
        self.edits += 10;
        self.get()
    }

    pub fn remove_both(&mut self, other: &str, then_abort: bool) -> Result<()> {
        self.entity::<Note>(other).remove()?;
        self.delete();
        if then_abort { abort("undone", "") } else { Ok(()) }
    }

    /// The text before and after a call that comes back and deletes this note.
    pub fn have_removed(&self, by: &str) -> Result<(String, String)> {
        let before = self.text.clone();
        self.entity::<Note>(by).remove_both(self.key(), false)?;
        Ok((before, self.text.clone()))
    }
}

#[entity]
pub struct Draft {
    text: String,
}

#[functions]
impl Draft {
    pub fn swap(&mut self, text: String) -> String {
        std::mem::replace(&mut self.text, text)
    }

    pub fn delete(&mut self) {
        Entity::delete(self);
    }
}

/// Its `delete` takes `&self`, where the runtime's takes `&mut self`.
#[entity]
pub struct Archive {
    uses: u32,
}

#[functions]
impl Archive {
    pub fn delete(&self) -> u32 {
        self.uses
    }

    pub fn count_and_delete(&mut self) -> u32 {
        self.uses += 1;
        Self::delete(self)
    }
}

/// Each test runs with a text that fits in the row, and with one that is stored apart from it.
fn with_notes(test: impl Fn(&Kit, &str)) {
    for text in ["short".to_owned(), "long".repeat(1000)] {
        let kit = Kit::new(application!(Note));
        for key in ["a", "b"] {
            kit.entity::<Note>(key).write(text.clone()).unwrap();
        }
        test(&kit, &text);
    }
}

fn get(kit: &Kit, key: &str) -> (String, u32) {
    kit.entity::<Note>(key).get().unwrap()
}

#[test]
fn a_deleted_entity_is_like_one_that_was_never_written() {
    with_notes(|kit, text| {
        kit.entity::<Note>("a").remove().unwrap();
        assert_eq!([get(kit, "a"), get(kit, "b")], [(String::new(), 0), (text.into(), 1)]);
        kit.entity::<Note>("a").remove().unwrap();
        kit.entity::<Note>("a").write("again".into()).unwrap();
        assert_eq!(get(kit, "a"), ("again".into(), 1));
    });
}

#[test]
fn only_what_is_written_after_a_deletion_stays() {
    with_notes(|kit, _| {
        assert_eq!(kit.entity::<Note>("a").restart().unwrap(), (String::new(), 10));
        assert_eq!(get(kit, "a"), (String::new(), 10));
    });
}

#[test]
fn an_abort_undoes_a_deletion() {
    with_notes(|kit, text| {
        assert_eq!(kit.entity::<Note>("a").remove_both("b", true).unwrap_err().code, "undone");
        assert_eq!([get(kit, "a").0, get(kit, "b").0], [text, text]);
        kit.entity::<Note>("a").remove_both("b", false).unwrap();
        assert_eq!([get(kit, "a").0, get(kit, "b").0], ["", ""]);
    });
}

#[test]
fn a_caller_sees_that_a_call_has_deleted_it() {
    with_notes(|kit, text| {
        assert_eq!(kit.entity::<Note>("a").have_removed("b").unwrap(), (text.into(), "".into()));
    });
}

#[test]
fn a_read_may_not_delete_even_what_does_not_exist() {
    with_notes(|kit, text| {
        for key in ["a", "nobody"] {
            let refusal = kit.entity::<Note>(key).remove_in_a_read().unwrap_err();
            assert_eq!(refusal.code, "not_read_only");
        }
        assert_eq!(get(kit, "a").0, text);
    });
}

#[test]
fn a_function_may_be_named_delete() {
    let kit = Kit::new(application!(Draft, Archive));
    assert_eq!(kit.entity::<Archive>("a").count_and_delete(), Ok(1));
    assert_eq!(kit.entity::<Archive>("a").delete(), Ok(1));
    kit.entity::<Draft>("d").swap("text".into()).unwrap();
    kit.entity::<Draft>("d").delete().unwrap();
    assert_eq!(kit.entity::<Draft>("d").swap(String::new()).unwrap(), "");
}

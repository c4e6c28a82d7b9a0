use super::*;

const SOURCE: &str = r#"
    use rates::cents_per;
    use rates::FEE as CHARGE;

    /// Its own words.
    fn to_cents(old: Old) -> Money { Money::new(old.dollars.scaled() * cents_per()) + Money(CHARGE + bonus()) }
    fn unrelated() -> u64 { 1 }
    struct Old { dollars: u64 }
    struct Money(u64);
    struct Other;
    impl Money {
        fn new(cents: u64) -> Self { format!("{ROUNDED}"); Tier::Gold; Self(cents + 2) }
        fn halved(self) -> u64 { 3 }
    }
    impl Add for Money { fn add(self, other: Self) -> Self { Self(self.0 + other.0 + 4) } }
    impl Other { fn new() -> u64 { 5 } }
    impl From<u64> for Other { fn from(_: u64) -> Self { 6; Self } }
    trait Scaled { fn scaled(self) -> u64; }
    impl Scaled for u64 { fn scaled(self) -> u64 { self * 7 } }
    static ROUNDED: u64 = 8;
    mod rates { pub const FEE: u64 = 9; pub const TAX: u64 = 10; pub fn cents_per() -> u64 { 100 } }
    mod later_rates { pub fn cents_per() -> u64 { 1000 } }
    macro_rules! bonus_of { ($it:expr) => { fn bonus() -> u64 { $it + 11 } } }
    bonus_of!(12);
    numbered!(Tier: Plain Gold);
    #[functions] impl Wallet { fn dollars(&self) -> u64 { 13 } }
    #[cfg(test)] mod tests { fn to_cents() { 14 } }
"#;

fn hash(source: &str, name: &str) -> String {
    Source::new(&syn::parse_file(source).unwrap().items).hash([name.into()].into())
}

fn changes(old: &str, new: &str) -> bool {
    assert!(SOURCE.contains(old), "{old}");
    hash(SOURCE, "to_cents") != hash(&SOURCE.replacen(old, new, 1), "to_cents")
}

#[test]
fn an_edit_of_anything_that_a_conversion_reaches_changes_its_hash() {
    for number in ["+ 2", "+ 4", "* 7", "= 8", "= 9", "{ 100", "+ 11", "(12"] {
        assert!(changes(number, &format!("{number}0")), "{number}");
    }
    for (old, new) in [
        ("* cents_per", "+ cents_per"),
        ("use rates::cents_per", "use later_rates::cents_per"),
        ("rates::FEE as", "rates::TAX as"),
        ("Plain Gold", "Gold Plain"),
        ("struct Old { ", "struct Old { #[serde(default)] "),
    ] {
        assert!(changes(old, new), "{new}");
    }
}

#[test]
fn so_does_any_import_that_chooses_among_items_of_one_name() {
    let modules =
        "mod one { mod rates { const FEE: u8 = 1; } } mod two { mod rates { const FEE: u8 = 2; } }";
    for (import, name) in
        [("rates::*", "FEE"), ("rates", "rates::FEE"), ("rates::{self}", "rates::FEE")]
    {
        let [one, two] = ["one", "two"].map(|it| {
            hash(&format!("{modules} use {it}::{import}; fn fee() -> u8 {{ {name} }}"), "fee")
        });
        assert_ne!(one, two, "{import}");
    }
}

#[test]
fn only_a_module_of_tests_is_left_out() {
    let source = "#[cfg(not(test))] mod rates { const FEE: u8 = 1; } fn fee() -> u8 { rates::FEE }";
    assert_ne!(hash(source, "fee"), hash(&source.replace('1', "2"), "fee"));
}

#[test]
fn other_edits_do_not() {
    for number in ["u64 { 1", "{ 3", "{ 5", "{ 6", "= 10", "{ 13", "{ 14"] {
        assert!(!changes(number, &format!("{number}0")), "{number}");
    }
    assert!(!changes("Its own words", "Other words"));
    assert!(!changes("(old: Old)", "(\n    old: Old, // A comment.\n)"));
}

#[test]
fn code_that_is_not_all_in_the_source_is_unseen() {
    assert_ne!(hash(SOURCE, "to_cents"), UNSEEN);
    assert_eq!(hash(SOURCE, "of_another_crate"), UNSEEN);
    assert_eq!(hash("fn outer() { fn inner() {} }", "inner"), UNSEEN);
    assert_eq!(hash(&SOURCE.replace("= 8", r#"= include!("rate")"#), "to_cents"), UNSEEN);
}

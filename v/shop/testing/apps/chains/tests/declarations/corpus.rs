// Types whose shapes commit cd38d0cb recorded in `cd38d0cb.ndjson`, one line for each, in this order.
//
// A case has a value in JSON and the items that define its type `T`. In a `changing!` case, that value
// means something else once `S` is renumbered or `usual` gives another number.
{
    changing!("1", struct T(S););
    changing!("[[0,1],1]", struct T((u8, u8), S););
    changing!(r#"{"a":"","b":[1]}"#, struct T { a: String, b: Vec<S> });
    changing!(r#"{"a":{"a":1}}"#, struct T { a: U } struct U { a: Option<S> });
    changing!(r#"{"a":{"1":"x"}}"#, struct T { a: BTreeMap<S, String> });
    changing!(r#"{"a":{"x":1}}"#, struct T { a: BTreeMap<String, S> });
    changing!(r#"{"a":1}"#, struct T { #[serde(default, skip_serializing_if = "Option::is_none")] a: Option<S> });
    changing!(r#"{"A":[{"B":1},"C"]}"#, enum T { A(Box<T>, Box<T>), B(S), C });
    changing!(r#"{"t":"B","a":1}"#, #[serde(tag = "t")] enum T { A { a: u8 }, B { a: S } });
    changing!(r#"{"t":"B","s":1}"#, #[serde(tag = "t")] enum T { A, B(U) } struct U { s: S });
    changing!(r#"{"t":"B","c":1}"#, #[serde(tag = "t", content = "c")] enum T { A, B(S) });
    changing!(r#"{"a":1,"b":1}"#, struct T { a: u8, #[serde(flatten)] u: U } struct U { b: S });
    changing!(r#"{"a":1,"b":1}"#, struct T { a: u8, #[serde(flatten)] u: Option<U> } struct U { b: S });
    changing!(r#"{"a":1,"b":1}"#, struct T { a: u8, #[serde(flatten)] u: BTreeMap<String, S> });
    changing!(r#"{"a":1,"B":1}"#, struct T { a: u8, #[serde(flatten)] u: U } enum U { A(u8), B(S) });
    changing!(r#"{"a":1,"t":"B","b":1}"#,
        struct T { a: u8, #[serde(flatten)] u: U } #[serde(tag = "t")] enum U { A, B { b: S } });
    changing!("[1]", #[serde(untagged)] enum T { A(Vec<S>), B(Vec<String>) });
    changing!(r#"{"g":{"it":1}}"#, struct T { g: G<S> } struct G<X> { it: X });
    changing!(r#"{"Ok":1}"#, #[serde(transparent)] struct T { it: Result<S, String> });
    changing!(r#"{"start":0,"end":1}"#, struct T(std::ops::Range<S>););
    changing!(r#"{"at":"1.2.3.4","for":{"secs":1,"nanos":0},"a":1}"#,
        struct T { at: IpAddr, r#for: Duration, a: S });
    changing!("{}", struct T { #[serde(default = "usual", skip_serializing_if = "is_usual")] a: u8 });
    changing!(r#"{"a":1}"#, struct T { a: u8, #[serde(skip, default = "usual")] b: u8 });
    changing!("{}", struct T { #[serde(skip, default = "usual")] a: u8 });
    changing!("[1,2]", struct T(u8, #[serde(skip, default = "usual")] u8, u8););
    changing!("1", #[serde(transparent)] struct T { a: u8, #[serde(skip, default = "usual")] b: u8 });
    changing!(r#"{"t":"B"}"#, #[serde(tag = "t")] enum T { A { c: u8 }, B { #[serde(skip, default = "usual")] c: u8 } });
    changing!("{}", struct T { #[serde(flatten)] u: U }
        struct U { #[serde(rename = "z", default = "usual", skip_serializing_if = "is_usual")] b: u8 });

    steady!(r#"[-1,1,1.5,"x",true,null,-7,1,[1,2],[1]]"#,
        struct T(i8, u64, f32, char, bool, (), i128, std::num::NonZeroU32, [u8; 2], BTreeSet<u8>););
    steady!(r#"["1.2.3.4","1.2.3.4:5",{"secs":1,"nanos":2},{"secs_since_epoch":1,"nanos_since_epoch":2}]"#,
        struct T(IpAddr, std::net::SocketAddr, Duration, std::time::SystemTime););
    steady!(r#"{"a":{"x":[1]},"b":{"Ok":1},"c":null}"#,
        struct T { a: serde_json::Value, b: Result<u8, String>, c: U } struct U;);
    steady!(r#"{"a":[{"a":[],"b":{}}],"b":{"x":{"a":[],"b":{}}}}"#,
        #[serde(deny_unknown_fields)] struct T { a: Vec<T>, b: BTreeMap<String, T>, #[serde(default)] c: U }
        #[derive(Default)] struct U { #[serde(skip_serializing_if = "Option::is_none")] d: Option<u8> });
    steady!(r#"{"t":"a","u":"B","v":{"t":"other"}}"#,
        #[serde(tag = "t", rename_all = "snake_case")] enum T { A { u: U, v: Box<T> }, B(V), Other }
        enum U { A(u8), B } struct V { a: u8 });
    steady!(r#"{"t":"B","c":[1,2]}"#,
        #[serde(tag = "t", content = "c")] enum T { A { a: u8 }, B(u8, u8), C, D(Option<u8>) });
    steady!(r#"{"c":0,"e":1}"#, #[derive(Default)] #[serde(default)] struct T {
        #[serde(skip_serializing_if = "Vec::is_empty")] a: Vec<u8>,
        #[serde(skip_serializing_if = "String::is_empty")] b: String,
        c: u8,
        #[serde(skip)] d: u8,
        #[serde(flatten)] rest: BTreeMap<String, serde_json::Value>,
    });
    steady!(r#"{"a":"x@y","b":{},"c":"B"}"#,
        struct T { a: Box<str>, b: U, c: V } struct U {} enum V { A {}, B, #[serde(other)] C });
    steady!(r#"{"rowNumber":1,"itsKind":"sold-out"}"#,
        #[serde(rename_all = "camelCase")] struct T { #[serde(alias = "row")] row_number: u8, its_kind: U }
        #[serde(rename_all = "kebab-case")] enum U { OnSale, #[serde(alias = "gone")] SoldOut });
    steady!(r#"["x","text",5,{"a":1},null]"#, struct T(Vec<U>);
        #[serde(untagged)] enum U { A(char), B(String), C(u8), D { a: u8 }, E });
    steady!(r#"["A","other"]"#, struct T(Vec<U>); enum U { A, #[serde(untagged)] Other(String) });
    steady!("{}", struct T { #[serde(default, skip_serializing_if = "is_zero")] a: u128 });
    steady!(r#"{"a":1,"b":2,"c":[3,4]}"#, struct T { a: U, b: V, c: (V, U) } struct U(u8); struct V(u8););
    steady!(r#"{"id":"67e55044-10b1-426f-9247-bb680e5fe0c8","at":"2027-01-08T09:00:00.5Z","day":"2027-01-08","on":"Fri","price":"1.50","link":"https://example.com/","raw":[1,2],"by":{"b":1,"a":2}}"#,
        struct T { id: uuid::Uuid, at: chrono::DateTime<chrono::Utc>, day: chrono::NaiveDate, on: chrono::Weekday,
            price: rust_decimal::Decimal, link: url::Url, raw: bytes::Bytes, by: indexmap::IndexMap<String, u8> });

    library!(r#""67e55044-10b1-426f-9247-bb680e5fe0c8""#, uuid::Uuid);
    library!(r#"["2027-01-08T09:00:00+01:00","Fri","January",[5,0]]"#,
        (chrono::DateTime<chrono::FixedOffset>, chrono::Weekday, chrono::Month, chrono::TimeDelta));
    library!("[[2027,8,9,0,0,0,1,0,0],[2027,8],[5,0],5,1]",
        (time::OffsetDateTime, time::Date, time::Duration, time::Weekday, time::Month));
    library!(r#"["2027-01-08T09:00:00Z","2027-01-08","PT5S"]"#, (jiff::Timestamp, jiff::civil::Date, jiff::SignedDuration));
    library!(r#""1.50""#, rust_decimal::Decimal);
    library!(r#"{"secs":1,"nanos":2}"#, Duration);
}

//! The canonical form of arguments, in which equal JSON values are equal bytes.
//!
//! Workers tell a repeated call from a reused ID by comparing bytes, so this form is part of the
//! stored format and must never change:
//!
//! - There is no whitespace, and an object's members are in the order of their quoted names' bytes.
//! - A string escapes only `"`, `\` and control characters, each in its shortest way.
//! - A number is an exact decimal, never rounded through a float: `1.0`, `1` and `10e-1` are `1`.
//!
//! One pass checks the text and copies it. Only an object that turns out to be out of order is
//! copied again, so text that is already canonical costs little more than reading it.

use std::ops::Range;

use crate::limits;

/// A number that would need more zeros than this is written with an exponent.
const MOST_ZEROS: i64 = 64;

/// What is wrong with the text, and at which byte.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Invalid {
    pub(crate) problem: &'static str,
    pub(crate) at: usize,
}

/// Scratch space, kept between calls so that they allocate nothing.
#[derive(Default)]
pub(crate) struct Canonicalizer {
    /// The members of all objects that are open, outermost first.
    members: Vec<Member>,
    scratch: String,
}

/// Places in the output.
struct Member {
    name: Range<usize>,
    end: usize,
}

impl Canonicalizer {
    /// Adds the canonical form of the object `text` to `out`. After an error, what it added is junk.
    pub(crate) fn write(&mut self, text: &str, out: &mut String) -> Result<(), Invalid> {
        self.members.clear();
        let Self { members, scratch } = self;
        let mut pass = Pass { text, at: 0, out, members, scratch };
        if pass.peek() != Some(b'{') {
            return pass.fail("expected an object, such as {\"name\": 1}");
        }
        pass.value(1)?;
        match pass.peek() {
            None => Ok(()),
            Some(_) => pass.fail("expected nothing after the object"),
        }
    }
}

struct Pass<'a> {
    text: &'a str,
    at: usize,
    out: &'a mut String,
    members: &'a mut Vec<Member>,
    scratch: &'a mut String,
}

impl<'a> Pass<'a> {
    fn fail<T>(&self, problem: &'static str) -> Result<T, Invalid> {
        Err(Invalid { problem, at: self.at })
    }

    fn byte(&self) -> Option<u8> {
        self.text.as_bytes().get(self.at).copied()
    }

    /// The next byte that is not whitespace.
    fn peek(&mut self) -> Option<u8> {
        while let Some(b' ' | b'\t' | b'\r' | b'\n') = self.byte() {
            self.at += 1;
        }
        self.byte()
    }

    fn skip(&mut self, byte: u8) -> bool {
        let found = self.byte() == Some(byte);
        self.at += usize::from(found);
        found
    }

    /// Copies `mark` if it comes next.
    fn punctuation(&mut self, mark: u8) -> bool {
        let found = self.peek() == Some(mark);
        if found {
            self.at += 1;
            self.out.push(char::from(mark));
        }
        found
    }

    fn take_while(&mut self, wanted: impl Fn(u8) -> bool) -> &'a str {
        let rest = &self.text[self.at..];
        let length = rest.bytes().position(|byte| !wanted(byte)).unwrap_or(rest.len());
        self.at += length;
        &rest[..length]
    }

    fn value(&mut self, depth: usize) -> Result<(), Invalid> {
        match self.peek() {
            Some(b'{' | b'[') if depth > limits::NESTING => {
                self.fail("objects and arrays are nested too deeply")
            }
            Some(b'{') => self.object(depth),
            Some(b'[') => self.array(depth),
            Some(b'"') => self.string(),
            Some(b'-' | b'0'..=b'9') => self.number(),
            _ => match self.take_while(|byte| byte.is_ascii_lowercase()) {
                word @ ("true" | "false" | "null") => {
                    self.out.push_str(word);
                    Ok(())
                }
                _ => self.fail("expected a JSON value"),
            },
        }
    }

    fn array(&mut self, depth: usize) -> Result<(), Invalid> {
        self.punctuation(b'[');
        if self.punctuation(b']') {
            return Ok(());
        }
        loop {
            self.value(depth + 1)?;
            if self.punctuation(b']') {
                return Ok(());
            } else if !self.punctuation(b',') {
                return self.fail("expected `,` or `]`");
            }
        }
    }

    fn object(&mut self, depth: usize) -> Result<(), Invalid> {
        self.punctuation(b'{');
        if self.punctuation(b'}') {
            return Ok(());
        }
        let first = self.members.len();
        loop {
            if self.peek() != Some(b'"') {
                return self.fail("expected a name in double quotes");
            }
            let start = self.out.len();
            self.string()?;
            let name = start..self.out.len();
            if !self.punctuation(b':') {
                return self.fail("expected `:`");
            }
            self.value(depth + 1)?;
            self.members.push(Member { name, end: self.out.len() });
            if !self.punctuation(b',') {
                break;
            }
        }
        self.sort_members(first)?;
        self.members.truncate(first);
        if self.punctuation(b'}') { Ok(()) } else { self.fail("expected `,` or `}`") }
    }

    fn sort_members(&mut self, first: usize) -> Result<(), Invalid> {
        let members = &mut self.members[first..];
        let start = members[0].name.start;
        let name = |member: &Member| &self.out.as_bytes()[member.name.clone()];
        if members.is_sorted_by(|a, b| name(a) < name(b)) {
            return Ok(());
        }
        members.sort_unstable_by_key(name);
        if !members.is_sorted_by(|a, b| name(a) < name(b)) {
            return self.fail("an object has two members with the same name");
        }
        self.scratch.clear();
        for member in members {
            self.scratch.push_str(&self.out[member.name.start..member.end]);
            self.scratch.push(',');
        }
        self.scratch.pop();
        self.out.truncate(start);
        self.out.push_str(self.scratch);
        Ok(())
    }

    fn string(&mut self) -> Result<(), Invalid> {
        self.punctuation(b'"');
        loop {
            let plain = self.take_while(|byte| byte >= b' ' && byte != b'"' && byte != b'\\');
            self.out.push_str(plain);
            if self.skip(b'"') {
                self.out.push('"');
                return Ok(());
            } else if !self.skip(b'\\') {
                return self.fail("a string is not closed, or has an unescaped control character");
            }
            match self.escape()? {
                '"' => self.out.push_str("\\\""),
                '\\' => self.out.push_str("\\\\"),
                '\x08' => self.out.push_str("\\b"),
                '\x0c' => self.out.push_str("\\f"),
                '\n' => self.out.push_str("\\n"),
                '\r' => self.out.push_str("\\r"),
                '\t' => self.out.push_str("\\t"),
                control @ ..' ' => self.out.push_str(&format!("\\u{:04x}", u32::from(control))),
                other => self.out.push(other),
            }
        }
    }

    /// Reads what follows a backslash.
    fn escape(&mut self) -> Result<char, Invalid> {
        let character = match self.byte() {
            Some(byte @ (b'"' | b'\\' | b'/')) => char::from(byte),
            Some(b'b') => '\x08',
            Some(b'f') => '\x0c',
            Some(b'n') => '\n',
            Some(b'r') => '\r',
            Some(b't') => '\t',
            _ => {
                let first = self.code_unit()?;
                let paired = (0xd800..0xdc00).contains(&first) && self.skip(b'\\');
                let second = if paired { self.code_unit()? } else { 0 };
                return match char::decode_utf16([first, second]).next() {
                    Some(Ok(character)) => Ok(character),
                    _ => self.fail("a string has half of a surrogate pair"),
                };
            }
        };
        self.at += 1;
        Ok(character)
    }

    fn code_unit(&mut self) -> Result<u16, Invalid> {
        let digits = self.text.get(self.at..self.at + 5).and_then(|text| text.strip_prefix('u'));
        let digits = digits.filter(|digits| !digits.starts_with('+'));
        let Some(unit) = digits.and_then(|digits| u16::from_str_radix(digits, 16).ok()) else {
            return self.fail("a string has an unknown escape");
        };
        self.at += 5;
        Ok(unit)
    }

    fn digits(&mut self) -> Result<&'a str, Invalid> {
        match self.take_while(|byte| byte.is_ascii_digit()) {
            "" => self.fail("expected a digit"),
            digits => Ok(digits),
        }
    }

    fn exponent(&mut self) -> Result<i64, Invalid> {
        if !self.skip(b'e') && !self.skip(b'E') {
            return Ok(0);
        }
        let sign = if !self.skip(b'+') && self.skip(b'-') { -1 } else { 1 };
        match self.digits()?.parse::<u32>() {
            Ok(size) => Ok(sign * i64::from(size)),
            Err(_) => self.fail("a number's exponent is too large"),
        }
    }

    fn number(&mut self) -> Result<(), Invalid> {
        let negative = self.skip(b'-');
        let whole = self.digits()?;
        if whole.len() > 1 && whole.starts_with('0') {
            return self.fail("a number starts with a zero");
        }
        let fraction = if self.skip(b'.') { self.digits()? } else { "" };
        let exponent = self.exponent()?;

        self.scratch.clear();
        self.scratch.extend([whole, fraction]);
        let padded = self.scratch.trim_start_matches('0');
        let digits = padded.trim_end_matches('0');
        if digits.is_empty() {
            self.out.push('0');
            return Ok(());
        }
        if negative {
            self.out.push('-');
        }
        let exponent = exponent - fraction.len() as i64 + (padded.len() - digits.len()) as i64;
        write_decimal(digits, exponent, self.out);
        Ok(())
    }
}

/// Writes `digits` times ten to the `exponent`. The digits neither start nor end with a zero.
fn write_decimal(digits: &str, exponent: i64, out: &mut String) {
    let zeros = |count: i64| std::iter::repeat_n('0', count as usize);
    let before_point = digits.len() as i64 + exponent;
    if exponent > MOST_ZEROS || before_point < -MOST_ZEROS {
        out.extend([digits, "e", itoa::Buffer::new().format(exponent)]);
    } else if exponent >= 0 {
        out.push_str(digits);
        out.extend(zeros(exponent));
    } else if before_point > 0 {
        let (whole, fraction) = digits.split_at(before_point as usize);
        out.extend([whole, ".", fraction]);
    } else {
        out.push_str("0.");
        out.extend(zeros(-before_point));
        out.push_str(digits);
    }
}

#[cfg(test)]
mod tests;

//! Reads and writes *plain* JSON, which nearly all calls and replies are, several times quicker than
//! `serde_json` does (journal/gateway-cost.md).
//!
//! Plain JSON has no escapes, no exponents, no whitespace but spaces, and little nesting. So its strings
//! can be borrowed, and it fits on a line. The [`Scanner`] accepts only valid JSON. For all other text it
//! returns `None`, and the caller asks `serde_json`, which also words the errors.

const MAX_DEPTH: usize = 8;

/// How many bytes at the start a JSON string holds as they are.
#[inline(always)]
pub fn unescaped_length(bytes: &[u8]) -> usize {
    const ONES: u64 = u64::MAX / 255;
    // Sets the top bit of the first byte that is less than `limit`, and perhaps of later ones.
    let below = |word: u64, limit: u8| word.wrapping_sub(ONES * u64::from(limit)) & !word;
    let equal = |word: u64, byte: u8| below(word ^ (ONES * u64::from(byte)), 1);
    let (words, rest) = bytes.as_chunks::<8>();
    for (index, word) in words.iter().enumerate() {
        let word = u64::from_le_bytes(*word);
        let marks = (below(word, b' ') | equal(word, b'"') | equal(word, b'\\')) & (ONES << 7);
        if marks != 0 {
            return index * 8 + marks.trailing_zeros() as usize / 8;
        }
    }
    let is_escaped = |byte: &u8| matches!(byte, ..b' ' | b'"' | b'\\');
    words.len() * 8 + rest.iter().position(is_escaped).unwrap_or(rest.len())
}

/// Appends `text` as a JSON string.
#[inline]
pub fn write_string(text: &str, out: &mut Vec<u8>) {
    if unescaped_length(text.as_bytes()) == text.len() {
        out.push(b'"');
        out.extend_from_slice(text.as_bytes());
        out.push(b'"');
    } else {
        serde_json::to_writer(out, text).expect("a vector takes any write");
    }
}

pub struct Scanner<'a> {
    text: &'a str,
    at: usize,
}

impl<'a> Scanner<'a> {
    /// Gives `read` a scanner, with which it must read all of `text`.
    #[inline]
    pub fn read<T>(text: &'a str, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let mut scanner = Self { text, at: 0 };
        read(&mut scanner).filter(|_| scanner.peek().is_none())
    }

    /// Skips spaces, and returns the next byte.
    #[inline]
    pub fn peek(&mut self) -> Option<u8> {
        while self.skip(b' ') {}
        self.byte()
    }

    /// Reads an object. `member` gets each name, and must read its value.
    #[inline]
    pub fn object(
        &mut self,
        mut member: impl FnMut(&'a str, &mut Self) -> Option<()>,
    ) -> Option<()> {
        self.list(*b"{}", |scanner| {
            let name = scanner.string()?;
            scanner.mark(b':')?;
            member(name, scanner)
        })
    }

    /// Reads an object whose names are known. `member` must read a [name](Self::name) and its value.
    #[inline(always)]
    pub fn record(&mut self, mut member: impl FnMut(&mut Self) -> Option<()>) -> Option<()> {
        self.list(*b"{}", |scanner| scanner.peek().and_then(|_| member(scanner)))
    }

    /// Reads this name and its colon, if they come next. Inlined, it compares a few words, where
    /// finding a name's end would take a loop.
    #[inline(always)]
    pub fn name(&mut self, name: &'static str) -> bool {
        let is_next = matches!(
            self.text.as_bytes()[self.at..].get(..name.len() + 3),
            Some([b'"', found @ .., b'"', b':']) if found == name.as_bytes()
        );
        if is_next {
            self.at += name.len() + 3;
        }
        is_next
    }

    /// Reads an array. `item` must read one value.
    #[inline]
    pub fn array(&mut self, item: impl FnMut(&mut Self) -> Option<()>) -> Option<()> {
        self.list(*b"[]", item)
    }

    /// Reads a string, and returns it without its quotes.
    #[inline(always)]
    pub fn string(&mut self) -> Option<&'a str> {
        self.mark(b'"')?;
        let start = self.at;
        let end = start + unescaped_length(&self.text.as_bytes()[start..]);
        self.at = end;
        self.skip(b'"').then(|| &self.text[start..end])
    }

    /// Reads any value, and returns its text.
    #[inline]
    pub fn value(&mut self) -> Option<&'a str> {
        self.peek()?;
        let start = self.at;
        self.skip_value(MAX_DEPTH)?;
        Some(&self.text[start..self.at])
    }

    fn skip_value(&mut self, depth: usize) -> Option<()> {
        match self.peek()? {
            b'"' => self.string().map(drop),
            b'{' if depth > 0 => self.object(|_, scanner| scanner.skip_value(depth - 1)),
            b'[' if depth > 0 => self.array(|scanner| scanner.skip_value(depth - 1)),
            b'-' | b'0'..=b'9' => {
                self.skip(b'-');
                if !self.skip(b'0') {
                    self.digits()?;
                }
                if self.skip(b'.') { self.digits() } else { Some(()) }
            }
            _ => {
                let rest = &self.text[self.at..];
                let word =
                    ["null", "true", "false"].iter().find(|word| rest.starts_with(**word))?;
                self.at += word.len();
                Some(())
            }
        }
    }

    #[inline(always)]
    fn list(
        &mut self,
        [open, close]: [u8; 2],
        mut item: impl FnMut(&mut Self) -> Option<()>,
    ) -> Option<()> {
        self.mark(open)?;
        if self.mark(close).is_some() {
            return Some(());
        }
        loop {
            item(self)?;
            if self.mark(b',').is_none() {
                return self.mark(close);
            }
        }
    }

    fn digits(&mut self) -> Option<()> {
        let rest = &self.text.as_bytes()[self.at..];
        let count = rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
        self.at += count;
        (count > 0).then_some(())
    }

    #[inline(always)]
    fn mark(&mut self, byte: u8) -> Option<()> {
        (self.skip(byte) || self.peek().is_some() && self.skip(byte)).then_some(())
    }

    #[inline]
    fn skip(&mut self, byte: u8) -> bool {
        let is_next = self.byte() == Some(byte);
        if is_next {
            self.at += 1;
        }
        is_next
    }

    #[inline]
    fn byte(&self) -> Option<u8> {
        self.text.as_bytes().get(self.at).copied()
    }
}

/// Stores a member's value, unless the object had that member already.
#[inline]
pub fn once<T>(place: &mut Option<T>, value: T) -> Option<()> {
    place.replace(value).is_none().then_some(())
}

#[cfg(test)]
mod tests;

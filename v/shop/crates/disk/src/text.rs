//! Reads the files that people write.

use std::io::{self, ErrorKind};
use std::path::Path;

/// Reads a file of UTF-8, without its byte order marks.
pub fn read_text(path: &Path) -> io::Result<String> {
    String::from_utf8(read_unmarked(path)?).map_err(|_| not_utf8("it is not UTF-8"))
}

/// The same for a format such as PEM, whose comments may have any encoding.
pub fn read_unmarked(path: &Path) -> io::Result<Vec<u8>> {
    let bytes = std::fs::read(path)?;
    if let [0xff, 0xfe, ..] | [0xfe, 0xff, ..] = bytes[..] {
        return Err(not_utf8("it has the byte order mark of UTF-16"));
    }
    // Files that were joined may each begin with a mark.
    let lines = bytes.split_inclusive(|&byte| byte == b'\n');
    let lines = lines.map(|line| line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line));
    Ok(lines.collect::<Vec<_>>().concat())
}

fn not_utf8(cause: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("{cause}; save it as UTF-8"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_is_dropped_and_another_encoding_is_named() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let read = |bytes: &[u8]| {
            std::fs::write(&file, bytes).unwrap();
            read_text(file.path()).map_err(|error| error.to_string())
        };
        assert_eq!(read("\u{feff}a\r\n\u{feff}b\u{feff}".as_bytes()).unwrap(), "a\r\nb\u{feff}");
        assert!(read(b"\xff\xfea\0").unwrap_err().contains("UTF-16"));
        assert!(read(b"caf\xe9").unwrap_err().contains("not UTF-8"));
        assert_eq!(read_unmarked(file.path()).unwrap(), b"caf\xe9");
    }
}

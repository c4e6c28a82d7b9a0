//! Keys and values, end to end. Leaves, messages and the results of ranges all have this form.

/// Entries in the order in which they were added.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Entries {
    packed: Vec<u8>,
    len: usize,
}

impl Entries {
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        pack(&mut self.packed, key, value);
        self.len += 1;
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        Unpack(&self.packed)
    }

    pub(crate) fn packed(&self) -> &[u8] {
        &self.packed
    }
}

/// Appends one entry. Its key and its value each follow their length, which is a varint.
pub(super) fn pack(packed: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    for part in [key, value] {
        let mut length = part.len();
        while length >= 0x80 {
            packed.push(length as u8 | 0x80);
            length >>= 7;
        }
        packed.push(length as u8);
        packed.extend_from_slice(part);
    }
}

/// Reads what [`pack`] wrote. It holds the bytes that are left.
#[derive(Clone, Copy)]
pub(super) struct Unpack<'a>(pub(super) &'a [u8]);

impl<'a> Unpack<'a> {
    #[inline]
    fn part(&mut self) -> Option<&'a [u8]> {
        let (mut length, mut shift) = (0, 0);
        loop {
            let byte = *self.0.split_off_first()?;
            length |= usize::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return self.0.split_off(..length);
            }
            shift += 7;
        }
    }
}

impl<'a> Iterator for Unpack<'a> {
    type Item = (&'a [u8], &'a [u8]);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        Some((self.part()?, self.part()?))
    }
}

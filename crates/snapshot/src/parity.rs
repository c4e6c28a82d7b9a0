//! Reed-Solomon parity, with which a read repairs a flipped bit or a lost sector.
//!
//! ```text
//! object = segments, table, recovery pages, table, MARK, manifest if it is a checkpoint's
//! table  = MARK, block with the two lengths and a checksum of every page
//! ```
//!
//! The parity protects the object's *data*, which is the segments followed by the manifest. That is
//! cut into *stripes* of at most 256 pages, and each stripe gets 10 recovery pages. Any 10 damaged
//! pages of a stripe can be repaired. A page has 512 to 4,096 bytes, so that covers 4 KiB in a row.
//!
//! The parity lies between the segments, which are read from the start, and the manifest, which is
//! read from the end. So only the scrub and a read that has met damage look at it, and an object may lack it.
//! Such a read searches backwards for either table, because the footer may be what is damaged.
//!
//! No answer depends on the parity: repaired bytes must still pass the checksums of their blocks.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::block::{Framing, HEADER_BYTES, NO_OFFSET};
use crate::manifest::{Contents, MAX_OBJECT_BYTES};
use crate::name::ObjectName;
use crate::{Error, Part, Snapshots, Tuning};

pub(crate) const MARK: &[u8] = b"EWPARITY";
const STRIPE_PAGES: usize = 256;
const RECOVERY_PAGES: usize = 10;
const MIN_PAGE_BYTES: usize = 512;
const MAX_PAGE_BYTES: usize = 4096;

type PageChecksum = [u8; 4];

/// Where everything is, which follows from the lengths of the data.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Layout {
    #[serde(with = "postcard::fixint::le")]
    pub segment_bytes: u64,
    #[serde(with = "postcard::fixint::le")]
    pub manifest_bytes: u64,
}

impl Layout {
    fn data_bytes(self) -> usize {
        (self.segment_bytes + self.manifest_bytes) as usize
    }

    fn page_bytes(self) -> usize {
        let stripes = self.data_bytes().div_ceil(STRIPE_PAGES * MAX_PAGE_BYTES).max(1);
        self.data_bytes().div_ceil(stripes * STRIPE_PAGES).next_multiple_of(64).max(MIN_PAGE_BYTES)
    }

    fn stripe_bytes(self) -> usize {
        STRIPE_PAGES * self.page_bytes()
    }

    fn stripes(self) -> usize {
        self.data_bytes().div_ceil(self.stripe_bytes())
    }

    fn pages(self) -> usize {
        self.data_bytes().div_ceil(self.page_bytes()) + self.stripes() * RECOVERY_PAGES
    }

    fn table_bytes(self) -> usize {
        MARK.len() + HEADER_BYTES + size_of::<Self>() + self.pages() * size_of::<PageChecksum>()
    }

    /// Where a stripe's recovery pages begin, counted from the end of the segments.
    fn recovery_offset(self, stripe: usize) -> usize {
        self.table_bytes() + stripe * RECOVERY_PAGES * self.page_bytes()
    }

    fn parity_bytes(self) -> usize {
        self.recovery_offset(self.stripes()) + self.table_bytes() + MARK.len()
    }
}

/// Turns the data of the object `name` into what is stored.
pub(crate) fn protect(
    name: ObjectName,
    mut data: Vec<u8>,
    segment_bytes: u64,
    tuning: &Tuning,
) -> Bytes {
    if data.is_empty() || !tuning.writes_parity {
        return data.into();
    }
    let layout = Layout { segment_bytes, manifest_bytes: data.len() as u64 - segment_bytes };
    let (page_bytes, mut table, mut recovery) = (layout.page_bytes(), MARK.to_vec(), Vec::new());
    Framing::begin(&mut table);
    postcard::to_io(&layout, &mut table).expect("a vector takes any write");
    for stripe in data.chunks(layout.stripe_bytes()) {
        let (whole, rest) = stripe.split_at(stripe.len() - stripe.len() % page_bytes);
        let mut last = rest.to_vec();
        last.resize(rest.len().next_multiple_of(page_bytes), 0);
        let pages = Vec::from_iter(whole.chunks(page_bytes).chain(last.chunks(page_bytes)));
        let added = reed_solomon_simd::encode(pages.len(), RECOVERY_PAGES, &pages);
        let added = added.expect("the pages have one size");
        table.extend(pages.into_iter().chain(added.iter().map(Vec::as_slice)).flat_map(checksum));
        recovery.extend(added.concat());
    }
    Framing::new(name).close(&mut table[MARK.len()..], NO_OFFSET);

    let manifest = data.split_off(segment_bytes as usize);
    data.reserve_exact(layout.parity_bytes() + manifest.len());
    for part in [&table, &recovery, &table, MARK, &manifest] {
        data.extend_from_slice(part);
    }
    data.into()
}

/// The reverse of [`protect`]. Returns `None` if the segments are not `contents`.
pub(crate) fn strip(name: ObjectName, mut stored: Vec<u8>, contents: Contents) -> Option<Vec<u8>> {
    let (segments, rest) = stored.split_at_checked(contents.bytes as usize)?;
    let parity_bytes = Parity::find(name, rest).map_or(0, |it| it.layout.parity_bytes());
    let parity = segments.len()..segments.len() + parity_bytes.min(rest.len());
    (Contents::of(segments) == contents).then_some(())?;
    stored.drain(parity);
    Some(stored)
}

fn checksum(page: &[u8]) -> PageChecksum {
    (xxh3_64(page) as u32).to_le_bytes()
}

pub(crate) struct Parity {
    name: ObjectName,
    pub layout: Layout,
    /// For each stripe, those of its pages and then those of its recovery pages.
    checksums: Vec<PageChecksum>,
}

impl Parity {
    fn find(name: ObjectName, tail: &[u8]) -> Option<Self> {
        memchr::memmem::rfind_iter(tail, MARK).find_map(|at| {
            let (body, _) = Framing::new(name).open(&tail[at + MARK.len()..], NO_OFFSET).ok()?;
            let (layout, checksums): (Layout, _) = postcard::take_from_bytes(body).ok()?;
            let checksums = checksums.as_chunks().0.to_vec();
            let fits = layout.segment_bytes.max(layout.manifest_bytes) <= MAX_OBJECT_BYTES
                && checksums.len() == layout.pages();
            fits.then_some(Self { name, layout, checksums })
        })
    }

    /// Whether `stored`, which is all of the parity, has both tables and every recovery page.
    fn is_intact(&self, stored: &[u8]) -> bool {
        let (table, rest) = stored.split_at(self.layout.table_bytes());
        let Some(recovery) = rest.strip_suffix(MARK).and_then(|it| it.strip_suffix(table)) else {
            return false;
        };
        let stripes = self.checksums.chunks(STRIPE_PAGES + RECOVERY_PAGES);
        let expected = stripes.flat_map(|stripe| &stripe[stripe.len() - RECOVERY_PAGES..]);
        recovery.chunks(self.layout.page_bytes()).map(checksum).eq(expected.copied())
    }
}

/// Repairs a stripe's `pages` if it can. They are padded to whole pages, and so is `recovery`.
fn repair_stripe(pages: &mut [u8], recovery: &[u8], checksums: &[PageChecksum]) {
    let page_bytes = recovery.len() / RECOVERY_PAGES;
    let count = pages.len() / page_bytes;
    let intact =
        |first: usize| move |(at, page): &(usize, &[u8])| checksum(page) == checksums[first + at];
    let restored = reed_solomon_simd::decode(
        count,
        RECOVERY_PAGES,
        pages.chunks(page_bytes).enumerate().filter(intact(0)),
        recovery.chunks(page_bytes).enumerate().filter(intact(count)),
    );
    for (at, page) in restored.unwrap_or_default() {
        pages[at * page_bytes..][..page_bytes].copy_from_slice(&page);
    }
}

impl Snapshots {
    /// Returns `None` if the object has no parity, or has lost both tables.
    pub(crate) async fn parity(&self, name: ObjectName) -> Result<Option<Parity>, Error> {
        let mut bytes = self.tuning.small_bytes();
        loop {
            let tail = self.store.get(&name.to_string(), Part::Last(bytes)).await?;
            let found = Parity::find(name, &tail);
            if found.is_some() || (tail.len() as u64) < bytes || bytes >= self.tuning.slice_bytes {
                return Ok(found);
            }
            bytes = (8 * bytes).min(self.tuning.slice_bytes);
        }
    }

    /// Reads an object's parity, and returns its size unless it is damaged.
    pub(crate) async fn intact_parity(
        &self,
        name: ObjectName,
        Contents { bytes: segment_bytes, .. }: Contents,
    ) -> Result<Option<u64>, Error> {
        let read = async |bytes: usize| {
            let part = Part::Range(segment_bytes..segment_bytes + bytes as u64);
            self.store.get(&name.to_string(), part).await
        };
        let guess = Layout { segment_bytes, manifest_bytes: 0 }.parity_bytes();
        let mut stored = read(guess + self.tuning.small_bytes() as usize).await?;
        let Some(parity) = Parity::find(name, &stored) else { return Ok(None) };
        let bytes = parity.layout.parity_bytes();
        if stored.len() < bytes {
            stored = read(bytes).await?;
        }
        let check = move || stored.get(..bytes).is_some_and(|stored| parity.is_intact(stored));
        Ok(self.spawner.run(check).await.then_some(bytes as u64))
    }

    /// Reads a range of an object's data, and repairs what can be repaired. The result is unchecked.
    pub(crate) async fn read_repaired(
        &self,
        parity: &Parity,
        range: Range<u64>,
    ) -> Result<Vec<u8>, Error> {
        let (layout, mut repaired) = (parity.layout, Vec::new());
        let (split, stripe_bytes) = (layout.segment_bytes as usize, layout.stripe_bytes());
        let (start, end) = (range.start as usize, layout.data_bytes().min(range.end as usize));
        for stripe in start / stripe_bytes..end.div_ceil(stripe_bytes) {
            let from = stripe * stripe_bytes;
            let to = layout.data_bytes().min(from + stripe_bytes);
            let mut pages = self.read_padded(parity, 0, from..to.min(split)).await?;
            let manifest = self.read_padded(parity, layout.parity_bytes(), from.max(split)..to);
            pages.extend(manifest.await?);
            pages.resize(pages.len().next_multiple_of(layout.page_bytes()), 0);
            let recovery = layout.recovery_offset(stripe)..layout.recovery_offset(stripe + 1);
            let recovery = self.read_padded(parity, split, recovery).await?;
            let checksums = parity.checksums.chunks(STRIPE_PAGES + RECOVERY_PAGES).nth(stripe);
            let checksums = checksums.expect("the table fits its layout").to_vec();
            let repair = move || {
                repair_stripe(&mut pages, &recovery, &checksums);
                pages
            };
            let pages = self.spawner.run(repair).await;
            repaired.extend(pages.get(start.max(from) - from..end.min(to) - from).unwrap_or(&[]));
        }
        Ok(repaired)
    }

    /// Reads `range`, counted from `base`. What a truncated object lacks is filled with zeros.
    async fn read_padded(
        &self,
        parity: &Parity,
        base: usize,
        range: Range<usize>,
    ) -> Result<Vec<u8>, Error> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let part = Part::Range((base + range.start) as u64..(base + range.end) as u64);
        let mut bytes = Vec::from(self.store.get(&parity.name.to_string(), part).await?);
        bytes.resize(range.len(), 0);
        Ok(bytes)
    }

    /// All of an object's data, unless its segments are beyond repair.
    pub(crate) async fn repaired_data(
        &self,
        name: ObjectName,
        contents: Contents,
    ) -> Result<Option<Vec<u8>>, Error> {
        let Some(parity) = self.parity(name).await? else { return Ok(None) };
        let data = self.read_repaired(&parity, 0..u64::MAX).await?;
        let is_whole = move |data: &Vec<u8>| {
            data.get(..contents.bytes as usize).is_some_and(|it| Contents::of(it) == contents)
        };
        Ok(self.spawner.run(move || Some(data).filter(is_whole)).await)
    }
}

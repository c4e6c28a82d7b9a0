//! Keeps another cluster's object from passing for one of ours that has no [salt](crate::name::Salt).
//!
//! The blocks of such an object do not say who wrote them, but its manifest has a checksum of all of them. So a
//! process reads all of it once, before it uses any part. If that checksum fails although every block passes its
//! own, the object is another's. Otherwise it is ours, and any damage costs only the blocks that it has hit.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use xxhash_rust::xxh3::Xxh3;

use crate::block::{Framing, NO_OFFSET};
use crate::manifest::{Contents, Manifest};
use crate::name::ObjectName;
use crate::{Error, Part, Snapshots, parity};

/// Whether an object has passed. It is locked during the check.
type Verdict = Arc<futures::lock::Mutex<bool>>;

/// The objects without a salt, among those of all the manifests that were read.
#[derive(Clone, Default)]
pub(crate) struct Unsalted(Arc<Mutex<BTreeMap<ObjectName, (Contents, Verdict)>>>);

impl Unsalted {
    pub(crate) fn add(&self, manifest: &Manifest) {
        for (object, contents) in manifest.objects.iter().filter(|(it, _)| it.salt.0 == 0) {
            self.0.lock().entry(*object).or_insert_with(|| (*contents, Verdict::default()));
        }
    }

    /// False if `contents` are those of another cluster's object of this name.
    pub(crate) fn may_be_ours(&self, object: ObjectName, contents: Contents) -> bool {
        self.0.lock().get(&object).is_none_or(|(ours, _)| *ours == contents)
    }

    /// Makes the next read check it again.
    pub(crate) fn doubt(&self, object: ObjectName) {
        self.0.lock().entry(object).and_modify(|(_, verdict)| *verdict = Verdict::default());
    }
}

impl Snapshots {
    pub(crate) async fn check_origin(&self, object: ObjectName) -> Result<(), Error> {
        let known = (object.salt.0 == 0).then(|| self.unsalted.0.lock().get(&object).cloned());
        let Some((contents, verdict)) = known.flatten() else { return Ok(()) };
        let mut has_passed = verdict.lock().await;
        if !*has_passed && self.is_foreign(object, contents).await? {
            return Err(Error::corrupt(object, "another cluster wrote it"));
        }
        *has_passed = true;
        Ok(())
    }

    async fn is_foreign(&self, object: ObjectName, contents: Contents) -> Result<bool, Error> {
        let (name, step, mut hasher) = (object.to_string(), self.tuning.scrub_bytes(), Xxh3::new());
        for start in (0..contents.bytes).step_by(step as usize) {
            hasher.update(
                &self
                    .store
                    .get(&name, Part::Range(start..contents.bytes.min(start + step)))
                    .await?,
            );
        }
        if hasher.digest() == contents.checksum {
            return Ok(false);
        }
        let all =
            self.store.get(&name, Part::Range(0..contents.bytes + self.tuning.slice_bytes)).await?;
        let framing = Framing::new(object);
        let intact = framing.intact_bytes(&all, 0);
        let rest = &all[intact as usize..];
        let ends_well = rest.is_empty()
            || rest.starts_with(parity::MARK)
            || framing.open(rest, NO_OFFSET).is_ok();
        Ok(intact >= contents.bytes || (intact > 0 && ends_well))
    }
}

#[cfg(test)]
mod tests {
    use epochwright_engine::Secret;
    use futures::executor::block_on;

    use super::*;
    use crate::segment::SegmentWriter;
    use crate::{InlineSpawner, MemoryStore, Tuning};

    #[test]
    fn another_clusters_object_is_refused_and_a_damaged_one_of_ours_is_not() {
        let name = ObjectName::parse("v000001-w000-j00000000-0000.merged").unwrap();
        let write = |values: &[&[u8]]| {
            let mut object = SegmentWriter::new(name, Secret::PUBLIC, &Tuning::DEFAULT, 0, 0);
            for value in values {
                object.push((b"ewallet", Some(value)));
                object.end_segment(());
            }
            object.finish()
        };
        let (ours, segments) = write(&[b"1", b"2"]);
        let is_read = |stored: Vec<u8>| {
            let store = Arc::new(MemoryStore::default());
            let snapshots = Snapshots::new(store, Arc::new(InlineSpawner), Tuning::DEFAULT);
            let objects = [(name, Contents::of(&ours))].into();
            snapshots.unsalted.add(&Manifest { objects, ..Manifest::default() });
            block_on(snapshots.store.put(&name.to_string(), stored.into())).unwrap();
            block_on(snapshots.get(segments[0].1.whole())).is_ok()
        };
        let mut damaged = ours.clone();
        *damaged.last_mut().unwrap() ^= 1;
        assert!(
            is_read(ours.clone()) && is_read(damaged) && is_read(ours[..ours.len() - 1].into())
        );
        for values in [&[&b"7"[..]][..], &[b"7", b"2"], &[b"7", b"22", b"3"]] {
            assert!(!is_read(write(values).0));
        }
    }
}

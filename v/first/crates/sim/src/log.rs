//! The log: durable and ordered, behind a network that is neither.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use epochwright_cluster::{ControlLog, ControlRecord};
use epochwright_engine::{Epoch, Stamp};
use futures::channel::oneshot;

use crate::network::Node;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stream {
    Control,
    Shard(u16),
}

#[derive(Default)]
pub(crate) struct Log {
    streams: BTreeMap<Stream, Records>,
    /// As seen by a reader that is never behind.
    pub(crate) control: ControlLog,
    /// Of the cuts that counted.
    pub(crate) stamps: BTreeMap<Epoch, Stamp>,
}

#[derive(Default)]
struct Records {
    all: Vec<Bytes>,
    /// Those before it have been trimmed.
    first: u64,
    waiting: Vec<oneshot::Sender<()>>,
}

pub(crate) struct Trimmed;

impl Log {
    fn stream(&mut self, stream: Stream) -> &mut Records {
        self.streams.entry(stream).or_default()
    }
}

impl World {
    /// The result is `None` if the outcome is unknown.
    pub(crate) fn append(
        self: &Rc<Self>,
        from: Node,
        stream: Stream,
        record: Bytes,
    ) -> impl Future<Output = Option<()>> + use<> {
        let world = Rc::clone(self);
        self.request(from, Node::Log, move || {
            world.witness(&record);
            let mut log = world.log.borrow_mut();
            let records = log.stream(stream);
            let offset = records.all.len() as u64;
            records.all.push(record.clone());
            records.waiting.clear();
            if stream == Stream::Control {
                world.follow_control(&mut log, from, offset, &record);
            }
        })
    }

    pub(crate) fn trim(self: &Rc<Self>, from: Node, stream: Stream, first: u64) {
        let world = Rc::clone(self);
        drop(self.request(from, Node::Log, move || {
            let mut log = world.log.borrow_mut();
            let records = log.stream(stream);
            assert!(first <= records.all.len() as u64, "a trim beyond the end of {stream:?}");
            records.first = records.first.max(first);
        }));
    }

    pub(crate) async fn bounds(&self, asker: Node, stream: Stream) -> Range<u64> {
        self.get_through(asker, Node::Log).await;
        let bounds = {
            let mut log = self.log.borrow_mut();
            let records = log.stream(stream);
            records.first..records.all.len() as u64
        };
        self.get_through(Node::Log, asker).await;
        bounds
    }

    /// Waits for the record at `from`, and returns it with some of those that follow.
    pub(crate) async fn read(
        &self,
        reader: Node,
        stream: Stream,
        from: u64,
    ) -> Result<Vec<Bytes>, Trimmed> {
        while let Some(appended) = self.next_append(stream, from) {
            appended.await.ok();
        }
        self.get_through(Node::Log, reader).await;
        let mut log = self.log.borrow_mut();
        let records = log.stream(stream);
        if from < records.first {
            self.count("readers overtaken by a trim");
            return Err(Trimmed);
        }
        Ok(records.all[from as usize..].iter().take(1 + self.below(32)).cloned().collect())
    }

    fn next_append(&self, stream: Stream, wanted: u64) -> Option<oneshot::Receiver<()>> {
        let mut log = self.log.borrow_mut();
        let records = log.stream(stream);
        (records.all.len() as u64 <= wanted).then(|| {
            let (waiter, appended) = oneshot::channel();
            records.waiting.push(waiter);
            appended
        })
    }

    fn follow_control(&self, log: &mut Log, from: Node, offset: u64, record: &[u8]) {
        let record = ControlRecord::decode(record).expect("only whole records are appended");
        let counts = log.control.accept(offset, &record);
        let verdict = if counts { "counts" } else { "is ignored" };
        match &record {
            ControlRecord::View(view) => {
                let names = Vec::from_iter(view.members.iter().map(|member| &member.name));
                self.trace(format_args!("{from:?}: view {} {verdict}: {names:?}", view.number));
                self.count(if counts { "views" } else { "views ignored" });
            }
            ControlRecord::Cut(cut) => {
                let (view, epoch, ends) = (cut.view, cut.epoch, &cut.ends);
                let checkpoint = cut.checkpoint.as_ref().map(|checkpoint| checkpoint.epoch);
                self.trace(format_args!(
                    "{from:?}: cut {view}/{epoch} {verdict}: ends {ends:?}, announces {checkpoint:?}"
                ));
                self.count(if counts { "cuts" } else { "cuts ignored" });
                if !counts {
                    return;
                }
                if checkpoint.is_some() {
                    self.count("checkpoints");
                }
                if log.stamps.values().next_back().is_some_and(|last| last.time > cut.stamp.time) {
                    self.fail(format!("time ran backwards in epoch {epoch}"));
                }
                log.stamps.insert(epoch, cut.stamp);
            }
        }
    }
}

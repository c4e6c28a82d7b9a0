//! One quick reader of the control log on each machine.
//!
//! Each worker's fetch of a cut loads one broker, and crosses the network with the next epoch's frames. So
//! a hub passes every record that it reads on to its crew, who then read the log only slowly.
//!
//! The fence is unchanged. The record at an offset never changes, so it does not matter who brings
//! it. A worker takes records only in the order of their offsets, and decides for itself which count.
//! An evicted hub can therefore tell its crew nothing false, and cannot hide a view from them.
//!
//! If a note is lost, the slow reader brings the record a little later. If a later note shows the gap,
//! or the hub falls silent, the worker reads quickly again.

use bytes::Bytes;
use epochwright_engine::WorkerIndex;

use super::peer_message::{Payload, PeerMessage};
use super::{Context, Effect};
use crate::{Member, Routes};

#[derive(Default)]
pub(super) struct ControlRelay {
    /// This hub's crew, by index and incarnation, for as long as it keeps links to them.
    spokes: Vec<(WorkerIndex, u64)>,
    /// This worker's hub in the newest view, unless it is a hub or no member.
    hub: Option<Member>,
    /// That reader lags behind the hub, so a trim that overtakes it may have taken nothing unread.
    pub(super) reads_slowly: bool,
}

impl ControlRelay {
    /// Takes the crew whose links have just been asked for.
    pub(super) fn serve(&mut self, spokes: impl IntoIterator<Item = (WorkerIndex, u64)>) {
        self.spokes = spokes.into_iter().collect();
    }

    pub(super) fn pass_on(cx: &mut Context, offset: u64, bytes: &Bytes) {
        for &(to, incarnation) in &cx.relay.spokes {
            let payload = Payload::Control { offset, bytes: bytes.clone() };
            cx.effects.push_back(Effect::SendMessage(PeerMessage { to, incarnation, payload }));
        }
    }

    /// A hub has passed a record on, so its link is up. After a gap its notes are of no use, and a
    /// slow reader might never close the gap while records keep coming.
    pub(super) fn heard(cx: &mut Context, offset: u64) {
        Self::read(cx, cx.relay.hub.is_some() && offset <= cx.history.next_offset());
    }

    /// The view that evicts a hub must not wait for its crew's slow readers.
    pub(super) fn peer_is_silent(cx: &mut Context, peer: u64) {
        if cx.relay.hub.as_ref().is_some_and(|hub| hub.incarnation == peer) {
            Self::read(cx, false);
        }
    }

    /// A worker with a new hub, or none, reads for itself until it hears from one.
    pub(super) fn view_changed(cx: &mut Context) {
        let hub = cx.history.view().and_then(|view| {
            let me = view.index_of(&cx.identity.member)?;
            let hub = Routes::of(view, me).hub();
            (hub != me).then(|| view.members[usize::from(hub)].clone())
        });
        if std::mem::replace(&mut cx.relay.hub, hub) != cx.relay.hub {
            Self::read(cx, false);
        }
    }

    /// Starts a reader at the first unread record, unless there is one of that speed.
    pub(super) fn read(cx: &mut Context, slowly: bool) {
        if std::mem::replace(&mut cx.relay.reads_slowly, slowly) != slowly {
            cx.effects.push_back(Effect::ReadControl { from: cx.history.next_offset(), slowly });
        }
    }
}

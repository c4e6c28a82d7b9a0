//! Relays control records, so that each machine needs only one fast reader of the control log.
//!
//! Every fetch of a cut loads one broker, and competes on the network with the next epoch's frames.
//! So a hub forwards every record that it reads to its spokes, which then poll the log only slowly.
//!
//! Fencing still works. The record at an offset never changes, so it does not matter who delivers
//! it. A worker takes records only in the order of their offsets, and decides for itself which are
//! accepted. An evicted hub therefore cannot tell its spokes anything false, or hide a view from
//! them.
//!
//! If a message is lost, the slow reader delivers the record a little later. If a later message
//! reveals the gap, or the hub falls silent, the worker switches to a fast reader.

use bytes::Bytes;
use epochwright_engine::WorkerIndex;

use super::peer_message::{Payload, PeerMessage};
use super::{Context, Effect};
use crate::{Member, Routes};

#[derive(Default)]
pub(super) struct ControlRelay {
    /// This hub's spokes, by index and incarnation, while it keeps links to them.
    spokes: Vec<(WorkerIndex, u64)>,
    /// This worker's hub in the newest view. `None` if it is itself a hub, or not a member.
    hub: Option<Member>,
    /// A slow reader lags behind the hub, so a trim that overtakes it may have removed nothing
    /// unread.
    pub(super) reads_slowly: bool,
}

impl ControlRelay {
    /// Sets the spokes, whose links have just been requested.
    pub(super) fn serve(&mut self, spokes: impl IntoIterator<Item = (WorkerIndex, u64)>) {
        self.spokes = spokes.into_iter().collect();
    }

    pub(super) fn pass_on(cx: &mut Context, offset: u64, bytes: &Bytes) {
        for &(to, incarnation) in &cx.relay.spokes {
            let payload = Payload::Control { offset, bytes: bytes.clone() };
            cx.effects.push_back(Effect::SendMessage(PeerMessage { to, incarnation, payload }));
        }
    }

    /// A hub has forwarded a record, so its link is up. After a gap its messages are useless, and a
    /// slow reader might never close the gap while records keep arriving.
    pub(super) fn heard(cx: &mut Context, offset: u64) {
        Self::read(cx, cx.relay.hub.is_some() && offset <= cx.history.next_offset());
    }

    /// The view that evicts a hub must not wait for its spokes' slow readers.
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

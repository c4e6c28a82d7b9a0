//! Relays control records, so that each machine needs only one fast reader of the control log.
//!
//! Every copy of a cut takes the time of the log's leader, while gateways wait for theirs.
//! So a hub forwards every record that it reads to its spokes, which then get cuts from the log only slowly.
//!
//! Fencing still works. The record at an offset never changes, so it does not matter who delivers
//! it. A worker takes records only in the order of their offsets, and decides for itself which are
//! accepted. An evicted hub therefore cannot tell its spokes anything false, or hide a view from
//! them.
//!
//! If a message is lost, the slow reader delivers the record a little later. If a later message
//! reveals the gap, or the hub falls silent, the worker switches to a fast reader.

use std::collections::BTreeSet;

use bytes::Bytes;
use epochwright_engine::WorkerIndex;

use super::checkpoint::keeper::KeeperReport;
use super::peer_message::{Payload, PeerMessage};
use super::{Context, Effect};
use crate::{Member, Routes};

#[derive(Default)]
pub(super) struct ControlRelay {
    /// This hub's spokes, by index and incarnation, while it keeps links to them.
    spokes: Vec<(WorkerIndex, u64)>,
    /// The next peer on the way to worker 0, unless this is worker 0.
    toward_first: Option<(WorkerIndex, u64)>,
    /// This worker's hub in the home view. `None` if it is itself a hub, or not a member.
    hub: Option<Member>,
    /// A slow reader lags behind the hub, so a trim that overtakes it may have removed nothing
    /// unread.
    pub(super) reads_slowly: bool,
}

impl ControlRelay {
    /// Links this member to its neighbours in the newest view and in the home view, and relays to its spokes. So no
    /// handover has to wait for a new connection, and the members that own nothing keep their hubs.
    pub(super) fn serve(&mut self, cx: &mut Context) {
        let (me, home, everyone) = (&cx.identity.member, cx.history.home(), cx.history.everyone());
        let place = |at: WorkerIndex| {
            let member = &home.members[usize::from(at)];
            let place = everyone.iter().position(|it| *it == member).expect("it is a member");
            (place as WorkerIndex, member.incarnation)
        };
        let routes = Routes::of(home, home.index_of(me).expect("only a member has links"));
        self.spokes = routes.spokes().iter().copied().map(place).collect();
        self.toward_first = home.index_of(everyone[0]).and_then(|it| routes.toward(it)).map(place);
        let in_steps = cx.history.view().and_then(|it| Some(Routes::of(it, it.index_of(me)?)));
        // Any worker may be a reader, and so hand out calls.
        let linked = |it: &Routes| Vec::from_iter(it.group().chain(it.neighbours()));
        let mut peers = BTreeSet::from_iter(in_steps.iter().flat_map(linked));
        peers.extend(linked(&routes).into_iter().map(|it| place(it).0));
        let peers = peers.into_iter().map(|it| (it, everyone[usize::from(it)].clone()));
        cx.effects.push_back(Effect::Link(peers.collect()));
    }

    pub(super) fn serve_nobody(&mut self) {
        (self.spokes, self.toward_first) = Default::default();
    }

    /// Takes the report of a member that owns nothing one hop closer to worker 0.
    pub(super) fn report(&self, cx: &mut Context, from: WorkerIndex, report: KeeperReport) {
        let Some((to, incarnation)) = self.toward_first else {
            return cx.keeper.hear(from, report, cx.now.elapsed);
        };
        let payload = Payload::Kept { view: cx.history.view_number(), from, report };
        cx.effects.push_back(Effect::SendMessage(PeerMessage { to, incarnation, payload, can_wait: false }));
    }

    pub(super) fn pass_on(&self, cx: &mut Context, offset: u64, bytes: &Bytes, can_wait: bool) {
        for &(to, incarnation) in &self.spokes {
            let payload = Payload::Control { offset, bytes: bytes.clone() };
            cx.effects.push_back(Effect::SendMessage(PeerMessage { to, incarnation, payload, can_wait }));
        }
    }

    /// A hub has forwarded a record, so its link is up. After a gap its messages are useless, and a
    /// slow reader might never close the gap while records keep arriving.
    pub(super) fn heard(&mut self, cx: &mut Context, offset: u64) {
        self.read(cx, self.hub.is_some() && offset <= cx.history.next_offset());
    }

    /// The view that evicts a hub must not wait for its spokes' slow readers.
    pub(super) fn peer_is_silent(&mut self, cx: &mut Context, peer: u64) {
        if self.hub.as_ref().is_some_and(|hub| hub.incarnation == peer) {
            self.read(cx, false);
        }
    }

    /// A worker with a new hub, or none, reads for itself until it hears from one.
    pub(super) fn view_changed(&mut self, cx: &mut Context) {
        let hub = cx.history.log().home().and_then(|view| {
            let me = view.index_of(&cx.identity.member)?;
            let hub = Routes::of(view, me).hub();
            (hub != me).then(|| view.members[usize::from(hub)].clone())
        });
        if std::mem::replace(&mut self.hub, hub) != self.hub {
            self.read(cx, false);
        }
    }

    /// Starts a reader at the first unread record, unless there is one of that speed.
    pub(super) fn read(&mut self, cx: &mut Context, slowly: bool) {
        if std::mem::replace(&mut self.reads_slowly, slowly) != slowly {
            cx.effects.push_back(Effect::ReadControl { from: cx.history.next_offset(), slowly });
        }
    }
}

//! What each event does to a worker. The control log's records are the ones that change its phase.

use bytes::Bytes;

use super::checkpoint::history::{Entry, History};
use super::epoch::fetches::Fetches;
use super::epoch::read_queue::ReadQueue;
use super::note::News;
use super::recovery::departure::Departure;
use super::recovery::prospect::Prospect;
use super::relay::Relay;
use super::{Effect, Event, Halt, Observation, Phase, Pressure, StoreClaim, Worker};
use crate::Hold;

impl Worker {
    pub(super) fn take(&mut self, event: Event) -> Result<(), Halt> {
        let cx = &mut self.context;
        match (event, self.phase.membership()) {
            (Event::Frame(frame), _) => cx.mailbox.put(frame),
            (Event::Note(note), _) if note.incarnation == cx.identity.member.incarnation => {
                self.hear(note.news)?;
            }
            (Event::Reads(reads), _) => ReadQueue::arrive(cx, reads),
            (Event::PeerSilent(peer), _) => Relay::peer_is_silent(cx, peer),
            (Event::Dismissed, _) => {
                self.departure.get_or_insert(Departure::hoping(cx.now.elapsed));
            }
            (Event::Preloaded { ticket, partitions }, _) => {
                self.preloads.answered(cx, ticket, partitions);
            }
            (Event::Connected(peer), Some(membership)) => membership.resend(cx, &peer),
            (Event::ControlOpened { bounds }, _) => {
                cx.history = History::starting_at(bounds.start);
                self.phase = Phase::CatchingUp { end: Some(bounds.end) };
                self.finish_catching_up()?;
            }
            (Event::Control { offset, bytes }, _) => self.read_control(offset, &bytes)?,
            (Event::ControlTrimmed, _) if cx.relay.reads_slowly => Relay::read(cx, false),
            (Event::ControlTrimmed, _) => self.start_over(),
            (Event::ControlDamaged(detail), _) => return Err(Halt::ControlLog(detail)),
            (Event::Input { view, shard, offset, bytes, read_at }, Some(membership))
                if membership.is_in(view) =>
            {
                membership.intake.accept(cx, shard, offset, bytes, read_at)?;
            }
            (Event::Preview { preview, read_at }, Some(membership)) => {
                membership.intake.preview(preview, read_at);
            }
            (Event::InputLost { view, shard, detail }, Some(membership))
                if membership.is_in(view) =>
            {
                self.doubt(Halt::InputLog { shard, detail });
            }
            (Event::Spilled { view }, Some(membership)) if membership.is_in(view) => {
                if let Phase::Running(running) = &mut self.phase {
                    running.spiller.appended(cx.now.elapsed);
                }
            }
            (Event::SpillRead { view, shard, record }, Some(membership))
                if membership.is_in(view) =>
            {
                match &mut self.phase {
                    Phase::Loading(loading) => loading.redo.read(cx, shard, record),
                    Phase::Replaying(replaying) => replaying.redo.read(cx, shard, record),
                    _ => {}
                }
            }
            (Event::Claimed(claimed), _) => {
                self.claim = StoreClaim::Made(claimed.map_err(Halt::Claim)?)
            }
            (Event::Loaded { checkpoint, partitions }, _) => {
                self.holdings.install(cx, checkpoint, partitions);
            }
            (Event::LoadFailed { checkpoint, detail }, _) if self.holdings.is_at(checkpoint) => {
                self.doubt(Halt::Snapshot(detail));
            }
            (Event::Fetched { view, key, found }, Some(membership)) if membership.is_in(view) => {
                // A replay, or the check of the schema, may be waiting for it.
                cx.progress.advance();
                let wanted = membership.fetches.answered(cx, &key);
                match found {
                    Ok(found) => {
                        self.holdings.vet_fetched(cx, &found)?;
                        Fetches::deliver(cx, &wanted, &found);
                    }
                    Err(detail) if cx.engine.still_lacks(&wanted) => {
                        self.doubt(Halt::Snapshot(detail));
                    }
                    Err(_) => {}
                }
            }
            (Event::SnapshotsDamaged { view, detail }, Some(membership))
                if membership.is_in(view) =>
            {
                self.doubt(Halt::Snapshot(detail));
            }
            (Event::Saved { view, epoch }, Some(membership)) if membership.is_in(view) => {
                if let Phase::Running(running) = &mut self.phase {
                    running.saved(epoch);
                }
            }
            (Event::Recalled { view, answers }, Some(membership)) if membership.is_in(view) => {
                cx.engine.recalled(answers);
            }
            (Event::Memory(pressure), _) => {
                cx.pressure = pressure;
                cx.engine.set_short_of_memory(pressure >= Pressure::Short);
            }
            (Event::AppendFailed { view, attempt }, Some(membership)) if membership.is_in(view) => {
                if let Phase::Running(running) = &mut self.phase {
                    running.append_failed(cx, attempt);
                }
            }
            // The rest answer effects of a view that is over.
            _ => {}
        }
        Ok(())
    }

    fn hear(&mut self, news: News) -> Result<(), Halt> {
        match news {
            News::Control { .. } if matches!(self.phase, Phase::CatchingUp { .. }) => {}
            News::Control { offset, bytes } => {
                Relay::heard(&mut self.context, offset);
                self.read_control(offset, &bytes)?;
            }
            News::Logged { view, inputs } => {
                if let Phase::Running(running) = &mut self.phase
                    && running.membership.is_in(view)
                {
                    running.report(&mut self.context, inputs);
                }
            }
        }
        Ok(())
    }

    fn read_control(&mut self, offset: u64, bytes: &Bytes) -> Result<(), Halt> {
        let cx = &mut self.context;
        if let Phase::CatchingUp { end } = self.phase {
            if end.is_some() {
                cx.history.read(offset, bytes)?;
            }
            return self.finish_catching_up();
        }
        if offset == cx.history.next_offset() {
            Relay::pass_on(cx, offset, bytes);
        }
        match cx.history.read(offset, bytes)? {
            Entry::View => {
                // The epochs that counted just before it may be redone, which sends no replies.
                if let Phase::Running(running) = &mut self.phase {
                    running.confirm(cx)?;
                }
                self.change_view();
            }
            Entry::Intent(intent) => {
                if self.departure.is_some() && intent.view.index_of(&cx.identity.member).is_none() {
                    self.departure = Some(Departure::hoping(cx.now.elapsed));
                }
                Prospect::read(cx, intent);
            }
            Entry::Announcement(checkpoint) => {
                self.preloads.announced(cx);
                cx.release_trails();
                if matches!(self.phase, Phase::Running(_)) {
                    self.holdings.release(cx, checkpoint);
                }
            }
            Entry::Hold(hold) if hold.successor != Some(cx.application) => {
                cx.held_until = cx.now.elapsed + Hold::LAPSE;
            }
            Entry::Hold(_) | Entry::Other => {}
        }
        Ok(())
    }

    fn finish_catching_up(&mut self) -> Result<(), Halt> {
        let history = &self.context.history;
        if matches!(self.phase, Phase::CatchingUp { end: Some(end) } if history.has_read(end)) {
            match self.doubt.take() {
                Some((view, halt)) if view == history.view_number() => return Err(halt),
                _ => self.change_view(),
            }
        }
        Ok(())
    }

    fn change_view(&mut self) {
        self.leave(Phase::Spare);
        let cx = &mut self.context;
        Relay::view_changed(cx);
        let Some(view) = cx.history.view() else { return };
        cx.mailbox.enter(view.number);
        cx.effects.push_back(Effect::Observe(Observation::View(view.clone())));
        self.phase = match view.index_of(&cx.identity.member) {
            Some(_) if view.number > self.entered => Phase::Called,
            Some(_) => Phase::Stranded,
            None => Phase::Spare,
        };
        if !matches!(self.phase, Phase::Called) {
            self.holdings.clear(cx);
            cx.relay.serve([]);
            cx.effects.push_back(Effect::Link(Vec::new()));
        }
    }

    fn doubt(&mut self, halt: Halt) {
        tracing::warn!("checking whether this view is over, since otherwise: {halt}");
        self.doubt = Some((self.context.history.view_number(), halt));
        self.start_over();
    }

    fn start_over(&mut self) {
        self.leave(Phase::CatchingUp { end: None });
        self.holdings.clear(&mut self.context);
        self.preloads.abandon(&mut self.context);
        self.context.relay = Relay::default();
        self.context.effects.push_back(Effect::OpenControl);
    }

    fn leave(&mut self, next: Phase) {
        self.context.prospect = None;
        self.context.reads.leave_view();
        if std::mem::replace(&mut self.phase, next).membership().is_some() {
            self.context.effects.push_back(Effect::LeaveView);
        }
    }
}

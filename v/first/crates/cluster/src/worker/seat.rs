//! A worker's place in one view: it turns the engine and the exchange, step by step, through an
//! epoch, whether new or replayed.

use epochwright_engine::{Epoch, EpochReport, Inbox, Opening, Outbox, Progress, WorkerIndex};

use super::agenda::{Agenda, StepFacts};
use super::intake::Intake;
use super::{Context, Effect, Halt};
use crate::exchange::{Exchange, Routes, StepId};
use crate::{Member, View, ViewNumber};

pub(super) struct Seat {
    pub(super) view: View,
    pub(super) me: WorkerIndex,
    pub(super) intake: Intake,
    exchange: Exchange<StepFacts>,
    /// The last epoch that finished.
    epoch: Epoch,
    /// The step of the next epoch that is being exchanged, or 0 between epochs.
    step: u32,
    /// Everyone's agenda, once the first step is through.
    agenda: Agenda,
}

pub(super) enum Turn {
    /// For frames.
    Waiting,
    Stepped,
    Finished(Box<EpochReport>, Agenda),
}

impl Seat {
    /// Sits down after `epoch`, where the shards ended at `ends`.
    pub(super) fn take(cx: &mut Context, view: View, epoch: Epoch, ends: &[u64]) -> Self {
        let me = view.index_of(&cx.identity.member).expect("only a member is called");
        let routes = Routes::new(view.placement.workers, me);
        let peer = |index| (index, view.members[usize::from(index)].clone());
        cx.effects.push_back(Effect::Link(routes.neighbours().into_iter().map(peer).collect()));
        let intake = Intake::open(cx, &view, me, ends);
        let exchange = Exchange::new(routes);
        Self { view, me, intake, exchange, epoch, step: 0, agenda: Agenda::default() }
    }

    pub(super) fn is_in(&self, view: ViewNumber) -> bool {
        self.view.number == view
    }

    pub(super) fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub(super) fn is_between_epochs(&self) -> bool {
        self.step == 0
    }

    pub(super) fn begin(&mut self, cx: &mut Context, opening: Opening, agenda: Agenda) {
        assert!(self.is_between_epochs() && opening.epoch == self.epoch + 1);
        let outbox = cx.engine.begin(opening);
        self.post(cx, outbox, agenda);
    }

    /// Takes the next step, if the last has been delivered.
    pub(super) fn turn(&mut self, cx: &mut Context) -> Result<Turn, Halt> {
        let queued = cx.effects.len();
        let send = |frame| cx.effects.push_back(Effect::Send(frame));
        self.exchange.relay(&mut cx.mailbox, send);
        if cx.effects.len() > queued {
            // A whole column waits for these frames, so they leave before the engine runs.
            return Ok(Turn::Stepped);
        }
        let Some(delivery) = self.exchange.deliver(&mut cx.mailbox) else {
            return Ok(Turn::Waiting);
        };
        let StepFacts { engine: facts, agenda } = delivery.facts;
        if self.step == 1 {
            check_versions(cx, &agenda)?;
            self.agenda = agenda;
        }
        Ok(match cx.engine.step(Inbox { parcels: delivery.parcels, facts }) {
            Progress::Continue(outbox) => {
                self.post(cx, outbox, Agenda::default());
                Turn::Stepped
            }
            Progress::Finished(report) => {
                (self.epoch, self.step) = (self.epoch + 1, 0);
                Turn::Finished(Box::new(report), std::mem::take(&mut self.agenda))
            }
        })
    }

    pub(super) fn resend(&self, cx: &mut Context, peer: &Member) {
        if let Some(peer) = self.view.index_of(peer) {
            cx.effects.extend(self.exchange.sent_to(peer).cloned().map(Effect::Send));
        }
    }

    fn post(&mut self, cx: &mut Context, outbox: Outbox, agenda: Agenda) {
        self.step += 1;
        let step = StepId { view: self.view.number, epoch: self.epoch + 1, step: self.step };
        let facts = StepFacts { engine: outbox.facts, agenda };
        let send = |frame| cx.effects.push_back(Effect::Send(frame));
        self.exchange.post(step, outbox.parcels, facts, send);
    }
}

/// Of workers with different versions, those that would change it stop. The epoch cannot finish
/// without them, and the others carry on in the next view.
fn check_versions(cx: &Context, agenda: &Agenda) -> Result<(), Halt> {
    let established = cx.history.last_cut().map(|cut| &cut.application);
    if agenda.applications.len() > 1
        && established.or(agenda.applications.first()) != Some(&cx.application)
    {
        return Err(Halt::MixedVersions { version: cx.identity.application_version.clone() });
    }
    Ok(())
}

//! An epoch's last step: owners write their entities, and every transaction's fate goes home.
//!
//! That step can often be saved. Repair ends with a step in which nobody says anything, so a worker
//! that has nothing to say *offers* its closing messages instead, and writes nothing yet. If every
//! worker did, repair is over and that step was the last. Otherwise the offers are ignored.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::admission::Fate;
use crate::commit::{self, Forecast};
use crate::engine::Context;
use crate::key::EntityKey;
use crate::plan::{Exception, Hints};
use crate::post::{Post, append, likely_messages, messages};
use crate::row::Row;
use crate::run::Outcome;
use crate::transaction::{AFTER_ALL, Identity, Order, Route};
use crate::{Answer, Epoch, Facts, Outbox, Plan, Position};

const SET_ASIDE: &str =
    "this call hung or killed a worker, and did so again when run alone on another";

/// What became of a transaction in this epoch.
pub(crate) enum Ending<O = Outcome> {
    Finished { rank: i64, outcome: O },
    Carried(Route),
    Shed,
    SetAside,
}

impl Ending {
    fn as_ref(&self) -> Ending<&Outcome> {
        match *self {
            Self::Finished { rank, ref outcome } => Ending::Finished { rank, outcome },
            Self::Carried(route) => Ending::Carried(route),
            Self::Shed => Ending::Shed,
            Self::SetAside => Ending::SetAside,
        }
    }
}

#[derive(Serialize, Deserialize)]
enum Message<'a> {
    /// To the owner of the request's ID.
    Fate(u32, #[serde(borrow)] Fate<'a>),
    /// To worker 0, which logs the plan.
    Exception(Exception, Order),
    /// The same, from the serial worker.
    Hints(Hints),
}

/// Makes the outcome take effect, and announces it unless every worker's offer has.
/// `entities` gives each one that may have changed, as it was and as it is.
pub(crate) fn close<'a>(
    epoch: Epoch,
    entities: impl Iterator<Item = (&'a EntityKey, &'a Row, &'a Row)> + Clone,
    heard: &Facts,
    context: &mut Context,
) {
    let Context { state, post, endings, tally, .. } = context;
    for (identity, ending) in endings.iter() {
        match answer(epoch, identity, &ending.as_ref()) {
            Ok(answer) => {
                let committed = matches!(answer, Answer::Committed { .. });
                *if committed { &mut tally.committed } else { &mut tally.aborted } += 1;
                let last = tally.epochs_to_finish.len() - 1;
                tally.epochs_to_finish[last.min(identity.age() as usize)] += 1;
            }
            Err(fate) => tally.shed += u64::from(matches!(fate, Fate::Shed)),
        }
    }
    if heard.offers < state.placement.workers {
        announce(epoch, digest(entities.clone()), borrowed(endings), post);
    }
    state.write(entities);
}

/// These entities' share of the epoch's digest.
pub(crate) fn digest<'a>(entities: impl Iterator<Item = (&'a EntityKey, &'a Row, &'a Row)>) -> u64 {
    entities.map(|(key, old, new)| new.digest(old, key.hash())).fold(0, u64::wrapping_add)
}

/// Sends the fates home, and the exceptions to worker 0.
fn announce<'a>(
    epoch: Epoch,
    mut digest: u64,
    endings: impl Iterator<Item = (&'a Identity, Ending<&'a Outcome>)>,
    post: &mut Post,
) {
    let mut encoded = Vec::new();
    for (identity, ending) in endings {
        let fate = match answer(epoch, identity, &ending) {
            Ok(answer) => {
                post.facts.most_epochs = post.facts.most_epochs.max(identity.age() + 1);
                encoded.clear();
                append(&mut encoded, &answer);
                digest = digest.wrapping_add(xxh3_64_with_seed(&encoded, identity.request.short()));
                Fate::Finished(&encoded)
            }
            Err(fate) => {
                post.facts.carried += u64::from(!matches!(fate, Fate::Shed));
                fate
            }
        };
        post.send(identity.home.worker, &Message::Fate(identity.home.index, fate));
        if let Some(exception) = exception(&ending) {
            post.send(0, &Message::Exception(exception, identity.order));
        }
    }
    post.facts.digest = digest;
}

/// Has the plan record the calls that this worker did not admit.
pub(crate) fn report_dropped(dropped: &[Order], post: &mut Post) {
    dropped.iter().for_each(|order| post.send(0, &Message::Exception(Exception::Dropped, *order)));
}

pub(crate) fn report_hints(hints: Hints, post: &mut Post) {
    if !hints.is_empty() {
        post.send(0, &Message::Hints(hints));
    }
}

/// Announces the outcome that repair has reached, inside a step of repair.
pub(crate) fn offer(epoch: Epoch, forecast: Forecast, dropped: &[Order], context: &mut Context) {
    let mut closing = Post::new(context.state.placement.workers);
    let finished = (forecast.outcomes.into_iter())
        .map(|(identity, outcome)| (identity, Ending::Finished { rank: identity.order, outcome }));
    let endings = borrowed(context.endings).chain(finished);
    announce(epoch, forecast.digest, endings, &mut closing);
    report_dropped(dropped, &mut closing);
    let Outbox { parcels, facts } = closing.finish();
    for (to, parcel) in (0..).zip(parcels).filter(|(_, parcel)| !parcel.is_empty()) {
        commit::send_offer(to, &parcel, context.post);
    }
    context.post.facts.merge(&Facts { offers: 1, ..facts });
}

/// The fates of this worker's admitted calls, by their index, and the plan as far as it knows it.
pub(crate) fn receive(parcels: &[Bytes]) -> (Vec<(u32, Fate<'_>)>, Plan) {
    let (mut fates, mut exceptions) = (Vec::with_capacity(likely_messages(parcels)), Vec::new());
    let mut hints = Hints::default();
    for (_, message) in messages(parcels) {
        match message {
            Message::Fate(index, fate) => fates.push((index, fate)),
            Message::Exception(exception, order) => exceptions.push((exception, order)),
            Message::Hints(given) => hints = given,
        }
    }
    (fates, Plan::encode(exceptions, &hints))
}

fn borrowed(endings: &[(Identity, Ending)]) -> impl Iterator<Item = (&Identity, Ending<&Outcome>)> {
    endings.iter().map(|(identity, ending)| (identity, ending.as_ref()))
}

/// The final answer, or the fate of a transaction that has none.
fn answer<'a>(
    epoch: Epoch,
    identity: &Identity,
    ending: &Ending<&'a Outcome>,
) -> Result<Answer<'a>, Fate<'a>> {
    let at = |rank| Position { epoch, rank };
    match ending {
        Ending::Finished { rank, outcome: Ok(result) } => {
            Ok(Answer::Committed { position: at(*rank), result })
        }
        Ending::Finished { rank, outcome: Err(abort) } => {
            Ok(Answer::Aborted { position: at(*rank), code: &abort.code, message: &abort.message })
        }
        Ending::SetAside => Ok(Answer::Aborted {
            position: at(identity.order),
            code: "set_aside",
            message: SET_ASIDE,
        }),
        Ending::Carried(route) => Err(Fate::Carried(*route)),
        Ending::Shed => Err(Fate::Shed),
    }
}

fn exception(ending: &Ending<&Outcome>) -> Option<Exception> {
    match ending {
        Ending::Finished { rank, .. } => (*rank >= AFTER_ALL).then_some(Exception::Serial(*rank)),
        Ending::Carried(_) => Some(Exception::Carried),
        Ending::Shed => Some(Exception::Shed),
        Ending::SetAside => Some(Exception::SetAside),
    }
}

//! Tells `import` which request IDs have been used under a name. A worker reads them from the store.

use std::io;

use epochwright_cluster::Handshake;
use futures::{StreamExt, TryStreamExt, stream};
use hyper::body::Frame;
use rand::seq::IndexedRandom;
use tokio::time::timeout;

use super::Frontend;
use super::response::{JSON, Response, streamed};
use super::routes::decode;
use crate::caller::Caller;
use crate::links::dial;
use crate::outcome::Refusal;
use crate::tuning::TUNING;
use crate::validate::check_id;

impl Frontend {
    /// `job` is what the import's IDs have in common. Whoever may read its notes may list them.
    pub(super) async fn list_import(
        &self,
        caller: &Caller,
        job: &str,
    ) -> Result<Response, Refusal> {
        let job = decode("the import", job)?;
        check_id(&job)?;
        caller.check_import(&job)?;
        if !job.rsplit_once(':').is_some_and(|(start, _)| start.ends_with("import")) {
            return Err(Refusal::bad_request("the path must end in import:{name}"));
        }
        let member = (self.control.borrow().view())
            .and_then(|view| view.members.choose(&mut rand::rng()).cloned())
            .ok_or(Refusal::UNAVAILABLE)?;
        let handshake = Handshake::RequestIds(format!("{job}:"), member.incarnation);
        let dialing = dial(&self.console.workers, &handshake, &member.address);
        let Ok(Ok(link)) = timeout(TUNING.links.dial_timeout, dialing).await else {
            return Err(Refusal::UNAVAILABLE);
        };
        let frames = stream::try_unfold(link, |mut link| async move {
            let frame = timeout(TUNING.replies.deadline, link.try_next()).await??;
            let frame = frame.ok_or(io::ErrorKind::UnexpectedEof)?;
            Ok((!frame.is_empty()).then(|| (Frame::data(frame.freeze()), link)))
        });
        Ok(streamed(JSON, frames.boxed()))
    }
}

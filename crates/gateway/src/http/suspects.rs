//! The operator's paths for calls that are slow, or that hang or crash workers. They use only the
//! control log, so they answer while such a call holds the workers up.

use epochwright_cluster::{Cancellation, ControlRecord};
use epochwright_engine::RequestHash;
use epochwright_log::Stream;
use serde_json::json;
use tokio::time::timeout;

use super::Frontend;
use super::routes::decode;
use crate::caller::Caller;
use crate::outcome::Refusal;
use crate::tuning::TUNING;
use crate::validate::check_id;

/// The worker that runs a request knows only the hash of its ID, and a read or a timer has no other.
const HASH: &str = "hash:";

impl Frontend {
    pub(super) fn list_suspects(&self, caller: &Caller) -> Result<String, Refusal> {
        caller.check_browsing()?;
        let suspects = self.control.borrow().suspects().into_iter().map(|suspect| {
            let function = suspect.function.and_then(|id| self.catalog.function(id));
            json!({
                "id": format!("{HASH}{:032x}", suspect.request.0),
                "state": suspect.state,
                "entity": function.map(|it| &it.entity),
                "key": suspect.key,
                "function": function.map(|it| &it.name),
            })
        });
        Ok(json!({"suspects": Vec::from_iter(suspects)}).to_string())
    }

    /// `path` is the request's ID and what to do.
    pub(super) async fn cancel_suspect(
        &self,
        caller: &Caller,
        path: &str,
    ) -> Result<String, Refusal> {
        caller.check_browsing()?;
        let bad = || Refusal::bad_request("the path must end in /{id}/cancel");
        let id = decode("the request ID", path.strip_suffix("/cancel").ok_or_else(bad)?)?;
        check_id(&id)?;
        let hex = id.strip_prefix(HASH).filter(|hex| hex.len() == 32);
        let hash = hex.and_then(|hex| u128::from_str_radix(hex, 16).ok()).map(RequestHash);
        // A hash may be that of any ID, so only a token without a prefix can give one.
        caller.check_id(if hash.is_some() { "" } else { &id })?;
        let secret = self.control.borrow().view().map(|view| view.secret);
        let (secret, log) = secret.zip(self.browser.log.get()).ok_or(Refusal::UNAVAILABLE)?;
        // A request's own ID can look like a hash, and a hash can have left the list.
        let is_listed = self.control.borrow().suspects().iter().any(|it| Some(it.request) == hash);
        let literal = RequestHash::of(&secret, &*id);
        let cancel = async {
            for request in hash.into_iter().chain((!is_listed).then_some(literal)) {
                let record = ControlRecord::Cancellation(Cancellation { request }).encode();
                log.append(Stream::Control, record.into()).await.ok()?;
            }
            Some(json!({"id": format!("{HASH}{:032x}", hash.unwrap_or(literal).0)}).to_string())
        };
        timeout(TUNING.replies.deadline, cancel).await.ok().flatten().ok_or(Refusal::UNAVAILABLE)
    }
}

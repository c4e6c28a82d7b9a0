//! The operator's paths for actions and jobs. Each is a call of a built-in entity.

use std::time::Duration;

use epochwright_engine::actions::{Listing, OPERATOR, TYPE, expiring_id};
use epochwright_engine::jobs;
use hyper::StatusCode;
use hyper::http::request::Parts;
use serde_json::json;

use super::Frontend;
use super::batcher::Reply;
use super::routes::{decode, parent};
use crate::caller::Caller;
use crate::outcome::Refusal;
use crate::validate::{Unchecked, Validator};

/// Each entity's type and key.
const ACTIONS: (&str, &str) = (TYPE, OPERATOR);
const JOBS: (&str, &str) = (jobs::TYPE, jobs::OPERATOR);

impl Frontend {
    fn restored(&self) -> u64 {
        self.control.borrow().restored_time_millis().unwrap_or_default()
    }

    pub(super) async fn list_actions(
        &self,
        caller: &Caller,
        head: &Parts,
    ) -> Result<Reply, Refusal> {
        let mut listing = Listing { restored: self.restored(), ..Listing::default() };
        let bad = || Refusal::bad_request("the query may have stuck=true, after=NEXT and limit=N");
        for (name, value) in form_urlencoded::parse(head.uri.query().unwrap_or_default().as_bytes())
        {
            match &*name {
                "stuck" => listing.stuck = value.parse().map_err(|_| bad())?,
                "after" => listing.after = Some(value.into()),
                "limit" => listing.limit = Some(value.parse().map_err(|_| bad())?),
                _ => return Err(bad()),
            }
        }
        self.operate(caller, head, ACTIONS, "list", &json!(listing).to_string()).await
    }

    /// `path` is the action's ID and what to do.
    pub(super) async fn change_action(
        &self,
        caller: &Caller,
        head: &Parts,
        path: &str,
    ) -> Result<Reply, Refusal> {
        let (id, function) = match path.split_once('/') {
            Some((id, "retry")) => (id, "retry"),
            Some((id, "give-up")) => (id, "give_up"),
            _ => {
                return Err(Refusal::bad_request(
                    "the path must end in /{id}/retry or /{id}/give-up",
                ));
            }
        };
        let id = decode("the action's ID", id)?;
        let arguments = json!({"id": id, "restored": self.restored()}).to_string();
        self.operate(caller, head, ACTIONS, function, &arguments).await
    }

    pub(super) async fn list_jobs(&self, caller: &Caller, head: &Parts) -> Result<Reply, Refusal> {
        let mut listing = jobs::Listing::default();
        for (name, value) in form_urlencoded::parse(head.uri.query().unwrap_or_default().as_bytes())
        {
            match &*name {
                "after" => listing.after = Some(value.into()),
                _ => return Err(Refusal::bad_request("the query may have after=NEXT")),
            }
        }
        self.operate(caller, head, JOBS, "list", &json!(listing).to_string()).await
    }

    /// `path` is the job's ID and what to do.
    pub(super) async fn change_job(
        &self,
        caller: &Caller,
        head: &Parts,
        path: &str,
    ) -> Result<Reply, Refusal> {
        let Some((id, verb @ ("cancel" | "pause" | "resume" | "retry" | "give-up"))) =
            path.split_once('/')
        else {
            let message = "the path must end in /{id}/ and cancel, pause, resume, retry or give-up";
            return Err(Refusal::bad_request(message));
        };
        let mut arguments = json!({"id": decode("the job's ID", id)?});
        if let Some(query) = head.uri.query().filter(|it| verb == "resume" && !it.is_empty()) {
            let rate = query.strip_prefix("per_second=").and_then(|it| it.parse::<u32>().ok());
            let bad = || Refusal::bad_request("the query may have per_second=CALLS");
            arguments["per_second"] = rate.ok_or_else(bad)?.into();
        }
        let arguments = arguments.to_string();
        self.operate(caller, head, JOBS, &verb.replace('-', "_"), &arguments).await
    }

    async fn operate(
        &self,
        caller: &Caller,
        head: &Parts,
        (entity, key): (&str, &str),
        function: &str,
        arguments: &str,
    ) -> Result<Reply, Refusal> {
        if entity == TYPE && !self.catalog.has_actions() {
            let message = "this application has no actions";
            return Err(Refusal::new(StatusCode::NOT_FOUND, "not_found", message));
        }
        let (is_read, parent) = (function == "list", &parent(head));
        let id = super::request_id::of_call(head, caller);
        let mut id = id.ok_or_else(|| Refusal::bad_request(super::request_id::UNREADABLE_ID))?;
        let id_is_new = !head.headers.contains_key(super::request_id::IDEMPOTENCY_KEY);
        if id_is_new && !is_read {
            let time = self.control.borrow().last_cut().ok_or(Refusal::UNAVAILABLE)?.stamp.time;
            id = expiring_id(&id, Duration::from_micros(time)).into();
        }
        let id = &self.unquoted(caller, &id).await?;
        let call = Unchecked { id, id_is_new, is_read, entity, key, function, arguments, parent };
        let batcher = if is_read { &self.read_batcher } else { &self.batcher };
        let reply = batcher.submit_call(caller.token, |calls| {
            Validator::new(&self.catalog, &self.backpressure.throttle, caller).call(&call, calls)
        })?;
        reply.await.map_err(|_| Refusal::UNAVAILABLE)
    }
}

//! What the cluster knows of the earlier runs under one name: the IDs that they noted, and which were used.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::fmt;
use std::hash::Hash;

use anyhow::Context;
use epochwright_client::{Call, Client, Error, Outcome};
use epochwright_engine::imports;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};
use serde_json::{Value, json};

use super::own_ids::OwnId;
use super::row_id::RowId;
use crate::intake::sender::{is_reused, patiently};
use crate::tuning::TUNING;

/// What would end a word or an ID in the notes, or take more room in JSON.
const ESCAPED: &AsciiSet = &CONTROLS.add(b' ').add(b'=').add(b'%').add(b'"').add(b'\\');

/// A word in the notes. It is stored data.
pub(super) enum Note {
    /// A run may send this ID, for the row with this spelling.
    Given(RowId, u64),
    /// No row may run under this ID any more, though one may have.
    Withdrawn(RowId),
    /// Either of those, for an ID of a row's own.
    Own(OwnId, State),
    /// With an ID of either kind.
    Aborted(String),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum State {
    /// With a hash of the calls that a run may send under it. Earlier releases noted none.
    Given(Option<u64>),
    Withdrawn,
}

impl fmt::Display for Note {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (id, rest) = match self {
            Self::Given(id, spelling) => return write!(f, "{id}={spelling:x}"),
            Self::Withdrawn(id) => (id.to_string(), "withdrawn"),
            Self::Own(id, State::Given(calls)) => {
                (id.to_string(), &*calls.map(|it| format!("{it:x}")).unwrap_or_default())
            }
            Self::Own(id, State::Withdrawn) => (id.to_string(), "withdrawn"),
            Self::Aborted(id) => (id.clone(), "aborted"),
        };
        write!(f, "{}={rest}", utf8_percent_encode(&id, ESCAPED))
    }
}

impl Note {
    fn parse(word: &str) -> Option<Self> {
        let (id, rest) = word.split_once('=')?;
        let id = percent_decode_str(id).decode_utf8().ok()?;
        Some(match (RowId::parse(&id), rest) {
            (_, "aborted") => Self::Aborted(id.into()),
            (Some(id), "withdrawn") => Self::Withdrawn(id),
            (Some(id), spelling) => Self::Given(id, u64::from_str_radix(spelling, 16).ok()?),
            (None, "withdrawn") => Self::Own(OwnId::parse(&id)?, State::Withdrawn),
            (None, "") => Self::Own(OwnId::parse(&id)?, State::Given(None)),
            (None, calls) => {
                let calls = u64::from_str_radix(calls, 16).ok()?;
                Self::Own(OwnId::parse(&id)?, State::Given(Some(calls)))
            }
        })
    }
}

pub(super) struct History {
    client: Client,
    job: String,
    pages: usize,
    /// Each ID that a run may have sent, with its row's spelling unless it is withdrawn.
    pub(super) noted: HashMap<RowId, Option<u64>>,
    /// The IDs that had been used when this run began.
    pub(super) listed: Vec<RowId>,
    /// The rows' own IDs that are noted or used.
    pub(super) own: HashMap<OwnId, State>,
    aborted: HashSet<String>,
}

impl History {
    pub(super) fn new(client: Client, job: String) -> Self {
        let (noted, listed, own, aborted) = Default::default();
        Self { client, job, pages: 0, noted, listed, own, aborted }
    }

    /// Reads the notes that are new, and returns whether there were any.
    pub(super) async fn catch_up(&mut self) -> anyhow::Result<bool> {
        let known = self.pages;
        loop {
            let read = self.on_next_page(imports::READ, json!({}))?.into_read();
            let text: String = patiently(|| self.client.send(read.clone())).await?.into_result()?;
            if text.is_empty() {
                return Ok(self.pages > known);
            }
            self.take_page(&text)?;
        }
    }

    /// Has the cluster list the used IDs. The notes may lack some, since commit fb3f8a36 left none.
    pub(super) async fn list(&mut self) -> anyhow::Result<()> {
        let ids = patiently(|| self.client.imported_ids(&self.job)).await;
        for id in ids.context("the gateways do not say which rows have run")? {
            self.listed.extend(RowId::parse(&id).filter(|it| !self.noted.contains_key(it)));
            if let Some(id) = OwnId::parse(&id) {
                self.own.entry(id).or_insert(State::Given(None));
            }
        }
        Ok(())
    }

    fn take_page(&mut self, text: &str) -> anyhow::Result<()> {
        // Commit faa61d04 wrote such words for some own IDs. The listing has all of them.
        for word in text.split(' ').filter(|word| word.split('=').next() != Some("id")) {
            match Note::parse(word).context("its notes are unreadable")? {
                Note::Given(id, spelling) => drop(self.noted.insert(id, Some(spelling))),
                Note::Withdrawn(id) => drop(self.noted.insert(id, None)),
                Note::Own(id, state) => drop(self.own.insert(id, state)),
                Note::Aborted(id) => drop(self.aborted.insert(id)),
            }
        }
        self.pages += 1;
        Ok(())
    }

    /// Returns false if another run has added to the notes since they were read.
    pub(super) async fn note(&mut self, notes: &[Note]) -> anyhow::Result<bool> {
        let mut words = notes.iter().map(Note::to_string);
        while let Some(mut text) = words.next() {
            while text.len() < TUNING.intake.page_bytes
                && let Some(word) = words.next()
            {
                text.extend([" ", &word]);
            }
            let write = self.on_next_page(imports::WRITE, json!({"text": text}))?;
            if !patiently(|| self.client.send(write.clone())).await?.into_result::<bool>()? {
                return Ok(false);
            }
            self.take_page(&text)?;
        }
        Ok(true)
    }

    /// With these notes, a token that may not look up requests can still fix an aborted row.
    pub(super) async fn note_aborts(&mut self, requests: &[String]) -> anyhow::Result<()> {
        let ids = requests.iter().filter_map(|it| it.get(self.job.len() + 1..));
        let new = ids.filter(|it| !self.aborted.contains(*it));
        let notes = Vec::from_iter(new.map(|it| Note::Aborted(it.into())));
        while !self.note(&notes).await? {
            self.catch_up().await?;
        }
        Ok(())
    }

    fn on_next_page(&self, function: &str, arguments: Value) -> Result<Call, Error> {
        let key = format!("{}:{}", self.job, self.pages);
        self.client.prepare(imports::TYPE, &key, function, &arguments)
    }

    /// Those of the IDs that have a final reply. It calls a function that does not exist, which the cluster
    /// rejects only after it has checked the ID. Unlike a lookup, that goes in batches, and any token may do it.
    pub(super) async fn used<Id: fmt::Display + Eq + Hash>(
        &self,
        ids: impl IntoIterator<Item = Id>,
    ) -> anyhow::Result<HashSet<Id>> {
        self.refusing("none", ids).await
    }

    /// Uses up withdrawn IDs, so that a run which still holds one cannot commit its row.
    /// Returns those under which a row came first.
    pub(super) async fn use_up<Id: fmt::Display + Eq + Hash>(
        &self,
        withdrawn: impl IntoIterator<Item = Id>,
    ) -> anyhow::Result<HashSet<Id>> {
        self.refusing(imports::WRITE, withdrawn).await
    }

    /// Whether it is short enough to be sent.
    pub(super) fn fits(&self, id: &impl fmt::Display) -> bool {
        self.job.len() + 1 + id.to_string().len() <= epochwright_api::limits::ID_BYTES
    }

    /// Calls a function that changes nothing under each ID, and returns those that another call has used.
    async fn refusing<Id: fmt::Display + Eq + Hash>(
        &self,
        function: &str,
        ids: impl IntoIterator<Item = Id>,
    ) -> anyhow::Result<HashSet<Id>> {
        let probe = &Call::new(imports::TYPE, &self.job, function, &json!({}))?;
        let ask = |id: Id| async move {
            let reply = patiently(|| self.client.send(self.under(&id, probe))).await?;
            match reply.error.as_ref().map(|it| &*it.code) {
                None | Some("unknown_function") => Ok(None),
                _ if is_reused(&reply) => Ok(Some(id)),
                _ => anyhow::bail!("{}", reply.error.unwrap_or_default()),
            }
        };
        let ids = ids.into_iter().filter(|id| self.fits(id));
        let answers = stream::iter(ids).map(ask).buffer_unordered(TUNING.intake.window_records);
        answers.try_filter_map(async |id| Ok(id)).try_collect().await
    }

    /// Whether a used ID was used for this very call.
    pub(super) async fn was_for(
        &self,
        used: impl fmt::Display,
        call: &Call,
    ) -> anyhow::Result<bool> {
        let reply = patiently(|| self.client.send(self.under(&used, call))).await?;
        Ok(matches!(reply.outcome, Outcome::Committed | Outcome::Aborted))
    }

    /// Those of the used IDs that committed, or whose outcome is neither noted nor open to this token.
    pub(super) fn committed<Id: fmt::Display>(
        &self,
        used: Vec<Id>,
    ) -> impl Stream<Item = Result<Id, Error>> + Unpin {
        let ask = move |id| async move {
            let request = format!("{}:{id}", self.job);
            match patiently(|| self.client.request(&request)).await {
                Ok(Some(reply)) if reply.outcome == Outcome::Aborted => Ok(None),
                Ok(_) | Err(Error::Rejected(_)) => Ok(Some(id)),
                Err(error) => Err(error),
            }
        };
        let open =
            stream::iter(used.into_iter().filter(|it| !self.aborted.contains(&it.to_string())));
        let answers = open.map(ask).buffer_unordered(TUNING.intake.lookups);
        answers.try_filter_map(|id| std::future::ready(Ok(id)))
    }

    /// Sorts each group's IDs, so that its `rows` take them from the end. If too few rows are left for
    /// all, they stand for those that committed.
    pub(super) async fn order_for_rows<Group: Eq + Hash>(
        &self,
        groups: &mut HashMap<Group, Vec<RowId>>,
        rows: &HashMap<Group, usize>,
    ) -> anyhow::Result<()> {
        let fewer =
            groups.iter().filter(|(of, ids)| rows.get(of).is_some_and(|it| *it < ids.len()));
        let used = self.used(fewer.flat_map(|(_, ids)| ids).copied()).await?;
        let committed: HashSet<RowId> = self.committed(Vec::from_iter(used)).try_collect().await?;
        for ids in groups.values_mut() {
            ids.sort_unstable_by_key(|id| (committed.contains(id), Reverse(id.number)));
        }
        Ok(())
    }

    fn under(&self, id: impl fmt::Display, call: &Call) -> Call {
        call.clone().with_id(format!("{}:{id}", self.job))
    }
}

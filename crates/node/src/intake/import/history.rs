//! What the cluster knows of the earlier runs under one name: the IDs that they noted, and which were used.

use std::collections::{HashMap, HashSet};
use std::fmt;
use std::hash::Hash;
use std::path::Path;

use anyhow::Context;
use epochwright_client::{Call, Client, Error, Outcome};
use epochwright_engine::imports;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};

use super::rewritten::{Calls, is_numeric};
use super::row_id::RowId;
use super::unnoted;
use crate::intake::OWN_ID;
use crate::intake::sender::{is_reused, patiently};
use crate::tuning::TUNING;

/// A word in the notes. It is stored data.
pub(super) enum Note {
    /// A run may send this ID, for the row with this spelling.
    Given(RowId, u64),
    /// No row may run under this ID any more, though one may have.
    Withdrawn(RowId),
    Aborted(RowId),
    /// A run has had rows with IDs of their own.
    OwnIds,
    /// A run may send this ID of a row's own, which a spreadsheet may [rewrite](super::rewritten), for the call with this hash.
    Numeric(String, Option<u64>),
}

impl fmt::Display for Note {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Given(id, spelling) => write!(f, "{id}={spelling:x}"),
            Self::Withdrawn(id) => write!(f, "{id}=withdrawn"),
            Self::Aborted(id) => write!(f, "{id}=aborted"),
            Self::OwnIds => f.write_str("id"),
            Self::Numeric(id, None) => write!(f, "id={}=", id.replace(' ', "_")),
            Self::Numeric(id, Some(call)) => write!(f, "id={}={call:x}", id.replace(' ', "_")),
        }
    }
}

impl Note {
    fn parse(word: &str) -> Option<Self> {
        let Some((id, rest)) = word.split_once('=') else {
            return (word == "id").then_some(Self::OwnIds);
        };
        if id == "id" {
            let (id, call) = rest.split_once('=')?;
            return Some(Self::Numeric(id.replace('_', " "), u64::from_str_radix(call, 16).ok()));
        }
        let id = RowId::parse(id)?;
        Some(match rest {
            "withdrawn" => Self::Withdrawn(id),
            "aborted" => Self::Aborted(id),
            spelling => Self::Given(id, u64::from_str_radix(spelling, 16).ok()?),
        })
    }
}

pub(super) struct History {
    client: Client,
    job: String,
    pages: usize,
    /// Each ID that a run may have sent, with its row's spelling unless it is withdrawn.
    pub(super) noted: HashMap<RowId, Option<u64>>,
    /// Used IDs that the store has shown.
    pub(super) listed: Vec<RowId>,
    aborted: HashSet<RowId>,
    pub(super) has_own_ids: bool,
    pub(super) numeric_ids: Calls,
}

impl History {
    pub(super) fn new(client: Client, job: String) -> Self {
        let (noted, listed, aborted, numeric_ids) = Default::default();
        Self { client, job, pages: 0, noted, listed, aborted, has_own_ids: false, numeric_ids }
    }

    /// Reads the notes that are new.
    pub(super) async fn catch_up(&mut self) -> anyhow::Result<()> {
        loop {
            let read = self.on_next_page(imports::READ, json!({}))?.into_read();
            let text: String = patiently(|| self.client.send(read.clone())).await?.into_result()?;
            if text.is_empty() {
                return Ok(());
            }
            self.take_page(&text)?;
        }
    }

    /// Commit fb3f8a36 left no notes, and only the store can list its IDs. So if there are no notes yet,
    /// this reads the store of the cluster in `dir`.
    pub(super) async fn list_unnoted(&mut self, dir: &Path) -> anyhow::Result<()> {
        self.catch_up().await?;
        if !self.noted.is_empty() || self.has_own_ids {
            return Ok(());
        }
        let ids = unnoted::stored_ids(dir, &format!("{}:", self.job)).await?;
        self.listed = ids.iter().filter_map(|it| RowId::parse(it)).collect();
        let own = || ids.iter().filter_map(|it| it.strip_prefix(OWN_ID));
        let numeric = own().filter(|it| is_numeric(it));
        let mut notes = Vec::from_iter(numeric.map(|it| Note::Numeric(it.into(), None)));
        notes.extend((own().next().is_some() && self.listed.is_empty()).then_some(Note::OwnIds));
        self.insist_on(&notes).await
    }

    fn take_page(&mut self, text: &str) -> anyhow::Result<()> {
        for word in text.split(' ') {
            match Note::parse(word).context("its notes are unreadable")? {
                Note::Given(id, spelling) => drop(self.noted.insert(id, Some(spelling))),
                Note::Withdrawn(id) => drop(self.noted.insert(id, None)),
                Note::Aborted(id) => drop(self.aborted.insert(id)),
                Note::OwnIds => self.has_own_ids = true,
                Note::Numeric(id, call) => drop(self.numeric_ids.insert(id, call)),
            }
        }
        self.pages += 1;
        Ok(())
    }

    /// Returns false if another run has added to the notes since they were read.
    pub(super) async fn note(&mut self, notes: &[Note]) -> anyhow::Result<bool> {
        for page in notes.chunks(TUNING.intake.page_ids) {
            let text = Vec::from_iter(page.iter().map(Note::to_string)).join(" ");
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
        let ids = requests.iter().filter_map(|it| RowId::parse(it.get(self.job.len() + 1..)?));
        let notes = Vec::from_iter(ids.filter(|it| !self.aborted.contains(it)).map(Note::Aborted));
        self.insist_on(&notes).await
    }

    async fn insist_on(&mut self, notes: &[Note]) -> anyhow::Result<()> {
        while !self.note(notes).await? {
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

    /// The same for rows' own IDs.
    pub(super) async fn used_own(
        &self,
        ids: impl Iterator<Item = String>,
    ) -> anyhow::Result<HashSet<String>> {
        let used = self.used(ids.map(|id| format!("{OWN_ID}{id}"))).await?;
        Ok(used.into_iter().map(|id| id[OWN_ID.len()..].to_owned()).collect())
    }

    /// Uses up the withdrawn IDs, so that a run which still holds one cannot commit its row.
    /// Returns those under which a row came first.
    pub(super) async fn close_withdrawn(&self) -> anyhow::Result<HashSet<RowId>> {
        let withdrawn = self.noted.iter().filter(|(_, spelling)| spelling.is_none());
        self.refusing(imports::WRITE, withdrawn.map(|(id, _)| *id)).await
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
        let answers = stream::iter(ids).map(ask).buffer_unordered(TUNING.intake.window_records);
        answers.try_filter_map(async |id| Ok(id)).try_collect().await
    }

    /// Whether a used ID was used for this very call.
    pub(super) async fn was_for(&self, used: RowId, call: &Call) -> anyhow::Result<bool> {
        let reply = patiently(|| self.client.send(self.under(used, call))).await?;
        Ok(matches!(reply.outcome, Outcome::Committed | Outcome::Aborted))
    }

    /// Those of the used IDs that committed, or whose outcome is neither noted nor open to this token.
    pub(super) fn committed(
        &self,
        used: Vec<RowId>,
    ) -> impl Stream<Item = Result<RowId, Error>> + Unpin {
        let ask = move |id| async move {
            let request = format!("{}:{id}", self.job);
            match patiently(|| self.client.request(&request)).await {
                Ok(Some(reply)) if reply.outcome == Outcome::Aborted => Ok(None),
                Ok(_) | Err(Error::Rejected(_)) => Ok(Some(id)),
                Err(error) => Err(error),
            }
        };
        let open = stream::iter(used.into_iter().filter(|it| !self.aborted.contains(it)));
        let answers = open.map(ask).buffer_unordered(TUNING.intake.lookups);
        answers.try_filter_map(|id| std::future::ready(Ok(id)))
    }

    fn under(&self, id: impl fmt::Display, call: &Call) -> Call {
        call.clone().with_id(format!("{}:{id}", self.job))
    }
}

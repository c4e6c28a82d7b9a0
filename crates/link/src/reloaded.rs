//! A value that is made from files, and made again when they change.

use std::path::PathBuf;
use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};

use crate::tuning::TUNING;

/// A thread watches the files for as long as any clone exists.
pub struct Reloaded<T>(Arc<ArcSwap<T>>);

impl<T: Send + Sync + 'static> Reloaded<T> {
    /// Fails if the first `load` does. If a later one fails, the last good value stays, since the
    /// files may be in the middle of being replaced.
    pub fn watch(
        files: Vec<PathBuf>,
        load: impl Fn() -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<Self> {
        Self::watch_or(files, load, |error, is_news| {
            if is_news {
                tracing::warn!("keeping the old credentials: {error:#}");
            }
            None
        })
    }

    /// Like `watch`, but `fallback` may give a value for the time in which loading fails. It is told
    /// whether the last load succeeded.
    pub(crate) fn watch_or(
        files: Vec<PathBuf>,
        load: impl Fn() -> anyhow::Result<T> + Send + 'static,
        fallback: fn(anyhow::Error, bool) -> Option<T>,
    ) -> anyhow::Result<Self> {
        // Contents are compared, because file times survive some ways of replacing a file.
        let read = |files: &[PathBuf]| {
            Vec::from_iter(files.iter().map(|it| std::fs::read(it).map_err(|error| error.kind())))
        };
        let mut loaded = read(&files);
        let value = Arc::new(ArcSwap::from_pointee(load()?));
        let watched = Arc::downgrade(&value);
        let mut is_failing = false;
        std::thread::Builder::new().name("credentials".into()).spawn(move || {
            loop {
                std::thread::sleep(TUNING.reload_interval);
                let (Some(value), contents) = (watched.upgrade(), read(&files)) else { return };
                if contents == loaded && !is_failing {
                    continue;
                }
                match load() {
                    Ok(new) => {
                        value.store(Arc::new(new));
                        (loaded, is_failing) = (contents, false);
                        tracing::info!(?files, "reloaded credentials");
                    }
                    Err(error) => {
                        let is_news = !std::mem::replace(&mut is_failing, true);
                        if let Some(substitute) = fallback(error, is_news) {
                            value.store(Arc::new(substitute));
                        }
                    }
                }
            }
        })?;
        Ok(Self(value))
    }

    /// Warns before a certificate in these files expires, for as long as any clone exists.
    pub(crate) fn warning_of_expiry(self, files: Vec<PathBuf>) -> anyhow::Result<Self> {
        let watched = Arc::downgrade(&self.0);
        crate::expiry::watch(files, move || watched.strong_count() > 0)?;
        Ok(self)
    }

    /// The newest value. Do not hold it for long.
    pub fn get(&self) -> Guard<Arc<T>> {
        self.0.load()
    }
}

impl<T> Clone for Reloaded<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

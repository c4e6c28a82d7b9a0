//! Functions that log, and one that is slow.

use std::time::Duration;

use epochwright::{Result, abort, entity, functions};

#[entity]
pub struct Chatty {
    count: i64,
}

#[functions]
impl Chatty {
    pub fn pass(&mut self, to: &str, limit: i64) -> Result<()> {
        tracing::info!(to, "passing");
        tracing::debug!("this is below the level");
        self.entity::<Chatty>(to).take(limit)?;
        log::warn!("passed");
        Ok(())
    }

    pub fn take(&mut self, limit: i64) -> Result<()> {
        let count = self.count;
        tracing::info!("found {count}");
        if count >= limit {
            return abort("full", "it takes no more");
        }
        self.count += 1;
        Ok(())
    }

    pub fn dawdle(&self, millis: u64) {
        std::thread::sleep(Duration::from_millis(millis));
    }
}

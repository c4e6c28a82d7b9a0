//! Has the cluster record where a topic starts, before a worker publishes to it.
//!
//! A first record takes the log's word for that. If it came after the first events, any that were lost by
//! then would pass for dropped ones.

use epochwright_log::LogError;

use super::{Survey, Topic};

impl Topic<'_> {
    /// Returns once the topic has a record. Fails while the ledger has no room for one.
    pub(crate) async fn begin(self) -> Result<(), LogError> {
        while self.control.borrow().topics().get(self.name).is_none() {
            if self.control.borrow().topics().is_full() {
                // The log need not have a topic that must wait.
                self.spent_topic()?;
            }
            let Survey { ledger, bounds, record, .. } = self.survey().await?;
            let Some(mut record) = record else {
                // Only a topic that exists has a record.
                self.log.topics().publish(self.name, &[]).await?;
                continue;
            };
            if ledger.get(self.name).is_none() {
                // Without an age it would pass for a spent topic, whose place another may take.
                ledger.age(&mut record, &bounds, None);
                let (mut control, last) = (self.control.clone(), self.control.borrow().last_hash());
                let proposed = self.propose(&ledger, ledger.change(self.name, Some(record))).await;
                if proposed.is_err() {
                    // While there are no cuts, more requests would only fill the log.
                    control.wait_for(|it| it.last_hash() != last).await.ok();
                    return proposed;
                }
            }
        }
        Ok(())
    }
}

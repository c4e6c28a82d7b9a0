//! Open-loop reads of one function that reads every section, while those change 100 times a second.

use std::time::Duration;

use epochwright::client::{Call, Client, Entities, Outcome};
use larkspur_bench::count;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::{Block, Setup, Stage, quantile};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Reads a second, for each phase
    #[arg(long, default_value = "0,5k,50k", value_delimiter = ',', value_parser = count::<u32>)]
    rates: Vec<u32>,
    #[command(flatten)]
    pub(crate) setup: Setup,
}

impl Args {
    pub(crate) async fn play(&self, stage: &Stage<'_>) -> anyhow::Result<()> {
        let client = Client::new([stage.crowds_gateway()])?;
        for rate in (0..self.setup.rounds).flat_map(|_| &self.rates) {
            stage.phase(&format!("{rate} reads/s"), self.read(stage, &client, *rate)).await?;
        }
        Ok(())
    }

    async fn read(&self, stage: &Stage<'_>, client: &Client, rate: u32) -> String {
        let (began, mut reads, blocks) = (Instant::now(), JoinSet::new(), self.setup.sections);
        for millisecond in 0..self.setup.duration.as_millis() as u32 {
            let due = began + Duration::from_millis(millisecond.into());
            sleep_until(due).await;
            if millisecond % 10 == 0 {
                let block = (millisecond / 10 % blocks).to_string();
                tokio::spawn(stage.client.entity::<Block>(&block).change());
            }
            while (reads.len() as u64) < u64::from(rate) * u64::from(millisecond + 1) / 1000 {
                let call = Call::new("stadium", "s", "changes", &json!({"blocks": blocks}));
                let (client, call) = (client.clone(), call.expect("it is JSON"));
                reads.spawn(async move {
                    let reply = client.send(call.into_read().unless_overloaded()).await.ok()?;
                    (reply.outcome == Outcome::Committed).then(|| due.elapsed().as_secs_f32() * 1e3)
                });
            }
        }
        let mut times = Vec::from_iter(reads.join_all().await.into_iter().flatten());
        times.sort_by(f32::total_cmp);
        let answered = times.len() as f64 / began.elapsed().as_secs_f64();
        let [p50, p99] = [0.5, 0.99].map(|share| quantile(&times, share));
        format!("{answered:.0} answered/s, p50 {p50:.0} p99 {p99:.0} ms")
    }
}

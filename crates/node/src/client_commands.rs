//! The subcommands that query a running cluster: `call`, `request`, `events`, `status`, `suspects`, `jobs` and `indexes`.

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use epochwright_client::{Call, Client, Error, Options, Reply};
use epochwright_local::GatewayArgs;
use serde_json::Value;
use serde_json::value::RawValue;

const STATUS_READ_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub(crate) enum ClientCommand {
    /// Call a function, and print its result
    #[command(after_help = "Example: call wallet ada transfer to=bo amount=30")]
    Call {
        entity: String,
        key: String,
        function: String,
        /// One JSON object, or NAME=VALUE for each argument. A value that is not JSON is a string
        arguments: Vec<String>,
        /// The request ID; calls with the same ID take effect once [default: a new one]
        #[arg(long)]
        id: Option<String>,
        /// Send it as a read, which must change nothing and is not remembered
        #[arg(long, conflicts_with = "id")]
        read: bool,
        #[command(flatten)]
        cluster: Cluster,
        /// Print the gateway's whole answer, as one line of JSON
        #[arg(long)]
        json: bool,
    },
    /// Look up the outcome of a request
    Request {
        id: String,
        #[command(flatten)]
        cluster: Cluster,
        /// Print the gateway's whole answer, as one line of JSON
        #[arg(long)]
        json: bool,
    },
    /// Print a topic's events as they come, one JSON object a line
    Events {
        topic: String,
        /// Start after the event with this cursor [default: the oldest kept event]
        #[arg(long, value_name = "CURSOR")]
        after: Option<String>,
        /// Stop after the events of the calls that have been answered so far
        #[arg(long)]
        no_follow: bool,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Show a cluster's progress, its workers, and what each function costs
    Status {
        #[command(flatten)]
        cluster: Cluster,
        /// Print the gateway's whole answer, as one line of JSON
        #[arg(long)]
        json: bool,
    },
    /// List or cancel the calls that are slow, or that hang or crash workers
    #[command(subcommand)]
    Suspects(Suspects),
    /// List, pause, resume, cancel, retry or give up jobs
    #[command(subcommand)]
    Jobs(crate::jobs::Command),
    /// List indexes, or build one again
    #[command(subcommand)]
    Indexes(crate::indexes::Command),
}

#[derive(clap::Subcommand)]
pub(crate) enum Suspects {
    /// Print them, one JSON object a line, with those that may harm a worker again first
    List {
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Abort calls with `set_aside` before their next run. One that has finished keeps its reply
    Cancel {
        /// A request ID, or an `id` from `suspects list`
        #[arg(value_name = "ID", required = true)]
        ids: Vec<String>,
        #[command(flatten)]
        cluster: Cluster,
    },
}

#[derive(clap::Args)]
pub(crate) struct Cluster {
    #[command(flatten)]
    pub(crate) gateways: GatewayArgs,
    /// How long to keep trying
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

impl ClientCommand {
    /// Fails unless the call committed, so that scripts can tell.
    pub(crate) fn run(self) -> anyhow::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(self.ask()).map_err(|error| match error.downcast_ref() {
            Some(expired) if Error::is_id_expired(expired) => error,
            Some(Error::Unknown { .. } | Error::Unreachable(_)) => anyhow!(
                "{error:#}\nIs the cluster running? Start it with `up`, or say where it is with \
                 --dir or --gateways"
            ),
            _ => error,
        })
    }

    async fn ask(self) -> anyhow::Result<()> {
        match self {
            Self::Call { entity, key, function, arguments, id, read, cluster, json } => {
                let client = cluster.client()?;
                let call = client.prepare(&entity, &key, &function, &object(&arguments)?)?;
                let call = id.into_iter().fold(call, Call::with_id);
                let call = if read { call.into_read() } else { call };
                show_reply(client.send(call).await?, json)
            }
            Self::Request { id, cluster, json } => match cluster.client()?.request(&id).await? {
                Some(reply) => show_reply(reply, json),
                None => bail!("no request with the ID `{id}` has been run"),
            },
            Self::Events { topic, after, no_follow, cluster } => {
                let events = cluster.client()?.events(&topic).after(after);
                let mut events = if no_follow { events.until_now() } else { events };
                while let Some(event) = events.next().await? {
                    match writeln!(std::io::stdout(), "{}", serde_json::to_string(&event)?) {
                        Ok(()) => {}
                        // A reader that has seen enough, as `head` has, is no error.
                        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => break,
                        Err(error) => bail!("cannot write the events: {error}"),
                    }
                }
                Ok(())
            }
            Self::Suspects(Suspects::List { cluster }) => {
                let suspects = cluster.client()?.suspects().await?;
                let _ = suspects.iter().try_for_each(|it| writeln!(std::io::stdout(), "{it}"));
                eprintln!("{} listed", suspects.len());
                Ok(())
            }
            Self::Suspects(Suspects::Cancel { ids, cluster }) => {
                let client = cluster.client()?;
                for id in ids {
                    client.cancel(&id).await?;
                    println!("{id} is set aside, unless it has finished");
                }
                Ok(())
            }
            Self::Jobs(command) => command.ask().await,
            Self::Indexes(command) => command.ask().await,
            Self::Status { cluster, json } => {
                let client = cluster.client()?;
                let mut status = client.status().await?;
                status["functions"] = client.functions().await?.into();
                println!("{}", if json { status.to_string() } else { table(&status) });
                show_background_work(&client, json).await;
                Ok(())
            }
        }
    }
}

/// This needs reads, and `status` must also answer while the cluster can make none.
async fn show_background_work(client: &Client, only_warnings: bool) {
    let jobs = async {
        let (jobs, indexes) =
            tokio::join!(crate::jobs::summary(client), crate::indexes::summary(client));
        let lines = [jobs, indexes].map(Result::unwrap_or_default).concat();
        if !only_warnings && !lines.is_empty() {
            let _ = writeln!(std::io::stdout(), "\n{}", lines.join("\n"));
        }
    };
    // This fails if the application has no actions.
    let actions = crate::actions::commands::warn_of_neglect(client);
    let _ = tokio::time::timeout(STATUS_READ_TIMEOUT, async { tokio::join!(jobs, actions) }).await;
}

impl Cluster {
    pub(crate) fn client(&self) -> anyhow::Result<Client> {
        self.gateways.client(self.timeout)
    }

    /// One whose calls give way to all others.
    pub(crate) fn background_client(&self) -> anyhow::Result<Client> {
        let timeout = self.timeout;
        self.gateways.client_with(Options { timeout, background: true, ..Options::default() })
    }

    /// Only a running cluster's folder names its gateways.
    pub(crate) async fn client_once_running(&self) -> anyhow::Result<Client> {
        if self.gateways.is_stopped() {
            eprintln!("Waiting for a cluster to run in the folder that --dir names.");
        }
        while self.gateways.is_stopped() {
            tokio::time::sleep(crate::tuning::TUNING.remote.retry_pause).await;
        }
        self.client()
    }
}

/// Values are kept as text, so that a number of any size is sent exactly as it was typed.
fn object(words: &[String]) -> anyhow::Result<Box<RawValue>> {
    if let [whole] = words
        && whole.trim_start().starts_with('{')
    {
        return RawValue::from_string(whole.clone()).context("the arguments are not JSON");
    }
    let mut members = Vec::new();
    for word in words {
        let Some((name, value)) = word.split_once('=') else {
            bail!("write the argument `{word}` as NAME=VALUE");
        };
        let is_json = serde_json::from_str::<&RawValue>(value).is_ok();
        let value = if is_json { value.to_owned() } else { Value::from(value).to_string() };
        members.push(format!("{}:{value}", Value::from(name)));
    }
    Ok(RawValue::from_string(format!("{{{}}}", members.join(",")))?)
}

fn show_reply(reply: Reply, json: bool) -> anyhow::Result<()> {
    if json {
        println!("{}", serde_json::to_string(&reply)?);
    }
    let (id, position) = (reply.id.clone().unwrap_or_default(), reply.position.clone());
    let result: Box<RawValue> = reply.into_result().with_context(|| format!("request {id}"))?;
    if !json {
        eprintln!("request {id} committed at {:?}", position.unwrap_or_default());
        println!("{result}");
    }
    Ok(())
}

fn table(status: &Value) -> String {
    let workers = status["workers"].as_array().map_or(&[][..], Vec::as_slice);
    let mut lines = vec![
        format!("epoch       {}", status["epoch"]),
        format!("checkpoint  {}", status["checkpoint_epoch"]),
        format!("time        {}", status["time"].as_str().unwrap_or_default()),
        format!("partitions  {}", status["partitions"]),
        format!("workers     {}", workers.len()),
    ];
    lines.extend(workers.iter().map(|worker| {
        let name = worker["name"].as_str().unwrap_or_default();
        format!("  {name:<12} {} partitions", worker["partitions"])
    }));
    if let Some(reason) = status["handover"].as_str() {
        let members = status["members"].as_array().map_or(&[][..], Vec::as_slice);
        let idle = members.iter().filter(|it| it["partitions"] == 0);
        let idle = Vec::from_iter(idle.filter_map(|it| it["name"].as_str()));
        lines.push(format!("standing by {}, since {reason}", idle.len()));
        lines.extend(idle.iter().map(|name| format!("  {name}")));
    }
    if let Some(replicas) = status["log_replicas"].as_array() {
        lines.push(format!("log         {} replicas", replicas.len()));
        lines.extend(replicas.iter().map(|replica| {
            let text = |name| replica[name].as_str().unwrap_or_default();
            format!("  {:<12} {}", text("state"), text("address"))
        }));
    }
    let functions = status["functions"].as_array().map_or(&[][..], Vec::as_slice);
    lines.extend([String::new(), crate::function_table::render(functions)]);
    if let Some(message) = status["overload"]["message"].as_str() {
        lines.extend([String::new(), message.into()]);
        let refused = status["overload"]["refused"].as_array().into_iter().flatten();
        lines.extend(refused.map(|it| {
            let text = |name| it[name].as_str().filter(|it| !it.is_empty()).unwrap_or("any");
            let rate = it["per_second"].as_f64().unwrap_or_default().ceil();
            let [function, token, priority] = ["function", "token", "priority"].map(text);
            format!("  {rate:>8} a second  function {function}, token {token}, {priority}")
        }));
    }
    if let Some(advice) = status["time_standstill"]["message"].as_str() {
        lines.extend([String::new(), advice.into()]);
    }
    lines.join("\n")
}

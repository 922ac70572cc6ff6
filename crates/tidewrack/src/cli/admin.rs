//! The commands that take the admin token.

mod across;
mod stops;

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use reqwest::{Method, StatusCode};
use serde::{Serialize, de::DeserializeOwned};
use tidewrack_cluster::Scope;

use super::{
    client::{AsAdmin, Client, request_id, status_of},
    terminal::{self, count, line, note, print, table},
};
use crate::api::controls::{Limits, LogSetting, NewLimits};
use crate::api::types::{
    AcceptLoss, ClusterReport, CreatedTeam, Done, Key, KeyList, LossReport, NewKey, NewTeam, NodeReport, Retention,
    RetentionPreview, TeamList, TeamReport, Upgrade,
};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Show the nodes, the backlog and the teams
    Status {
        #[command(flatten)]
        common: Common,
    },
    /// Create, list and delete teams, and set their retention and limits
    Team {
        #[command(subcommand)]
        command: TeamCommand,
        #[command(flatten)]
        common: Common,
    },
    /// Create, list, rotate and revoke API keys
    Key {
        #[command(subcommand)]
        command: KeyCommand,
        #[command(flatten)]
        common: Common,
    },
    /// Show or set the team that every read and administrative call is logged in
    Log {
        /// Log there from now on
        team: Option<String>,
        /// Stop logging
        #[arg(long, conflicts_with = "team")]
        off: bool,
        #[command(flatten)]
        common: Common,
    },
    /// Wait until everything saved so far is sealed on object storage
    Flush {
        #[command(flatten)]
        admin: AsAdmin,
    },
    /// Start merging everything saved so far into as few segments as possible, as after a large import
    Compact {
        #[command(flatten)]
        admin: AsAdmin,
    },
    #[command(flatten)]
    Nodes(stops::Command),
    /// Raise the cluster's format, once every node runs the new release
    Upgrade {
        /// Do it. After that no node can go back to an earlier release
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        admin: AsAdmin,
    },
    /// Go on without a majority that is lost for good
    AcceptLoss {
        /// Do it. Without this, it only says what would be lost
        #[arg(long)]
        yes: bool,
        /// Go on though this ledger group's checkpoint is missing or corrupt, which may lose flushed spans. Repeatable
        #[arg(long = "give-up-group", value_name = "NUMBER")]
        give_up_groups: Vec<u32>,
        #[command(flatten)]
        admin: AsAdmin,
    },
}

#[derive(Debug, clap::Args)]
pub struct Common {
    /// Print the reply as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    admin: AsAdmin,
}

/// The option of the commands that make a key.
#[derive(Debug, clap::Args)]
pub struct Once {
    /// Repeat the command that named this id when it failed, and get the key that it may have made
    #[arg(long, value_name = "ID")]
    request_id: Option<String>,
}

impl Once {
    /// Makes a key and shows it, or says how to get it.
    async fn make<T: DeserializeOwned>(
        self,
        client: &Client,
        path: &[&str],
        body: &impl Serialize,
        show: impl FnOnce(&T) -> Result<()>,
    ) -> Result<()> {
        let id = self.request_id.map_or_else(request_id, Ok)?;
        match client.post_once(path, body, &id).await.and_then(|made| show(&made)) {
            Err(error) if status_of(&error).is_none_or(|status| status.is_server_error() || status == 429) => {
                bail!("{error:#}. It may take effect all the same. To get the key, repeat it with --request-id {id}")
            }
            outcome => outcome,
        }
    }
}

#[derive(Debug, clap::Subcommand)]
pub enum TeamCommand {
    /// Create a team, and print its first API key
    Create {
        name: String,
        #[command(flatten)]
        once: Once,
    },
    /// List the teams
    List,
    /// Delete a team for good, with its keys and all its spans
    Delete {
        name: String,
        /// Do it. Without this, it only says what would be deleted
        #[arg(long)]
        yes: bool,
    },
    /// Show or set what a team may use of the whole cluster. A limit that is not given stays
    Limits {
        name: String,
        /// The spans that it may send each second, such as 5MB, or `unlimited`
        #[arg(long, value_name = "SIZE", value_parser = |text: &str| rate(text, |size: ByteSize| size.0))]
        ingest: Option<Rate>,
        /// The milliseconds of CPU that its reads may take each second, or `unlimited`; 1000 is one core
        #[arg(long, value_name = "MS", value_parser = |text: &str| rate(text, |ms: u64| ms))]
        search_cpu: Option<Rate>,
    },
    /// Set how long a team's spans are kept after they start. Older ones are deleted
    Retention {
        name: String,
        /// A time such as 90min, 30d or 3months, or `forever`
        #[arg(value_parser = retention)]
        keep: Retention,
        /// Remove spans without asking. Without a terminal to ask at, that needs this
        #[arg(long)]
        yes: bool,
    },
}

#[derive(Debug, clap::Subcommand)]
pub enum KeyCommand {
    /// Create a key, and print it
    Create {
        team: String,
        /// `read` searches, `annotate` also annotates, `write` sends spans, `full` does all that and deletes traces
        #[arg(long, value_parser = super::word::<Scope>)]
        scope: Scope,
        #[command(flatten)]
        once: Once,
    },
    /// List a team's keys, without their secrets
    List { team: String },
    /// Replace a key with a new one of the same scope, and print that
    Rotate {
        team: String,
        id: String,
        #[command(flatten)]
        once: Once,
    },
    /// Make a key stop working at once
    Revoke { team: String, id: String },
    /// Create, list and revoke keys that read several teams
    #[command(subcommand)]
    Across(across::Command),
}

/// So much each second, or any amount.
#[derive(Debug, Clone, Copy)]
pub struct Rate(Option<u64>);

fn rate<T: std::str::FromStr>(text: &str, amount: fn(T) -> u64) -> Result<Rate, T::Err> {
    Ok(Rate(if text == "unlimited" { None } else { Some(amount(text.parse()?)) }))
}

fn retention(text: &str) -> Result<Retention> {
    let mut units = text.split(|letter: char| !letter.is_alphabetic());
    ensure!(!units.any(|unit| ["m", "M"].contains(&unit)), "`m` could be minutes or months; write `min` or `months`");
    Ok(Retention { seconds: if text == "forever" { None } else { Some(humantime::parse_duration(text)?.as_secs()) } })
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Status { common } => common.show(&common.admin.connect()?.get(&["admin", "status"]).await?, status),
        Command::Team { command, common } => team(command, &common.admin.connect()?, &common).await,
        Command::Key { command, common } => key(command, &common.admin.connect()?, &common).await,
        Command::Log { team, off, common } => {
            let (client, path, setting) = (common.admin.connect()?, ["admin", "log"], LogSetting { team });
            if off || setting.team.is_some() {
                client.send(Method::PUT, &path, |request| request.json(&setting)).await?;
            }
            common.show(&client.get(&path).await?, |LogSetting { team }| match team {
                Some(team) => print(&format!("Requests are logged in team {}.", line(team))),
                None => print("Requests are not logged."),
            })
        }
        Command::Flush { admin } => {
            admin.connect()?.patient().send(Method::POST, &["admin", "flush"], |request| request).await?;
            print("Everything saved so far is on object storage.")
        }
        Command::Compact { admin } => {
            admin.connect()?.patient().send(Method::POST, &["admin", "compact"], |request| request).await?;
            print("Merging has started; `tidewrack status` shows what is pending.")
        }
        Command::Nodes(command) => stops::run(command).await,
        Command::Upgrade { yes, admin } => upgrade(&admin.connect()?, yes).await,
        Command::AcceptLoss { yes, give_up_groups, admin } => {
            let client = admin.connect()?.patient();
            let reply: LossReport =
                client.post(&["admin", "accept-loss"], &AcceptLoss { confirm: yes, give_up_groups }).await?;
            terminal::report(&reply.report)?;
            ensure!(yes, "nothing was changed; add --yes to accept this");
            Ok(())
        }
    }
}

async fn upgrade(client: &Client, yes: bool) -> Result<()> {
    let began = std::time::Instant::now();
    let report = loop {
        let report: ClusterReport = client.get(&["admin", "status"]).await?;
        if report.nodes.iter().any(|node| node.up && node.latest_format > 0) {
            break report;
        }
        ensure!(began.elapsed().as_secs() < 10, "no node has reported its release yet, so nothing was changed");
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    };
    let format = report.nodes.iter().map(|node| node.latest_format).fold(report.format, u8::max);
    ensure!(
        yes || format == report.format,
        "this raises the format from {} to {format}, and no node can then go back to an earlier release; add --yes to do it",
        report.format
    );
    client.post::<Upgrade>(&["admin", "upgrade"], &Upgrade { format }).await?;
    print(&format!("The cluster has format {format}."))
}

impl Common {
    fn show<T: Serialize>(&self, reply: &T, readable: impl FnOnce(&T) -> Result<()>) -> Result<()> {
        if self.json { terminal::print_text(&serde_json::to_string(reply)?) } else { readable(reply) }
    }
}

async fn team(command: TeamCommand, client: &Client, common: &Common) -> Result<()> {
    match command {
        TeamCommand::Create { name, once } => {
            let show = |team: &CreatedTeam| common.show(team, |team| new_key(&team.key_id, &team.api_key));
            once.make(client, &["admin", "teams"], &NewTeam { name }, show).await
        }
        TeamCommand::List => common.show(&client.get(&["admin", "teams"]).await?, |list: &TeamList| teams(&list.teams)),
        TeamCommand::Delete { name, yes: false } => {
            let team = team_named(client, &name).await?;
            bail!("this deletes {} and its {} for good; add --yes to do it", line(&name), count(team.spans, "span"))
        }
        TeamCommand::Delete { name, yes: true } => {
            // Listing all teams would need every group of the ledger.
            let existed = match client.get::<KeyList>(&["admin", "teams", &name, "keys"]).await {
                Err(error) if status_of(&error) == Some(StatusCode::NOT_FOUND) => false,
                keys => keys.map(|_| true)?,
            };
            client.remove(&["admin", "teams", &name], existed).await?;
            common.show(&Done {}, |_| print(&format!("Team {} is deleted.", line(&name))))
        }
        TeamCommand::Limits { name, ingest, search_cpu } => {
            let new =
                NewLimits { ingest_bytes_per_s: ingest.map(|it| it.0), search_cpu_ms_per_s: search_cpu.map(|it| it.0) };
            let limits = if new == NewLimits::default() {
                let TeamReport { ingest_bytes_per_s, search_cpu_ms_per_s, .. } = team_named(client, &name).await?;
                Limits { ingest_bytes_per_s, search_cpu_ms_per_s }
            } else {
                let path = ["admin", "teams", &name, "limits"];
                client.ask(Method::PUT, &path, |request| request.json(&new), |reply| reply.json()).await?
            };
            common.show(&limits, |it| print_limits(&name, it.ingest_bytes_per_s, it.search_cpu_ms_per_s))
        }
        TeamCommand::Retention { name, keep, yes } => {
            if !yes && keep.seconds.is_some() {
                confirm_retention(client, &name, &keep).await?;
            }
            let path = ["admin", "teams", &name, "retention"];
            client.send(Method::PUT, &path, |request| request.json(&keep)).await?;
            common.show(&keep, |keep| print(&format!("Retention of {}: {}.", line(&name), kept_for(keep.seconds))))
        }
    }
}

async fn team_named(client: &Client, name: &str) -> Result<TeamReport> {
    let list: TeamList = client.get(&["admin", "teams"]).await?;
    list.teams.into_iter().find(|team| team.name == name).context("no team has that name")
}

fn print_limits(team: &str, ingest: Option<u64>, search: Option<u64>) -> Result<()> {
    let ingest = ingest.map_or("any amount".into(), |bytes| ByteSize(bytes).to_string());
    let search = search.map_or("any amount".into(), |ms| format!("{ms} ms"));
    print(&format!("Each second, {} may send {ingest}, and search with {search} of CPU.", line(team)))
}

async fn confirm_retention(client: &Client, team: &str, keep: &Retention) -> Result<()> {
    let preview: RetentionPreview = client.post(&["admin", "teams", team, "retention", "preview"], keep).await?;
    let before = SystemTime::UNIX_EPOCH + Duration::from_nanos(preview.before_unix_nano.parse()?);
    let (spans, before) = (count(preview.spans, "span"), humantime::format_rfc3339_seconds(before));
    let others = [(preview.annotations, "annotation"), (preview.listed, "lost-and-found span")];
    let others =
        String::from_iter(others.into_iter().filter(|it| it.0 > 0).map(|(n, noun)| format!(" and {}", count(n, noun))));
    let removal = format!("removes {spans}{others} of {} for good: all that start before {before}", line(team));
    if terminal::is_attended() {
        ensure!(terminal::agrees(&format!("This {removal}. Go on?"))?, "nothing was changed");
    } else {
        ensure!(preview.spans == 0 && others.is_empty(), "this {removal}; add --yes to do it");
    }
    Ok(())
}

async fn key(command: KeyCommand, client: &Client, common: &Common) -> Result<()> {
    let show = |key: &Key| common.show(key, |key| new_key(&key.id, key.api_key.as_deref().unwrap_or_default()));
    match command {
        KeyCommand::Create { team, scope, once } => {
            once.make(client, &["admin", "teams", &team, "keys"], &NewKey { scope }, show).await
        }
        KeyCommand::Rotate { team, id, once } => {
            once.make(client, &["admin", "teams", &team, "keys", &id, "rotate"], &Done {}, show).await
        }
        KeyCommand::Across(command) => across::run(command, client, common).await,
        KeyCommand::List { team } => {
            let row = |key: &Key| [key.id.clone(), format!("{:?}", key.scope).to_lowercase()];
            let list: KeyList = client.get(&["admin", "teams", &team, "keys"]).await?;
            common.show(&list, |list| table(["ID", "SCOPE"], list.keys.iter().map(row)))
        }
        KeyCommand::Revoke { team, id } => {
            let list: KeyList = client.get(&["admin", "teams", &team, "keys"]).await?;
            client.remove(&["admin", "teams", &team, "keys", &id], list.keys.iter().any(|key| key.id == id)).await?;
            common.show(&Done {}, |_| print(&format!("Key {} is revoked.", line(&id))))
        }
    }
}

/// Only the key goes to standard output, so that a script can capture it.
fn new_key(id: &str, api_key: &str) -> Result<()> {
    note(&format!("This is key {id}. It can't be shown again:"));
    terminal::print_text(api_key)
}

fn status(report: &ClusterReport) -> Result<()> {
    let up = report.nodes.iter().filter(|node| node.up).count();
    print(&format!(
        "{up} of {} up, {} unsealed, {} pending\n",
        count(report.nodes.len() as u64, "node"),
        ByteSize(report.unsealed_bytes),
        count(report.compactions_pending, "compaction"),
    ))?;
    if !report.bucket_reachable {
        print(
            &terminal::Style::Bad
                .paint("No node reaches the bucket. Nothing is sealed, and searches that need it fail.\n"),
        )?;
    }
    if let Some(refusal) = &report.erasure_refused {
        let line = format!("Deleted or expired spans may stay in the bucket, and deletions pending: {refusal}.\n");
        print(&terminal::Style::Bad.paint(&line))?;
    }
    let ahead = report.nodes.iter().filter(|node| node.latest_format > report.format).count();
    if ahead > 0 {
        let behind = report.nodes.iter().find(|node| node.latest_format <= report.format);
        let next = behind.map_or("`tidewrack upgrade`".into(), |node| line(&node.url));
        print(&format!("A later format than {} is known to {ahead} of the nodes. Next: {next}\n", report.format))?;
    }
    if report.upgrade_pending_bytes > 0 {
        print(&format!("Upgrading: {} left to rewrite\n", ByteSize(report.upgrade_pending_bytes)))?;
    }
    table(["NODE", "STATE", "PEER ADDRESS", "ZONE", "ROLES"], report.nodes.iter().map(node_row))?;
    print("")?;
    teams(&Vec::from_iter(report.teams.values().cloned()))
}

fn node_row(node: &NodeReport) -> [String; 5] {
    let health = if node.sick {
        "SICK"
    } else if node.up {
        "up"
    } else {
        "DOWN"
    };
    let notes = [(node.draining, ", draining"), (node.may_stop, ", may stop")];
    let state = String::from_iter([health].into_iter().chain(notes.iter().filter(|it| it.0).map(|it| it.1)));
    let zone = if node.zone.is_empty() { "-" } else { &node.zone };
    let has = node.roles;
    let roles = [(has.ledger, "ledger"), (has.ingest, "ingest"), (has.search, "search"), (has.compact, "compact")];
    let roles = Vec::from_iter(roles.into_iter().filter(|role| role.0).map(|role| role.1));
    let roles = if roles.is_empty() { "gateway".to_owned() } else { roles.join(",") };
    [node.url.clone(), state, node.address.clone(), zone.to_owned(), roles]
}

fn teams(teams: &[TeamReport]) -> Result<()> {
    let row = |team: &TeamReport| {
        [
            team.name.clone(),
            team.spans.to_string(),
            team.segments.to_string(),
            ByteSize(team.ingested_bytes).to_string(),
            ByteSize(team.stored_bytes).to_string(),
            ByteSize(team.unsealed_bytes).to_string(),
            team.deletions_pending.to_string(),
            kept_for(team.retention_seconds),
            team.searches.to_string(),
            team.refusals.to_string(),
            format!("{:.1}s", team.search_cpu_ms as f64 / 1e3),
        ]
    };
    table(
        [
            "TEAM",
            "SPANS",
            "SEGMENTS",
            "INGESTED",
            "STORED",
            "UNSEALED",
            "DELETING",
            "RETENTION",
            "SEARCHES",
            "REFUSED",
            "CPU",
        ],
        teams.iter().map(row),
    )?;
    for team in teams.iter().filter(|team| team.ingest_bytes_per_s.or(team.search_cpu_ms_per_s).is_some()) {
        print_limits(&team.name, team.ingest_bytes_per_s, team.search_cpu_ms_per_s)?;
    }
    for team in teams.iter().filter(|team| !team.rejected.is_empty()) {
        let causes = Vec::from_iter(team.rejected.iter().map(|(cause, spans)| format!("{spans} {cause}")));
        let warning = format!("{} has had spans or log records rejected: {}", team.name, causes.join(", "));
        print(&terminal::Style::Bad.paint(&warning))?;
    }
    for team in teams.iter().filter(|team| !team.damaged_objects.is_empty()) {
        let warning = format!("{} has missing or corrupt objects: {}", team.name, team.damaged_objects.join(", "));
        print(&terminal::Style::Bad.paint(&warning))?;
    }
    for team in teams.iter().filter(|team| team.lost_and_found > 0) {
        let (name, spans) = (&team.name, count(team.lost_and_found, "span"));
        let warning =
            format!("{name} has {spans} from before a loss that are not saved; see `tidewrack lost-and-found`");
        print(&terminal::Style::Bad.paint(&warning))?;
    }
    Ok(())
}

fn kept_for(seconds: Option<u64>) -> String {
    match seconds {
        None => "forever".to_owned(),
        Some(seconds) if seconds % 86_400 == 0 => count(seconds / 86_400, "day"),
        Some(seconds) => humantime::format_duration(Duration::from_secs(seconds)).to_string(),
    }
}

//! `tidewrack job`, and the jobs that other commands turn their long searches into.

use std::{
    io::{self, IsTerminal, Write},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use reqwest::{Method, StatusCode};

use super::{
    client::{AsTeam, Client, Reply, request_id, status_of},
    process, search,
    terminal::{self, note, print},
};
use crate::api::{
    jobs::{self, Job, JobList, NewJob, StartedJob, State},
    types::{Search, SearchResults},
};

/// How often progress is shown on a terminal, and how often elsewhere.
const LOOKS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(20));

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Start a search as a job, and print its id
    Start(Box<search::Args>),
    /// Wait for a job's end, and show its result. Ctrl-C leaves it running
    Show {
        /// The job's id
        id: String,
        /// Tell how far it is, without waiting
        #[arg(long)]
        no_wait: bool,
        /// Print the job as a line of JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        team: AsTeam,
    },
    /// List the team's jobs
    List {
        #[command(flatten)]
        team: AsTeam,
    },
    /// End a job, and forget it
    Cancel {
        /// The job's id
        id: String,
        #[command(flatten)]
        team: AsTeam,
    },
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Start(args) => {
            let (client, search, json) = args.for_job().await?;
            let started = start(&client, search).await?;
            print(&terminal::line(&if json { serde_json::to_string(&started)? } else { started.id }))
        }
        Command::Show { id, no_wait, json, team } => {
            let client = team.connect(false).await?;
            let job = if no_wait { look(&client, &id, Duration::ZERO).await? } else { wait(&client, &id).await? };
            if json {
                terminal::print_text(&serde_json::to_string(&job)?)?;
            }
            match (job.state, job.search.clone()) {
                (State::Running, _) if !json => print(&standing(&job)),
                (State::Running, _) => Ok(()),
                (_, Some(search)) if !json => search::print_results(&search, &result(job)?),
                _ => result(job).map(drop),
            }
        }
        Command::List { team } => {
            let list: JobList = team.connect(false).await?.get(&["jobs"]).await?;
            terminal::table(["ID", "STATE"], list.jobs.iter().map(|job| [job.id.clone(), standing(job)]))
        }
        Command::Cancel { id, team } => {
            let client = team.connect(false).await?;
            let list: JobList = client.get(&["jobs"]).await?;
            client.remove(&["jobs", &id], list.jobs.iter().any(|job| job.id == id)).await
        }
    }
}

/// Whether a search was refused for the time that it takes, and may be a job.
pub fn is_called_for(error: &anyhow::Error, search: &Search) -> bool {
    let is_too_long = status_of(error) == Some(StatusCode::BAD_REQUEST) && error.to_string().contains(jobs::PATH);
    is_too_long && search.cursor.is_none() && search.after.is_none()
}

/// Runs a search as a job, which ends if the command is interrupted.
pub async fn see_through(client: &Client, search: Search) -> Result<SearchResults> {
    let stopped = process::stop_signal()?;
    let StartedJob { id, .. } =
        start(client, search).await.context("that search takes too long, and can't be a job")?;
    note(&format!("That takes long, so it goes on as the job {id}. Ctrl-C cancels it."));
    let job = tokio::select! {
        job = wait(client, &id) => job,
        () = stopped => {
            client.remove(&["jobs", &id], true).await?;
            bail!("the job is cancelled");
        }
    };
    // The signals no longer end the process by themselves.
    let stopped = process::stop_signal()?;
    tokio::spawn(async move {
        stopped.await;
        std::process::exit(130)
    });
    result(job?)
}

async fn start(client: &Client, search: Search) -> Result<StartedJob> {
    client.post_once(&["jobs"], &NewJob { search }, &request_id()?).await
}

async fn look(client: &Client, id: &str, wait: Duration) -> Result<Job> {
    let query = [("wait_ms", wait.as_millis())];
    client.ask(Method::GET, &["jobs", id], |request| request.query(&query), Reply::json).await
}

/// Shows a job's progress until it has ended.
async fn wait(client: &Client, id: &str) -> Result<Job> {
    let (is_watched, began) = (io::stderr().is_terminal(), Instant::now());
    let rewrite = |line: &str| _ = write!(io::stderr(), "\r\x1b[K{line}");
    let _tidy = scopeguard::guard((), |()| _ = is_watched.then(|| rewrite("")));
    loop {
        let job = look(client, id, if is_watched { LOOKS.0 } else { LOOKS.1 }).await?;
        if job.state != State::Running {
            return Ok(job);
        }
        let line = format!("{} after {}", standing(&job), terminal::duration(began.elapsed()));
        if is_watched { rewrite(&line) } else { note(&line) }
    }
}

fn standing(job: &Job) -> String {
    match (job.state, &job.error) {
        (State::Running, _) => format!("running, {:.1}% done", 100.0 * job.progress),
        (_, Some(error)) => format!("failed: {}", error.message),
        (_, None) => "done".into(),
    }
}

fn result(job: Job) -> Result<SearchResults> {
    let why = format!("the job has {}", standing(&job));
    job.result.context(why)
}

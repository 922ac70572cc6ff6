//! `tidewrack key across`.

use std::time::Duration;

use anyhow::Result;

use super::{Common, Once, new_key};
use crate::{
    api::{
        across::{AcrossKey, AcrossKeyList, AllTeams, KeyTeams, NewAcrossKey},
        types::Done,
    },
    cli::{
        client::Client,
        terminal::{line, note, print, table},
    },
};

const PATH: [&str; 2] = ["admin", "keys"];

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Create a key that only reads, and print it
    Create {
        /// What it is for, such as incident-7
        name: String,
        /// The teams that it reads
        #[arg(long, value_name = "NAMES", value_delimiter = ',', required_unless_present = "all_teams")]
        teams: Vec<String>,
        /// Let it read every team, later ones too, but not the request log's
        #[arg(long, conflicts_with = "teams")]
        all_teams: bool,
        /// How long it works
        #[arg(long, value_name = "TIME", default_value = "1d", value_parser = humantime::parse_duration)]
        expires_in: Duration,
        #[command(flatten)]
        once: Once,
    },
    /// List those that work, without their secrets
    List,
    /// Make one stop working at once
    Revoke { id: String },
}

pub async fn run(command: Command, client: &Client, common: &Common) -> Result<()> {
    match command {
        Command::Create { name, teams, all_teams, expires_in, once } => {
            let teams = if all_teams { KeyTeams::All(AllTeams::Star) } else { KeyTeams::Listed(teams) };
            let readable = |key: &AcrossKey| {
                note(&format!("It expires at {}.", line(&key.expires_at)));
                new_key(&key.id, key.api_key.as_deref().unwrap_or_default())
            };
            let new = NewAcrossKey { name, teams, expires_in_s: Some(expires_in.as_secs()) };
            once.make(client, &PATH, &new, |key| common.show(key, readable)).await
        }
        Command::List => {
            let row = |AcrossKey { id, name, teams, expires_at, .. }: &AcrossKey| {
                let teams = if let KeyTeams::Listed(names) = teams { names.join(",") } else { "(all)".into() };
                [id.clone(), name.clone(), expires_at.clone(), teams]
            };
            let list: AcrossKeyList = client.get(&PATH).await?;
            common.show(&list, |list| table(["ID", "NAME", "EXPIRES", "TEAMS"], list.keys.iter().map(row)))
        }
        Command::Revoke { id } => {
            let list: AcrossKeyList = client.get(&PATH).await?;
            client.remove(&["admin", "keys", &id], list.keys.iter().any(|key| key.id == id)).await?;
            common.show(&Done {}, |_| print(&format!("Key {} is revoked.", line(&id))))
        }
    }
}

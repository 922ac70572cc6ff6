//! Which teams a request is about. A team's own key needs to name none. A key across teams searches all that it covers, and must
//! name one for anything else.

use std::sync::Arc;

use axum::{
    extract::{FromRequestParts, Query},
    http::{Uri, request::Parts},
};
use serde::Deserialize;
use tidewrack_cluster::{self as cluster, FieldCursor, Scope, SearchReply, SearchRequest};
use tidewrack_engine::Work;
use utoipa::IntoParams;

use super::{
    Api,
    error::{Error, Result},
    extract::Team,
    log::clipped,
};

/// The team that a URL names.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct InTeam {
    /// The team that is meant, which the key must cover. A key across teams needs it for anything about one trace.
    team: Option<String>,
}

/// The extractor of the reads that can cover several teams.
pub struct Teams(pub Team);

impl FromRequestParts<Api> for Teams {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Teams> {
        let mut team = Team::authenticate(api, &parts.headers, Scope::Read).await?;
        if let Some(name) = named_in(&parts.uri)? {
            team.enter(&name).await?;
        }
        Ok(Teams(team))
    }
}

fn named_in(uri: &Uri) -> Result<Option<String>> {
    let Query(InTeam { team }) = Query::try_from_uri(uri).map_err(|rejection| Error::invalid(rejection.body_text()))?;
    Ok(team)
}

impl Team {
    /// [Enters](Self::enter) the team that a write's URL names, if any. It passes the writes' door, so no search is in its way.
    pub async fn enter_to_write(&mut self, uri: &Uri) -> Result<()> {
        let Some(name) = named_in(uri)? else { return Ok(()) };
        self.notes.edit().teams = vec![clipped(&name)];
        let work = self.node().admit_write(&self.caller).await?;
        self.caller = self.node().enter_within(&self.caller, &work, &name).await?;
        Ok(())
    }

    /// Narrows the request to a team, if its key covers that.
    pub async fn enter(&mut self, name: &str) -> Result<()> {
        self.notes.edit().teams = vec![clipped(name)];
        self.caller = self.node().enter(&self.caller, name).await?;
        Ok(())
    }

    pub async fn only_one(self) -> Result<Team> {
        if !self.caller.is_across() {
            return Ok(self);
        }
        self.node().check_key(&self.caller).await?;
        Err(Error::invalid("this key is across teams, so name the trace's `team`, as in ?team=acme or --team acme"))
    }

    /// Finds the teams to search: all of the key's, or those that are `wanted`.
    pub async fn cover(&mut self, work: &Work, wanted: Option<&[String]>) -> Result<()> {
        match wanted {
            Some([]) => return Err(Error::invalid("teams names at least one team; leave it out for all")),
            _ if self.caller.is_across() => {
                self.notes.edit().teams = wanted.unwrap_or_default().to_vec();
                let covered = self.node().covered(&self.caller, work, wanted).await?;
                self.notes.edit().teams = covered.names().map(str::to_owned).collect();
                self.covered = Some(Arc::new(covered));
            }
            Some([name, more @ ..]) if more.iter().all(|other| other == name) => {
                self.node().enter_within(&self.caller, work, name).await?;
            }
            Some(_) => return Err(Error::invalid("teams names several teams, and this key covers only one")),
            None => {}
        }
        Ok(())
    }

    /// It also returns each hit's team, if the search is across teams.
    pub async fn search(&self, work: &Work, request: SearchRequest) -> cluster::Result<(SearchReply, Vec<String>)> {
        match &self.covered {
            Some(teams) => self.node().search_across(teams, work, request).await,
            None => Ok((self.node().search(&self.caller, work, request).await?, Vec::new())),
        }
    }

    /// A page of field names, and where the next starts.
    pub async fn fields(&self, work: &Work, cursor: FieldCursor) -> Result<(Vec<String>, Option<FieldCursor>)> {
        let (mut team, inner) = (self.clone(), work.clone());
        team.cover(work, None).await?;
        Ok(match team.covered.take() {
            Some(teams) => work.run(async move { team.node().fields_across(&teams, &inner, cursor).await }).await?,
            None => team.node().fields(&team.caller, work, cursor).await?,
        })
    }
}

//! The patterns of a search's `@field~"pattern"`.

use tidewrack_cluster::SearchRequest;
use tidewrack_engine::{Charge, Share, Work};
use tidewrack_spans::query::{Fields, MAX_PATTERNS};

use super::{
    error::{Error, Result},
    extract::Team,
};

/// The fields of a request whose values are extracted.
pub fn of(request: &SearchRequest) -> Vec<Fields> {
    let all = request.fields.iter().chain(request.count_by.fields()).chain(&request.largest);
    all.filter(|fields| fields.pattern().is_some()).cloned().collect()
}

/// Checks and compiles their patterns a step at a time. The charge covers them.
pub async fn compile(team: &Team, work: &Work, extracted: Vec<Fields>) -> Result<Option<Charge>> {
    match extracted.len() {
        0 => return Ok(None),
        1..=MAX_PATTERNS => {}
        _ => return Err(Error::invalid(format!("a search has up to {MAX_PATTERNS} patterns after ~"))),
    }
    let charge = team.node().engine().charge(Share::Search, 0);
    let compile = async move {
        for fields in extracted {
            for step in fields.compile() {
                charge.set(charge.bytes() + step.map_err(Error::invalid)?);
                tidewrack_index::pause().await;
            }
        }
        Ok(Some(charge))
    };
    team.within(work, work.run(compile)).await
}

//! Grouping, facets, aliases, the list of fields and the status, one request at a time through each interface.

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::ensure;
use rayon::prelude::*;
use tokio::task::block_in_place;

use super::interfaces::{User, Via, print_row};
use crate::bench::Bench;
use crate::client::Search;
use crate::corpus::Spans;
use crate::figures::{self, ms};
use crate::investigations::aggregate;
use crate::oracle::text::typed_values;
use crate::queries::{Ask, Drawer, Kind};
use crate::rng::Rng;

/// Times `each` requests of each feature through each interface, all of the largest team.
pub async fn run(bench: &Bench, each: usize) -> anyhow::Result<()> {
    let users = Via::ALL.map(|via| User { cluster: &bench.cluster, team: &bench.teams[0], via });
    searches(bench, &users, each).await?;
    super::runs::run(bench, &users, each).await?;

    let (expected, _pinned) = (block_in_place(|| fields_of(&bench.spans[0])), bench.cluster.pin_load()?);
    let (mut listings, mut statuses) = (Vec::new(), Vec::new());
    for user in users.iter().cycle().take(each * users.len()) {
        let started = Instant::now();
        let listed = user.fields().await?;
        listings.push((user.via, ms(started.elapsed())));
        ensure!(listed.iter().eq(&expected), "{:?} lists other fields than were sent: {listed:?}", user.via);
        if user.via != Via::Mcp {
            let started = Instant::now();
            let teams = user.status().await?.teams;
            statuses.push((user.via, ms(started.elapsed())));
            let held: u64 = bench.teams.iter().filter_map(|team| Some(teams.get(&team.name)?.spans)).sum();
            ensure!(held == bench.size.spans, "the status has {held} spans of {}", bench.size.spans);
        }
    }
    print_row(&format!("the list of {} fields", expected.len()), &listings);
    print_row("the status", &statuses);
    Ok(())
}

/// One search of each feature. Each has a phrase of its own, so that none finds its pages cached by another.
fn draw(drawer: &Drawer, rng: &mut Rng) -> anyhow::Result<[Ask; 9]> {
    let aggregate = Some(aggregate(&["call.model", "call.tool"], &["call.input_tokens", "span.duration_ms"], rng));
    let mut of = |kind, field: &str| anyhow::Ok(Search::new(format!("{field}{}", drawer.draw(kind, rng)?.0)));
    let common = Kind::CommonPhrase;
    let searches = [
        ("20 traces", Search { group_by: Some("trace"), ..of(common, "")? }),
        ("20 traces and their total", Search { group_by: Some("trace"), count: true, ..of(common, "")? }),
        ("a histogram and counts", Search { limit: 0, count: true, ..of(common, "")?.with_facets() }),
        ("a common phrase in @input", of(common, "@input:")?),
        ("a common phrase in @said.user", of(common, "@said.user:")?),
        ("the count of an id in @seen", Search { count: true, ..of(Kind::Id, "@seen:")? }),
        ("an id in @output", of(Kind::Id, "@output:")?),
        ("a common phrase in long calls", of(common, "@call.input_tokens:>2000 ")?),
        ("grouped measures", Search { limit: 0, count: true, aggregate, ..of(common, "")? }),
    ];
    Ok(searches.map(|(label, search)| Ask { team: 0, label, search }))
}

async fn searches(bench: &Bench, users: &[User<'_>], each: usize) -> anyhow::Result<()> {
    let rounds = block_in_place(|| {
        let mut rng = Rng::new(&[bench.run, 6]);
        let drawer = Drawer::new(&bench.spans[0], &mut rng)?;
        (0..each * users.len()).map(|_| draw(&drawer, &mut rng)).collect::<anyhow::Result<Vec<_>>>()
    })?;
    let (pinned, mut shots) = (bench.cluster.pin_load()?, Vec::new());
    for feature in 0..rounds.first().map_or(0, |asks| asks.len()) {
        let mut times = Vec::new();
        for (user, asks) in users.iter().cycle().zip(&rounds) {
            let shot = user.search(asks[feature].clone()).await?;
            times.push((user.via, ms(shot.latency())));
            shots.push(shot);
        }
        print_row(rounds[0][feature].label, &times);
    }
    drop(pinned);
    figures::require_exact(&bench.judge(&shots)?)
}

fn fields_of(spans: &Spans) -> BTreeSet<String> {
    let of_trace = |index| {
        let of_spans = spans.map_trace(index, |record| {
            let mut fields = Vec::new();
            // The scan gives a span without a status message an empty one.
            typed_values(record, |field, text, _| {
                fields.extend((field != "status.message" || text != Some("")).then(|| field.to_owned()));
            });
            fields
        });
        BTreeSet::from_iter(of_spans.concat())
    };
    (0..spans.traces()).into_par_iter().flat_map_iter(of_trace).collect()
}

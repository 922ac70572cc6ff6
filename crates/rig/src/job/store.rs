//! The part of a store: it takes the rig, and serves its share of the aliases beside all that the nodes write.

use anyhow::Context;
use tidewrack_store::{Args, Faults, Server};
use tokio::task::spawn_blocking;

use super::faults::Harm;
use super::link::{Cue, Note, Step};
use super::machine::{Cues, Machine};
use super::options::{Options, Port};
use crate::bucket::{self, Rig};

/// Returns once the nodes have been stopped.
pub async fn play(machine: &Machine, cues: &mut Cues) -> anyhow::Result<Server> {
    let (job, place, dir) = (machine.job.clone(), machine.place(), machine.data.clone());
    if let Some(folder) = job.options.rig.clone() {
        let inventory = cues.until(|cue| if let Cue::Offer(it) = cue { Some(it) } else { None }).await;
        let (lacking, address) = (inventory.lacking(&folder)?, place.listen(Port::Chain));
        if lacking.is_empty() {
            machine.tell(Note::Done(Step::Looked));
        } else {
            let listener = std::net::TcpListener::bind(address).with_context(|| format!("listening on {address}"))?;
            machine.tell(Note::Lacks(lacking.clone()));
            machine.tell(Note::Done(Step::Looked));
            let (files, next) = cues.until(|cue| if let Cue::Pass(it, to) = cue { Some((it, to)) } else { None }).await;
            let next = next.map(|next| job.places[next].address(Port::Chain));
            let receive = move || inventory.receive(&folder, (&files, &lacking), &listener, next.as_deref());
            spawn_blocking(receive).await?.context("receiving the rig")?;
        }
        machine.tell(Note::Done(Step::Received));
    }

    let certificates = cues.until(|cue| if let Cue::Serve(it) = cue { Some(it) } else { None }).await;
    let tls = certificates.map(|it| it.for_store(&dir)).transpose()?;
    let (all, rank) = (bucket::client_of(job.buckets())?, place.rank);
    let args = Args { listen: place.listen(Port::Store), tls, seed: rank as u64, ..Args::local(&dir) };
    let shelve = move || {
        let Some(rig) = job.options.rig.as_deref().map(Rig::open).transpose()? else { return Ok(Default::default()) };
        let (_, objects) = rig.backup(&job.lay_out(&rig.originals)?, job.options.ledger_groups)?;
        anyhow::Ok(bucket::shelve(&dir, objects.into_iter().filter(|(object, _)| all.endpoint_of(object.id) == rank))?)
    };
    let server = Server::start_with(args, spawn_blocking(shelve).await??).await?;
    machine.tell(Note::Done(Step::Serving));

    cues.until(|cue| matches!(cue, Cue::Start(_)).then_some(())).await;
    let Options { latency_ms, like_s3, fail_rate, read_limit, slow_ms, .. } = machine.job.options;
    let mut faults = Faults { latency_ms, like_s3, fail_rate, ..Faults::default() };
    loop {
        server.set_faults(faults.clone());
        match cues.until(Some).await {
            Cue::Attend => faults.read_limit = read_limit.unwrap_or(0),
            Cue::Harm(Harm::Slow) => faults.round_trip_ms = slow_ms,
            Cue::Heal => {
                faults.round_trip_ms = 0;
                machine.tell(Note::Done(Step::Ready));
            }
            Cue::Stop => return Ok(server),
            _ => {}
        }
    }
}

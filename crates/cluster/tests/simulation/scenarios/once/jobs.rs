//! A job is a search that is not given up, whatever fails meanwhile.

use tidewrack_cluster::{JobState, JobStatus, TeamLimits};

use super::*;

impl World {
    async fn as_reader<T, F>(
        &self,
        via: &Machine,
        request: impl FnOnce(Node, tidewrack_cluster::Caller, tidewrack_engine::Work) -> F + Send + 'static,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let key = self.clients.key(TEAM);
        let ask = async move |node: Node| {
            let caller = node.authenticate(&key, Scope::Read).await?;
            let work = node.admit_read(&caller, false).await?;
            request(node, caller, work).await
        };
        via.ask(ask).await.unwrap_or(Err(Error::Unavailable("down".into())))
    }

    async fn start_job(&self, id: u64, request: SearchRequest) -> Option<JobStatus> {
        let start = async move |node: Node, caller, work| {
            node.start_job(&caller, &work, Some(id), (request, String::new())).await
        };
        self.as_reader(&self.any(), start).await.unwrap()
    }

    async fn job_via(&self, via: &Machine, id: u64, wait: Duration) -> Result<JobState> {
        self.as_reader(via, async move |node, caller, work| Ok(node.job(&caller, work, id, wait).await?.state)).await
    }

    async fn result_of(&self, id: u64) -> SearchReply {
        let result = async || match self.job_via(&self.any(), id, seconds(5)).await.ok()? {
            JobState::Running(_) => None,
            JobState::Done(reply) => reply.map(|reply| *reply),
            JobState::Failed(error) => panic!("the job has failed: {error}"),
        };
        self.until_within(seconds(600), "the job is done", result).await
    }

    async fn until_progress(&self, id: u64, least: f32) {
        let is_there = async || match self.job_via(&self.any(), id, Duration::ZERO).await.unwrap() {
            JobState::Running(progress) => (progress >= least).then_some(()),
            ended => panic!("{ended:?}"),
        };
        self.until("the job is under way", is_there).await;
    }
}

fn pages_of(machine: &Machine) -> u64 {
    machine.metric("pages_read_total{source=\"store\"}")
}

#[test]
fn a_job_answers_what_a_search_is_refused_for_its_length() {
    let segments = 600;
    play(3, Config { segment_max_spans: 1, ..calm() }, async |world| {
        for first in (1..segments).step_by(100) {
            world.save_unmarked((first..first + 100).map(span)).await;
            world.flush().await;
        }
        world.machines().iter().for_each(|machine| machine.caches.set(Some(false)));
        world.restart_all().await;
        wait(2_000).await;
        world.bucket.set_weather(250..300, 0.0);
        let _taken = world.take_step_memory(256 << 10).await;
        let refused = world.scan(&world.any(), count(2)).await;
        assert!(matches!(&refused, Err(Error::Invalid(why)) if why.contains("/v1/jobs")), "{refused:?}");
        let began = tokio::time::Instant::now();
        world.start_job(1, count(1)).await.unwrap();
        assert_eq!(world.result_of(1).await.total, Some(segments));
        assert!(began.elapsed() > tidewrack_engine::LONGEST_READ);
    });
}

#[test]
fn a_job_goes_on_from_its_finished_parts_whichever_node_dies() {
    for victim in 0..3 {
        play_slow_counts(async |world, alone| {
            let machines = world.machines();
            let before = Vec::from_iter(machines.iter().map(|it| pages_of(it)));
            world.start_job(1, count(1)).await.unwrap();
            world.until_progress(1, 0.5).await;
            let last = pages_of(&machines[victim]);
            world.sim.power_loss(&machines[victim].addr);
            assert_eq!(world.result_of(1).await.total, Some(SPANS));
            let after = machines.iter().enumerate().map(|(at, it)| if at == victim { last } else { pages_of(it) });
            let pages = after.zip(before).map(|(after, before)| after - before).sum::<u64>();
            // Only the parts that were under way, four on each node, may be begun again.
            assert!(
                (alone..=alone + 12 * alone / SEGMENTS).contains(&pages),
                "{pages} pages, and {alone} without a fault"
            );
        });
    }
}

#[test]
fn a_job_keeps_its_finished_parts_while_each_node_restarts_in_turn() {
    play_slow_counts(async |world, _| {
        world.start_job(1, count(1)).await.unwrap();
        world.result_of(1).await;
        for machine in world.machines().iter().chain(world.machines().iter().rev()) {
            world.sim.power_loss(&machine.addr);
            world.start_all().await;
        }
        let SearchReply { total, stats, .. } = world.result_of(1).await;
        assert_eq!((total, stats.reused.segments), (Some(SPANS), SEGMENTS));
    });
}

#[test]
fn a_result_that_takes_long_to_work_out_again_is_delivered_under_steady_deletions() {
    play(3, Config { segment_max_spans: 1, ..calm() }, async |world| {
        for first in [1, 101, 201] {
            world.save_unmarked((first..first + 100).map(dated)).await;
            world.flush().await;
        }
        world.start_job(1, count(1)).await.unwrap();
        assert_eq!(world.result_of(1).await.total, Some(300));
        world.machines().iter().for_each(|machine| machine.caches.set(Some(false)));
        world.restart_all().await;
        world.bucket.set_weather(500..600, 0.0);
        let _taken = world.take_step_memory(256 << 10).await;
        let deleted = Cell::new(0);
        let delete = async {
            loop {
                deleted
                    .set(deleted.get() + u64::from(world.delete(TEAM, &world.any(), trace(deleted.get() + 1)).await));
                wait(10_000).await;
            }
        };
        let get = async {
            wait(1_000).await;
            for tries in 0..20 {
                let before = deleted.get();
                if let Ok(JobState::Done(reply)) = world.job_via(&world.any(), 1, Duration::ZERO).await {
                    let hidden = 300 - reply.unwrap().total.unwrap();
                    return assert!(tries > 0 && (before..=deleted.get() + 1).contains(&hidden), "{tries}, {hidden}");
                }
            }
            panic!("it is never done");
        };
        tokio::select! {
            biased;
            () = delete => {}
            () = get => {}
        }
    });
}

#[test]
fn a_job_outlives_a_restart_of_all_nodes_and_keeps_its_snapshot() {
    play_slow_counts(async |world, _| {
        let snapshot = world.start_job(1, count(1)).await.unwrap().snapshot;
        world.save_unmarked([span(SPANS + 1)]).await;
        assert_eq!(world.start_job(1, count(1)).await.unwrap().snapshot, snapshot, "a second try starts nothing");
        world.restart_all().await;
        assert_eq!(world.result_of(1).await.total, Some(SPANS));
    });
}

#[test]
fn a_result_hides_what_is_deleted_or_expires_later_and_searches_only_those_segments_again() {
    play_slow_counts(async |world, _| {
        world.start_job(1, SearchRequest { limit: 3, ..count(1) }).await.unwrap();
        let first = world.result_of(1).await;
        assert_eq!((first.total, first.hits.len()), (Some(SPANS), 3));
        let hit = first.hits[0].0.key.trace;
        assert!(world.delete(TEAM, &world.any(), hit).await);
        let second = world.result_of(1).await;
        assert!(second.total == Some(SPANS - 1) && second.stats.reused.segments >= SEGMENTS - 2, "{second:?}");
        assert!(second.hits.len() == 3 && second.hits.iter().all(|(it, _)| it.key.trace != hit));

        assert_eq!(world.set_retention(TEAM, &world.any(), Some(DAY * 5 + seconds(5_400))).await, Some(Ok(())));
        let direct = world.scan(&world.any(), SearchRequest { at: Some(first.snapshot), ..count(2) }).await.unwrap();
        assert!(direct.total < Some(SPANS / 2 + 2));
        assert_eq!(world.result_of(1).await.total, direct.total);
    });
}

#[test]
fn what_a_job_keeps_of_a_deleted_trace_is_erased() {
    play(3, calm(), async |world| {
        let (via, name, origin) = (world.any(), vec![b'x'; 100 << 10], Arc::default());
        let spans = vec![dated(1).span_with_name(&origin, &name), dated(2).span(&origin)];
        let ingest = async |node: Node, caller, work| node.ingest(&caller, &work, spans).await;
        world.request((TEAM, &via), Class::Ingest, ingest).await.unwrap().unwrap();
        world.flush().await;
        let query = Query::parse("REGEX(\"x+|.\")").unwrap();
        world.start_job(1, SearchRequest { query, limit: 10, snippets: false, ..count(0) }).await.unwrap();
        assert_eq!(world.result_of(1).await.hits.len(), 2);
        let most_kept = async || {
            let kept = async |it: Rc<Machine>| it.ask(async |node: Node| node.engine().charged(Share::Kept)).await;
            join_all(world.machines().into_iter().map(kept)).await.into_iter().max().flatten().unwrap()
        };
        assert!(most_kept().await > name.len());
        assert!(world.delete(TEAM, &via, trace(1)).await);
        let is_erased = async || {
            wait(1_000).await;
            (most_kept().await < name.len()).then_some(())
        };
        world.until("the hit is gone", is_erased).await;
        assert_eq!(world.result_of(1).await.hits.len(), 1);
    });
}

#[test]
fn a_team_has_four_running_and_one_that_is_deleted_stops() {
    play_slow_counts(async |world, _| {
        for id in 1..=4 {
            assert!(world.start_job(id, count(id)).await.is_some());
        }
        assert!(world.start_job(5, count(5)).await.is_none());
        for id in 1..=4 {
            let forget = async move |node: Node, caller, work| node.forget_job(&caller, &work, id).await;
            world.as_reader(&world.any(), forget).await.unwrap();
            assert!(matches!(world.job_via(&world.any(), id, Duration::ZERO).await, Err(Error::NotFound(_))));
        }
        wait(4_000).await;
        assert_eq!(world.pages_for(wait(1_000)).await.0, 0);
        assert!(world.start_job(5, count(5)).await.is_some());
    });
}

#[test]
fn a_jobs_snapshot_outlasts_that_of_a_search() {
    play(1, calm(), async |world| {
        world.seal_each(1..=3).await;
        world.start_job(1, count(1)).await.unwrap();
        let first = world.result_of(1).await;
        world.seal_each(4..=8).await;
        wait(1_800_000).await;
        world.restart_all().await;
        assert_eq!(world.result_of(1).await.total, first.total);
    });
}

#[test]
fn a_job_ends_within_its_teams_limit() {
    play_slow_counts(async |world, _| {
        let team = world.team_statuses().await[0].name.clone();
        let change = |old: TeamLimits| TeamLimits { search_cpu_ms_per_s: Some(10), ..old };
        world.any().ask(async move |node| node.change_limits(&team, &change).await).await.unwrap().unwrap();
        world.start_job(1, count(1)).await.unwrap();
        assert_eq!(world.result_of(1).await.total, Some(SPANS));
    });
}

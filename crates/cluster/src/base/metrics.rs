//! The cluster's own figures for `/metrics`. The engine reports its budgets itself.

mod calls;
mod runway;

use std::sync::{Arc, atomic::AtomicU64};

use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};
use tidewrack_spans::otlp::Rejection;

use self::runway::Runway;
pub use self::{calls::Calls, runway::Margins};
use crate::ledger::root::{Roster, Standing};

#[derive(Default)]
pub struct ByCause(Family<[(&'static str, &'static str); 1], Counter>);

impl ByCause {
    pub fn add(&self, cause: &'static str, count: u64) {
        self.0.get_or_create(&[("cause", cause)]).inc_by(count);
    }
}

#[derive(Default)]
pub struct Metrics {
    pub saved_spans: Counter,
    rejected_spans: ByCause,
    pub write_retries: Counter,
    pub slow_writes: ByCause,
    pub refused_writes: ByCause,
    pub calls: Arc<Calls>,
    pub replans: Counter,
    pub hedges: Counter,
    pub counted_in_volumes: Counter,
    pub left_by_volumes: Counter,
    pub seals: Counter,
    pub merges: Counter,
    pub merged_bytes: Counter,
    made: Family<[(&'static str, &'static str); 1], Counter>,
    pub failed_jobs: Counter,
    pub deleted_objects: Counter,
    pub damage_found: Counter,
    pub tail_replays: Counter,
    pub standby_rounds: Counter,
    pub nodes: Gauge,
    pub nodes_up: Gauge,
    pub damaged_objects: Gauge,
    pub uploads_unlisted: Gauge,
    pub sick: Gauge,
    pub weight: Gauge,
    pub delay: Gauge<f64, AtomicU64>,
    pub speed: Gauge<f64, AtomicU64>,
    pub tail_bytes: Gauge,
    pub journal_bytes: Gauge,
    pub fingerprint_bytes: Gauge,
    pub tables_listed_bytes: Gauge,
    pub runway: Runway,
}

impl Metrics {
    pub fn count_nodes(&self, roster: &Roster) {
        let members = || roster.members.values().filter(|member| member.standing != Standing::Left);
        self.nodes.set(members().count() as i64);
        self.nodes_up.set(members().filter(|member| member.up).count() as i64);
    }

    pub fn count_rejected(&self, kind: Rejection, spans: u64) {
        self.rejected_spans.add(kind.name(), spans);
    }

    pub fn count_made(&self, kind: &'static str) {
        self.made.get_or_create(&[("kind", kind)]).inc();
    }

    pub fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("tidewrack");
        for (name, help, counter) in [
            ("saved_spans", "Spans that this node acknowledged", &self.saved_spans),
            ("write_retries", "Requests written again because the ledger refused their parts", &self.write_retries),
            ("search_replans", "Searches planned again because data had moved", &self.replans),
            ("search_hedges", "Times that a slow or quiet node's work was also sent to another", &self.hedges),
            ("volume_counts", "Segments that volumes counted for this node's searches", &self.counted_in_volumes),
            (
                "volume_misses",
                "Segments that volumes were asked to count, and left to themselves",
                &self.left_by_volumes,
            ),
            ("seals", "Extents that this node sealed", &self.seals),
            ("merges", "Merges of segments, directories or volumes that this node finished", &self.merges),
            ("merged_bytes", "Stored bytes that those merges wrote", &self.merged_bytes),
            ("failed_jobs", "Seals and merges that failed, and will be tried again", &self.failed_jobs),
            (
                "deleted_objects",
                "Deletions of objects and unfinished uploads that this node made",
                &self.deleted_objects,
            ),
            (
                "damage_found",
                "Segments, directories and volumes that this node found missing or corrupt",
                &self.damage_found,
            ),
            (
                "tail_replays",
                "Times that a search or a seal had a tail caught up from the log on disk",
                &self.tail_replays,
            ),
            ("standby_rounds", "Rounds of records that were added to standby tails", &self.standby_rounds),
        ] {
            registry.register(name, help, counter.clone());
        }
        // A series that first appears above zero shows no increase, so its first rejections would raise no alert.
        Rejection::ALL.into_iter().for_each(|kind| self.count_rejected(kind, 0));
        let about = "Spans and log records that this node left out of requests that it acknowledged";
        registry.register("rejected_spans", about, self.rejected_spans.0.clone());
        let about = "Writes that took over 150 ms to acknowledge, by what took longest";
        registry.register("slow_writes", about, self.slow_writes.0.clone());
        registry.register(
            "refused_writes",
            "Writes that had passed the door, and failed",
            self.refused_writes.0.clone(),
        );
        let about = "What this node's seals and merges made, by kind: ways of merging, and segments with each part";
        registry.register("made", about, self.made.clone());
        self.calls.register(registry);
        registry.register("nodes", "The cluster's members, as this node last heard", self.nodes.clone());
        registry.register("nodes_up", "Those of them that are up", self.nodes_up.clone());
        let about = "Segments and lists of deleted ids that are missing or corrupt, in the groups that this node leads";
        registry.register("damaged_objects", about, self.damaged_objects.clone());
        let about =
            "1 if the store refused this node's last listing of unfinished uploads, which may keep deleted spans";
        registry.register("uploads_unlisted", about, self.uploads_unlisted.clone());
        let about = "1 while this node lacks the bucket, large packets or its disk, though others don't";
        registry.register("sick", about, self.sick.clone());
        registry.register("weight", "The sixteenths of its share of work that this node gets", self.weight.clone());
        let about = "How long a tenth of this node's work waited to run, in the last second";
        registry.register("delay_seconds", about, self.delay.clone());
        let about = "The part of the last second that this node had a core when it wanted one";
        registry.register("speed_ratio", about, self.speed.clone());
        registry.register("tail_bytes", "Memory of unsealed extents", self.tail_bytes.clone());
        registry.register("journal_bytes", "Disk used by unsealed extents", self.journal_bytes.clone());
        registry.register("fingerprint_bytes", "Memory for recognizing resent spans", self.fingerprint_bytes.clone());
        let about = "The tables that this node would hold if its caches had room";
        registry.register("tables_listed_bytes", about, self.tables_listed_bytes.clone());
        let about =
            "Time until a team's unsealed spans fill its share and its writes are refused, at the last minute's pace";
        registry.register("write_runway_seconds", about, self.runway.seconds.clone());
    }
}

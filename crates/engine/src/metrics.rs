//! Each budget's use, queueing and refusals, read when they are scraped. No metric names a team.

use std::{
    fmt,
    sync::{
        Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use prometheus_client::{collector::Collector, encoding::DescriptorEncoder, metrics::MetricType};

use crate::{Cause, Class, Share, budget::Usage, costs::Vain, engine::Parts, read::Uncopied, store::Proof};

const CLASSES: [&str; 3] = ["search", "ingest", "upkeep"];

#[derive(Debug)]
pub(crate) struct Metrics(pub Weak<Parts>);

struct Writer<'a>(DescriptorEncoder<'a>);

impl Writer<'_> {
    fn family<'v>(
        &mut self,
        kind: MetricType,
        (name, help): (&str, &str),
        label: &str,
        values: impl IntoIterator<Item = (&'v str, f64)>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, kind)?;
        for (value, number) in values {
            let labels = [(label, value)];
            let mut metric = family.encode_family(&labels)?;
            match kind {
                MetricType::Counter => metric.encode_counter::<[(&str, &str); 0], _, f64>(&number, None)?,
                _ => metric.encode_gauge(&number)?,
            }
        }
        Ok(())
    }

    fn counters(&mut self, about: (&str, &str), label: &str, values: &[(&str, &AtomicU64)]) -> fmt::Result {
        let values = values.iter().map(|(value, counter)| (*value, counter.load(Relaxed) as f64));
        self.family(MetricType::Counter, about, label, values)
    }

    fn budgets(&mut self, parts: &Parts) -> fmt::Result {
        let cpu = parts.pool.as_ref().map(|pool| pool.usage()).unwrap_or_default();
        let budgets = [
            ("search_places", parts.searches.usage()),
            ("scan_places", parts.scans.usage()),
            ("ingest_places", parts.ingest.usage()),
            ("memory_bytes", parts.memory.total()),
            ("read_slots", parts.reader.flights.slots.usage()),
            ("link_bytes", parts.reader.flights.link.usage()),
            ("cpu_threads", cpu),
        ];
        let budgets = [&budgets[..], &Share::ALL.map(|share| (share.name(), parts.memory.usage(share)))].concat();
        let mut family = |kind, about, value: fn(&Usage) -> f64| {
            self.family(kind, about, "budget", budgets.iter().map(|(name, usage)| (*name, value(usage))))
        };
        family(MetricType::Gauge, ("budget_limit", "The size of each budget."), |usage| usage.limit as f64)?;
        family(MetricType::Gauge, ("budget_used", "How much of it is in use."), |usage| usage.used as f64)?;
        family(MetricType::Gauge, ("budget_waiting", "How many wait for it."), |usage| usage.waiting as f64)?;
        let about = ("budget_wait_seconds", "The sum of all waits for it.");
        family(MetricType::Counter, about, |usage| usage.waited.as_secs_f64())?;
        let spent = |class| parts.pool.as_ref().map_or(0.0, |pool| pool.spent_by(class).as_secs_f64());
        let spent = CLASSES.into_iter().zip(Class::ALL.map(spent));
        self.family(MetricType::Counter, ("pool_cpu_seconds", "CPU time charged to teams."), "class", spent)?;
        let turns = parts.pool.as_ref().map(|pool| pool.turns()).unwrap_or_default().map(|turns| turns as f64);
        let about = ("pool_slices", "Slices of teams' work that have been run.");
        self.family(MetricType::Counter, about, "worker", ["thread", "loop"].into_iter().zip(turns))?;
        let doors = [
            ("search", &parts.searches.refused),
            ("scan", &parts.scans.refused),
            ("ingest", &parts.ingest.refused),
            ("store", &parts.store.throttle.shed),
        ];
        self.counters(("door_refusals", "Requests refused at the door."), "door", &doors)?;
        let overdue = [(CLASSES[0], &parts.overdue[0]), (CLASSES[1], &parts.overdue[1])];
        self.counters(
            ("overdue_refusals", "Steps refused because their request had waited too long."),
            "class",
            &overdue,
        )
    }

    fn causes(&mut self, parts: &Parts) -> fmt::Result {
        let (spent, outside) = parts.pool.as_ref().map(|pool| (pool.spent(), pool.spent_outside())).unwrap_or_default();
        let cpu = Cause::ALL.map(Cause::name).into_iter().zip(spent).chain([("other", outside)]);
        let about = ("cause_cpu_seconds", "All CPU time of the process, by what it was for.");
        self.family(MetricType::Counter, about, "cause", cpu.map(|(name, cpu)| (name, cpu.as_secs_f64())))?;
        let (requests, bytes): (Vec<_>, Vec<_>) =
            parts.store.costs.traffic().map(|(name, it)| ((name, &it.requests), (name, &it.bytes))).unzip();
        self.counters(
            ("cause_store_requests", "All reads of pages from the store, by what they were for."),
            "cause",
            &requests,
        )?;
        self.counters(("cause_store_bytes", "The bytes that those reads brought."), "cause", &bytes)
    }

    fn losses(&mut self, parts: &Parts) -> fmt::Result {
        let losses = Vain::ALL.map(|reason| (reason.name(), parts.store.costs.lost(reason)));
        let about =
            ("vain_cpu_seconds", "CPU time of requests that served nobody, with their finished parts on other nodes.");
        self.family(MetricType::Counter, about, "reason", losses.map(|(name, loss)| (name, loss.cpu().as_secs_f64())))?;
        let requests = losses.map(|(name, loss)| (name, &loss.traffic.requests));
        self.counters(("vain_store_requests", "Reads of the store that served nobody."), "reason", &requests)?;
        let bytes = losses.map(|(name, loss)| (name, &loss.traffic.bytes));
        self.counters(("vain_store_bytes", "The bytes that those reads brought."), "reason", &bytes)
    }

    fn reads(&mut self, parts: &Parts) -> fmt::Result {
        let (reader, store) = (&parts.reader, &parts.reader.flights.counters);
        let pages =
            [("memory", &reader.sources.memory), ("disk", &reader.sources.disk), ("store", &reader.sources.store)];
        self.counters(("pages_read", "Stored pages read, by where they were found."), "source", &pages)?;
        let reads = [
            ("sent", &store.requests),
            ("copied", &store.copies),
            ("hedged", &store.hedges),
            ("failed", &store.failures),
            ("throttled", &parts.store.throttle.refused),
            ("corrupt", &store.corrupt),
            ("shared", &store.shared),
        ];
        self.counters(
            ("store_reads", "Reads sent to the store, and those that joined one in flight."),
            "event",
            &reads,
        )?;
        let opened = Proof::NAMES.into_iter().zip(parts.store.throttle.opened().map(|times| times as f64));
        let about = ("store_limits", "Times that the node began to limit its reads of an endpoint.");
        self.family(MetricType::Counter, about, "proof", opened)?;
        let about = "Connections that were opened for reads of the store.";
        let mut opened = self.0.encode_descriptor("store_connections", about, None, MetricType::Counter)?;
        opened.encode_counter::<[(&str, &str); 0], _, u64>(&parts.store.connections_opened(), None)?;
        let about = ("uncopied_reads", "Reads of short pages that were sent without a second copy.");
        self.counters(about, "reason", &Vec::from_iter(Uncopied::NAMES.into_iter().zip(&store.uncopied)))?;
        let bytes = parts.store.costs.traffic().map(|(_, traffic)| traffic.bytes.load(Relaxed) as f64).sum();
        self.family(MetricType::Counter, ("store_bytes", "Bytes of pages moved."), "direction", [("read", bytes)])?;
        let (disk, disk_limit) = reader.disk.as_ref().map_or((0, 0), |disk| (disk.bytes(), disk.capacity()));
        let used = [("memory", reader.memory.bytes() as f64), ("disk", disk as f64)];
        self.family(MetricType::Gauge, ("cache_bytes", "What each cache holds."), "cache", used)?;
        let limits = [("memory", reader.memory.capacity() as f64), ("disk", disk_limit as f64)];
        self.family(MetricType::Gauge, ("cache_limit_bytes", "What each cache may hold now."), "cache", limits)
    }
}

impl Collector for Metrics {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let Some(parts) = self.0.upgrade() else { return Ok(()) };
        let mut writer = Writer(encoder);
        writer.budgets(&parts)?;
        writer.causes(&parts)?;
        writer.losses(&parts)?;
        writer.reads(&parts)
    }
}

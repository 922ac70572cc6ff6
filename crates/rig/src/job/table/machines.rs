//! What the machines did, and which of them were not like the others.

use std::ops::Range;

use tidewrack_harness::figures::percentile;

use super::{Page, cell, cells, seconds, windows};
use crate::job::conductor::Record;
use crate::job::members::{Member, View};
use crate::job::options::{Role, SECOND};
use crate::job::watch::{DISK_BUSY, MEMORY, NODE_CPU, NODE_PEAK, OWN_CPU, SENT, SOCKETS, cpu_series};

/// A store is named as slow if a tenth of its round trips took over so many milliseconds, and so many times the others'.
const SLOW_STORE: (f64, f64) = (50.0, 5.0);

/// What one machine did in a window, in cores, but for the last two.
struct Use {
    computing: f64,
    sending: f64,
    own: f64,
    stolen: f64,
    idle: f64,
    /// The share of the time that its busiest disk was.
    disk: f64,
    /// The MB/s on its busiest link.
    sent: f64,
}

fn used(member: &Member, window: &Range<u64>) -> Use {
    let rate = |name: &str| member.machine.growth(name, window) / seconds(window);
    let busiest = |name| member.machine.growths(name, "", window).fold(0.0, f64::max) / seconds(window);
    let cpu = |states: &[&str]| states.iter().map(|state| rate(&cpu_series(state))).sum::<f64>();
    let (computing, own, busy) = (rate(NODE_CPU), rate(OWN_CPU), cpu(&["user", "nice", "system", "irq", "softirq"]));
    let (sending, stolen, idle) = ((busy - computing - own).max(0.0), cpu(&["steal"]), cpu(&["idle", "iowait"]));
    Use { computing, sending, own, stolen, idle, disk: busiest(DISK_BUSY), sent: busiest(SENT) / 1e6 }
}

/// That of each machine of a role that was there throughout.
fn uses(view: &View, role: Role, window: &Range<u64>) -> Vec<(usize, Use)> {
    view.of(role).filter(|(_, it)| it.machine.covers(window)).map(|(at, member)| (at, used(member, window))).collect()
}

/// The machine for which a figure is highest, with that figure.
fn highest(view: &View, figures: impl Iterator<Item = (usize, f64)>, decimals: usize) -> String {
    let most = figures.filter(|it| it.1.is_finite()).max_by(|a, b| a.1.total_cmp(&b.1));
    most.map_or(String::new(), |(at, figure)| format!("{} {}", view.job.places[at].name, cell(figure, decimals)))
}

fn slowest_trip(view: &View, role: Role, window: &Range<u64>) -> String {
    let present = view.of(role).filter(|(_, member)| member.absence(view.now).is_none());
    highest(view, present.map(|(at, member)| (at, member.round_trip(window, 0.5, view.now))), 0)
}

pub fn time_spent(page: &mut Page, view: &View, record: &Record) {
    let rows = windows(view, record, |burst| burst.until(0.9)).into_iter().map(|(name, window)| {
        let [nodes, stores, loads] = [Role::Node, Role::Store, Role::Load].map(|role| uses(view, role, &window));
        let of = |uses: &[(usize, Use)], p, figure: fn(&Use) -> f64| percentile(uses.iter().map(|it| figure(&it.1)), p);
        let figures: [fn(&Use) -> f64; 5] =
            [|it| it.computing, |it| it.sending, |it| it.stolen, |it| it.own, |it| it.idle];
        format!(
            "{name} | {} | {} | {} | {} | {} | {} | {} | {}",
            cells(figures.map(|figure| of(&nodes, 0.5, figure)), 2),
            cells([100.0 * of(&nodes, 0.5, |it| it.disk), of(&nodes, 0.5, |it| it.sent)], 0),
            cell(of(&nodes, 0.1, |it| it.idle), 2),
            highest(view, nodes.iter().map(|it| (it.0, it.1.computing)), 2),
            highest(view, nodes.iter().map(|it| (it.0, it.1.stolen)), 2),
            slowest_trip(view, Role::Node, &window),
            slowest_trip(view, Role::Store, &window),
            cells([of(&stores, 0.0, |it| it.idle), of(&loads, 0.0, |it| it.idle)], 2),
        )
    });
    let legend = "Cores of the median node's machine, and in a burst until 90% of its searches had ended. *Computing* is the node's \
                  process, *watching* is this program, and *sending* is all else that was busy: the kernel's threads and any tunnel. \
                  Where parts share a machine, only *computing* is the node's own. Round trips are medians in ms, from the conductor.";
    let head = "when | computing | sending | taken by the host | watching | idle | disk busy, % | MB/s sent | idle at the 10% | \
                most computing | most taken | slowest round trip: node | store | least idle: store | load";
    page.table(("What the machines did, up to the 90%", legend), head, rows);
}

pub fn stores(page: &mut Page, view: &View, record: &Record, remarks: &mut Vec<String>) {
    let (Some(start), last) = (record.warm, record.bursts.last()) else { return };
    let end = record.ingest.as_ref().map(|time| time.end).or(last.map(|burst| burst.window().end));
    let window = start..end.unwrap_or(start).min(view.now);
    let trip = |member: &Member, p| member.round_trip(&window, p, view.now);
    let usual = percentile(view.of(Role::Store).map(|(_, member)| trip(member, 0.9)), 0.5);
    let rows = view.of(Role::Store).map(|(at, member)| {
        let (name, used, slow) = (&view.job.places[at].name, used(member, &window), trip(member, 0.9));
        if slow > SLOW_STORE.0.max(SLOW_STORE.1 * usual) {
            remarks
                .push(format!("**The store {name} was slow:** a tenth of its round trips took {slow:.0} ms or more."));
        }
        let read = |window: &Range<u64>| member.program.growth("bytes_read", window) / 1e6;
        let all = (record.phases[0].time.end..window.end).step_by(SECOND as usize);
        let peak = all.map(|from| read(&(from..from + 2 * SECOND)) / 2.0).fold(0.0, f64::max);
        let written = member.program.growth("bytes_written", &window) / 1e6;
        format!(
            "{name} | {} | {} | {}",
            cells([0.5, 0.9, 1.0].map(|p| trip(member, p)), 1),
            cells([read(&window) / seconds(&window), written / seconds(&window), peak], 0),
            cells([used.own, used.sending, used.stolen, used.idle], 2),
        )
    });
    let legend = "In the timed phases. A round trip has none of the added latency. The best rate is over any 2 s, with the warming.";
    let head = "store | round trip, ms: median | 90% | most | MB/s: given | taken | given at best | cores: serving | sending | \
                taken by the host | idle";
    page.table(("The stores", legend), head, rows);
}

/// The nodes' peak memory, against their limit.
pub fn memory(view: &View, problems: &mut Vec<String>) -> Option<String> {
    let most =
        |member: &Member, name| member.machine.values(name, &(0..u64::MAX)).fold(0.0, f64::max) / f64::from(1 << 20);
    let limit = |member| view.job.options.memory_limit.map_or(0.8 * most(member, MEMORY), |it| (it >> 20) as f64);
    let peaks = Vec::from_iter(
        view.of(Role::Node).map(|(at, it)| (at, most(it, NODE_PEAK), limit(it))).filter(|it| it.1 > 0.0),
    );
    let over = view.job.names(peaks.iter().filter(|it| it.1 > it.2).map(|it| it.0));
    problems.extend((!over.is_empty()).then(|| format!("These nodes passed their memory limit: {over}.")));
    let (at, peak, limit) = peaks.iter().max_by(|a, b| (a.1 / a.2).total_cmp(&(b.1 / b.2)))?;
    let (name, median) = (&view.job.places[*at].name, percentile(peaks.iter().map(|it| it.1), 0.5));
    Some(format!("Peak memory was {median:.0} MiB at the median, and **{peak:.0} MiB of {limit:.0}** on {name}."))
}

/// A process may have only so many files.
pub fn sockets(view: &View) -> String {
    let most = |role| {
        let peak = |member: &Member| member.machine.values(SOCKETS, &(0..u64::MAX)).fold(0.0, f64::max);
        highest(view, view.of(role).map(|(at, member)| (at, peak(member))), 0)
    };
    format!("The most sockets of a node's machine: {}. Of a store's: {}.", most(Role::Node), most(Role::Store))
}

/// For a line of the log.
pub fn at_a_glance(view: &View, window: &Range<u64>) -> String {
    let median =
        |role, figure: fn(&Use) -> f64| percentile(uses(view, role, window).iter().map(|it| figure(&it.1)), 0.5);
    format!(
        "{} nodes are ready; medians: a node computes {} cores and idles {}, a store sends {} MB/s; slowest round trips, ms: {}",
        view.of(Role::Node).filter(|(_, member)| member.is_ready()).count(),
        cell(median(Role::Node, |it| it.computing), 2),
        cell(median(Role::Node, |it| it.idle), 2),
        cell(median(Role::Store, |it| it.sent), 0),
        [Role::Store, Role::Node, Role::Load].map(|role| slowest_trip(view, role, window)).join(", "),
    )
}

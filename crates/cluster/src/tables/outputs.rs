//! Has a job's outputs cached before any search meets them. A busy team gets a new segment every second, and each would cost its
//! first searches a round or two.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewrack_index::{Essentials, Object, volume::Volume};
use tidewrack_mesh::Addr;
use tokio::time::{Instant, timeout};

use super::{
    Tables,
    list::{Entry, Tenure, Wanted},
    plan::Kind,
};
use crate::{
    base::{
        Context,
        fault::Outcome,
        peer::{Call, Service},
    },
    ledger::{Outputs, Shelved, policy::is_keepable},
    members::Members,
    views::{Catalog, Placed},
};

/// How long a job's outputs wait for their owners: a second, and one more for so many bytes.
const PATIENCE: (Duration, u64) = (Duration::from_secs(1), 10 << 20);

/// Names new objects to a node that will own them. It answers once it has what searches need most. The fields are those of release
/// 0.4.0, which sends and takes this too.
#[derive(Serialize, Deserialize)]
pub struct Warm(Vec<Output>, Haste);

#[derive(Clone, Serialize, Deserialize)]
struct Output {
    object: Object,
    needed: Range<u64>,
    /// The length of a segment's opening.
    opening: u64,
    /// The rest of a directory.
    spare: Range<u64>,
    is_directory: bool,
    #[serde(with = "tidewrack_index::stored::since_5")]
    footer: u32,
    /// Whether it is a volume's index, which has an opening too.
    #[serde(with = "tidewrack_index::stored::since_7")]
    is_volume: bool,
}

/// Only release 0.4.0 and earlier send the first two, for objects that are not new.
#[derive(Serialize, Deserialize)]
enum Haste {
    InTurn,
    First,
    AtOnce,
}

impl Output {
    fn segment(Essentials { object, opening, footer, most }: Essentials) -> Self {
        let needed = object.len.saturating_sub(most)..object.len;
        Self { object, needed, opening, spare: 0..0, is_directory: false, footer, is_volume: false }
    }

    fn volume(volume: &Volume) -> Self {
        let (object, opening) = (volume.index, volume.index.len - volume.opening().start);
        Self { is_volume: true, ..Self::segment(Essentials { object, opening, footer: 0, most: object.len }) }
    }

    fn directory(object: Object, words_end: u64) -> Self {
        let (needed, spare) = (0..words_end, words_end..object.len);
        Self { object, needed, opening: 0, spare, is_directory: true, footer: 0, is_volume: false }
    }

    fn bytes(&self) -> u64 {
        self.needed.end.saturating_sub(self.needed.start)
    }

    fn entry(&self) -> Entry {
        let Self { object, opening, footer, .. } = *self;
        let wanted = match self.is_directory {
            true => Wanted::Kept(object, self.needed.end),
            false if self.is_volume => Wanted::Volume(object, object.len.saturating_sub(opening)),
            false => Wanted::Segment(Essentials { object, opening, footer, most: self.bytes().max(opening) }),
        };
        Entry { wanted, newest: u64::MAX, tenure: Tenure::Staying }
    }
}

impl Call for Warm {
    const SERVICE: Service = Service::Warm;
    type Server = Tables;
    type Reply = ();

    async fn serve(self, tables: Arc<Tables>, _: Bytes) -> Outcome<((), Vec<u8>)> {
        if let Warm(outputs, Haste::AtOnce) = self {
            // A fetch that has begun must end, though the caller may leave.
            let expect = |output: &Output| tokio::spawn(tables.clone().expect(output.entry()));
            join_all(outputs.iter().map(expect)).await;
        }
        Ok(((), Vec::new()))
    }
}

impl Tables {
    async fn expect(self: Arc<Self>, entry: Entry) {
        let due = {
            let mut held = self.held.lock();
            let (due, change) = held.plan.admit(&entry, self.cx.engine.room_for_plan());
            self.cx.engine.plan(Vec::from_iter(change));
            held.expected.insert(entry.wanted.object().id, (entry, Instant::now()));
            due
        };
        self.must_cut.notify_one();
        for key in due {
            let Some(errand) = self.held.lock().plan.begin(key) else { continue };
            if errand.kind > Kind::Tables {
                let tables = self.clone();
                tokio::spawn(async move { tables.fetch(errand).await });
            } else {
                self.fetch(errand).await;
            }
        }
    }
}

/// Its index, and the segments that move to its shelf.
fn of_volume(catalog: &Catalog, shelved: &Shelved) -> Vec<(Placed, Output)> {
    let segments = shelved.segments.iter().filter_map(|&id| catalog.segments.find(id));
    let mut outputs = Vec::from_iter(segments.map(|at| {
        (catalog.placed(at).on(shelved.shelf), Output::segment(catalog.segments[at as usize].segment.essentials()))
    }));
    let index = outputs.first().map(|(placed, _)| (placed.volume(), Output::volume(&shelved.volume)));
    outputs.retain(|_| shelved.shelf.is_some());
    outputs.into_iter().chain(index).collect()
}

/// Tells the owners of new segments and volumes, and the keeper of new directories, and waits for them a while.
pub async fn announce(members: &Members, cx: &Context, catalog: &Catalog, (outputs, keeper): (&Outputs, &Addr)) {
    let (owned, directories): (Vec<_>, Vec<_>) = match outputs {
        Outputs::Segments { segments, .. } => {
            segments.iter().map(|(it, filter)| ((it.into(), Output::segment(it.essentials())), filter)).unzip()
        }
        Outputs::Volume(shelved) => (shelved.iter().flat_map(|it| of_volume(catalog, it)).collect(), Vec::new()),
        Outputs::Leaves { .. } | Outputs::Found { .. } | Outputs::Plan(_) | Outputs::Part(_) => return,
        Outputs::Directory(listing) => (Vec::new(), listing.iter().map(|listing| &listing.directory).collect()),
    };
    let (placement, mut lists) = (members.placement(), BTreeMap::<_, Vec<_>>::new());
    let homes = [placement.searchers(catalog.team)].into_iter().chain(placement.next_searchers(catalog.team));
    let homes = Vec::from_iter(homes.map(|nodes| catalog.shared_by(&placement, &nodes)));
    for (placed, output) in owned {
        // An owner that can't be asked hears of it from its list.
        let owners = BTreeSet::from_iter(homes.iter().flat_map(|searchers| searchers.owners(placed)));
        for owner in owners.into_iter().filter(|owner| members.fit(&placement, owner)) {
            lists.entry(owner).or_default().push(output.clone());
        }
    }
    for directory in directories.into_iter().filter(|directory| is_keepable(directory)) {
        lists.entry(keeper).or_default().push(Output::directory(directory.object, directory.words_end()));
    }
    let most = lists.values().map(|list| list.iter().map(Output::bytes).sum()).max().unwrap_or(0u64);
    let calls = lists.into_iter().map(async |(node, list)| cx.call(node, &Warm(list, Haste::AtOnce)).await);
    timeout(PATIENCE.0.mul_f64(1.0 + most as f64 / PATIENCE.1 as f64), join_all(calls)).await.ok();
}

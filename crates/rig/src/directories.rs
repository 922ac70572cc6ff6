//! Plans the directories that some teams need, and keeps the plans for later runs.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use futures::executor::block_on;
use rayon::prelude::*;
use tidewrack_index::directory::alias::Aliased;

use crate::files::Folder;
use crate::layout::Layout;
use crate::originals::Originals;

/// As in a merge, a section this long gets a guide, and a directory or a volume is cut into parts of this length.
const GUIDED: u64 = 512 << 20;
pub const PART: u64 = 1 << 30;

/// By their columns.
pub type Plans = HashMap<Vec<usize>, Arc<Aliased>>;

/// Where in the folder the plan of a directory is.
pub fn name(columns: &[usize]) -> String {
    let hash = xxhash_rust::xxh3::xxh3_64(format!("{columns:?}").as_bytes());
    format!("directories/{}-{hash:016x}", columns.len())
}

pub fn plan(folder: &Folder, originals: &Originals, teams: &[Layout]) -> anyhow::Result<Plans> {
    let needed = BTreeSet::from_iter(teams.iter().flat_map(Layout::columns));
    let missing = Vec::from_iter(needed.iter().filter(|columns| !folder.0.join(name(columns)).exists()));
    if !missing.is_empty() {
        let counted = originals.filters().into_par_iter().map(|it| Ok((it, block_on(it.row_counts(folder))?)));
        let counted = counted.collect::<anyhow::Result<Vec<_>>>()?;
        missing.into_par_iter().with_max_len(1).try_for_each(|columns| {
            folder.save(&name(columns), &block_on(Aliased::plan(&counted, columns.clone(), GUIDED))?)
        })?;
    }
    needed.into_par_iter().map(|columns| folder.built(&name(&columns)).map(|plan| (columns, plan))).collect()
}

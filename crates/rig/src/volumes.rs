//! Makes the originals' columns, and plans the volumes that some teams need. Both are kept for later runs.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use anyhow::{Context, anyhow};
use futures::executor::block_on;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tidewrack_index::volume::{Volume, alias::Aliased};

use crate::directories::PART;
use crate::files::{Folder, OF_VOLUMES};
use crate::layout::Layout;
use crate::originals::Originals;

/// So many are made at once. A full segment's takes over a gigabyte.
const AT_ONCE: usize = 4;

/// By original. Those that are not used, or can't have one, have none.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Columns(pub HashMap<usize, Volume>);

impl Columns {
    pub const NAME: &str = "columns";

    /// As in a team, the first finds the heavy words, and the others take them. It leaves Rayon's threads to the scan.
    pub fn make(folder: &Folder, originals: &Originals) -> anyhow::Result<Columns> {
        let make = |original: usize, like: Option<&Volume>| {
            // A column is two objects.
            let mut out = folder.new_objects(OF_VOLUMES + 2 * original as u128);
            let column = Volume::column(folder, &originals.all[original].segment, like, original as u64, &mut out);
            anyhow::Ok((original, block_on(column).context("making a column")?))
        };
        let suited = Vec::from_iter(originals.used().filter(|&original| originals.all[original].has_column()));
        let Some((&first, others)) = suited.split_first() else { return Ok(Columns::default()) };
        let first = make(first, None)?;
        let pool = rayon::ThreadPoolBuilder::new().num_threads(AT_ONCE).build()?;
        let others: anyhow::Result<Vec<_>> =
            pool.install(|| others.par_iter().map(|&original| make(original, Some(&first.1))).collect());
        Ok(Columns(others?.into_iter().chain([first]).collect()))
    }
}

/// By their columns.
pub type Plans = HashMap<Vec<usize>, Arc<Aliased>>;

fn hash(columns: &[usize]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(format!("{columns:?}").as_bytes())
}

/// Where in the folder the plan of a volume is.
pub fn name(columns: &[usize]) -> String {
    format!("volumes/{}-{:016x}", columns.len(), hash(columns))
}

pub fn plan(folder: &Folder, teams: &[Layout]) -> anyhow::Result<Plans> {
    let needed = BTreeSet::from_iter(teams.iter().flat_map(|team| team.volumes.iter().map(|it| team.originals(it))));
    let missing = Vec::from_iter(needed.iter().filter(|columns| !folder.0.join(name(columns)).exists()));
    if !missing.is_empty() {
        let Columns(made) = folder.built(Columns::NAME)?;
        missing.into_par_iter().with_max_len(1).try_for_each(|columns| {
            let of_each =
                columns.iter().map(|original| made.get(original).ok_or_else(|| anyhow!("a column is missing")));
            let mut out = folder.new_objects(OF_VOLUMES | u128::from(hash(columns)));
            let plan = block_on(Aliased::plan(folder, &of_each.collect::<Result<Vec<_>, _>>()?, PART, &mut out))?;
            folder.save(&name(columns), &plan)
        })?;
    }
    let open = |columns: Vec<usize>| {
        let plan: Arc<Aliased> = folder.built(&name(&columns))?;
        plan.volumes().try_for_each(|volume| folder.hold(volume.index.id, volume.opening()))?;
        Ok((columns, plan))
    };
    needed.into_par_iter().map(open).collect()
}

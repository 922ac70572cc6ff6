//! Measures the directory's design choices. `journal/directory.md` has the results and the commands.

mod bloom;
mod corpus;
mod keys;
mod layouts;
mod local;

use clap::Parser;
use tidewrack_harness::{corpus::Recipe, units::parse_bytes};

#[derive(Parser)]
struct Args {
    study: Study,
    /// How much input each segment gets, counted as protobuf.
    #[arg(long, value_parser = parse_bytes)]
    segment: u64,
    #[command(flatten)]
    recipe: Recipe,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Study {
    /// Which keys to store, and how precisely: computed from exact sets.
    Keys,
    /// The product's directory.
    Product,
    /// The product's directory, a bit-sliced Bloom filter, and one filter a segment on local disk.
    Layouts,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let corpus = corpus::Corpus::build(&Recipe { teams: 1, ..args.recipe }, args.segment)?;
    match args.study {
        Study::Keys => keys::study(&corpus),
        Study::Product => layouts::product(&corpus)?,
        Study::Layouts => {
            layouts::product(&corpus)?;
            bloom::study(&corpus);
            local::study(&corpus)?;
        }
    }
    Ok(())
}

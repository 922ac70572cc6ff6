//! A bucket of aliases, and a cluster that is restored from it.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{anyhow, ensure};
use bytes::Bytes;
use futures::executor::block_on;
use tidewrack_cluster::stock::{MadeUp, Stock};
use tidewrack_engine::{Credentials, PAGE, STORED_PAGE, Store, StoreConfig, checksum};
use tidewrack_harness::bench::team_name;
use tidewrack_harness::cluster::{Certificates, Cluster, Setup};
use tidewrack_index::Object;
use tidewrack_store::{Args, Content, Contents, Faults, Server};
use tokio::task::block_in_place;

use crate::directories::{self, PART};
use crate::files::{self, BUCKET, Folder};
use crate::layout::{Alias, Layout, Shape, column_bytes, shelving};
use crate::originals::Originals;
use crate::volumes;

#[derive(Debug, clap::Args)]
#[group(id = "bucket")]
pub struct Options {
    /// The rig's folder. Several runs can use it at once.
    rig: PathBuf,
    /// How many Raft groups the teams are spread over.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..), conflicts_with = "real")]
    ledger_groups: u32,
    #[command(flatten)]
    shape: Shape,
    #[command(flatten)]
    pub setup: Setup,
}

fn url(server: &Server) -> String {
    format!("{}/{BUCKET}", server.url())
}

/// A client of a store that takes any keys.
pub fn client(server: &Server) -> anyhow::Result<Store> {
    client_of(vec![url(server)])
}

/// The same, of the buckets of several.
pub fn client_of(urls: Vec<String>) -> anyhow::Result<Store> {
    Ok(Store::s3(&StoreConfig { urls, credentials: Credentials::keys("rig", "rig"), region: "us-east-1".into() })?)
}

/// A folder, and the originals in it.
pub struct Rig {
    pub folder: Folder,
    pub originals: Originals,
}

impl Rig {
    pub fn open(path: &Path) -> anyhow::Result<Arc<Rig>> {
        let folder = Folder::new(path.into());
        Ok(Arc::new(Rig { originals: folder.built(Originals::NAME)?, folder }))
    }

    /// The most spans that nodes may put in a segment. No two aliases may fit in one, or they would merge them all.
    pub fn segment_max_spans(&self) -> u64 {
        2 * self
            .originals
            .used()
            .map(|original| u64::from(self.originals.all[original].segment.spans))
            .min()
            .unwrap_or(1)
            - 1
    }

    /// The input that some teams address.
    pub fn addressed(&self, layouts: &[Layout]) -> u64 {
        let aliases = layouts.iter().flat_map(|layout| &layout.aliases);
        aliases.map(|alias| self.originals.all[alias.original].segment.input_bytes).sum()
    }

    /// The backup of a cluster with these teams, and its objects. Directories and volumes that have no plan yet get one.
    pub fn backup(
        self: &Arc<Rig>,
        layouts: &[Layout],
        groups: u32,
    ) -> anyhow::Result<(MadeUp, Vec<(Object, Content)>)> {
        let plans = (directories::plan(&self.folder, &self.originals, layouts)?, volumes::plan(&self.folder, layouts)?);
        let (mut backup, mut objects) = (MadeUp::new(self.originals.format, groups), Vec::new());
        for (team, layout) in layouts.iter().enumerate() {
            backup.add_team(team_name(team), |first_id| stock(self, &plans, layout, first_id, &mut objects));
        }
        Ok((backup, objects))
    }
}

/// Puts objects into the folder of a store, which must then be started with the result.
pub fn shelve(store: &Path, objects: impl IntoIterator<Item = (Object, Content)>) -> io::Result<Contents> {
    fs::create_dir_all(store.join(BUCKET))?;
    let put = |(Object { id, len }, content)| {
        File::create(files::object_path(store, id))?.set_len(len).map(|()| (files::key(id), content))
    };
    objects.into_iter().map(put).collect()
}

/// Has the nodes' own program restore a bucket.
pub async fn restore(program: &Path, store_url: &str, environment: Vec<(String, String)>) -> anyhow::Result<()> {
    let mut restore = tokio::process::Command::new(program);
    restore.args(["restore", "--yes", "--quick", "--store-url", store_url]).envs(environment);
    let output = restore.kill_on_drop(true).output().await?;
    ensure!(output.status.success(), "`tidewrack restore` failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

pub fn new_secret() -> anyhow::Result<String> {
    Ok(format!("{:016x}{:016x}", getrandom::u64()?, getrandom::u64()?))
}

/// The variables of a node, in which one secret serves for all.
pub fn environment(secret: &str) -> impl Iterator<Item = (String, String)> {
    let names = ["TIDEWRACK_SECRET", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"];
    names.map(|name| (name.to_owned(), secret.to_owned())).into_iter().chain([("AWS_SESSION_TOKEN".into(), "".into())])
}

/// A cluster on a rig. The store runs in this process.
pub struct Running {
    pub cluster: Cluster,
    pub rig: Arc<Rig>,
    pub layouts: Vec<Layout>,
    /// The input that all teams address.
    pub addressed: u64,
    _server: Server,
    _data: tempfile::TempDir,
}

impl Running {
    pub async fn start(options: &Options) -> anyhow::Result<Running> {
        let (given, began) = (&options.setup, Instant::now());
        let is_own = given.urls.is_empty() && !given.attach;
        ensure!(is_own, "the rig starts its own nodes, so it takes neither --urls nor --attach");
        ensure!(given.store_cores.is_none(), "the rig's store runs in this process, on --load-cores");
        let rig = Rig::open(&options.rig)?;
        let layouts = options.shape.lay_out(&rig.originals, shelving(&given.up_arg)?, rig.originals.end)?;
        let parent = given.dir.clone().unwrap_or_else(std::env::temp_dir);
        let data = fs::create_dir_all(&parent).and_then(|()| tempfile::TempDir::with_prefix_in("rig-", &parent))?;
        let certificates = given.like_s3.then(|| Certificates::issue(vec!["127.0.0.1".into()])).transpose()?;
        let tls = certificates.as_ref().map(|it| it.for_store(data.path())).transpose()?;
        let server = serve(options, &rig, &layouts, Args { tls, ..Args::local(data.path().join("store")) }).await?;
        let store_url = if given.like_s3 { url(&server).replacen("http", "https", 1) } else { url(&server) };
        let planned = began.elapsed();

        let mut setup = Setup { dir: Some(data.path().into()), store_url: Some(store_url.clone()), ..given.clone() };
        setup.up_env.extend(certificates.map(|it| it.for_node(data.path())).transpose()?);
        setup.segment_max_spans.get_or_insert(rig.segment_max_spans());
        if !setup.up_arg.iter().any(|argument| argument.starts_with("--cores")) {
            setup.up_arg.push("--cores=2".into());
        }
        found(&mut setup, data.path(), &store_url).await?;
        let restored = began.elapsed();
        let latency_ms = setup.latency_ms.parse().map_err(|cause| anyhow!("--latency-ms: {cause}"))?;
        server.set_faults(Faults {
            latency_ms,
            like_s3: setup.like_s3,
            fail_rate: setup.fail_rate,
            ..Faults::default()
        });
        let cluster = Cluster::open(&setup).await?;
        let status = cluster.status().await?;
        let due = status.compactions_pending;
        ensure!(due == 0, "these nodes have {due} merges of aliases due, which could fill the disk; see --levels");

        let addressed = rig.addressed(&layouts);
        let (terabytes, segments, largest) = (addressed as f64 / 1e12, status.sum().segments, layouts[0].describe());
        println!("{terabytes:.3} TB addressed, in {segments} segments; the largest team has {largest}");
        let (restoring, starting) = (restored - planned, began.elapsed() - restored);
        println!(
            "the bucket took {planned:.1?}, `restore --quick` {restoring:.1?} and the nodes' start {starting:.1?}"
        );
        Ok(Running { cluster, rig, layouts, addressed, _server: server, _data: data })
    }
}

/// Starts a store without faults, whose bucket can be restored.
async fn serve(options: &Options, rig: &Arc<Rig>, layouts: &[Layout], args: Args) -> anyhow::Result<Server> {
    let store = &args.dir.clone();
    fs::create_dir_all(store.join(BUCKET))?;
    if options.shape.real {
        // The store replaces or removes a file, and never writes into one.
        for file in fs::read_dir(std::path::absolute(rig.folder.real_store().join(BUCKET))?)? {
            let file = file?;
            let link = store.join(BUCKET).join(file.file_name());
            std::os::unix::fs::symlink(file.path(), link)?;
        }
        return Server::start(args).await;
    }
    let (backup, objects) = block_in_place(|| rig.backup(layouts, options.ledger_groups))?;
    let server = Server::start_with(args, shelve(store, objects)?).await?;
    backup.write(&client(&server)?).await?;
    Ok(server)
}

/// A team's records. It adds their objects to `objects`.
fn stock(
    rig: &Arc<Rig>,
    (directories, volumes): &(directories::Plans, volumes::Plans),
    layout: &Layout,
    first_id: u128,
    objects: &mut Vec<(Object, Content)>,
) -> Stock {
    let (mut stock, before) = (Stock::default(), objects.len());
    let next_id = |objects: &[_]| first_id + (objects.len() - before) as u128;
    let id_of = |alias: usize| first_id + alias as u128;
    for &Alias { original, shift } in &layout.aliases {
        let (segment, rig) = (rig.originals.all[original].segment.alias(next_id(objects), shift), rig.clone());
        objects.push(paged(segment.object, move |range| rig.originals.all[original].pages(&rig.folder, shift, range)));
        stock.segments.push(segment);
    }
    for (listed, columns) in layout.directories.iter().zip(layout.columns()) {
        let (plan, rig) = (directories[&columns].clone(), rig.clone());
        let directory = plan.record(next_id(objects), columns.len() as u64 * column_bytes(&rig.originals), PART);
        objects.extend(end_to_end(directory.objects(), move |range| {
            block_on(plan.read(&rig.folder, &rig.originals.filters(), range)).map_err(io::Error::other)
        }));
        stock.directories.push((directory, listed.clone().map(id_of).collect()));
    }
    for listed in &layout.volumes {
        let (plan, [of_parts, of_index]) = (volumes[&layout.originals(listed)].clone(), [rig.clone(), rig.clone()]);
        let (volume, index) = (plan.record(next_id(objects)), plan.index().id);
        objects.extend(end_to_end(volume.parts.iter().copied(), move |range| {
            block_on(plan.read(&of_parts.folder, range)).map_err(io::Error::other)
        }));
        objects.extend(end_to_end([volume.index], move |range| of_index.folder.bytes(index, &range)));
        stock.volumes.push((volume, listed.iter().copied().map(id_of).collect()));
    }
    stock
}

/// Objects whose bytes `read` makes, counted through all of them.
fn end_to_end(
    parts: impl IntoIterator<Item = Object>,
    read: impl Fn(Range<u64>) -> io::Result<Vec<u8>> + Send + Sync + 'static,
) -> impl Iterator<Item = (Object, Content)> {
    let (read, mut next) = (Arc::new(read), 0);
    parts.into_iter().map(move |part| {
        let (read, offset) = (read.clone(), next);
        next += part.len;
        paged(part, move |range| {
            let start = range.start / STORED_PAGE as u64 * PAGE as u64;
            let end = part.len.min(range.end.div_ceil(STORED_PAGE as u64) * PAGE as u64);
            let bytes = read(offset + start..offset + end)?;
            Ok(Vec::from_iter(bytes.chunks(PAGE).flat_map(|page| [page, &[0; STORED_PAGE - PAGE]])).concat())
        })
    })
}

/// An object as the store has it, with its length there. `read` gives a range of whole stored pages, with any checksums.
fn paged(
    Object { id, len }: Object,
    read: impl Fn(Range<u64>) -> io::Result<Vec<u8>> + Send + Sync + 'static,
) -> (Object, Content) {
    let (page, len) = (STORED_PAGE as u64, len + len.div_ceil(PAGE as u64) * (STORED_PAGE - PAGE) as u64);
    let content = move |range: Range<u64>| {
        let whole = range.start / page * page..len.min(range.end.next_multiple_of(page));
        let mut pages =
            read(whole.clone()).inspect_err(|error| eprintln!("the rig can't make {range:?} of {id:032x}: {error}"))?;
        let split = pages.chunks_mut(STORED_PAGE).filter_map(<[u8]>::split_last_chunk_mut);
        for (number, (payload, sum)) in (whole.start / page..).zip(split) {
            *sum = checksum(id, number, payload);
        }
        Ok(Bytes::from(pages).slice((range.start - whole.start) as usize..(range.end - whole.start) as usize))
    };
    (Object { id, len }, Arc::new(content))
}

/// Restores the bucket, and readies the folder and the setup for `tidewrack up` on it.
async fn found(setup: &mut Setup, dir: &Path, store_url: &str) -> anyhow::Result<()> {
    let secret = new_secret()?;
    setup.up_env.extend(environment(&secret));
    restore(&setup.program()?, store_url, setup.up_env.clone()).await?;
    let founding = serde_json::json!({
        "secret": secret,
        "admin_token": secret,
        "base_port": setup.base_port,
        "seeds": setup.nodes.clamp(1, 5).saturating_sub(1) | 1,
        "nodes": setup.nodes,
        "store_url": store_url,
    });
    Ok(fs::write(dir.join("founding.json"), founding.to_string())?)
}

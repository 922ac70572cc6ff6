//! Passes a rig's files from store to store. Each forwards a piece as soon as it has it, so twelve take no longer than one.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use serde::{Deserialize, Serialize};
use tidewrack_index::volume::Volume;
use xxhash_rust::xxh3::xxh3_64;

use crate::bucket::Rig;
use crate::layout::Layout;
use crate::originals::Originals;
use crate::{directories, volumes};

/// One connection would be held to one core at each end. The pieces take the connections in turn.
const STREAMS: usize = 4;
const PIECE: u64 = 1 << 20;
const PATIENCE: Duration = Duration::from_secs(60);

/// The files of a rig that a store needs.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Inventory {
    /// The hash of the first file, which tells rigs apart.
    stamp: u64,
    /// Each with its length.
    files: Vec<(PathBuf, u64)>,
}

impl Inventory {
    /// For these teams, whose directories and volumes have been planned.
    pub fn of(Rig { folder, originals }: &Rig, layouts: &[Layout]) -> anyhow::Result<Inventory> {
        let mut names = Vec::from_iter(layouts.iter().flat_map(Layout::columns).map(|it| directories::name(&it)));
        let used = originals.used().map(|original| [original as u128, originals.all[original].segment.object.id]);
        let mut ids = Vec::from_iter(used.flatten());
        for (columns, plan) in volumes::plan(folder, layouts)? {
            names.push(volumes::name(&columns));
            ids.extend(plan.originals().iter().flat_map(Volume::objects).chain([plan.index()]).map(|object| object.id));
        }
        let others = names.iter().map(|name| folder.0.join(name)).chain(ids.iter().map(|&id| folder.path(id)));
        let paths = std::iter::once(Originals::NAME.into()).chain(BTreeSet::from_iter(others));
        Inventory::of_files(&folder.0, paths.map(|path: PathBuf| path.strip_prefix(&folder.0).unwrap_or(&path).into()))
    }

    fn of_files(folder: &Path, paths: impl Iterator<Item = PathBuf>) -> anyhow::Result<Inventory> {
        let measure = |path: PathBuf| {
            let len = fs::metadata(folder.join(&path)).with_context(|| format!("the rig's {}", path.display()))?.len();
            Ok((path, len))
        };
        let files = paths.map(measure).collect::<anyhow::Result<Vec<_>>>()?;
        Ok(Inventory { stamp: xxh3_64(&fs::read(folder.join(&files[0].0))?), files })
    }

    pub fn bytes(&self, files: &[usize]) -> u64 {
        files.iter().map(|&file| self.files[file].1).sum()
    }

    /// The indexes of the files that a folder lacks. It fails unless there is room for them.
    pub fn lacking(&self, folder: &Path) -> anyhow::Result<Vec<usize>> {
        let is_this_rig = match fs::read(folder.join(&self.files[0].0)) {
            Err(error) if error.kind() == ErrorKind::NotFound => false,
            first => (xxh3_64(&first?) == self.stamp)
                .then_some(true)
                .with_context(|| format!("{} holds another rig; remove it", folder.display()))?,
        };
        let has = |(path, len): &(PathBuf, u64)| fs::metadata(folder.join(path)).is_ok_and(|file| file.len() == *len);
        let lacking = Vec::from_iter((0..self.files.len()).filter(|&file| !(is_this_rig && has(&self.files[file]))));
        let mut by_device = BTreeMap::<u64, (PathBuf, u64)>::new();
        for &file in &lacking {
            let mut draft = self.draft(folder, file);
            // A transfer that was broken off has left it.
            _ = fs::remove_file(&draft);
            draft.pop();
            fs::create_dir_all(&draft).with_context(|| format!("making {}", draft.display()))?;
            by_device.entry(fs::metadata(&draft)?.dev()).or_insert((draft, 0)).1 += self.files[file].1;
        }
        for (place, needed) in by_device.into_values() {
            let free = rustix::fs::statvfs(&place).map(|it| it.f_bavail * it.f_frsize)?;
            let ([needed_gb, free_gb], place) = ([needed, free].map(|bytes| bytes as f64 / 1e9), place.display());
            ensure!(needed <= free, "the rig needs {needed_gb:.1} GB beside {place}, which has room for {free_gb:.1}");
        }
        Ok(lacking)
    }

    fn draft(&self, folder: &Path, file: usize) -> PathBuf {
        folder.join(&self.files[file].0).with_added_extension("draft")
    }

    /// The pieces of some files that one stream carries: their file's index, their offset and their length.
    fn pieces(&self, files: &[usize], stream: usize) -> impl Iterator<Item = (usize, u64, usize)> {
        let of_file = |&file: &usize| {
            let len = self.files[file].1;
            (0..len).step_by(PIECE as usize).map(move |offset| (file, offset, PIECE.min(len - offset) as usize))
        };
        files.iter().flat_map(of_file).skip(stream).step_by(STREAMS)
    }

    /// Sends the files with these indexes to the first store of the chain.
    pub fn send(&self, folder: &Path, files: &[usize], first: &str) -> anyhow::Result<()> {
        on_streams(|stream| {
            let (mut next, mut buffer) = (connect(first, stream)?, vec![0; PIECE as usize]);
            for (file, offset, len) in self.pieces(files, stream) {
                File::open(folder.join(&self.files[file].0))?.read_exact_at(&mut buffer[..len], offset)?;
                next.write_all(&buffer[..len]).with_context(|| format!("sending to {first}"))?;
            }
            Ok(())
        })
    }

    /// Receives `files` and passes them on, and keeps the `lacking` ones.
    pub fn receive(
        &self,
        folder: &Path,
        (files, lacking): (&[usize], &[usize]),
        listener: &TcpListener,
        next: Option<&str>,
    ) -> anyhow::Result<()> {
        let mut drafts = Vec::from_iter(self.files.iter().map(|_| None));
        for &file in lacking {
            drafts[file] = Some(File::create(self.draft(folder, file))?);
        }
        on_streams(|_| {
            let (mut before, mut buffer) = (listener.accept()?.0, vec![0; PIECE as usize]);
            before.set_read_timeout(Some(PATIENCE))?;
            before.read_exact(&mut buffer[..1])?;
            let stream = usize::from(buffer[0]);
            let mut onward = next.map(|next| connect(next, stream)).transpose()?;
            for (file, offset, len) in self.pieces(files, stream) {
                before.read_exact(&mut buffer[..len]).context("reading from the machine before")?;
                onward.as_mut().map(|next| next.write_all(&buffer[..len])).transpose().context("passing it on")?;
                drafts[file].as_ref().map(|draft| draft.write_all_at(&buffer[..len], offset)).transpose()?;
            }
            Ok(())
        })?;
        // The first file vouches for the others, so it comes last.
        let keep = |&file: &usize| fs::rename(self.draft(folder, file), folder.join(&self.files[file].0));
        Ok(lacking.iter().rev().try_for_each(keep)?)
    }
}

/// Runs a function on a thread for each stream.
fn on_streams(each: impl Fn(usize) -> anyhow::Result<()> + Sync) -> anyhow::Result<()> {
    let each = &each;
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..STREAMS).map(|stream| scope.spawn(move || each(stream))));
        threads.into_iter().try_for_each(|thread| thread.join().map_err(|_| anyhow!("a stream has panicked"))?)
    })
}

fn connect(address: &str, stream: usize) -> anyhow::Result<TcpStream> {
    let mut next = TcpStream::connect(address).with_context(|| format!("connecting to {address}"))?;
    next.set_write_timeout(Some(PATIENCE))?;
    next.write_all(&[stream as u8])?;
    Ok(next)
}

#[test]
fn each_store_of_a_chain_gets_what_it_lacks_and_another_rig_is_left_alone() -> anyhow::Result<()> {
    let folders = [tempfile::tempdir()?, tempfile::tempdir()?, tempfile::tempdir()?];
    let [source, middle, last] = folders.each_ref().map(|folder| folder.path());
    let (names, lens) = (["first", "empty", "long"], [5, 0, 6 * PIECE + 7]);
    let contents = lens.map(|len| Vec::from_iter((0..len).map(|at| (at % 251) as u8)));
    names.iter().zip(&contents).try_for_each(|(name, bytes)| fs::write(source.join(name), bytes))?;
    fs::write(middle.join("first"), &contents[0])?;
    let inventory = &Inventory::of_files(source, names.into_iter().map(PathBuf::from))?;
    let (all, some) = (inventory.lacking(last)?, inventory.lacking(middle)?);
    assert_eq!((&all[..], &some[..]), (&[0, 1, 2][..], &[1, 2][..]));

    let listeners = [TcpListener::bind("127.0.0.1:0")?, TcpListener::bind("127.0.0.1:0")?];
    let addresses = [listeners[0].local_addr()?.to_string(), listeners[1].local_addr()?.to_string()];
    std::thread::scope(|scope| {
        scope.spawn(|| inventory.receive(middle, (&all, &some), &listeners[0], Some(&addresses[1])).unwrap());
        scope.spawn(|| inventory.receive(last, (&all, &all), &listeners[1], None).unwrap());
        inventory.send(source, &all, &addresses[0])
    })?;
    for folder in [middle, last] {
        assert!(names.map(|name| fs::read(folder.join(name)).unwrap()) == contents);
        assert!(inventory.lacking(folder)?.is_empty());
    }
    fs::write(last.join("first"), "other")?;
    assert!(inventory.lacking(last).is_err());
    Ok(())
}

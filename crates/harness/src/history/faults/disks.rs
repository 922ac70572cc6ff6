//! What can happen to a stopped node's data folder.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::rng::Rng;

/// The folders that the deployment guide names as logs.
const LOGS: [&str; 3] = ["journal", "root", "ledger"];
/// Damage falls within this many bytes of a file's end.
const TAIL: u64 = 8_192;

fn files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    // A node that votes in no group may have no folder for one.
    if !folder.exists() {
        return Ok(found);
    }
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() { found.extend(files(&path)?) } else { found.push(path) }
    }
    found.sort();
    Ok(found)
}

/// Removes a folder, if it is there.
pub fn wipe(folder: &Path) -> io::Result<()> {
    if folder.exists() { fs::remove_dir_all(folder) } else { Ok(()) }
}

/// Makes `to` a copy of `from`, without the cache.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    wipe(to)?;
    for file in files(from)? {
        let Some(name) = file.strip_prefix(from).ok().filter(|name| !name.starts_with("cache")) else { continue };
        let target = to.join(name);
        fs::create_dir_all(target.parent().unwrap_or(to))?;
        fs::copy(&file, &target)?;
    }
    Ok(())
}

/// Cuts the end off the file that each log wrote last, or flips a bit there. One log of the three is spared.
pub fn damage_logs(data: &Path, tear: bool, rng: &mut Rng) -> io::Result<()> {
    let spared = rng.below(LOGS.len());
    for (_, log) in LOGS.iter().enumerate().filter(|&(index, _)| index != spared) {
        let written = |path: &PathBuf| path.metadata().ok().filter(|file| file.len() > 0)?.modified().ok();
        let Some(path) = files(&data.join(log))?.into_iter().filter(|path| written(path).is_some()).max_by_key(written)
        else {
            continue;
        };
        let file = File::options().read(true).write(true).open(&path)?;
        // Zeros at the end may be room that was set aside, where damage would hit nothing.
        let used = fs::read(&path)?.iter().rposition(|&byte| byte != 0).unwrap_or(0) as u64 + 1;
        let at = used - 1 - rng.below(used.min(TAIL) as usize) as u64;
        if tear {
            file.set_len(at)?;
        } else {
            let mut byte = [0];
            file.read_exact_at(&mut byte, at)?;
            file.write_all_at(&[byte[0] ^ 1 << rng.below(8)], at)?;
        }
    }
    Ok(())
}

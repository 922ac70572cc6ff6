//! Slows a running node's disk without any privilege, through a library that the nodes are started with.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};

/// The library in a folder, or none, with which no disk can be slowed.
#[derive(Default)]
pub struct Drag(Option<PathBuf>);

impl Drag {
    /// Compiles the library with the C compiler that Rust links with.
    pub fn build(dir: &Path) -> anyhow::Result<Drag> {
        fs::write(dir.join("drag.c"), include_str!("drag.c"))?;
        let mut compile = Command::new("cc");
        let status = compile.args(["-shared", "-fPIC", "-o", "drag.so", "drag.c"]).current_dir(dir).status();
        ensure!(status.context("the slow-disk fault needs `cc`")?.success(), "drag.c did not compile");
        Ok(Drag(Some(dir.to_owned())))
    }

    /// The variables that a node must be started with.
    pub fn environment(&self, node: usize) -> Vec<(&'static str, PathBuf)> {
        let library = self.0.iter().map(|dir| ("LD_PRELOAD", dir.join("drag.so")));
        library.chain(self.flag(node).map(|flag| ("SLOW_WHILE_EXISTS", flag))).collect()
    }

    /// Makes each of a node's fsyncs take a second longer, or no longer.
    pub fn set(&self, node: usize, slow: bool) -> io::Result<()> {
        match self.flag(node) {
            Some(flag) if slow => fs::write(flag, ""),
            Some(flag) if flag.exists() => fs::remove_file(flag),
            None if slow => Err(io::Error::other("the nodes were started without the library that slows disks")),
            _ => Ok(()),
        }
    }

    /// Makes a node's fsyncs wait until it is [set](Self::set) to be slow no longer.
    pub fn hang(&self, node: usize) -> io::Result<()> {
        self.set(node, true)?;
        self.flag(node).map_or(Ok(()), |flag| fs::write(flag, "hang"))
    }

    fn flag(&self, node: usize) -> Option<PathBuf> {
        self.0.as_ref().map(|dir| dir.join(format!("node-{node}.slow")))
    }
}

//! The real binary: a cluster under `tidewrack up`, and commands against it.

use std::{
    fs,
    path::PathBuf,
    process::{Child, Command, Output},
    sync::atomic::{AtomicU16, Ordering},
    thread::sleep,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tidewrack_harness::cluster::port_is_free;

pub fn tidewrack() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewrack"));
    command.env_clear();
    command
}

/// Standard output, after checking that the command succeeded.
#[track_caller]
pub fn succeeds(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).expect("UTF-8 output")
}

/// Standard error, after checking that the command failed.
#[track_caller]
pub fn fails(output: Output) -> String {
    assert!(!output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    String::from_utf8(output.stderr).expect("UTF-8 output")
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < Duration::from_secs(120), "it never happened");
        sleep(Duration::from_millis(20));
    }
}

pub fn pid(number: &Value) -> Pid {
    number.as_i64().and_then(|pid| Pid::from_raw(pid as i32)).expect("a process id")
}

/// The first of 20 free ports, below those that the kernel hands out for outgoing connections.
pub fn free_ports() -> u16 {
    static TAKEN: AtomicU16 = AtomicU16::new(0);
    let mut bases = std::iter::repeat_with(|| {
        let slot = (std::process::id() as u16 % 40 * 7 + TAKEN.fetch_add(1, Ordering::Relaxed)) % 40;
        21_100 + 20 * slot
    });
    let is_free = |base: &u16| (*base..base + 20).all(port_is_free);
    bases.by_ref().take(400).find(is_free).expect("free ports")
}

/// A process that is stopped with SIGTERM when this is dropped.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        if matches!(self.0.try_wait(), Ok(None)) {
            let _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
            let _ = self.0.wait();
        }
    }
}

pub struct Cluster {
    pub up: Running,
    /// The content of `cluster.json`.
    pub described: Value,
    pub dir: TempDir,
}

impl Cluster {
    pub fn new(nodes: &str) -> Cluster {
        let port = free_ports().to_string();
        let options = ["--nodes", nodes, "--base-port", &port, "--memory-limit", "1GiB", "--cores", "1"];
        Cluster::start(TempDir::new().expect("a folder"), &options)
    }

    pub fn start(dir: TempDir, options: &[&str]) -> Cluster {
        let file = dir.path().join("cluster.json");
        let before = fs::read(&file).ok();
        let mut up =
            Running(tidewrack().arg("up").arg("--dir").arg(dir.path()).args(options).spawn().expect("a process"));
        let mut described = Value::Null;
        wait_until(|| {
            assert!(matches!(up.0.try_wait(), Ok(None)), "`up` has stopped");
            let now = fs::read(&file).ok().filter(|now| Some(now) != before.as_ref());
            now.map(|now| described = serde_json::from_slice(&now).expect("JSON")).is_some()
        });
        Cluster { up, described, dir }
    }

    /// Runs a command with `--dir`.
    pub fn run(&self, args: &[&str]) -> Output {
        tidewrack()
            .args(args)
            .arg("--dir")
            .arg(self.dir.path())
            .current_dir(self.dir.path())
            .output()
            .expect("a process")
    }

    pub fn json(&self, args: &[&str]) -> Value {
        serde_json::from_str(&succeeds(self.run(&[args, &["--json"]].concat()))).expect("JSON")
    }

    /// Writes a file where commands find it by its name.
    pub fn write(&self, name: &str, content: impl AsRef<[u8]>) -> PathBuf {
        let path = self.dir.path().join(name);
        fs::write(&path, content).expect("a writable folder");
        path
    }

    /// A node's recorded environment, on the program without arguments.
    pub fn environment_of(&self, node: usize) -> Command {
        let mut command = tidewrack();
        let env = self.described["nodes"][node]["env"].as_object().expect("an object");
        command.envs(env.iter().map(|(name, value)| (name, value.as_str().expect("a string"))));
        command
    }

    /// Starts a node from its recorded `argv` and `env`.
    pub fn restart(&self, node: usize) -> Running {
        let argv: Vec<String> = serde_json::from_value(self.described["nodes"][node]["argv"].clone()).expect("strings");
        assert_eq!(argv[0], env!("CARGO_BIN_EXE_tidewrack"));
        Running(self.environment_of(node).args(&argv[1..]).current_dir("/").spawn().expect("a process"))
    }
}

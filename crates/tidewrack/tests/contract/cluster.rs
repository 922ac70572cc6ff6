//! Starts and stops clusters.

use std::{
    net::TcpListener,
    ops::Range,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::{
        LazyLock,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use serde_json::{Value, json};

use crate::client::{Client, http};

pub const BINARY: &str = env!("CARGO_BIN_EXE_tidewrack");

/// Its segments are tiny, so that a flush leaves every team with several.
pub static SHARED: LazyLock<Cluster> = LazyLock::new(|| Cluster::start(&["--segment-max-spans", "500"]));

/// Polls until there is a result. The limit is only there to end a test that has failed.
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(result) = attempt() {
            return result;
        }
        assert!(start.elapsed() < Duration::from_secs(90), "still waiting for {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

pub fn until_ready_at(url: &str) {
    let ask = || http().get(format!("{url}/readyz")).send().ok();
    eventually("a ready node", || ask().filter(|reply| reply.status() == 200));
}

pub fn signal(name: &str, pid: &Value) {
    assert!(Command::new("sh").args(["-c", &format!("kill -{name} {pid}")]).status().unwrap().success());
}

/// A process is shown as a zombie once its first thread has ended. It keeps its locks and ports until the last one has.
pub fn is_running(pid: &Value) -> bool {
    let state = std::fs::read_to_string(format!("/proc/{pid}/status"));
    state.is_ok_and(|status| !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")))
}

/// A block of ports, which is ours while we listen on its last one.
pub struct Ports {
    pub base: u16,
    _claim: TcpListener,
}

impl Ports {
    pub fn claim() -> Ports {
        Ports::claim_within(22_000..22_800)
    }

    pub fn claim_within(ports: Range<u16>) -> Ports {
        let claim = |base: u16| {
            let claim = TcpListener::bind(("127.0.0.1", base + 31)).ok()?;
            (base..base + 31).all(tidewrack_harness::cluster::port_is_free).then_some(Ports { base, _claim: claim })
        };
        eventually("free ports", || ports.clone().step_by(32).find_map(claim))
    }
}

/// A process that is stopped when this drops, or when the tests end: statics are never dropped, so a shell waits for
/// the end of its input.
pub struct Process(Child);

impl Process {
    /// `scratch` is removed once the process has ended.
    pub fn spawn(argv: &[String], env: &Value, scratch: Option<&Path>) -> Process {
        let script = r#""$@" & child=$!; read _; kill $child 2>/dev/null; wait; [ -z "$0" ] || rm -rf "$0""#;
        let mut command = Command::new("sh");
        command.args(["-c", script]).arg(scratch.unwrap_or(Path::new(""))).args(argv);
        command.envs(env.as_object().into_iter().flatten().map(|(name, value)| (name, value.as_str().unwrap())));
        // `up` says little but why it has stopped.
        let errors = if argv.contains(&"up".into()) { Stdio::inherit() } else { Stdio::null() };
        Process(command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(errors).spawn().unwrap())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.wait().unwrap();
    }
}

pub fn up_argv(dir: &Path, ports: &Ports, options: &[&str]) -> Vec<String> {
    let (dir, base) = (dir.to_str().unwrap(), ports.base.to_string());
    let fixed = [BINARY, "up", "--dir", dir, "--base-port", &base];
    let memory = if options.contains(&"--memory-limit") { &[][..] } else { &["--memory-limit", "1GiB"] };
    fixed.iter().chain(memory).chain(options).map(|word| word.to_string()).collect()
}

pub struct Cluster {
    /// `cluster.json`.
    pub file: Value,
    pub dir: PathBuf,
    _up: Option<Process>,
    pub ports: Ports,
}

impl Cluster {
    pub fn start(options: &[&str]) -> Cluster {
        let (dir, ports) = (tempfile::tempdir().unwrap().keep(), Ports::claim());
        let up = Process::spawn(&up_argv(&dir, &ports, options), &Value::Null, Some(&dir));
        Cluster { _up: Some(up), ..Cluster::attach(dir, ports) }
    }

    /// Waits for a cluster that the caller has started.
    pub fn attach(dir: PathBuf, ports: Ports) -> Cluster {
        let bytes = eventually("cluster.json", || std::fs::read(dir.join("cluster.json")).ok());
        Cluster { file: serde_json::from_slice(&bytes).unwrap(), dir, _up: None, ports }
    }

    pub fn node(&self, node: usize) -> &Value {
        &self.file["nodes"][node]
    }

    pub fn client(&self, key: &str) -> Client {
        let nodes = self.file["nodes"].as_array().unwrap();
        Client::new(nodes.iter().map(|node| node["url"].as_str().unwrap().to_owned()).collect(), key)
    }

    pub fn admin(&self) -> Client {
        self.client(self.file["admin_token"].as_str().unwrap())
    }

    /// A new team's name, and its client.
    pub fn named_team(&self) -> (String, Client) {
        static TEAMS: AtomicUsize = AtomicUsize::new(0);
        let name = format!("team-{}", TEAMS.fetch_add(1, Ordering::Relaxed));
        let created = self.admin().post("/v1/admin/teams", json!({"name": name})).ok();
        (name, self.client(created["api_key"].as_str().unwrap()))
    }

    pub fn team(&self) -> Client {
        self.named_team().1
    }

    pub fn flush(&self) {
        self.admin().post("/v1/admin/flush", json!({})).ok();
    }

    /// Runs a check on spans in the log, and again once they are in segments.
    pub fn fresh_and_sealed(&self, check: impl Fn()) {
        check();
        self.flush();
        check();
    }

    pub fn kill(&self, node: usize) {
        signal("KILL", &self.node(node)["pid"]);
        eventually("the node's end", || (!is_running(&self.node(node)["pid"])).then_some(()));
    }

    /// Runs a node's `argv` again, with more options.
    pub fn revive(&self, node: usize, options: &[&str]) -> Process {
        let argv = self.node(node)["argv"].as_array().unwrap().iter().map(|word| word.as_str().unwrap());
        let argv: Vec<_> = argv.chain(options.iter().copied()).map(String::from).collect();
        Process::spawn(&argv, &self.node(node)["env"], None)
    }

    /// Starts a new node on three ports from this offset in the block, and returns its URL once it is ready.
    pub fn add_node(&self, offset: u16) -> (String, Process) {
        let port = self.ports.base + offset;
        let mut argv: Vec<String> = serde_json::from_value(self.node(0)["argv"].clone()).unwrap();
        let ports = ["--port", "--grpc-port", "--peer-port"].into_iter().zip((port..).map(|port| port.to_string()));
        let dir = self.dir.join(format!("added-{port}")).display().to_string();
        for (option, value) in ports.chain([("--data-dir", dir)]) {
            let at = argv.iter().position(|word| word == option).unwrap();
            argv[at + 1] = value;
        }
        let (url, process) = (format!("http://127.0.0.1:{port}"), Process::spawn(&argv, &self.node(0)["env"], None));
        until_ready_at(&url);
        (url, process)
    }

    pub fn until_ready(&self, node: usize) {
        until_ready_at(self.node(node)["url"].as_str().unwrap());
    }

    /// The value of one of the first node's metrics.
    pub fn metric(&self, name: &str) -> f64 {
        let text = self.client("").on(0).get("/metrics").text();
        text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok()).expect(name)
    }

    /// A line of the first node's `/proc` status, such as `VmHWM`, in MiB.
    pub fn memory(&self, line: &str) -> usize {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.node(0)["pid"])).unwrap();
        let kib = status.lines().find_map(|text| text.strip_prefix(line)?.split_whitespace().nth(1)?.parse().ok());
        kib.map(|kib: usize| kib >> 10).unwrap()
    }
}

//! A TCP proxy in front of every node's peer port and of the store, which makes partitions without any privilege.
//!
//! A cut link holds its bytes and delivers them when it heals, as TCP would. Nothing tells the sender.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use super::sieve::{Calls, GREETING, Sieve};
use super::sockets::owner;

/// The address under which nodes know each other. They listen on 127.0.0.1.
pub const PROXY_HOST: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
const POLL: Duration = Duration::from_millis(5);
/// A slow connection carries this much at a time, and 20 kB a second.
const TRICKLE: usize = 200;
const TRICKLE_BYTE: Duration = Duration::from_micros(50);

/// The most that passes where large packets are dropped.
const PACKET: usize = 1_400;
const EXPIRED: &str = "<Error><Code>ExpiredToken</Code><Message>The provided token has expired.</Message></Error>";

/// What is wrong with the way from one node to another.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Damage {
    /// No bytes pass in this direction, so no call succeeds in either.
    Silent,
    /// Connections that the first node opened carry nothing. Those that the second opened work.
    NoCalls,
    /// Small messages pass, and large ones queue.
    Slow,
    /// Connections are closed, and what they held is lost.
    Severed,
    /// A connection carries nothing more once it is given more than a packet at once, as when the path's MTU is too low.
    SmallOnly,
    /// Each request is answered as S3 answers expired keys.
    Expired,
    /// On the connections that the first node opened, its calls to the teams' ledger groups wait. All else passes.
    LateQuestions,
    /// The same for the replies to those calls.
    LateAnswers,
}

#[derive(Default)]
struct State {
    damage: HashMap<(usize, usize), Damage>,
    pids: Vec<Option<u32>>,
    /// Whether connections are [sifted](Sieve), and how many frames that has held.
    sifts: bool,
    held_frames: u64,
}

/// The proxies.
pub struct Links {
    state: Arc<Mutex<State>>,
    /// Of its own, so that busy clients can't delay the nodes' heartbeats.
    runtime: Option<Runtime>,
}

impl Links {
    /// Forwards each port from [`PROXY_HOST`] to its listener, which is known by its place in the list. Only if it `sifts`
    /// can it make single calls late.
    pub fn open(ports: &[u16], sifts: bool) -> anyhow::Result<Links> {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let (handle, state) = (runtime.handle().clone(), Arc::new(Mutex::new(State { sifts, ..State::default() })));
        let links = Links { state: state.clone(), runtime: Some(runtime) };
        for (node, &port) in ports.iter().enumerate() {
            let listener = std::net::TcpListener::bind((PROXY_HOST, port)).with_context(|| format!("port {port}"))?;
            listener.set_nonblocking(true)?;
            handle.spawn(accept(listener, node, state.clone()));
        }
        Ok(links)
    }

    /// Says which processes the nodes are now.
    pub fn set_pids(&self, pids: Vec<Option<u32>>) {
        self.state.lock().pids = pids;
    }

    /// A function that tells which they are whenever it is called.
    pub fn pids(&self) -> impl Fn() -> Vec<Option<u32>> + Send + use<> {
        let state = self.state.clone();
        move || state.lock().pids.clone()
    }

    /// Damages the way from one node to another.
    pub fn damage(&self, from: usize, to: usize, damage: Damage) {
        self.state.lock().damage.insert((from, to), damage);
    }

    /// How many frames it has made late so far.
    pub fn held_frames(&self) -> u64 {
        self.state.lock().held_frames
    }

    /// Repairs everything.
    pub fn heal(&self) {
        self.state.lock().damage.clear();
    }
}

impl Drop for Links {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

async fn accept(listener: std::net::TcpListener, callee: usize, state: Arc<Mutex<State>>) -> std::io::Result<()> {
    let listener = TcpListener::from_std(listener)?;
    let port = listener.local_addr()?.port();
    loop {
        let Ok((mut inbound, source)) = listener.accept().await else { continue };
        let state = state.clone();
        tokio::spawn(async move {
            let mut outbound = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?;
            inbound.set_nodelay(true)?;
            outbound.set_nodelay(true)?;
            let (caller, is_sifted, calls) = Default::default();
            let connection = Connection { source, port, caller, callee, state, is_sifted, calls };
            let ((from_caller, to_caller), (from_callee, to_callee)) = (inbound.split(), outbound.split());
            let ended_by = tokio::select! {
                result = connection.pump(from_caller, to_callee, true) => result?,
                result = connection.pump(from_callee, to_caller, false) => result?,
            };
            if ended_by == Some(Damage::Expired) {
                let head =
                    format!("HTTP/1.1 400 Bad Request\r\nconnection: close\r\ncontent-length: {}", EXPIRED.len());
                inbound.write_all(format!("{head}\r\n\r\n{EXPIRED}").as_bytes()).await?;
                inbound.shutdown().await?;
                // Closing with unread bytes would reset the connection, and take the reply with it.
                tokio::io::copy(&mut inbound, &mut tokio::io::sink()).await?;
            }
            std::io::Result::Ok(())
        });
    }
}

struct Connection {
    source: SocketAddr,
    port: u16,
    /// Which node opened it, found out when that first matters.
    caller: OnceLock<Option<usize>>,
    callee: usize,
    state: Arc<Mutex<State>>,
    /// Decided by its first bytes.
    is_sifted: OnceLock<bool>,
    calls: Mutex<Calls>,
}

impl Connection {
    /// What happens to bytes on their way to the callee, or back.
    fn damage(&self, forward: bool) -> Option<Damage> {
        if !self.state.lock().damage.keys().any(|&(from, to)| from == self.callee || to == self.callee) {
            return None;
        }
        // A caller that can't be found has closed its socket, and must not get round a partition.
        let find = || {
            let pids = self.state.lock().pids.clone();
            // It reads every file descriptor of the nodes. When many redial at once, healthy links must not wait for that.
            block_in_place(|| owner(self.source, (PROXY_HOST, self.port).into(), &pids))
        };
        let Some(caller) = *self.caller.get_or_init(find) else { return Some(Damage::Severed) };
        let damage = &self.state.lock().damage;
        let (out, back) = (damage.get(&(caller, self.callee)).copied(), damage.get(&(self.callee, caller)).copied());
        let is_by_caller =
            |damage: &Damage| matches!(damage, Damage::NoCalls | Damage::LateQuestions | Damage::LateAnswers);
        if forward || out.as_ref().is_some_and(is_by_caller) { out } else { back.filter(|back| !is_by_caller(back)) }
    }

    /// Takes the bytes that were read, if any, and returns those that go on now.
    fn sift(&self, sieve: &mut Sieve, bytes: &[u8], forward: bool) -> Vec<u8> {
        if !self.is_sifted.get_or_init(|| self.state.lock().sifts && bytes.starts_with(GREETING)) {
            return bytes.to_vec();
        }
        let hold = self.damage(forward) == Some(if forward { Damage::LateQuestions } else { Damage::LateAnswers });
        let passing = sieve.sift(bytes, hold, &mut self.calls.lock());
        self.state.lock().held_frames += std::mem::take(&mut sieve.frames);
        passing
    }

    /// Returns the damage that ended the connection, if any did.
    async fn pump(
        &self,
        mut from: ReadHalf<'_>,
        mut to: WriteHalf<'_>,
        forward: bool,
    ) -> std::io::Result<Option<Damage>> {
        let (mut buffer, mut sieve) = (vec![0; 64 << 10], Sieve::new(forward));
        loop {
            let read = from.read(&mut buffer);
            let read = if sieve.is_empty() { Some(read.await) } else { timeout(POLL, read).await.ok() }.transpose()?;
            let sifted = self.sift(&mut sieve, &buffer[..read.unwrap_or(0)], forward);
            let mut left = &sifted[..];
            loop {
                let passing = match self.damage(forward) {
                    None | Some(Damage::LateQuestions | Damage::LateAnswers) => left.len(),
                    Some(Damage::SmallOnly) if left.len() <= PACKET => left.len(),
                    ending @ Some(Damage::Severed | Damage::Expired) => return Ok(ending),
                    Some(Damage::Slow) => {
                        sleep(TRICKLE_BYTE * left.len().min(TRICKLE) as u32).await;
                        left.len().min(TRICKLE)
                    }
                    Some(Damage::Silent | Damage::NoCalls | Damage::SmallOnly) => {
                        sleep(POLL).await;
                        continue;
                    }
                };
                to.write_all(&left[..passing]).await?;
                left = &left[passing..];
                if left.is_empty() {
                    break;
                }
            }
            if read == Some(0) {
                return Ok(None);
            }
        }
    }
}

//! What the conductor and a machine say to each other, as lines of JSON. Times are Unix nanoseconds.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidewrack_harness::cluster::Certificates;
use tidewrack_harness::commands::fleet::Report;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinHandle;

use super::chain::Inventory;
use super::check::{Asking, Finding};
use super::faults::Harm;
use super::load::Account;
use super::readings::Reading;

/// How long a last message may take to leave.
pub const FAREWELL: Duration = Duration::from_secs(2);

/// From the conductor, in the order of a run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Cue {
    /// Each second, with the conductor's time.
    Ping(u64),
    /// Stores say which of these files they lack.
    Offer(Inventory),
    /// A store receives the files with these indexes, and passes them to the next store, if there is one.
    Pass(Vec<usize>, Option<usize>),
    /// Stores with TLS get their certificates.
    Serve(Option<Certificates>),
    /// The bucket is ready, so the stores begin to inject their faults, and the nodes start.
    Start(Founding),
    /// These load machines make their teams on these nodes.
    Prepare {
        loads: Vec<usize>,
        nodes: Vec<usize>,
        secret: String,
        seed: u64,
    },
    /// Readings are taken every second from now on.
    Attend,
    Ingest(u64),
    /// A fault befalls this machine, which says that it is ready once that is over.
    Harm(Harm),
    /// That fault ends, if it is not of a kind that ends by itself.
    Heal,
    /// Load machines stop, and count what they have sent.
    Count,
    /// Nodes stop, and stores have no more faults.
    Stop,
    /// The piece has this index, and is this part of a lane: of the one before, unless it comes with another.
    Scan(usize, u64, Option<Arc<Asking>>),
    /// With the reason, if the run has failed.
    End(Option<String>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Founding {
    pub secret: String,
    pub seeds: Vec<usize>,
    pub segment_max_spans: Option<u64>,
    pub certificates: Option<Certificates>,
}

/// What the conductor waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Step {
    Here,
    Looked,
    Received,
    Serving,
    Ready,
    Prepared,
    Counted,
}

/// To the conductor.
#[derive(Debug, Serialize, Deserialize)]
pub enum Note {
    Here {
        place: usize,
        digest: u64,
    },
    /// The time of the ping, and this machine's.
    Pong(u64, u64),
    Reading(Reading),
    Done(Step),
    /// Why it has not finished its step yet.
    Waiting(String),
    Lacks(Vec<usize>),
    /// What has been acknowledged so far.
    Sending(Box<Report>),
    Account(Box<Account>),
    Scanned(usize, Vec<Finding>),
    /// It has left the run.
    Failed(String),
}

/// The incoming half of a connection.
pub struct Incoming(Lines<BufReader<OwnedReadHalf>>);

impl Incoming {
    pub async fn next<T: DeserializeOwned>(&mut self) -> anyhow::Result<T> {
        let line = self.0.next_line().await?.ok_or_else(|| anyhow::anyhow!("the connection was closed"))?;
        Ok(serde_json::from_str(&line)?)
    }
}

/// Splits a connection. Sending never waits, and the task ends once all has been sent and no sender is left.
pub fn open<T: Serialize + Send + 'static>(stream: TcpStream) -> (Incoming, UnboundedSender<T>, JoinHandle<()>) {
    _ = stream.set_nodelay(true);
    let ((reader, mut writer), (sender, mut messages)) = (stream.into_split(), unbounded_channel::<T>());
    let write = async move {
        while let Some(message) = messages.recv().await {
            let mut line = serde_json::to_vec(&message).expect("messages have only plain keys");
            line.push(b'\n');
            // The reader learns of a broken connection.
            if writer.write_all(&line).await.is_err() {
                return;
            }
        }
    };
    (Incoming(BufReader::new(reader).lines()), sender, tokio::spawn(write))
}

//! What every machine does: it joins the run, plays its part, and then helps to check the answers.

use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use tokio::net::TcpStream;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use super::link::{self, Cue, FAREWELL, Incoming, Note};
use super::options::{Job, Place, Port, Role};
use super::{load, node, store, watch};

/// How long an earlier run may take to leave a machine.
const TURN_PATIENCE: Duration = Duration::from_secs(15);
/// A conductor that is silent for this long is lost.
const SILENCE: Duration = Duration::from_secs(120);

/// What a machine's tasks share.
pub struct Machine {
    pub job: Arc<Job>,
    pub at: usize,
    /// Its own folder.
    pub data: PathBuf,
    /// The process of its node, or 0.
    pub node: AtomicU32,
    /// Whether a timed phase has begun.
    pub attends: AtomicBool,
    notes: UnboundedSender<Note>,
}

impl Machine {
    pub fn place(&self) -> &Place {
        &self.job.places[self.at]
    }

    /// Tells the conductor, unless that has gone.
    pub fn tell(&self, note: Note) {
        _ = self.notes.send(note);
    }

    /// The path of one of its results.
    pub fn result(&self, extension: &str) -> PathBuf {
        self.job.options.out.join(format!("{}.{extension}", self.place().file_name()))
    }
}

/// The cues that a part has yet to look at.
pub struct Cues(UnboundedReceiver<Cue>);

impl Cues {
    /// Passes over cues until one is wanted.
    pub async fn until<T>(&mut self, mut wanted: impl FnMut(Cue) -> Option<T>) -> T {
        while let Some(cue) = self.0.recv().await {
            if let Some(found) = wanted(cue) {
                return found;
            }
        }
        std::future::pending().await
    }
}

/// An empty folder that no other run uses. It is removed when this is dropped.
struct Room {
    folder: PathBuf,
    _lock: File,
}

impl Room {
    async fn take(folder: PathBuf) -> anyhow::Result<Room> {
        fs::create_dir_all(&folder).with_context(|| format!("making {}", folder.display()))?;
        let (lock, began) = (File::create(folder.with_added_extension("lock"))?, Instant::now());
        while lock.try_lock().is_err() {
            ensure!(began.elapsed() < TURN_PATIENCE, "an earlier run is still using {}", folder.display());
            sleep(Duration::from_millis(100)).await;
        }
        // A run that was killed has left its data.
        _ = fs::remove_dir_all(&folder);
        fs::create_dir(&folder).with_context(|| format!("emptying {}", folder.display()))?;
        Ok(Room { folder, _lock: lock })
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        _ = fs::remove_dir_all(&self.folder);
    }
}

async fn connect(job: &Job) -> anyhow::Result<TcpStream> {
    let (address, began) = (job.places[job.conductor].address(Port::Conductor), Instant::now());
    loop {
        let failure = match timeout(Duration::from_secs(3), TcpStream::connect(&address)).await {
            Ok(Ok(stream)) => return Ok(stream),
            Ok(Err(error)) => error,
            Err(elapsed) => elapsed.into(),
        };
        ensure!(began.elapsed().as_secs() < 2 * job.options.roll_for, "no conductor listens at {address}: {failure}");
        sleep(Duration::from_millis(200)).await;
    }
}

/// Ends when the run does.
pub async fn play(job: Arc<Job>, at: usize) -> anyhow::Result<()> {
    let (mut incoming, notes, writer) = link::open(connect(&job).await?);
    let digest = job.digest();
    _ = notes.send(Note::Here { place: at, digest: *digest.as_ref().unwrap_or(&0) });
    let outcome = async {
        digest?;
        let room = Room::take(job.options.data.join(format!("job-{}", job.places[at].file_name()))).await?;
        let (data, (node, attends)) = (room.folder.clone(), Default::default());
        let machine = Arc::new(Machine { job, at, data, node, attends, notes: notes.clone() });
        let ((sender, cues), mut tasks) = (unbounded_channel(), JoinSet::new());
        tasks.spawn(watch::run(machine.clone()));
        tasks.spawn(part(machine.clone(), Cues(cues)));
        machine.tell(Note::Done(link::Step::Here));
        let outcome = tokio::select! {
            outcome = listen(&machine, &mut incoming, sender) => outcome,
            Some(ended) = tasks.join_next() => ended?,
        };
        tasks.shutdown().await;
        outcome
    };
    let outcome = outcome.await;
    if let Err(error) = &outcome {
        _ = notes.send(Note::Failed(format!("{error:#}")));
    }
    drop(notes);
    _ = timeout(FAREWELL, writer).await;
    outcome
}

async fn listen(machine: &Machine, incoming: &mut Incoming, cues: UnboundedSender<Cue>) -> anyhow::Result<()> {
    loop {
        match timeout(SILENCE, incoming.next()).await.unwrap_or_else(|it| Err(it.into())).context("the conductor")? {
            Cue::Ping(sent) => machine.tell(Note::Pong(sent, machine.job.now())),
            Cue::Attend => {
                machine.attends.store(true, Relaxed);
                _ = cues.send(Cue::Attend);
            }
            Cue::End(failure) => return failure.map_or(Ok(()), |why| Err(anyhow!("the run has failed: {why}"))),
            cue => _ = cues.send(cue),
        }
    }
}

/// Ends only if it fails.
async fn part(machine: Arc<Machine>, mut cues: Cues) -> anyhow::Result<()> {
    let mut _server = None;
    match machine.place().role {
        Role::Store => _server = Some(store::play(&machine, &mut cues).await?),
        Role::Node => node::play(&machine, &mut cues).await?,
        Role::Load => load::play(&machine, &mut cues).await?,
        Role::Apart => {}
    }
    let mut last = None;
    loop {
        let wanted = |cue| if let Cue::Scan(index, part, lane) = cue { Some((index, part, lane)) } else { None };
        let (index, part, lane) = cues.until(wanted).await;
        last = lane.or(last);
        let lane = last.clone().context("a piece came without its lane")?;
        machine.tell(Note::Scanned(index, spawn_blocking(move || lane.scan(part)).await??));
    }
}

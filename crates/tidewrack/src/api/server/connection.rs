//! The life of one connection.

use std::{
    convert::Infallible,
    future::{poll_fn, ready},
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    task::Poll,
    time::Duration,
};

use axum::{
    BoxError,
    http::{Request, Response, Version, header},
};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture, poll};
use hyper::{body::Body, server::conn::http1, service::Service};
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use parking_lot::Mutex;
use tidewrack_cluster::Arrival;
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    time::{Instant, sleep, timeout},
};

use super::{
    PATIENCE, QUANTUM, Server,
    bodies::{Download, Unread, Upload},
    http2,
    lobby::Client,
    socket::{Outflow, Pipeline, Socket, Stream, Unaccepted},
};
use crate::api::{bouncer::Verdict, extract::ARRIVED, follow::RECEIVED};

/// Longer than clients keep idle connections, so that they are the ones to close.
const IDLE_LIMIT: Duration = Duration::from_secs(15 * 60);
/// How often a waiting connection's debts are looked at.
const TICK: Duration = Duration::from_secs(1);
/// How long a client may leave its socket full, or a quantum of a reply untaken. TCP and HTTP/2 tell of reading only in
/// steps, which by default are up to two quanta.
const READING_STEP: Duration = PATIENCE.saturating_mul(3);
/// How long an idle connection that was told to go away may still start a request.
const FAREWELL: Duration = Duration::from_millis(250);
/// How long a stopping node waits for an HTTP/2 client to take the end of a reply from the socket.
const LONGEST_LINGER: Duration = Duration::from_secs(60);
/// Enough of the HTTP/2 preface to tell it from any HTTP/1 request.
const PREFACE: &[u8; 4] = b"PRI ";

pub async fn serve(stream: TcpStream, unaccepted: Option<Unaccepted>, server: Arc<Server>) {
    server.metrics.open.inc();
    let _open = scopeguard::guard((), |()| _ = server.metrics.open.dec());
    // The futures that hold hyper or a handshake are boxed, so that a parked connection's task stays small.
    let Some(mut socket) = open(stream, unaccepted, &server).await else { return };
    loop {
        while socket.unread.len() < PREFACE.len() {
            let Some(()) = parked(&server, socket.read_ahead()).await else { return };
        }
        if socket.unread.starts_with(PREFACE) {
            return Box::pin(serve_http2(socket, &server)).await;
        }
        let verdict = server.bouncer.as_ref().and_then(|bouncer| bouncer.judge(&socket.unread));
        if let Some(Verdict::Refused(refusal, linger)) = verdict {
            socket.unread = Bytes::new();
            let reply = async {
                if !linger.is_zero() {
                    sleep(linger).await;
                }
                socket.send(&refusal).await
            };
            let Some(()) = parked(&server, reply).await else { return };
            continue;
        }
        let unread = socket.unread.clone();
        let mut exchange = serve_http1(socket, server.clone(), Instant::now()).boxed();
        let exchange = match verdict {
            Some(Verdict::HasRoom) if let Poll::Ready(idle) = poll!(&mut exchange) => ready(idle).boxed(),
            _ => server.in_turn(head(&unread), exchange),
        };
        drop(unread);
        let Some(idle) = exchange.await else { return };
        socket = idle;
    }
}

/// The path and the `Authorization` of an HTTP/1 request, as far as they have arrived.
fn head(bytes: &[u8]) -> (&str, Option<&[u8]>) {
    let mut headers = [httparse::EMPTY_HEADER; 100];
    let mut request = httparse::Request::new(&mut headers);
    _ = request.parse(bytes);
    let path = request.path.and_then(|path| path.split('?').next()).unwrap_or_default();
    let authorization = headers.iter().find(|field| field.name.eq_ignore_ascii_case("authorization"));
    (path, authorization.map(|field| field.value))
}

/// Waits for a client between requests, without buffers.
async fn parked<T>(server: &Server, wait: impl Future<Output = std::io::Result<T>>) -> Option<T> {
    let client = Arc::new(Client::default());
    let mut seat = server.parked.seat(client.clone());
    seat.update(1, true);
    tokio::select! {
        biased;
        outcome = timeout(IDLE_LIMIT, wait) => outcome.ok()?.ok(),
        () = client.changed.notified() => {
            server.metrics.evicted.inc();
            None
        }
        () = server.stopping.cancelled() => None,
    }
}

async fn open(stream: TcpStream, unaccepted: Option<Unaccepted>, server: &Server) -> Option<Socket> {
    stream.set_nodelay(true).ok()?;
    let stream: Box<dyn Stream> = match &server.tls {
        None => Box::new(stream),
        Some(tls) => {
            parked(server, stream.readable()).await?;
            let client = Arc::new(Client::default());
            let mut seat = server.lobby.seat(client.clone());
            seat.update(1, true);
            tokio::select! {
                stream = Box::pin(timeout(PATIENCE, server.shake_hands(tls.0.accept(stream).boxed()))) => Box::new(stream.ok()?.ok()?),
                () = client.changed.notified() => return None,
            }
        }
    };
    Some(Socket::new(stream, unaccepted))
}

/// Returns the socket once it is between requests.
async fn serve_http1(socket: Socket, server: Arc<Server>, arrived: Instant) -> Option<Socket> {
    let (client, outflow) = (Arc::new(Client::default()), socket.outflow.clone());
    socket.taken.store(0, Ordering::Relaxed);
    let routes = Routes { first_arrived: Mutex::new(Some(arrived)), ..Routes::new(&server, &client, &socket) };
    let mut connection = http1::Builder::new()
        .header_read_timeout(None)
        .max_buf_size(QUANTUM)
        .serve_connection(TokioIo::new(socket), routes);
    if !drive(&mut connection, http1::Connection::graceful_shutdown, true, &outflow, &client, &server).await {
        return None;
    }
    let parts = connection.into_parts();
    let mut socket = parts.io.into_inner();
    if socket.unframed.load(Ordering::Relaxed) {
        // Hyper leaves the connection open if the body ended while it was flushing.
        _ = timeout(PATIENCE, socket.shutdown()).await;
        return None;
    }
    socket.unread = [parts.read_buf, socket.unread].concat().into();
    Some(socket)
}

async fn serve_http2(mut socket: Socket, server: &Arc<Server>) {
    let (client, outflow) = (Arc::new(Client::default()), socket.outflow.clone());
    let routes = Routes::new(server, &client, &socket);
    let mut connection = http2::Connection::new(&mut socket, routes, server);
    drive(&mut connection, http2::Connection::wind_down, false, &outflow, &client, server).await;
    drop(connection);
    // The client answers data with window updates. One that met a closed socket would reset it, and lose what it still holds.
    if server.stopping.is_cancelled() && client.activity().has_long_reply {
        _ = timeout(LONGEST_LINGER, socket.linger(PATIENCE)).await;
    }
}

/// Polls a connection until it ends, or must be dropped, or (returning true) can be parked. Only HTTP/1 can.
async fn drive<C: Future + Unpin>(
    connection: &mut C,
    wind_down: fn(Pin<&mut C>),
    can_park: bool,
    outflow: &Outflow,
    client: &Arc<Client>,
    server: &Server,
) -> bool {
    let mut seat = server.lobby.seat(client.clone());
    let (mut stopping, mut changed) = (pin!(server.stopping.cancelled()), pin!(client.changed.notified()));
    let mut tick = pin!(sleep(TICK));
    let (mut idle_since, mut taken_at, mut closing) = (Instant::now(), Instant::now(), false);
    poll_fn(|cx| {
        while changed.as_mut().poll(cx).is_ready() {
            changed.set(client.changed.notified());
        }
        let (now, mut ticked) = (Instant::now(), false);
        while tick.as_mut().poll(cx).is_ready() {
            tick.as_mut().reset(Instant::now() + TICK);
            ticked = true;
        }
        if Pin::new(&mut *connection).poll(cx).is_pending() {
            let activity = client.activity();
            let idle = activity.busy == 0 && activity.debts == 0;
            if !idle {
                idle_since = now;
            }
            let reusable = idle && activity.served && !activity.mid_body && !closing;
            let is_flushed = !outflow.is_blocked();
            if reusable && can_park && is_flushed {
                return Poll::Ready(true);
            }
            // A request that owes nothing, such as a search that waits for new spans, has no nearer deadline.
            if ticked && can_park && is_flushed && !closing && !idle && activity.debts == 0 {
                tick.as_mut().reset(now + PATIENCE);
            }
            let evicted = client.take_eviction();
            server.metrics.evicted.inc_by(evicted.into());
            // An idle HTTP/2 client is told to go away, so that it loses no request that it is just sending.
            let ask_nicely = idle && !can_park && !closing;
            if evicted && !ask_nicely {
                return Poll::Ready(false);
            }
            let dismissed = ask_nicely && (evicted || now > idle_since + IDLE_LIMIT);
            if !closing && (dismissed || stopping.as_mut().poll(cx).is_ready()) {
                wind_down(Pin::new(&mut *connection));
                (idle_since, closing) = (now, true);
                tick.as_mut().reset(now + FAREWELL);
                cx.waker().wake_by_ref();
            }
            // Quanta queue for the socket, and the client owes none of them while it takes those ahead.
            if outflow.take_progress() {
                taken_at = now;
            }
            let waiting_since = if idle && !ask_nicely { Some(idle_since) } else { activity.oldest_to_send };
            let patience = match is_flushed {
                false => READING_STEP,
                true if idle && closing => FAREWELL,
                true => PATIENCE,
            };
            let is_in_time =
                |since: Option<Instant>, limit| since.is_none_or(|since| now < since.max(taken_at) + limit);
            if is_in_time(waiting_since, patience) && is_in_time(activity.oldest_to_take, READING_STEP) {
                seat.update(activity.debts + usize::from(idle && !closing), !ticked);
                return Poll::Pending;
            }
            server.metrics.stalled.inc_by((!closing).into());
        }
        Poll::Ready(false)
    })
    .await
}

/// The router, with bodies that report to the connection.
pub struct Routes {
    pub server: Arc<Server>,
    client: Arc<Client>,
    unframed: Arc<AtomicBool>,
    writes: Arc<tidewrack_cluster::Connection>,
    taken: Arc<AtomicUsize>,
    pipeline: Arc<Pipeline>,
    unaccepted: Option<Unaccepted>,
    /// When its first request arrived, if that has had to wait for a turn.
    first_arrived: Mutex<Option<Instant>>,
}

impl Routes {
    fn new(server: &Arc<Server>, client: &Arc<Client>, socket: &Socket) -> Routes {
        Routes {
            server: server.clone(),
            client: client.clone(),
            unframed: socket.unframed.clone(),
            writes: socket.writes.clone(),
            taken: socket.taken.clone(),
            pipeline: socket.pipeline.clone(),
            unaccepted: socket.unaccepted,
            first_arrived: Mutex::default(),
        }
    }
}

impl<B: Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static> Service<Request<B>> for Routes {
    type Response = Response<Download>;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Response<Download>, Infallible>>;

    fn call(&self, mut request: Request<B>) -> Self::Future {
        crate::api::ingest::sdks::redirect(&mut request);
        request.extensions_mut().insert(self.writes.clone());
        let busy = self.client.busy();
        let at = self.first_arrived.lock().take().unwrap_or_else(Instant::now);
        let at = self.unaccepted.map_or(at, |wait| wait.arrival(at));
        let arrived = Arrival { at, queued_since: self.pipeline.queued_since().unwrap_or(at) };
        let pipeline = (request.version() != Version::HTTP_2).then(|| self.pipeline.clone());
        let unread = match request.version() {
            Version::HTTP_2 => Unread::Abandon,
            _ if request.headers().contains_key(header::EXPECT) => Unread::DrainIfStarted,
            _ => Unread::Drain,
        };
        let authorization = request.headers().get(header::AUTHORIZATION);
        self.client.set_team(self.server.bouncer.as_ref().and_then(|bouncer| bouncer.team(authorization?)));
        let unframed = (request.version() == Version::HTTP_10).then(|| self.unframed.clone());
        // Hyper keeps the buffer that a head came in, with whatever else is there.
        let head = match request.version() {
            Version::HTTP_2 => {
                let fields = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len() + 64);
                fields.sum::<usize>() + request.uri().query().map_or(0, str::len)
            }
            _ => self.taken.load(Ordering::Relaxed).min(2 * QUANTUM),
        };
        let request = request
            .map(|body| Upload::new(axum::body::Body::new(body), self.client.busy(), unread, self.server.clone()));
        let response = TowerToHyperService::new(self.server.router.clone()).call(request);
        Box::pin(async move {
            let response = ARRIVED.scope(arrived, RECEIVED.scope(head.into(), response)).await?;
            pipeline.inspect(|pipeline| pipeline.note_reply(arrived.queued_since));
            if let Some(unframed) = unframed {
                unframed.store(response.body().size_hint().exact().is_none(), Ordering::Relaxed);
            }
            Ok(response.map(|body| Download::new(body, busy)))
        })
    }
}

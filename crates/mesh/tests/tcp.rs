//! The TCP network on real loopback sockets.
#![allow(clippy::unwrap_used)]

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join_all, pending};
use tidewrack_mesh::sim::Rng;
use tidewrack_mesh::{Addr, Handler, Lane, NetConfig, NetError, Network, TcpNetwork};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::sleep;

const ECHO: u32 = 1;
const OTHER: u32 = 2;
const MB: usize = 1 << 20;

fn handler<F: Future<Output = Bytes> + Send + 'static>(answer: impl Fn(Bytes) -> F + Send + Sync + 'static) -> Handler {
    Arc::new(move |body| Box::pin(answer(body)))
}

fn address_of(listener: &TcpListener) -> Addr {
    listener.local_addr().unwrap().to_string().into()
}

fn node_on(listener: TcpListener, secret: &str, tls: bool) -> Arc<dyn Network> {
    node_named(address_of(&listener), listener, secret, tls)
}

fn node_named(advertise: Addr, listener: TcpListener, secret: &str, tls: bool) -> Arc<dyn Network> {
    let config = NetConfig { listen: listener.local_addr().unwrap(), advertise, secret: secret.into(), tls };
    let net = TcpNetwork::with_listener(listener, config).unwrap();
    net.serve(ECHO, handler(async |body| body));
    net
}

async fn node_with(secret: &str, tls: bool) -> Arc<dyn Network> {
    node_on(TcpListener::bind("127.0.0.1:0").await.unwrap(), secret, tls)
}

async fn node() -> Arc<dyn Network> {
    node_with("the secret", false).await
}

async fn until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(Duration::from_millis(10)).await;
    }
}

fn noise(seed: u64, len: usize) -> Bytes {
    let mut rng = Rng::new(seed);
    let block: Vec<u8> = (0..len.min(65_521)).map(|_| rng.bits() as u8).collect();
    block.iter().copied().cycle().take(len).collect()
}

/// How a [`Proxy`] treats the bytes going one way.
#[derive(Clone, Copy, PartialEq)]
enum Flow {
    Free,
    Slow,
    Stuck,
}

/// Stands between two nodes, and keeps a copy of what passes.
struct Proxy {
    addr: Addr,
    requests: watch::Sender<Flow>,
    replies: watch::Sender<Flow>,
    seen: Arc<parking_lot::Mutex<Vec<u8>>>,
}

impl Proxy {
    /// A proxy, and a node behind it that goes by its address.
    async fn with_node(secret: &str, tls: bool) -> (Proxy, Arc<dyn Network>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = Proxy::to(&address_of(&listener)).await;
        let node = node_named(proxy.addr.clone(), listener, secret, tls);
        (proxy, node)
    }

    async fn to(target: &Addr) -> Proxy {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addr = listener.local_addr().unwrap().to_string().into();
        let (requests, replies) = (watch::Sender::new(Flow::Free), watch::Sender::new(Flow::Free));
        let proxy = Proxy { addr, requests: requests.clone(), replies: replies.clone(), seen: Arc::default() };
        let (target, seen) = (target.clone(), proxy.seen.clone());
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                let far = TcpStream::connect(target.as_str()).await.unwrap();
                let ((near_in, near_out), (far_in, far_out)) = (near.into_split(), far.into_split());
                tokio::spawn(forward(near_in, far_out, requests.subscribe(), seen.clone()));
                tokio::spawn(forward(far_in, near_out, replies.subscribe(), seen.clone()));
            }
        });
        proxy
    }
}

async fn forward(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    mut flow: watch::Receiver<Flow>,
    seen: Arc<parking_lot::Mutex<Vec<u8>>>,
) -> Option<()> {
    let mut buffer = vec![0; 16 << 10];
    to.as_ref().set_nodelay(true).ok()?;
    loop {
        let len = from.read(&mut buffer).await.ok().filter(|&len| len > 0)?;
        if *flow.wait_for(|&flow| flow != Flow::Stuck).await.ok()? == Flow::Slow {
            sleep(Duration::from_millis(10)).await;
        }
        seen.lock().extend_from_slice(&buffer[..len]);
        to.write_all(&buffer[..len]).await.ok()?;
    }
}

#[tokio::test]
async fn bodies_of_every_size_cross_together() {
    for tls in [false, true] {
        let (a, b) = (node_with("s", tls).await, node_with("s", tls).await);
        let sizes = [0, 1, 8 << 10, (256 << 10) - 1, 256 << 10, (256 << 10) + 1, 3 * MB, 5 * MB];
        let bodies: Vec<Bytes> = sizes.into_iter().chain(0..500).map(|len| noise(len as u64, len)).collect();
        let replies = join_all(bodies.iter().map(|body| a.call(b.local(), ECHO, Lane::Bulk, body.clone()))).await;
        assert!(replies.into_iter().map(Result::unwrap).eq(bodies));
    }
}

#[tokio::test]
async fn a_small_call_overtakes_a_huge_one() {
    let (a, b) = (node().await, node().await);
    let body = Bytes::from(vec![7; 80 * MB]);
    let mut huge = a.call(b.local(), ECHO, Lane::Bulk, body.clone());
    tokio::select! {
        biased;
        _ = &mut huge => panic!("the small call waited"),
        small = a.call(b.local(), ECHO, Lane::Bulk, "small".into()) => assert_eq!(small.unwrap(), "small"),
    }
    assert!(huge.await.unwrap() == body);
}

#[tokio::test]
async fn an_unserved_service_is_refused_here_and_there() {
    let (a, b) = (node().await, node().await);
    for to in [a.local(), b.local()] {
        let refused = a.call(to, OTHER, Lane::Bulk, noise(0, 3 * MB)).await;
        assert!(matches!(refused, Err(NetError::Refused(_))));
        assert_eq!(a.call(to, ECHO, Lane::Bulk, "next".into()).await.unwrap(), "next");
        assert!(!a.suspect(to));
    }
}

#[tokio::test]
async fn a_node_that_withdraws_ends_its_calls_and_passes_only_probes() {
    let (a, b) = (node().await, node().await);
    let (entered, mut running) = mpsc::unbounded_channel();
    for net in [&a, &b] {
        let entered = entered.clone();
        net.serve(OTHER, handler(move |_| (entered.send(()), pending()).1));
    }
    let both_ways = |service, lane| {
        join_all([(&a, &b), (&b, &a)].map(|(from, to)| from.call(to.local(), service, lane, noise(1, 9))))
    };
    let withdraw = async {
        for _ in 0..2 {
            running.recv().await;
        }
        b.withdraw(true);
    };
    assert!(tokio::join!(both_ways(OTHER, Lane::Call), withdraw).0.iter().all(Result::is_err));
    assert!(both_ways(ECHO, Lane::Control).await.iter().all(Result::is_err));
    assert_eq!(both_ways(ECHO, Lane::Probe).await, [Ok(noise(1, 9)), Ok(noise(1, 9))]);
    assert!(a.suspect(b.local()) && b.suspect(a.local()));
    b.withdraw(false);
    until(|| !a.suspect(b.local()) && !b.suspect(a.local())).await;
    assert!(both_ways(ECHO, Lane::Bulk).await.iter().all(Result::is_ok));
}

#[tokio::test]
async fn a_small_probe_needs_no_large_packet_even_with_tls() {
    let (a, (proxy, _b)) = (node_with("the secret", true).await, Proxy::with_node("the secret", true).await);
    assert_eq!(a.call(&proxy.addr, ECHO, Lane::Probe, noise(1, 9)).await, Ok(noise(1, 9)));
    assert!(proxy.seen.lock().len() < 1_200, "{} bytes in all", proxy.seen.lock().len());
}

#[tokio::test]
async fn a_node_takes_no_call_under_another_name_even_from_itself() {
    for tls in [false, true] {
        let (a, b) = (node_with("the secret", tls).await, node_with("the secret", tls).await);
        let (alias, taken) = (Proxy::to(b.local()).await, Arc::new(AtomicUsize::new(0)));
        let count = taken.clone();
        b.serve(
            OTHER,
            handler(move |body| {
                count.fetch_add(1, Ordering::Relaxed);
                std::future::ready(body)
            }),
        );
        for caller in [&a, &b] {
            for lane in [Lane::Control, Lane::Call, Lane::Bulk, Lane::Probe] {
                let result = caller.call(&alias.addr, OTHER, lane, Bytes::new()).await;
                let names_b = matches!(&result, Err(NetError::Unreachable(why)) if why.ends_with(b.local().as_str()));
                assert!(names_b, "{result:?}");
            }
            assert!(caller.suspect(&alias.addr));
            assert_eq!(caller.found_at(&alias.addr), *b.local());
            assert_eq!(caller.call_anyone(&alias.addr, ECHO, Lane::Call, noise(1, 9)).await, Ok(noise(1, 9)));
        }
        assert_eq!(taken.load(Ordering::Relaxed), 0);
    }
}

#[tokio::test]
async fn a_call_to_another_name_takes_no_two_handshakes_in_a_row() {
    let (a, b, alias) = (node().await, node().await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (at, to) = (address_of(&alias), b.local().clone());
    // No handshake begins until both connections are there.
    tokio::spawn(async move {
        for (mut caller, _) in [alias.accept().await.unwrap(), alias.accept().await.unwrap()] {
            let mut callee = TcpStream::connect(to.as_str()).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut caller, &mut callee).await });
        }
    });
    assert_eq!(a.call_anyone(&at, ECHO, Lane::Call, noise(1, 9)).await, Ok(noise(1, 9)));
}

#[tokio::test]
async fn mismatched_settings_are_named() {
    for (ours, theirs, cause) in [
        (("one", false), ("two", false), "different cluster secret"),
        (("one", true), ("two", true), "different cluster secret"),
        (("one", true), ("one", false), "TLS"),
        (("one", false), ("one", true), "TLS"),
    ] {
        let (a, b) = (node_with(ours.0, ours.1).await, node_with(theirs.0, theirs.1).await);
        let result = a.call(b.local(), ECHO, Lane::Call, Bytes::new()).await;
        assert!(matches!(&result, Err(NetError::Refused(why)) if why.contains(cause)), "{result:?}");
    }
}

#[tokio::test]
async fn a_peer_of_a_later_protocol_is_named_and_told_nothing() {
    let (a, later) = (node().await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let addr = Addr::from(later.local_addr().unwrap().to_string());
    let (tell, mut told) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = later.accept().await {
            let mut received = Vec::new();
            _ = stream.write_all(&[&b"tidewrk\xff"[..], &[0; 33]].concat()).await;
            _ = stream.read_to_end(&mut received).await;
            _ = tell.send(received);
        }
    });
    let result = a.call(&addr, ECHO, Lane::Call, Bytes::new()).await;
    assert!(matches!(&result, Err(NetError::Refused(why)) if why.contains("protocol 255, not ")), "{result:?}");
    assert_eq!(told.recv().await, Some(Vec::new()));
}

#[tokio::test]
async fn the_secret_never_crosses_and_tls_hides_the_bodies() {
    for tls in [false, true] {
        let (a, (proxy, _b)) = (node_with("swordfish", tls).await, Proxy::with_node("swordfish", tls).await);
        a.call(&proxy.addr, ECHO, Lane::Call, "a private prompt".into()).await.unwrap();
        let crossed = |text: &str| memchr::memmem::find(&proxy.seen.lock(), text.as_bytes()).is_some();
        assert!(!crossed("swordfish"));
        assert_eq!(crossed("private prompt"), !tls);
    }
}

#[tokio::test]
async fn a_client_without_the_secret_reaches_no_handler() {
    let b = node().await;
    for seed in 0..50 {
        let mut stranger = TcpStream::connect(b.local().as_str()).await.unwrap();
        stranger.write_all(&[&[0], &noise(seed, 64)[..]].concat()).await.unwrap();
        let mut answer = Vec::new();
        stranger.read_to_end(&mut answer).await.unwrap();
        assert_eq!(answer[41..], [0; 33], "the greeting, a refusal, and the end");
    }
    assert!(node().await.call(b.local(), ECHO, Lane::Call, Bytes::new()).await.is_ok());
}

#[tokio::test]
async fn a_closed_port_fails_the_call_and_is_probed_until_it_opens() {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
    let (a, addr) = (node().await, Addr::from(socket.local_addr().unwrap().to_string()));
    assert!(matches!(a.call(&addr, ECHO, Lane::Call, Bytes::new()).await, Err(NetError::Unreachable(_))));
    sleep(Duration::from_millis(300)).await;
    assert!(a.suspect(&addr));
    let _b = node_on(socket.listen(16).unwrap(), "the secret", false);
    until(|| !a.suspect(&addr)).await;
    assert!(a.call(&addr, ECHO, Lane::Call, Bytes::new()).await.is_ok());
}

#[tokio::test]
async fn many_suspects_share_one_rate_of_probes_and_all_recover() {
    let (a, dials, mut peers) = (node().await, Arc::new(AtomicUsize::new(0)), Vec::new());
    let (started, (stop, stopped)) = (std::time::Instant::now(), watch::channel(false));
    for _ in 0..60 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (addr, dials, mut stopped) =
            (Addr::from(listener.local_addr().unwrap().to_string()), dials.clone(), stopped.clone());
        let hang_up = tokio::spawn(async move {
            loop {
                tokio::select! {
                    _ = listener.accept() => dials.fetch_add(1, Ordering::Relaxed),
                    _ = stopped.changed() => return node_on(listener, "the secret", false),
                };
            }
        });
        assert!(a.call(&addr, ECHO, Lane::Call, Bytes::new()).await.is_err() && a.suspect(&addr));
        peers.push((addr, hang_up));
    }
    until(|| dials.load(Ordering::Relaxed) >= 200).await;
    // At the full rate there would be 600 a second.
    assert!(dials.load(Ordering::Relaxed) as f64 <= 70.0 + 75.0 * started.elapsed().as_secs_f64());
    stop.send_replace(true);
    for (addr, peer) in peers {
        let _peer = peer.await.unwrap();
        until(|| !a.suspect(&addr)).await;
    }
}

#[tokio::test]
async fn a_handshake_outlasts_the_calls_that_waited_for_it() {
    let listen = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (queue, behind) = (listen().await, listen().await);
    let (crowded, target) = (address_of(&queue), address_of(&behind));
    let (a, _b) = (node().await, node_named(crowded.clone(), behind, "the secret", false));
    tokio::spawn(async move {
        while let Ok((mut near, _)) = queue.accept().await {
            let target = target.clone();
            tokio::spawn(async move {
                sleep(Duration::from_millis(1500)).await;
                tokio::io::copy_bidirectional(&mut near, &mut TcpStream::connect(target.as_str()).await?).await
            });
        }
    });
    let calls = async { while a.call(&crowded, ECHO, Lane::Call, Bytes::new()).await.is_err() {} };
    tokio::time::timeout(Duration::from_secs(15), calls).await.expect("every handshake was given up");
}

#[tokio::test]
async fn silence_in_either_direction_fails_waiting_calls() {
    let (a, (proxy, b)) = (node().await, Proxy::with_node("the secret", false).await);
    b.serve(OTHER, handler(|_| pending()));
    for direction in [&proxy.requests, &proxy.replies] {
        a.call(&proxy.addr, ECHO, Lane::Call, Bytes::new()).await.unwrap();
        let waiting = tokio::spawn(a.call(&proxy.addr, OTHER, Lane::Call, Bytes::new()));
        direction.send_replace(Flow::Stuck);
        assert!(matches!(waiting.await.unwrap(), Err(NetError::Unreachable(why)) if why.contains("silent")));
        assert!(a.suspect(&proxy.addr));
        direction.send_replace(Flow::Free);
        until(|| !a.suspect(&proxy.addr)).await;
    }
}

#[tokio::test]
async fn a_silent_peer_is_quiet_before_its_calls_fail_and_a_slow_handler_is_not() {
    let (a, (proxy, b)) = (node().await, Proxy::with_node("the secret", false).await);
    b.serve(OTHER, handler(|_| pending()));
    a.call(&proxy.addr, ECHO, Lane::Call, Bytes::new()).await.unwrap();
    let waiting = tokio::spawn(a.call(&proxy.addr, OTHER, Lane::Call, Bytes::new()));
    assert!(tokio::time::timeout(Duration::from_secs(1), a.until_quiet(&proxy.addr)).await.is_err());
    proxy.replies.send_replace(Flow::Stuck);
    a.until_quiet(&proxy.addr).await;
    assert!(!waiting.is_finished() && !a.suspect(&proxy.addr));
    proxy.replies.send_replace(Flow::Free);
    until(|| !a.quiet(&proxy.addr)).await;
}

/// The bytes that pass show the pings.
#[tokio::test]
async fn a_call_that_is_expected_to_take_a_while_causes_fewer_pings_and_still_fails_in_silence() {
    let (a, (proxy, b)) = (node().await, Proxy::with_node("the secret", false).await);
    b.serve(OTHER, handler(|body| sleep(Duration::from_millis(130)).map(|()| body)));
    let bytes_of_calls = async || {
        let before = proxy.seen.lock().len();
        for _ in 0..8 {
            a.call(&proxy.addr, OTHER, Lane::Call, Bytes::new()).await.unwrap();
            sleep(Duration::from_millis(120)).await;
        }
        proxy.seen.lock().len() - before
    };
    for lane in [Lane::Control, Lane::Call] {
        a.call(&proxy.addr, ECHO, lane, Bytes::new()).await.unwrap();
    }
    let usual = bytes_of_calls().await;
    a.expect_delay(OTHER);
    let expected = bytes_of_calls().await;
    assert!(4 * expected < 3 * usual, "{expected} against {usual}");
    proxy.replies.send_replace(Flow::Stuck);
    assert!(matches!(a.call(&proxy.addr, OTHER, Lane::Call, Bytes::new()).await, Err(NetError::Unreachable(_))));
}

/// The connections of the other lanes work, as when a firewall has forgotten one.
#[tokio::test]
async fn a_dead_connection_is_replaced_soon_though_its_callers_give_up_early() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (target, front) = (address_of(&listener), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (a, b) = (node().await, node_named(address_of(&front), listener, "the secret", false));
    let (first, others) = (watch::Sender::new(Flow::Free), watch::Sender::new(Flow::Free));
    let flows = std::iter::once(first.subscribe()).chain(std::iter::repeat(others.subscribe()));
    tokio::spawn(async move {
        for flow in flows {
            let (near, far) = (front.accept().await.unwrap().0, TcpStream::connect(target.as_str()).await.unwrap());
            let ((near_in, near_out), (far_in, far_out)) = (near.into_split(), far.into_split());
            tokio::spawn(forward(near_in, far_out, flow.clone(), Arc::default()));
            tokio::spawn(forward(far_in, near_out, flow, Arc::default()));
        }
    });
    a.call(b.local(), ECHO, Lane::Bulk, Bytes::new()).await.unwrap();
    first.send_replace(Flow::Stuck);
    for _ in 0..16 {
        let call = a.call(b.local(), ECHO, Lane::Bulk, Bytes::new());
        if let Ok(Ok(_)) = tokio::time::timeout(Duration::from_millis(400), call).await {
            return;
        }
        sleep(Duration::from_millis(150)).await;
    }
    panic!("the connection was kept");
}

#[tokio::test]
async fn silence_is_noticed_even_if_every_caller_gives_up_early() {
    let (a, (proxy, _b)) = (node().await, Proxy::with_node("the secret", false).await);
    proxy.replies.send_replace(Flow::Stuck);
    let call = a.call(&proxy.addr, ECHO, Lane::Call, Bytes::new());
    assert!(futures::FutureExt::now_or_never(call).is_none());
    until(|| a.suspect(&proxy.addr)).await;
}

#[tokio::test]
async fn a_slow_handler_a_slow_link_and_our_own_stall_are_not_failures() {
    let (a, b) = (node().await, node().await);
    b.serve(
        OTHER,
        handler(async |body| {
            sleep(Duration::from_millis(1_500)).await;
            body
        }),
    );
    let (proxy, _c) = Proxy::with_node("the secret", false).await;
    proxy.requests.send_replace(Flow::Slow);
    let stall = async {
        sleep(Duration::from_millis(300)).await;
        std::thread::sleep(Duration::from_millis(800));
    };
    let (slow_handler, slow_link, ()) = tokio::join!(
        a.call(b.local(), OTHER, Lane::Call, "slow".into()),
        a.call(&proxy.addr, ECHO, Lane::Bulk, noise(1, 2 * MB)),
        stall
    );
    assert_eq!(slow_handler.unwrap(), "slow");
    assert!(slow_link.unwrap() == noise(1, 2 * MB));
}

#[tokio::test]
async fn a_handler_is_cancelled_when_its_caller_leaves() {
    let (a, b) = (node().await, node().await);
    let (started, mut handlers) = mpsc::unbounded_channel();
    b.serve(
        OTHER,
        handler(move |_| {
            let (alive, ended) = tokio::sync::oneshot::channel::<()>();
            started.send(ended).unwrap();
            async move {
                let _alive = alive;
                pending().await
            }
        }),
    );
    let call = tokio::spawn(a.call(b.local(), OTHER, Lane::Call, Bytes::new()));
    let ended = handlers.recv().await.unwrap();
    call.abort();
    assert!(ended.await.is_err());
}

#[tokio::test]
async fn a_panicking_handler_fails_only_its_call() {
    let (a, b) = (node().await, node().await);
    b.serve(OTHER, handler(async |_| panic!("a bug")));
    let (broken, fine) = tokio::join!(
        a.call(b.local(), OTHER, Lane::Call, Bytes::new()),
        a.call(b.local(), ECHO, Lane::Call, "fine".into())
    );
    assert!(broken.is_err());
    assert_eq!(fine.unwrap(), "fine");
}

/// Serves `OTHER` with a handler that counts its calls and then waits at the gate.
fn serve_gated(net: &dyn Network) -> (Arc<AtomicUsize>, Arc<Semaphore>) {
    let (entered, gate) = (Arc::new(AtomicUsize::new(0)), Arc::new(Semaphore::new(0)));
    let shared = (entered.clone(), gate.clone());
    let gated = move |body: Bytes| {
        let (entered, gate) = shared.clone();
        async move {
            entered.fetch_add(1, Ordering::Relaxed);
            drop(gate.acquire().await);
            body.slice(body.len() - 8..)
        }
    };
    net.serve(OTHER, handler(gated));
    (entered, gate)
}

#[tokio::test]
async fn requests_wait_for_room_without_blocking_other_services() {
    let (a, b) = (node().await, node().await);
    let (entered, gate) = serve_gated(&*b);
    let body = noise(3, 20 * MB);
    let calls: Vec<_> = (0..4).map(|_| tokio::spawn(a.call(b.local(), OTHER, Lane::Bulk, body.clone()))).collect();
    until(|| entered.load(Ordering::Relaxed) == 2).await;
    assert!(a.call(b.local(), ECHO, Lane::Bulk, body.clone()).await.is_ok());
    assert_eq!(entered.load(Ordering::Relaxed), 2, "only two fit");
    gate.add_permits(1);
    for call in calls {
        assert_eq!(call.await.unwrap().unwrap(), body.slice(body.len() - 8..));
    }
    // The peer was crowded just now, so these are offered first.
    let replies = join_all((0..4).map(|_| a.call(b.local(), ECHO, Lane::Bulk, body.clone()))).await;
    assert!(replies.into_iter().all(|reply| reply == Ok(body.clone())));
}

#[tokio::test]
async fn a_request_that_never_finds_room_is_refused() {
    let (a, b) = (node().await, node().await);
    let (entered, _gate) = serve_gated(&*b);
    let body = Bytes::from(vec![0; 50 * MB]);
    let hog = tokio::spawn(a.call(b.local(), OTHER, Lane::Bulk, body.clone()));
    until(|| entered.load(Ordering::Relaxed) == 1).await;
    assert!(matches!(a.call(b.local(), OTHER, Lane::Bulk, body.clone()).await, Err(NetError::Refused(_))));
    hog.abort();
    let _next = tokio::spawn(a.call(b.local(), OTHER, Lane::Bulk, body));
    until(|| entered.load(Ordering::Relaxed) == 2).await;
}

#[tokio::test]
async fn nested_calls_between_two_full_nodes_finish() {
    let nodes = [node().await, node().await];
    for (me, other) in [(&nodes[0], &nodes[1]), (&nodes[1], &nodes[0])] {
        let (net, other) = (me.clone(), other.local().clone());
        let relay = move |body| {
            let call = net.call(&other, ECHO, Lane::Bulk, body);
            async { call.await.unwrap().slice(..1) }
        };
        me.serve(OTHER, handler(relay));
    }
    let body = noise(4, MB);
    let calls = (0..80).map(|n| nodes[n % 2].call(nodes[1 - n % 2].local(), OTHER, Lane::Bulk, body.clone()));
    assert!(join_all(calls).await.into_iter().all(|reply| reply == Ok(body.slice(..1))));
}

#[tokio::test]
async fn a_long_reply_stays_with_its_sender_until_it_is_asked_for_or_declined() {
    let (caller, (proxy, callee), reply) = (node().await, Proxy::with_node("the secret", false).await, noise(1, MB));
    // Its count shows whether the callee still has a reply.
    let kept = Arc::<[u8]>::from(&reply[..]);
    let source = Arc::downgrade(&kept);
    callee.serve(OTHER, handler(move |_| std::future::ready(Bytes::from_owner(source.upgrade().unwrap()))));
    let offer = async || caller.call_for_offer(&proxy.addr, OTHER, Lane::Bulk, Bytes::new()).await.unwrap();
    let (wanted, declined) = (offer().await, offer().await);
    caller.call(&proxy.addr, ECHO, Lane::Bulk, Bytes::new()).await.unwrap();
    assert_eq!((wanted.len, Arc::strong_count(&kept)), (MB, 3));
    assert!(proxy.seen.lock().len() < MB / 10);
    drop(declined);
    assert_eq!(wanted.reply.await.unwrap(), reply);
    until(|| Arc::strong_count(&kept) == 1).await;
}

#[tokio::test]
async fn a_server_that_waits_to_be_spoken_to_is_not_taken_for_a_paused_node() {
    let (paused, web) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (net, addresses) = (node().await, [&paused, &web].map(address_of));
    tokio::spawn(async move {
        let (mut stream, mut request) = (web.accept().await.unwrap().0, Vec::new());
        while !request.ends_with(b"\r\n\r\n") {
            request.push(stream.read_u8().await.unwrap());
        }
        stream.write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n").await.unwrap();
    });
    assert_eq!(join_all(addresses.iter().map(|address| net.is_stalled(address))).await, [true, false]);
}

#[tokio::test]
#[should_panic(expected = "bug 597")]
async fn a_server_that_reads_all_and_answers_nothing_is_not_taken_for_a_paused_node() {
    let (net, server) = (node().await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let address = address_of(&server);
    tokio::spawn(async move { tokio::io::copy(&mut server.accept().await.unwrap().0, &mut tokio::io::sink()).await });
    assert!(!net.is_stalled(&address).await, "bug 597");
}

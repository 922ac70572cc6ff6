//! Idle connections. It counts its process's sockets, so it has the process to itself.
#![cfg(target_os = "linux")]
#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewrack_mesh::{Lane, NetConfig, Network, TcpNetwork};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

async fn node() -> Arc<dyn Network> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let listen = listener.local_addr().unwrap();
    let config = NetConfig { listen, advertise: listen.to_string().into(), secret: "the secret".into(), tls: false };
    TcpNetwork::with_listener(listener, config).unwrap()
}

#[tokio::test]
async fn a_node_keeps_only_so_many_idle_connections_and_closing_the_rest_fails_no_call() {
    let (hub, callers) = (node().await, futures::future::join_all((0..132).map(|_| node())).await);
    hub.serve(1, Arc::new(|body| Box::pin(async { body })));
    let files = || std::fs::read_dir("/proc/self/fd").unwrap().count();
    let (before, call_all) = (files(), async || {
        for caller in &callers {
            assert!(!caller.suspect(hub.local()));
            for lane in [Lane::Control, Lane::Call, Lane::Bulk] {
                caller.call(hub.local(), 1, lane, Bytes::new()).await.unwrap();
            }
        }
    });
    call_all().await;
    let closed = async {
        while (files() - before) / 2 != 384 {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(Duration::from_secs(60), closed).await.expect("all connections were kept");
    call_all().await;
}

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use super::*;

const HANG_UP: (u16, &str) = (0, "");
const SILENCE: (u16, &str) = (1, "");

/// A server that gives each connection the next of these replies.
async fn node(replies: Vec<(u16, &'static str)>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        for (status, body) in replies {
            let (mut socket, _) = listener.accept().await.unwrap();
            assert!(socket.read(&mut [0; 4096]).await.unwrap() > 0);
            let reply =
                format!("HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len());
            match (status, body) {
                HANG_UP => {}
                SILENCE => std::future::pending().await,
                _ => socket.write_all(reply.as_bytes()).await.unwrap(),
            }
        }
    });
    url
}

async fn ask(nodes: Vec<Vec<(u16, &'static str)>>, silence: Duration) -> Tried<Bytes> {
    let urls = futures::future::join_all(nodes.into_iter().map(node)).await;
    Client::new(urls).call(&Call::get("/", "key"), silence, PATIENCE).await
}

#[tokio::test]
async fn refusals_and_broken_connections_are_retried_elsewhere() {
    let refusal = (429, r#"{"error": {"retry_after_ms": 5}}"#);
    let tried = ask(vec![vec![refusal, (200, "yes")], vec![HANG_UP]], PATIENCE).await;
    assert_eq!((tried.result, tried.attempts, tried.refusals), (Ok("yes".into()), 3, 1));
}

#[tokio::test]
async fn a_silent_node_is_passed_over() {
    let tried = ask(vec![vec![SILENCE], vec![(200, "yes")]], Duration::from_millis(20)).await;
    assert_eq!((tried.result, tried.attempts), (Ok("yes".into()), 2));
}

#[tokio::test]
async fn a_rejection_or_a_refusal_without_a_hint_is_final() {
    for status in [400, 503] {
        let tried = ask(vec![vec![(status, "no")], vec![(200, "yes")]], PATIENCE).await;
        assert!(matches!(tried.result, Err(Failure::Rejected { status: got, .. }) if got == status));
    }
}

#[tokio::test]
async fn a_write_leaves_only_a_frozen_node_early() {
    let (now, later) = (Duration::ZERO, PATIENCE);
    let cases = [
        (0, now, INGEST_PATH, true),
        (1, now, INGEST_PATH, false),
        (0, later, INGEST_PATH, false),
        (0, now, "/v1/search", false),
    ];
    let check = async |(frozen, after, path, leaves): (usize, Duration, &str, bool)| {
        let client = Client::new([node(vec![SILENCE]).await, node(vec![(200, "yes")]).await]);
        let began = Instant::now();
        client.expect_freeze(Some((frozen, began + after)));
        let patience = if leaves { PATIENCE / 2 } else { 2 * TOP_SEARCH_SILENCE };
        let tried = client.call(&Call::get(path, "key"), PATIENCE, patience).await;
        assert_eq!(tried.result.ok(), leaves.then(|| "yes".into()), "{path}, with node {frozen} frozen in {after:?}");
        assert!(began.elapsed() >= TOP_SEARCH_SILENCE);
    };
    futures::future::join_all(cases.map(check)).await;
}

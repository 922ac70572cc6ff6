//! The handshake with release 0.3.0, whose side is played here byte by byte.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;

use bytes::Bytes;
use tidewrack_mesh::{Addr, Lane, NetConfig, NetError, Network, TcpNetwork};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const SECRET: &str = "the secret";
const REPLY: u16 = 1;
const REFUSE: u16 = 3;

async fn listen() -> (TcpListener, Addr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string().into();
    (listener, address)
}

async fn node() -> Arc<dyn Network> {
    let (listener, advertise) = listen().await;
    let config = NetConfig { listen: listener.local_addr().unwrap(), advertise, secret: SECRET.into(), tls: false };
    TcpNetwork::with_listener(listener, config).unwrap()
}

fn proof(role: &[u8], greeting: &[u8], nonce: &[u8]) -> [u8; 32] {
    let key = blake3::derive_key("tidewrack 1 peer handshake", SECRET.as_bytes());
    blake3::keyed_hash(&key, &[role, greeting, nonce].concat()).into()
}

/// Serves one connection, and answers only service 1. Returns how many calls to that it took.
async fn play_listener(listener: &TcpListener, name: &Addr) -> usize {
    let (mut stream, greeting) = (listener.accept().await.unwrap().0, [&b"tidewrk\x05\0"[..], &[7; 32]].concat());
    stream.write_all(&greeting).await.unwrap();
    let (mut hello, mut call, mut taken) = ([0; 65], [0; 22], 0);
    stream.read_exact(&mut hello).await.unwrap();
    assert_eq!(hello[33..], proof(b"dial", &greeting, &hello[1..33]));
    stream.write_all(&[&[1][..], &proof(b"take", &greeting, &hello[1..33])].concat()).await.unwrap();
    while stream.read_exact(&mut call).await.is_ok() {
        let (kind, body) = match u32::from_le_bytes(call[2..6].try_into().unwrap()) {
            1 => (REPLY, "done".into()),
            service => (REFUSE, format!("{name} is not ready for calls to service {service}")),
        };
        taken += usize::from(kind == REPLY);
        let len = (body.len() as u32).to_le_bytes();
        let frame = [&kind.to_le_bytes()[..], &[0; 4], &call[6..14], &len, &len, body.as_bytes()].concat();
        stream.write_all(&frame).await.unwrap();
    }
    taken
}

#[tokio::test]
async fn an_earlier_listener_is_called_under_its_own_name_only() {
    let (caller, (listener, address)) = (node().await, listen().await);
    let call = || caller.call(&address, 1, Lane::Probe, Bytes::new());
    assert_eq!(tokio::join!(call(), play_listener(&listener, &address)), (Ok("done".into()), 1));
    let other = Addr::from("other:4320");
    let (answer, taken) = tokio::join!(call(), play_listener(&listener, &other));
    assert!(matches!(&answer, Err(NetError::Unreachable(why)) if why.ends_with("node other:4320")), "{answer:?}");
    assert_eq!(taken, 0);
}

#[tokio::test]
async fn an_earlier_dialer_is_sent_no_name() {
    let callee = node().await;
    let (mut stream, mut greeting) = (TcpStream::connect(callee.local().as_str()).await.unwrap(), [0; 41]);
    stream.read_exact(&mut greeting).await.unwrap();
    stream.write_all(&[&[1][..], &[7; 32], &proof(b"dial", &greeting, &[7; 32])].concat()).await.unwrap();
    stream.shutdown().await.unwrap();
    let mut answer = Vec::new();
    stream.read_to_end(&mut answer).await.unwrap();
    assert_eq!(answer, [&[1][..], &proof(b"take", &greeting, &[7; 32])].concat());
}

//! The engine's guarantees, through its public API.

// Helpers outside test functions fail the same way.
#![allow(clippy::unwrap_used)]

mod costs;
mod credentials;
mod dialects;
mod door;
mod endpoints;
mod isolation;
mod memory;
mod pool;
mod reads;
mod replies;
mod scans;
mod scripted;
mod store;
mod throttling;
mod unfinished;
mod unreadable;

use std::sync::Arc;

use object_store::memory::InMemory;
use prometheus_client::{encoding::text::encode, registry::Registry};
use tidewrack_engine::{Class, Engine, Limits, Store};

const MIB: usize = 1 << 20;

fn limits() -> Limits {
    Limits { memory: 1 << 30, cores: 2, disk_cache: None, memory_cache: None, inline: true, seed: 1 }
}

fn engine(limits: Limits) -> Engine {
    Engine::new(limits, Store::new(vec![Arc::new(InMemory::new())])).unwrap()
}

/// Bytes that differ from page to page and from object to object.
fn content(id: u128, len: usize) -> Vec<u8> {
    (0..len).map(|at| (at % 251 + at / 8192 + id as usize % 256) as u8).collect()
}

async fn upload(engine: &Engine, id: u128, len: usize) -> Vec<u8> {
    let (bytes, mut upload) = (content(id, len), engine.work(0, Class::Upkeep).upload(id));
    for chunk in bytes.chunks(100_003) {
        upload.write(chunk.to_vec().into()).await.unwrap();
    }
    assert_eq!(upload.finish().await, Ok(len as u64));
    bytes
}

fn metric(engine: &Engine, name: &str) -> f64 {
    let (mut registry, mut text) = (Registry::default(), String::new());
    engine.register(&mut registry);
    encode(&mut text, &registry).unwrap();
    text.lines().find_map(|line| line.strip_prefix("tidewrack_")?.strip_prefix(name)?.trim().parse().ok()).expect(name)
}

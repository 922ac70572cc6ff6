//! How a connection starts: both sides prove that they know the cluster secret, without sending it, and the listener proves its name.
//!
//! ```text
//! listener: "tidewrk" | its cluster's format u8 | tls u8 | nonce [32]
//!           (TLS starts here, if it is on)
//! dialer:   lane u8 | nonce [32] | proof [32]
//! listener: accepted u8 | proof [32] | length u16 | its name
//! ```
//!
//! A proof is a BLAKE3 hash, keyed by the secret, of its sender's role, the greeting, the dialer's nonce and what follows the proof.
//!
//! Both nonces start with [`NAMES`], without which release 0.4.0 neither sends nor expects a name.

use std::io;

use tidewrack_format::{OLDEST, current, latest};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::frame::{ReadHalf, WriteHalf};
use super::tls::{self, Tls};
use super::{Addr, Lane};

const MAGIC: &[u8; 7] = b"tidewrk";
const NONCE: usize = 32;
const NAMES: &[u8; 8] = b"by name:";
const GREETING: usize = MAGIC.len() + 2 + NONCE;

/// What a node needs to be let in, and to let others in.
pub(super) struct Credentials {
    key: [u8; 32],
    tls: Option<Tls>,
}

/// The peer is there, but can't be talked to until an operator changes something.
fn mismatch(why: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, why.into())
}

pub(super) fn other_secret() -> io::Error {
    mismatch("it has a different cluster secret")
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    // Otherwise the kernel takes megabytes of a large body, and small messages queue behind them there.
    // Some sandboxes lack the option, which costs only latency.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(stream).set_tcp_notsent_lowat(512 << 10);
    stream.set_nodelay(true)
}

fn plain(stream: TcpStream) -> (ReadHalf, WriteHalf) {
    let (input, output) = stream.into_split();
    (Box::new(input), Box::new(output))
}

fn nonce() -> io::Result<[u8; NONCE]> {
    let mut nonce = tls::random()?;
    nonce[..NAMES.len()].copy_from_slice(NAMES);
    Ok(nonce)
}

async fn send(output: &mut WriteHalf, parts: &[&[u8]]) -> io::Result<()> {
    output.write_all(&parts.concat()).await?;
    output.flush().await
}

async fn receive<const N: usize>(input: &mut (impl AsyncReadExt + Unpin)) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    input.read_exact(&mut bytes).await?;
    Ok(bytes)
}

impl Credentials {
    pub fn new(secret: &str, tls: bool) -> io::Result<Credentials> {
        let key = blake3::derive_key("tidewrack 1 peer handshake", secret.as_bytes());
        Ok(Credentials { key, tls: tls.then(|| Tls::new(secret)).transpose()? })
    }

    /// `blake3::Hash` compares in constant time.
    fn proof(&self, role: &[u8], greeting: &[u8], nonce: &[u8], rest: &[u8]) -> blake3::Hash {
        blake3::Hasher::new_keyed(&self.key).update(role).update(greeting).update(nonce).update(rest).finalize()
    }

    /// Also returns the name of the node that it has reached.
    pub async fn dial(&self, mut stream: TcpStream, lane: Lane) -> io::Result<(Addr, ReadHalf, WriteHalf)> {
        tune(&stream)?;
        let greeting: [u8; GREETING] = receive(&mut stream).await?;
        match greeting.strip_prefix(MAGIC) {
            Some([format, ..]) if !(OLDEST..=latest()).contains(format) => {
                let advice = match *format {
                    ..5 => "stop every node before starting one of this release",
                    5 => {
                        "move its cluster to release 0.4.0 and run `tidewrack upgrade --yes` first, or else stop every node"
                    }
                    _ => "its cluster has been upgraded, so run a later release",
                };
                return Err(mismatch(format!("it speaks protocol {format}, not {}; {advice}", latest())));
            }
            Some([_, tls, ..]) if *tls == u8::from(self.tls.is_some()) => {}
            Some([_, 0, ..]) => return Err(mismatch("it has TLS between nodes off, and this node has it on")),
            Some(_) => return Err(mismatch("it has TLS between nodes on, and this node has it off")),
            None => return Err(mismatch("that is not the peer port of a Tidewrack node")),
        }
        let (mut input, mut output) = match &self.tls {
            Some(tls) => tls.dial(stream, lane).await?,
            None => plain(stream),
        };
        let nonce = nonce()?;
        send(&mut output, &[&[lane as u8], &nonce, self.proof(b"dial", &greeting, &nonce, &[]).as_bytes()]).await?;
        let [accepted, proof @ ..] = receive::<33>(&mut input).await?;
        if accepted != 1 {
            return Err(other_secret());
        }
        let len = receive(&mut input).await?;
        let mut rest = [&len[..], &vec![0; u16::from_le_bytes(len).into()]].concat();
        input.read_exact(&mut rest[len.len()..]).await?;
        if self.proof(b"take", &greeting, &nonce, &rest) != proof {
            return Err(other_secret());
        }
        Ok((String::from_utf8_lossy(&rest[len.len()..]).as_ref().into(), input, output))
    }

    /// With `only`, it hangs up on any other lane before the dialer can take it for reachable.
    pub async fn accept(
        &self,
        mut stream: TcpStream,
        me: &Addr,
        only: Option<Lane>,
    ) -> io::Result<(Lane, ReadHalf, WriteHalf)> {
        tune(&stream)?;
        let greeting = [&MAGIC[..], &[current(), self.tls.is_some().into()], &nonce()?].concat();
        stream.write_all(&greeting).await?;
        let (mut input, mut output) = match &self.tls {
            Some(tls) => tls.accept(stream).await?,
            None => plain(stream),
        };
        let [lane, hello @ ..] = receive::<{ 1 + NONCE + 32 }>(&mut input).await?;
        let (nonce, proof) = hello.split_at(NONCE);
        match Lane::ALL.get(usize::from(lane)) {
            Some(&lane) if only.is_some_and(|only| only != lane) => Err(io::ErrorKind::ConnectionRefused.into()),
            Some(&lane) if self.proof(b"dial", &greeting, nonce, &[]) == *proof => {
                let len = u16::try_from(me.as_str().len()).map_err(io::Error::other)?.to_le_bytes();
                let rest = [&len, me.as_str().as_bytes()].concat();
                send(&mut output, &[&[1], self.proof(b"take", &greeting, nonce, &rest).as_bytes(), &rest]).await?;
                Ok((lane, input, output))
            }
            _ => {
                send(&mut output, &[&[0; 33]]).await?;
                Err(other_secret())
            }
        }
    }
}

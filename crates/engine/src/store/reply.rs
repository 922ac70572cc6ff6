//! Reads one HTTP/1.1 reply into one buffer.

use std::io;

use bytes::{BufMut, Bytes};
use httparse::Status;
use tokio::io::{AsyncRead, AsyncReadExt};

/// Room for a reply's head, at first and at most. An error's body, or a chunk's framing, may be as long.
const USUAL_HEAD: usize = 1024;
const LONGEST_HEAD: usize = 16 << 10;

pub(super) struct Reply {
    pub status: u16,
    pub body: Bytes,
    /// Whether the connection can take another request.
    pub reusable: bool,
}

struct Head {
    status: u16,
    len: usize,
    framing: Framing,
    keep_alive: bool,
}

/// How a body's end is told.
enum Framing {
    Length(usize),
    Chunks,
    Close,
}

impl Head {
    fn parse(received: &[u8]) -> io::Result<Option<Head>> {
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut reply = httparse::Response::new(&mut headers);
        let Status::Complete(len) = reply.parse(received).map_err(io::Error::other)? else { return Ok(None) };
        let header = |name: &str| {
            let header = reply.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
            str::from_utf8(header.value).ok()
        };
        let is = |name, value| header(name).is_some_and(|given| given.eq_ignore_ascii_case(value));
        let framing = match header("content-length") {
            _ if is("transfer-encoding", "chunked") => Framing::Chunks,
            Some(len) => Framing::Length(len.parse().map_err(io::Error::other)?),
            None => Framing::Close,
        };
        let keep_alive = reply.version == Some(1) && !is("connection", "close");
        Ok(Some(Head { status: reply.code.unwrap_or(0), len, framing, keep_alive }))
    }
}

struct Reader<'a, C> {
    connection: &'a mut C,
    received: Vec<u8>,
}

/// Reads a reply whose body, unless it is an error's, has at most `wanted` bytes.
pub(super) async fn read(connection: &mut (impl AsyncRead + Unpin), wanted: usize) -> io::Result<Reply> {
    let mut reader = Reader { connection, received: Vec::with_capacity(USUAL_HEAD + wanted) };
    let head = loop {
        reader.receive(LONGEST_HEAD + wanted).await?;
        if let Some(head) = Head::parse(&reader.received)? {
            break head;
        }
    };
    let most = head.len + if head.status < 300 { wanted } else { LONGEST_HEAD };
    let end = match head.framing {
        Framing::Length(len) if len > most - head.len => return Err(too_long()),
        Framing::Length(len) => reader.receive_until(head.len + len).await?,
        Framing::Chunks => reader.join_chunks(head.len, most).await?,
        Framing::Close => {
            let room = (most + 1).saturating_sub(reader.received.len());
            reader.connection.take(room as u64).read_to_end(&mut reader.received).await?;
            Some(reader.received.len()).filter(|&end| end <= most).ok_or_else(too_long)?
        }
    };
    let reusable = head.keep_alive && !matches!(head.framing, Framing::Close) && reader.received.len() == end;
    Ok(Reply { status: head.status, body: Bytes::from(reader.received).slice(head.len..end), reusable })
}

fn too_long() -> io::Error {
    io::Error::other("a reply is longer than the range asked for")
}

impl<C: AsyncRead + Unpin> Reader<'_, C> {
    /// Reads more, up to `most` in all. A read that leaves room tells the runtime that the socket is drained.
    async fn receive(&mut self, most: usize) -> io::Result<()> {
        let room = most.saturating_sub(self.received.len());
        match self.connection.read_buf(&mut (&mut self.received).limit(room)).await? {
            0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "a reply was cut short")),
            _ => Ok(()),
        }
    }

    async fn receive_until(&mut self, end: usize) -> io::Result<usize> {
        self.received.reserve_exact(end.saturating_sub(self.received.len()));
        while self.received.len() < end {
            self.receive(end + 1).await?;
        }
        Ok(end)
    }

    /// Takes the framing out from between the chunks that begin at `end`, and returns where their bytes end.
    async fn join_chunks(&mut self, mut end: usize, most: usize) -> io::Result<usize> {
        // What lies between `end` and `at` is framing that has been read.
        let mut at = end;
        loop {
            let size = httparse::parse_chunk_size(&self.received[at..]);
            let Status::Complete((line, len)) = size.map_err(|_| io::Error::other("a reply's chunks are garbled"))?
            else {
                self.received.drain(end..at);
                at = end;
                self.receive(at + LONGEST_HEAD).await?;
                continue;
            };
            if len > (most - end) as u64 {
                return Err(too_long());
            }
            at += line;
            if len == 0 {
                break;
            }
            let len = len as usize;
            if self.received.len() < at + len + 2 {
                self.received.drain(end..at);
                at = end;
                self.receive_until(at + len + 2).await?;
            }
            self.received.copy_within(at..at + len, end);
            (end, at) = (end + len, at + len + 2);
        }
        // Trailers, if any, end with an empty line.
        while self.received[at..] != *b"\r\n" && !self.received[at..].ends_with(b"\r\n\r\n") {
            self.receive(at + LONGEST_HEAD).await?;
        }
        self.received.truncate(end);
        Ok(end)
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use proptest::prelude::*;
    use tokio::io::AsyncWriteExt;

    use super::*;

    /// Reads what arrives at most `step` bytes at a time, and then ends.
    fn arrive(bytes: &[u8], step: usize, wanted: usize) -> io::Result<Reply> {
        let (mut near, mut far) = tokio::io::duplex(step);
        let send = async move { far.write_all(bytes).await };
        block_on(async { futures::join!(send, async move { read(&mut near, wanted).await }).1 })
    }

    proptest! {
        #[test]
        fn every_framing_gives_the_body_however_it_is_cut(
            body in prop::collection::vec(any::<u8>(), 1..3000),
            (chunk, step) in (1..4000_usize, prop_oneof![1..9_usize, 9..9000_usize]),
            trailer in prop_oneof![Just(""), Just("name: value\r\n")],
        ) {
            let framed = |chunk: &[u8]| [format!("{:x};a=b\r\n", chunk.len()).as_bytes(), chunk, b"\r\n"].concat();
            let chunks = body.chunks(chunk).flat_map(framed).chain(format!("0\r\n{trailer}\r\n").into_bytes()).collect();
            let length = format!("Content-Length: {}", body.len());
            for (header, rest, framed) in [("Transfer-Encoding: chunked", &chunks, true), (&length, &body, true), ("a: b", &body, false)] {
                let whole = [format!("HTTP/1.1 206 OK\r\n{header}\r\n\r\n").as_bytes(), rest].concat();
                let reply = arrive(&whole, step, body.len())?;
                prop_assert_eq!((reply.status, &reply.body[..], reply.reusable), (206, &body[..], framed));
                prop_assert!(arrive(&whole, step, body.len() - 1).is_err());
                prop_assert!(!framed || arrive(&whole[..whole.len() - 1], step, body.len()).is_err());
            }
        }

        #[test]
        fn garbled_chunks_never_panic(rest in "([0-9a-f]{0,17}|\r\n|;|x){0,12}", step in 1..50_usize) {
            let whole = format!("HTTP/1.1 206 OK\r\ntransfer-encoding: chunked\r\n\r\n{rest}");
            prop_assert!(arrive(whole.as_bytes(), step, 20).map_or(0, |reply| reply.body.len()) <= 20);
        }
    }
}

//! Reads OTLP requests, as JSON Lines or as protobuf after 4-byte big-endian lengths.

use std::io::{BufRead, BufReader, Read};

use tidewrack_spans::otlp;

pub fn next_request(input: &mut BufReader<impl Read>) -> Option<Vec<u8>> {
    let mut request = Vec::new();
    if *input.fill_buf().unwrap().first()? == b'{' {
        input.read_until(b'\n', &mut request).unwrap();
        return Some(otlp::json_to_protobuf(&request).unwrap());
    }
    let mut len = [0; 4];
    input.read_exact(&mut len).unwrap();
    input.take(u32::from_be_bytes(len).into()).read_to_end(&mut request).unwrap();
    Some(request)
}

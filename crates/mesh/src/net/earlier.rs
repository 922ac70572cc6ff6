//! Who a node of release 0.3.0 is. Its handshake does not say, but it names itself when it refuses a call.

use std::io;

use tokio::io::AsyncReadExt;

use super::Addr;
use super::frame::{Header, Kind, ReadHalf, WriteHalf, bad_frame};
use super::handshake::{receive, send};

/// No cluster has a service of this number.
const UNSERVED: u32 = 0xff;

/// Asks on a connection that has carried nothing but its handshake.
pub(super) async fn ask_name(input: &mut ReadHalf, output: &mut WriteHalf) -> io::Result<Addr> {
    let call = Header { kind: Kind::Call, service: UNSERVED, call: 0, body_len: 0, chunk_len: 0 };
    send(output, &[&call.encode()]).await?;
    let mut refusal = vec![0; Header::decode(&receive(input).await?)?.chunk_len];
    input.read_exact(&mut refusal).await?;
    let refusal = String::from_utf8_lossy(&refusal);
    let name = refusal.strip_suffix(&format!(" is not ready for calls to service {UNSERVED}"));
    name.map(Addr::from).ok_or_else(bad_frame)
}

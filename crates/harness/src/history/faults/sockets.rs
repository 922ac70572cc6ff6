//! Finds the process at the other end of a loopback connection, where every node calls from the same address.
//!
//! It asks the kernel about the one socket, as `sock_diag(7)` describes. Reading `/proc/net/tcp` instead takes seconds
//! on a busy machine.

use std::fs;
use std::net::SocketAddr;

use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketType, netlink, recv, send, socket};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const AF_INET: u8 = 2;
const IPPROTO_TCP: u8 = 6;
const REQUEST_BYTES: u32 = 72;
/// Where the reply has `idiag_inode`.
const INODE_AT: usize = 84;

fn inode(from: SocketAddr, to: SocketAddr) -> Option<u32> {
    let (SocketAddr::V4(from), SocketAddr::V4(to)) = (from, to) else { return None };
    let request: [&[u8]; _] = [
        // nlmsghdr: length, type, flags, sequence number and port.
        &REQUEST_BYTES.to_ne_bytes(),
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &[0; 8],
        // inet_diag_req_v2, for a socket in any state.
        &[AF_INET, IPPROTO_TCP, 0, 0, 0xFF, 0xFF, 0xFF, 0xFF],
        // inet_diag_sockid, on any interface and with no cookie.
        &from.port().to_be_bytes(),
        &to.port().to_be_bytes(),
        &from.ip().octets(),
        &[0; 12],
        &to.ip().octets(),
        &[0; 16],
        &[0xFF; 8],
    ];
    let kernel = socket(AddressFamily::NETLINK, SocketType::DGRAM, Some(netlink::SOCK_DIAG)).ok()?;
    send(&kernel, &request.concat(), SendFlags::empty()).ok()?;
    let mut reply = [0; 512];
    recv(&kernel, &mut reply, RecvFlags::empty()).ok()?;
    let inode = u32::from_ne_bytes(*reply[INODE_AT..].first_chunk()?);
    (reply[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes()).then_some(inode)
}

/// Which of these processes holds the TCP socket that connects `from` to `to`.
pub fn owner(from: SocketAddr, to: SocketAddr, pids: &[Option<u32>]) -> Option<usize> {
    let name = format!("socket:[{}]", inode(from, to)?);
    let holds = |pid: u32| {
        let mut files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        files.any(|file| fs::read_link(file.path()).is_ok_and(|target| target.as_os_str() == name.as_str()))
    };
    pids.iter().position(|pid| pid.is_some_and(holds))
}

#[test]
fn finds_this_process() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let stream = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (from, to) = (stream.local_addr().unwrap(), stream.peer_addr().unwrap());
    assert_eq!(owner(from, to, &[None, Some(std::process::id())]), Some(1));
    assert_eq!(owner(from, to, &[None]), None);
}

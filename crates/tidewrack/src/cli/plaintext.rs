//! Where nodes may talk without TLS.

/// Whether a `host:port` can't lead off the machine. It goes by the text alone, since a name may lead elsewhere on each node.
pub fn is_loopback(address: &str) -> bool {
    address.starts_with("localhost:") || address.parse().is_ok_and(|it: std::net::SocketAddr| it.ip().is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_addresses_that_cannot_leave_the_machine_are_loopback() {
        assert!(["127.0.0.1:9", "127.3.0.1:9", "[::1]:9", "localhost:9"].into_iter().all(is_loopback));
        assert!(
            !["10.0.0.1:9", "alpha:9", "localhost.example.com:9", "127.0.0.1.example:9"].into_iter().any(is_loopback)
        );
    }
}

//! Connections for range reads, with TLS if the store's URL asks for it.

use std::{io, sync::Arc};

use reqwest::Url;
use rustls_platform_verifier::BuilderVerifierExt;
use tokio::net::TcpStream;
use tokio_rustls::{
    TlsConnector,
    client::TlsStream,
    rustls::{ClientConfig, crypto::aws_lc_rs, pki_types::ServerName},
};
use tokio_util::either::Either;

/// Boxed, so that a plain one stays the size of its socket.
pub(super) type Connection = Either<TcpStream, Box<TlsStream<TcpStream>>>;

pub(super) fn socket(connection: &Connection) -> &TcpStream {
    match connection {
        Either::Left(plain) => plain,
        Either::Right(tls) => tls.get_ref().0,
    }
}

pub(super) struct Dialer {
    address: String,
    tls: Option<(TlsConnector, ServerName<'static>)>,
}

impl Dialer {
    /// It trusts the same certificates as the general client: the system's.
    pub fn new(url: &Url) -> io::Result<Self> {
        let host = url.host_str().unwrap_or_default();
        let tls = || {
            let config = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
                .with_safe_default_protocol_versions()
                .and_then(BuilderVerifierExt::with_platform_verifier)
                .map_err(io::Error::other)?;
            // A URL has an IPv6 address in brackets.
            let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned()).map_err(io::Error::other)?;
            io::Result::Ok((TlsConnector::from(Arc::new(config.with_no_client_auth())), name))
        };
        let address = format!("{host}:{}", url.port_or_known_default().unwrap_or_default());
        Ok(Self { address, tls: (url.scheme() == "https").then(tls).transpose()? })
    }

    pub async fn connect(&self) -> io::Result<Connection> {
        let stream = TcpStream::connect(&self.address).await?;
        let Some((connector, name)) = &self.tls else { return Ok(Either::Left(stream)) };
        // The first request follows the handshake's last message, and must not wait for that to be acknowledged.
        stream.set_nodelay(true)?;
        // Boxed, or every read's future would be as large as a handshake.
        Ok(Either::Right(Box::new(Box::pin(connector.connect(name.clone(), stream)).await?)))
    }
}

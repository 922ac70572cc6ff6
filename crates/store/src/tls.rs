//! TLS, on the same port as plain HTTP.

use std::{path::Path, sync::Arc};

use anyhow::Context;
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
        server::NoServerSessionStorage,
    },
};

/// The first byte of a handshake, with which no request begins.
pub const HANDSHAKE: u8 = 0x16;

/// From a file with a key and its certificates. No session is resumed, since a client of S3 can't count on that.
pub fn acceptor(pem: &Path) -> anyhow::Result<TlsAcceptor> {
    let make = || {
        let chain = CertificateDer::pem_file_iter(pem)?.collect::<Result<_, _>>()?;
        let mut config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, PrivateKeyDer::from_pem_file(pem)?)?;
        (config.session_storage, config.send_tls13_tickets) = (Arc::new(NoServerSessionStorage {}), 0);
        anyhow::Ok(TlsAcceptor::from(Arc::new(config)))
    };
    make().with_context(|| format!("can't use {} for TLS", pem.display()))
}

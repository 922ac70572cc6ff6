//! Certificates for test stores, from an authority that only the nodes of one run trust.

use std::fs;
use std::path::{Path, PathBuf};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, PKCS_ECDSA_P256_SHA256};
use serde::{Deserialize, Serialize};

/// Both in PEM.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Certificates {
    authority: String,
    /// The stores' key, and their certificate.
    identity: String,
}

impl Certificates {
    /// For stores on these hosts.
    pub fn issue(hosts: Vec<String>) -> anyhow::Result<Certificates> {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.distinguished_name.push(DnType::CommonName, "one run of Tidewrack's harness");
        // A client takes a little longer to verify these than a chain of RSA, such as Amazon's.
        let new_key = || KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256);
        let (authority, key) = (CertifiedIssuer::self_signed(params, new_key()?)?, new_key()?);
        let certificate = CertificateParams::new(hosts)?.signed_by(&key, &authority)?;
        Ok(Certificates { authority: authority.pem(), identity: key.serialize_pem() + &certificate.pem() })
    }

    /// Writes the file of a store's `--tls` to a folder.
    pub fn for_store(&self, folder: &Path) -> std::io::Result<PathBuf> {
        let path = folder.join("store.pem");
        fs::write(&path, &self.identity).map(|()| path)
    }

    /// Writes the authority to a folder, and returns the variable with which a node trusts it.
    pub fn for_node(&self, folder: &Path) -> std::io::Result<(String, String)> {
        let path = std::path::absolute(folder.join("authority.pem"))?;
        fs::write(&path, &self.authority).map(|()| ("SSL_CERT_FILE".into(), path.display().to_string()))
    }
}

//! A cluster in which both the calls between nodes and the object store use TLS.

use std::{path::Path, sync::Arc};

use opentelemetry_proto::tonic::{collector::trace::v1::ExportTraceServiceRequest, common::v1::any_value};
use prost::Message;
use reqwest::Method;
use serde_json::{Value, json};
use tidewrack_harness::rng::Rng;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    runtime::Runtime,
    sync::mpsc,
};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{ServerConfig, crypto::aws_lc_rs},
};

use crate::{
    client::*,
    cluster::{BINARY, Cluster, Ports, Process, eventually, up_argv},
};

/// The test store behind a proxy that speaks TLS, with a certificate of its own making.
struct HttpsStore {
    url: String,
    certificate: String,
    /// Whether each handshake succeeded.
    handshakes: mpsc::UnboundedReceiver<bool>,
    _running: (Runtime, Process),
}

impl HttpsStore {
    fn start(ports: &Ports) -> HttpsStore {
        let (dir, plain) = (tempfile::tempdir().unwrap().keep(), format!("127.0.0.1:{}", ports.base + 20));
        let argv = [BINARY, "store", "--dir", dir.to_str().unwrap(), "--listen", &plain].map(String::from);
        let store = Process::spawn(&argv, &Value::Null, Some(&dir));

        let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let config = config.with_single_cert(vec![made.cert.der().clone()], made.signing_key.into()).unwrap();
        let (acceptor, runtime) = (TlsAcceptor::from(Arc::new(config)), Runtime::new().unwrap());
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let (url, (report, handshakes)) =
            (format!("https://{}/bucket", listener.local_addr().unwrap()), mpsc::unbounded_channel());
        runtime.spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let (handshake, plain, report) = (acceptor.accept(stream), plain.clone(), report.clone());
                tokio::spawn(async move {
                    let stream = handshake.await;
                    report.send(stream.is_ok()).ok();
                    copy_bidirectional(&mut stream?, &mut TcpStream::connect(plain).await?).await
                });
            }
        });
        HttpsStore { url, certificate: made.cert.pem(), handshakes, _running: (runtime, store) }
    }

    /// Starts a cluster on it, whose nodes trust only `certificate`.
    fn up(&self, dir: &Path, ports: &Ports, certificate: &str, options: &[&str]) -> Process {
        let trusted = dir.join("trusted.pem");
        std::fs::write(&trusted, certificate).unwrap();
        let env = json!({"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "SSL_CERT_FILE": trusted});
        Process::spawn(&up_argv(dir, ports, &[&["--store-url", &self.url], options].concat()), &env, Some(dir))
    }
}

#[test]
fn a_cluster_with_tls_to_its_store_and_between_its_nodes_outlives_one() {
    let (dir, ports) = (tempfile::tempdir().unwrap().keep(), Ports::claim());
    let store = HttpsStore::start(&ports);
    let _up = store.up(&dir, &ports, &store.certificate, &["--peer-tls", "--memory-cache", "0", "--disk-cache", "0"]);
    let cluster = Cluster::attach(dir, ports);
    assert!(cluster.node(0)["argv"].as_array().unwrap().contains(&json!("--peer-tls")));

    // Too much noise for one part of an upload.
    let (team, mut rng) = (cluster.team(), Rng::new(&[1]));
    let noise = Vec::from_iter((0..3 << 20).flat_map(|_| rng.bits().to_le_bytes()));
    let sent = protobuf_request(vec![protobuf_span(1, 1, any_value::Value::BytesValue(noise))]);
    assert_eq!(team.export(PROTOBUF, "identity", sent.encode_to_vec()).status, 200);
    team.save([span(2, 2, "saved")]);
    cluster.flush();
    cluster.kill(0);
    team.on(1).save([span(3, 3, "saved")]);
    assert_eq!(team.on(2).count("saved"), 2);
    let read = team.on(2).call(Method::GET, &trace_path(1), |request| request.header("accept", PROTOBUF));
    assert!(ExportTraceServiceRequest::decode(&*read.body).unwrap() == sent);

    // An empty disk is filled from the bucket and the other nodes.
    std::fs::remove_dir_all(cluster.node(0)["data_dir"].as_str().unwrap()).unwrap();
    let _node = cluster.revive(0, &[]);
    cluster.until_ready(0);
    cluster.kill(1);
    assert_eq!(team.on(0).count("saved"), 2);
}

#[test]
fn a_store_with_an_unknown_certificate_is_sent_nothing() {
    let (dir, ports) = (tempfile::tempdir().unwrap().keep(), Ports::claim());
    let mut store = HttpsStore::start(&ports);
    let other = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let _up = store.up(&dir, &ports, &other.cert.pem(), &["--nodes", "1"]);
    for _ in 0..3 {
        assert!(!eventually("a handshake", || store.handshakes.try_recv().ok()));
    }
}

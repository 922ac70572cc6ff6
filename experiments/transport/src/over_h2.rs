//! The same calls over the `h2` crate, tuned for throughput, with no authentication or failure detection.

use anyhow::Result;
use bytes::Bytes;
use h2::client::SendRequest;
use tokio::net::{TcpListener, TcpStream};

const WINDOW: u32 = 16 << 20;
const FRAME: u32 = 256 << 10;

/// Starts a server that collects each body into one buffer and answers with its first byte, and connects to it.
pub async fn connect() -> Result<SendRequest<Bytes>> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let stream = TcpStream::connect(listener.local_addr()?).await?;
    stream.set_nodelay(true)?;
    tokio::spawn(serve(listener.accept().await?.0));
    let mut builder = h2::client::Builder::new();
    builder.initial_window_size(WINDOW).initial_connection_window_size(WINDOW).max_frame_size(FRAME);
    let (client, connection) = builder.handshake(stream).await?;
    tokio::spawn(connection);
    Ok(client)
}

async fn serve(stream: TcpStream) -> Result<()> {
    stream.set_nodelay(true)?;
    let mut builder = h2::server::Builder::new();
    builder.initial_window_size(WINDOW).initial_connection_window_size(WINDOW).max_frame_size(FRAME);
    let mut connection = builder.handshake::<_, Bytes>(stream).await?;
    while let Some((request, mut respond)) = connection.accept().await.transpose()? {
        tokio::spawn(async move {
            let len = request.uri().path()[1..].parse()?;
            let body = collect(request.into_body(), len).await?;
            respond.send_response(http::Response::new(()), false)?.send_data(body.slice(..1), true)?;
            anyhow::Ok(())
        });
    }
    Ok(())
}

async fn collect(mut stream: h2::RecvStream, len: usize) -> Result<Bytes> {
    let mut body = Vec::new();
    while let Some(chunk) = stream.data().await.transpose()? {
        stream.flow_control().release_capacity(chunk.len())?;
        if chunk.len() == len {
            return Ok(chunk);
        }
        body.reserve_exact(len - body.len());
        body.extend_from_slice(&chunk);
    }
    Ok(body.into())
}

pub async fn call(client: SendRequest<Bytes>, body: Bytes) -> Result<Bytes> {
    let request = http::Request::post(format!("http://peer/{}", body.len())).body(())?;
    let (reply, mut stream) = client.ready().await?.send_request(request, false)?;
    stream.send_data(body, true)?;
    collect(reply.await?.into_body(), 1).await
}

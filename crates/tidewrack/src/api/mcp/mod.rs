//! The MCP server at `/mcp`: streamable HTTP without sessions, so any node answers any call.
//!
//! The protocol's library keeps a request as trees of JSON until it has answered. So it answers a tool's call at once, with an empty
//! result, and the tool runs only after those trees are gone.

mod catalog;
mod clip;
mod jobs;
mod notes;
mod tools;

use std::sync::{Arc, LazyLock};

use axum::{
    Router,
    body::{Body, to_bytes},
    extract::Request,
    http::{HeaderMap, StatusCode, request::Parts},
    response::Response,
    routing::post,
};
use parking_lot::Mutex;
use rmcp::{
    ErrorData, RoleServer, ServerHandler,
    model::{
        CallToolRequestParams, CallToolResponse, CallToolResult, ContentBlock, Implementation, JsonObject,
        ListToolsResult, PaginatedRequestParams, ServerCapabilities, ServerConfig, Tool,
    },
    service::RequestContext,
    transport::streamable_http_server::{
        StreamableHttpServerConfig, StreamableHttpService, session::never::NeverSessionManager,
    },
};
use serde_json::{Value, json};

use super::{
    Api,
    error::{Error, Result},
    extract::{Team, small_body},
    grpc::Outcome,
    teams::Teams,
};

static TOOLS: LazyLock<Vec<Tool>> = LazyLock::new(catalog::tools);

/// Where the server leaves the call that a request makes.
#[derive(Clone, Default)]
struct Called(Arc<Mutex<Option<(Tool, JsonObject)>>>);

pub fn routes() -> Router<Api> {
    // Checking `Host` guards servers that need no key against DNS rebinding. Here every call needs one. The protocol
    // requires a check of `Origin` all the same, and no web page is meant to call this.
    let config = StreamableHttpServerConfig::default()
        .with_legacy_session_mode(false)
        .with_json_response(true)
        .disable_allowed_hosts()
        .enforce_origin_validation();
    let service = StreamableHttpService::new(|| Ok(Server), Arc::new(NeverSessionManager::default()), config);
    let handler = async move |Teams(mut team): Teams, request: Request| -> Result<Response> {
        let ((mut parts, body), called) = (request.into_parts(), Called::default());
        parts.extensions.insert(called.clone());
        let headers = parts.headers.clone();
        let read = async move |body| {
            let response = service.handle(Request::from_parts(parts, Body::from(body))).await.map(Body::new);
            let call = called.0.lock().take();
            Ok((response, call.map(|(tool, given)| tools::read(&tool, given))))
        };
        match team.read_json(small_body(body).await?, read).await? {
            (response, _) if !response.status().is_success() => Ok(response),
            (response, Some(call)) => with_result(response, answer(&team, &headers, call).await).await,
            (response, None) => Ok(team.node().check_key(&team.caller).await.map(|()| response)?),
        }
    };
    Router::new().route("/mcp", post(handler))
}

async fn answer(team: &Team, headers: &HeaderMap, call: Result<tools::Call>) -> Result<String> {
    let answer = async {
        let text = tools::run(team, headers, call?).await?;
        team.bill.settle(&team.api).await.map(|_| text)
    };
    let answer = answer.await;
    // A mistake may have ended the call before the ledger saw its key.
    if answer.as_ref().is_err_and(|error| error.status == StatusCode::BAD_REQUEST)
        && let Err(refusal @ tidewrack_cluster::Error::Unauthorized(_)) = team.node().check_key(&team.caller).await
    {
        return Err(refusal.into());
    }
    answer
}

/// Puts a tool's answer in the place of the empty result.
async fn with_result(empty: Response, answer: Result<String>) -> Result<Response> {
    let (mut parts, body) = empty.into_parts();
    let (text, is_error) = match answer {
        Ok(text) => (text, false),
        Err(error) if error.status == StatusCode::UNAUTHORIZED => return Err(error),
        // A refusal is a tool's result, not a protocol error, so that the model sees its cause and its retry hint.
        Err(error) => {
            parts.extensions.insert(Outcome(error.status));
            (tools::refusal(&error), true)
        }
    };
    let body = to_bytes(body, usize::MAX).await.map_err(Error::unavailable)?;
    let mut reply: Value = serde_json::from_slice(&body).map_err(Error::unavailable)?;
    reply["result"]["content"] = json!([ContentBlock::text(text)]);
    reply["result"]["isError"] = json!(is_error);
    Ok(Response::from_parts(parts, reply.to_string().into()))
}

struct Server;

impl ServerHandler for Server {
    fn get_info(&self) -> ServerConfig {
        ServerConfig::new(ServerCapabilities::builder().enable_tools().build())
            .with_server_info(Implementation::new("tidewrack", env!("CARGO_PKG_VERSION")))
            .with_instructions(catalog::INSTRUCTIONS)
    }

    fn get_tool(&self, name: &str) -> Option<Tool> {
        TOOLS.iter().find(|tool| tool.name == name).cloned()
    }

    async fn list_tools(
        &self,
        _: Option<PaginatedRequestParams>,
        _: RequestContext<RoleServer>,
    ) -> std::result::Result<ListToolsResult, ErrorData> {
        Ok(ListToolsResult::with_all_items(TOOLS.clone()))
    }

    async fn call_tool(
        &self,
        call: CallToolRequestParams,
        context: RequestContext<RoleServer>,
    ) -> std::result::Result<CallToolResponse, ErrorData> {
        let tool = self.get_tool(&call.name).ok_or_else(|| ErrorData::invalid_params("there is no such tool", None))?;
        let called = context.extensions.get::<Parts>().and_then(|parts| parts.extensions.get::<Called>());
        let called = called.ok_or_else(|| ErrorData::internal_error("the call has no request", None))?;
        *called.0.lock() = Some((tool, call.arguments.unwrap_or_default()));
        Ok(CallToolResult::success(Vec::new()).into())
    }
}

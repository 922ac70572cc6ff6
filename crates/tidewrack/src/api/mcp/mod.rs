//! The MCP server at `/mcp`: streamable HTTP without sessions, so any node answers any call.

mod catalog;
mod tools;

use std::sync::{Arc, LazyLock, OnceLock};

use axum::{Router, body::Body, extract::Request, http::request::Parts, response::Response, routing::post};
use rmcp::{
    ErrorData, RoleServer, ServerHandler,
    model::{
        CallToolRequestParams, CallToolResponse, CallToolResult, ContentBlock, Implementation, ListToolsResult,
        PaginatedRequestParams, ServerCapabilities, ServerConfig, Tool,
    },
    service::RequestContext,
    transport::streamable_http_server::{
        StreamableHttpServerConfig, StreamableHttpService, session::never::NeverSessionManager,
    },
};

use super::{
    Api,
    error::Result,
    extract::{Team, small_body},
    health::Outcome,
};

static TOOLS: LazyLock<Vec<Tool>> = LazyLock::new(catalog::tools);

/// Where a tool that is refused says so, for the metrics. Its reply is a 200 all the same.
#[derive(Clone, Default)]
struct Refusal(Arc<OnceLock<Outcome>>);

pub fn routes() -> Router<Api> {
    // Checking `Host` guards servers that need no key against DNS rebinding. Here every call needs one. The protocol
    // requires a check of `Origin` all the same, and no web page is meant to call this.
    let config = StreamableHttpServerConfig::default()
        .with_legacy_session_mode(false)
        .with_json_response(true)
        .disable_allowed_hosts()
        .enforce_origin_validation();
    let service = StreamableHttpService::new(|| Ok(Server), Arc::new(NeverSessionManager::default()), config);
    let handler = async move |team: Team, request: Request| -> Result<Response> {
        let (mut parts, body) = request.into_parts();
        let refusal = Refusal::default();
        parts.extensions.insert((team, refusal.clone()));
        let request = Request::from_parts(parts, Body::from(small_body(body).await?));
        let mut response = service.handle(request).await.map(Body::new);
        if let Some(&outcome) = refusal.0.get() {
            response.extensions_mut().insert(outcome);
        }
        Ok(response)
    };
    Router::new().route("/mcp", post(handler))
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
        let team = context.extensions.get::<Parts>().and_then(|parts| parts.extensions.get::<(Team, Refusal)>());
        let (team, refusal) = team.ok_or_else(|| ErrorData::internal_error("the call has no team", None))?;
        let answer = context.ct.run_until_cancelled(tools::call(team, &tool, call.arguments.unwrap_or_default()));
        // A refusal is a tool's result, not a protocol error, so that the model sees its cause and its retry hint.
        Ok(match answer.await.ok_or_else(|| ErrorData::internal_error("the caller has left", None))? {
            Ok(text) => CallToolResult::success(vec![ContentBlock::text(text)]).into(),
            Err(error) => {
                refusal.0.get_or_init(|| Outcome(error.status));
                CallToolResult::error(vec![ContentBlock::text(tools::refusal(&error))]).into()
            }
        })
    }
}

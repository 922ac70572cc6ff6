//! `/openapi.json`, generated from the routes and their types.

use axum::{Router, http::header::CONTENT_TYPE, routing::get};
use bytes::Bytes;
use utoipa::{
    IntoParams, OpenApi as _,
    openapi::{
        Content, OpenApi, Ref, RefOr, ResponseBuilder,
        security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme},
    },
};

use super::{Api, ingest, teams::InTeam, types::ErrorReply};

#[derive(utoipa::OpenApi)]
#[openapi(info(title = "Tidewrack"), components(schemas(ErrorReply)))]
struct Base;

/// Only its text is kept, which takes far less memory.
pub fn routes(description: OpenApi) -> Router<Api> {
    let text = Bytes::from(description.to_json().expect("all its keys are strings"));
    Router::new().route("/openapi.json", get(async move || ([(CONTENT_TYPE, "application/json")], text)))
}

/// Adds what follows from a route's path: its kind of token and its form of errors.
pub fn complete(paths: OpenApi) -> OpenApi {
    let mut api = Base::openapi().merge_from(paths);
    api.info.license = None;
    for name in ["api_key", "admin_token"] {
        let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        api.components.get_or_insert_default().add_security_scheme(name, scheme);
    }
    let refusal = ResponseBuilder::new()
        .description("A refusal. After a 429 or 503, wait `error.retry_after_ms` and try again.")
        .content("application/json", Content::new(Some(Ref::from_schema_name("ErrorReply"))))
        .build();
    let team = InTeam::into_params(|| None);
    for (path, item) in &mut api.paths.paths {
        let token = match path {
            _ if path.starts_with("/v1/admin/") => Some("admin_token"),
            _ => path.starts_with("/v1/").then_some("api_key"),
        };
        for operation in [&mut item.get, &mut item.post, &mut item.put, &mut item.delete].into_iter().flatten() {
            operation.security = token.map(|name| vec![SecurityRequirement::new(name, [""; 0])]);
            if token == Some("api_key") {
                operation.parameters.get_or_insert_default().extend(team.iter().cloned().map(Into::into));
            }
            // OpenAPI 3.1 requires a description, and validators and generators refuse a reply without one.
            for response in operation.responses.responses.values_mut() {
                if let RefOr::T(response) = response
                    && response.description.is_empty()
                {
                    response.description = "Success.".into();
                }
            }
            if ![ingest::TRACES_PATH, ingest::LOGS_PATH].contains(&path.as_str()) {
                operation.responses.responses.insert("default".into(), refusal.clone().into());
            }
        }
    }
    api
}

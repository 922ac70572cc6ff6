//! Refuses a URL parameter that its route does not take. Ignoring it would widen a search or a deletion.

use std::{collections::HashMap, sync::Arc};

use axum::{
    extract::{MatchedPath, Query, Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};
use utoipa::openapi::{OpenApi, RefOr, path::ParameterIn};

use super::{
    error::{Error, Result},
    ingest,
};

/// The names that each route of `/v1` takes, as its description has them. Senders of OTLP may add any.
pub struct Parameters(HashMap<(Method, String), Vec<String>>);

impl Parameters {
    pub fn of(description: &OpenApi) -> Arc<Self> {
        let (paths, mut routes) = (description.paths.paths.iter(), HashMap::new());
        for (path, it) in paths.filter(|(path, _)| path.starts_with("/v1/") && !ingest::is_path(path)) {
            let methods = [Method::GET, Method::POST, Method::PUT, Method::DELETE];
            for (method, operation) in methods.into_iter().zip([&it.get, &it.post, &it.put, &it.delete]) {
                let Some(operation) = operation else { continue };
                let names = operation.parameters.iter().flatten().filter_map(|parameter| match parameter {
                    RefOr::T(it) if it.parameter_in == ParameterIn::Query => Some(it.name.clone()),
                    _ => None,
                });
                routes.insert((method, path.clone()), names.collect());
            }
        }
        Arc::new(Self(routes))
    }

    fn check(&self, request: &Request) -> Result<()> {
        let route = request.uri().query().and_then(|_| request.extensions().get::<MatchedPath>());
        let known = route.and_then(|route| self.0.get(&(request.method().clone(), route.as_str().to_owned())));
        let Some(known) = known else { return Ok(()) };
        let Query(given) = Query::<Vec<(String, String)>>::try_from_uri(request.uri()).map_err(Error::invalid)?;
        let Some((name, _)) = given.iter().find(|(name, _)| !known.contains(name)) else { return Ok(()) };
        let takes = if known.is_empty() { "none".into() } else { format!("`{}`", known.join("`, `")) };
        Err(Error::invalid(format!("the URL has the unknown parameter `{name}`, and this route takes {takes}")))
    }
}

pub async fn refuse_unknown(State(known): State<Arc<Parameters>>, request: Request, next: Next) -> Result<Response> {
    known.check(&request)?;
    Ok(next.run(request).await)
}

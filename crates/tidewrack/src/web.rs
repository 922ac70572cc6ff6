//! The web page, whose sources are in `web/page`. It is static and uses the public API with the reader's own key.

use axum::{Router, http::header, routing::get};

/// Span text is written by strangers. The page only ever puts it in text nodes, and this policy makes the browser
/// refuse anything else: markup from strings, other scripts, and requests to other hosts.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src 'self'; \
                      base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

macro_rules! script {
    ($name:literal) => {
        (concat!("/page/", $name), "text/javascript; charset=utf-8", include_str!(concat!("../web/page/", $name)))
    };
}

/// Each file's path, type and content.
const FILES: [(&str, &str, &str); 37] = [
    ("/", "text/html; charset=utf-8", include_str!("../web/page/index.html")),
    ("/page/style.css", "text/css; charset=utf-8", include_str!("../web/page/style.css")),
    ("/page/icon.svg", "image/svg+xml", include_str!("../web/page/icon.svg")),
    script!("advice.js"),
    script!("api.js"),
    script!("bubble.js"),
    script!("conversation.js"),
    script!("dom.js"),
    script!("download.js"),
    script!("evidence.js"),
    script!("excerpt.js"),
    script!("highlight.js"),
    script!("histogram.js"),
    script!("history.js"),
    script!("job.js"),
    script!("json.js"),
    script!("key.js"),
    script!("lines.js"),
    script!("live.js"),
    script!("main.js"),
    script!("marker.js"),
    script!("marks.js"),
    script!("measures.js"),
    script!("needles.js"),
    script!("note-form.js"),
    script!("notes.js"),
    script!("query.js"),
    script!("repeat.js"),
    script!("route.js"),
    script!("search.js"),
    script!("span.js"),
    script!("transcript.js"),
    script!("tree.js"),
    script!("typed.js"),
    script!("unsaved.js"),
    script!("values.js"),
    script!("waterfall.js"),
];

/// Serves the page at `/`.
pub fn router() -> Router {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, content)| {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, content)))
    })
}

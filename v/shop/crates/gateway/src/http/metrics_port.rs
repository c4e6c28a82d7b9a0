//! A port for metrics and health checks, for nodes other than gateways. It has a gateway's access
//! rules.

use std::sync::Arc;

use hyper::body::Incoming;
use hyper::{Request, StatusCode};
use tokio::net::TcpListener;
use tokio::runtime::Handle;

use super::access::{Access, Permission};
use super::open_requests::OpenRequest;
use super::response::{JSON, Response, healthy, readiness, whole};
use super::{Handler, accept};
use crate::metrics::CONTENT_TYPE;
use crate::outcome::Refusal;

/// Serves until it is dropped. `render` gives `/metrics` in the OpenMetrics format, and `is_ready`
/// decides `/readyz`.
pub async fn serve_metrics(
    listener: TcpListener,
    access: Access,
    render: impl Fn() -> String + Send + Sync + 'static,
    is_ready: impl Fn() -> bool + Send + Sync + 'static,
) {
    let port = MetricsPort { access, render: Box::new(render), is_ready: Box::new(is_ready) };
    accept(listener, &[(Handle::current(), Arc::new(port))]).await;
}

struct MetricsPort {
    access: Access,
    render: Box<dyn Fn() -> String + Send + Sync>,
    is_ready: Box<dyn Fn() -> bool + Send + Sync>,
}

impl Handler for MetricsPort {
    fn access(&self) -> &Access {
        &self.access
    }

    async fn respond(&self, request: Request<Incoming>, _: &OpenRequest) -> Response {
        let (head, _) = request.into_parts();
        let path = head.uri.path();
        let is_probe = matches!(path, "/healthz" | "/readyz");
        let needed = if is_probe { Permission::Anyone } else { Permission::Administer };
        let refusal = match (self.access.check(&head, needed), path) {
            (Err(refusal), _) => refusal,
            (_, "/metrics") => return whole(StatusCode::OK, CONTENT_TYPE, (self.render)()),
            (_, "/healthz") => return healthy(),
            (_, "/readyz") => return readiness((self.is_ready)()),
            _ => Refusal::new(StatusCode::NOT_FOUND, "not_found", "try GET /metrics"),
        };
        let mut text = Vec::new();
        whole(refusal.write(None, &mut text), JSON, text)
    }
}

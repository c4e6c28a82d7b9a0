//! A port that serves only `/metrics`, for nodes other than gateways. It has a gateway's access
//! rules.

use std::sync::Arc;

use hyper::body::Incoming;
use hyper::{Request, StatusCode};
use tokio::net::TcpListener;
use tokio::runtime::Handle;

use super::access::{Access, Permission};
use super::response::{JSON, Response, whole};
use super::{Handler, accept};
use crate::metrics::CONTENT_TYPE;
use crate::outcome::Refusal;

/// Serves what `render` returns, in the OpenMetrics format, until it is dropped.
pub async fn serve_metrics(
    listener: TcpListener,
    access: Access,
    render: impl Fn() -> String + Send + Sync + 'static,
) {
    accept(listener, &[(Handle::current(), Arc::new(MetricsPort { access, render }))]).await;
}

struct MetricsPort<F> {
    access: Access,
    render: F,
}

impl<F: Fn() -> String + Send + Sync + 'static> Handler for MetricsPort<F> {
    fn access(&self) -> &Access {
        &self.access
    }

    async fn respond(&self, request: Request<Incoming>) -> Response {
        let (head, _) = request.into_parts();
        let refusal = match self.access.check(&head, Permission::Administer) {
            Ok(()) if head.uri.path() == "/metrics" => {
                return whole(StatusCode::OK, CONTENT_TYPE, (self.render)());
            }
            Ok(()) => Refusal::new(StatusCode::NOT_FOUND, "not_found", "try GET /metrics"),
            Err(refusal) => refusal,
        };
        let mut text = Vec::new();
        whole(refusal.write(None, &mut text), JSON, text)
    }
}

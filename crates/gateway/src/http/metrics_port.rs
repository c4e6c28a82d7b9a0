//! A port for metrics and health checks, for nodes other than gateways. It has a gateway's access
//! rules.

use std::sync::Arc;

use hyper::body::Incoming;
use hyper::{Method, Request, StatusCode};
use tokio::net::TcpListener;
use tokio::runtime::Handle;

use super::access::{Access, Identified, Permission};
use super::open_requests::OpenRequest;
use super::response::{JSON, Response, healthy, readiness, whole};
use super::{Handler, accept};
use crate::metrics::CONTENT_TYPE;
use crate::outcome::Refusal;

type Source<T> = Box<dyn Fn() -> T + Send + Sync>;

pub struct MetricsPort {
    access: Access,
    render: Source<String>,
    is_ready: Source<bool>,
    take_trace: Option<Source<Vec<u8>>>,
}

impl MetricsPort {
    /// `render` gives `/metrics` in the OpenMetrics format, and `is_ready` decides `/readyz`.
    pub fn new(
        access: Access,
        render: impl Fn() -> String + Send + Sync + 'static,
        is_ready: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        Self { access, render: Box::new(render), is_ready: Box::new(is_ready), take_trace: None }
    }

    /// `take` answers `POST /trace`.
    pub fn with_trace(self, take: impl Fn() -> Vec<u8> + Send + Sync + 'static) -> Self {
        Self { take_trace: Some(Box::new(take)), ..self }
    }

    /// Serves until it is dropped.
    pub async fn serve(self, listener: TcpListener) {
        accept(listener, &[(Handle::current(), Arc::new(self))], std::future::pending()).await;
    }
}

impl Handler for MetricsPort {
    fn access(&self) -> &Access {
        &self.access
    }

    async fn respond(
        &self,
        request: Request<Incoming>,
        identity: Identified,
        _: &OpenRequest,
    ) -> Response {
        let (head, _) = request.into_parts();
        let path = head.uri.path();
        let is_probe = matches!(path, "/healthz" | "/readyz");
        let needed = if is_probe { Permission::Anyone } else { Permission::Administer };
        let refusal = match (self.access.check(&head, identity, needed), path) {
            (Err(refusal), _) => refusal,
            (_, "/metrics") => return whole(StatusCode::OK, CONTENT_TYPE, (self.render)()),
            (_, "/healthz") => return healthy(),
            (_, "/readyz") => return readiness((self.is_ready)()),
            (_, "/trace")
                if head.method == Method::POST
                    && let Some(take) = &self.take_trace =>
            {
                return whole(StatusCode::OK, "application/octet-stream", take());
            }
            _ => Refusal::new(StatusCode::NOT_FOUND, "not_found", "try GET /metrics"),
        };
        let mut text = Vec::new();
        whole(refusal.write(None, &mut text), JSON, text)
    }
}

//! An order that is paid for by card, at an outside provider. `docs/guide/actions.md` explains it.
//!
//! The runners need the provider's URL in `PROVIDER_URL`. `examples/shop/provider.py` is a mock of one.

pub mod invoice;

use std::sync::LazyLock;

use epochwright::{Application, Attempt, Failure, Result, abort, action, entity, functions, value};
use reqwest::StatusCode;
use serde_json::json;

pub fn application() -> Application {
    epochwright::application!(Order, invoice::Invoice; actions = [charge, refund])
}

#[value]
pub enum Status {
    /// With the ID of the charge that it waits for.
    Paying(String),
    Paid(String),
    Declined(String),
    Cancelled,
}

#[entity]
pub struct Order {
    status: Option<Status>,
}

#[functions]
impl Order {
    pub fn pay(&mut self, card: &str, cents: u64) -> Result<()> {
        if !matches!(self.status, None | Some(Status::Declined(_))) {
            return abort("exists", "this order is paid for, being paid for, or cancelled");
        }
        let payment =
            charge(card, cents).then(Self::settle).failed(Self::decline).undo(Self::pay_back);
        self.status = Some(Status::Paying(self.start(payment)));
        Ok(())
    }

    /// A charge that is under way is paid back once it has been made.
    pub fn cancel_order(&mut self) {
        if let Some(Status::Paid(charge)) = self.status.replace(Status::Cancelled) {
            self.pay_back(charge);
        }
    }

    #[internal]
    pub fn settle(&mut self, charge: String) -> Result<()> {
        if self.status != Some(Status::Paying(charge.clone())) {
            return abort("cancelled", "the order no longer waits for this charge");
        }
        self.status = Some(Status::Paid(charge));
        Ok(())
    }

    #[internal]
    pub fn decline(&mut self, failure: Failure) {
        if self.status == Some(Status::Paying(failure.id.clone())) {
            self.status = Some(Status::Declined(failure.code));
        }
        if !failure.refused {
            self.pay_back(failure.id);
        }
    }

    #[internal]
    pub fn pay_back(&self, charge: String) {
        self.start(refund(&charge));
    }

    #[read_only]
    pub fn get(&self) -> Option<Status> {
        self.status.clone()
    }
}

/// Returns the charge's ID, which is its idempotency key.
#[action(attempts = 5, concurrency = 10_000, timeout = "15s", backoff = "200ms")]
async fn charge(attempt: Attempt, card: &str, cents: u64) -> action::Result<String> {
    post("charges", &attempt, json!({"card": card, "cents": cents})).await?;
    Ok(attempt.id)
}

/// If there is no such charge yet, the provider refuses it from now on.
#[action(attempts = 30, timeout = "5s", backoff = "200ms")]
async fn refund(attempt: Attempt, charge: &str) -> action::Result<()> {
    post("refunds", &attempt, json!({"charge": charge})).await
}

async fn post(path: &str, attempt: &Attempt, body: serde_json::Value) -> action::Result<()> {
    static HTTP: LazyLock<reqwest::Client> = LazyLock::new(reqwest::Client::new);
    let url = format!("{}/{path}", std::env::var("PROVIDER_URL")?);
    let request = HTTP.post(url).header("Idempotency-Key", &attempt.id).body(body.to_string());
    let response = request.send().await?;
    match response.status() {
        StatusCode::PAYMENT_REQUIRED => {
            Err(action::Error::refused("declined", response.text().await?))
        }
        StatusCode::TOO_MANY_REQUESTS => Err(action::Error::try_later("the provider is busy")),
        _ => Ok(response.error_for_status()?.bytes().await.map(drop)?),
    }
}

//! The tuning values that several modules must agree on, or that somebody sets. Any other value is a
//! constant beside its use. This module imports nothing from the crate, so every module may import it.
//!
//! They decide how soon the cluster reacts and how much memory it uses, but never an answer.
//! [`TUNING`] holds the fixed ones. A worker is given [`Settings`] when it starts, so that operators
//! and the simulator can vary those, and they include the values of [`overload`] control.

mod copies;
mod detection;
pub(crate) mod overload;
mod placement;
mod quarantine;
mod settings;
mod views;
mod worker;

pub use detection::Service;
pub use settings::Settings;

/// The cluster's fixed tuning values.
pub struct Tuning {
    pub detection: detection::Detection,
    pub views: views::Views,
    pub(crate) copies: copies::Copies,
    pub(crate) placement: placement::Placement,
    pub(crate) quarantine: quarantine::Quarantine,
    pub(crate) worker: worker::Worker,
}

pub const TUNING: Tuning = Tuning {
    detection: detection::DETECTION,
    views: views::VIEWS,
    copies: copies::COPIES,
    placement: placement::PLACEMENT,
    quarantine: quarantine::QUARANTINE,
    worker: worker::WORKER,
};

//! The cluster's tuning values, each with its reason.
//!
//! They decide how soon the cluster reacts and how much memory it uses, but never an answer.
//! [`TUNING`] holds the fixed ones. A worker is given [`Settings`] when it starts, so that operators
//! and the simulator can vary those, and they include the values of [`overload`] control.

mod detection;
mod exchange;
mod outputs;
pub(crate) mod overload;
mod placement;
mod quarantine;
mod settings;
mod standbys;
mod time;
mod views;
mod worker;

pub use detection::Service;
pub use settings::Settings;

/// The cluster's fixed tuning values.
pub struct Tuning {
    pub detection: detection::Detection,
    pub views: views::Views,
    pub(crate) placement: placement::Placement,
    pub(crate) quarantine: quarantine::Quarantine,
    pub(crate) exchange: exchange::Exchange,
    pub(crate) outputs: outputs::Outputs,
    pub(crate) standbys: standbys::Standbys,
    pub(crate) time: time::Time,
    pub(crate) worker: worker::Worker,
}

pub const TUNING: Tuning = Tuning {
    detection: detection::DETECTION,
    views: views::VIEWS,
    placement: placement::PLACEMENT,
    quarantine: quarantine::QUARANTINE,
    exchange: exchange::EXCHANGE,
    outputs: outputs::OUTPUTS,
    standbys: standbys::STANDBYS,
    time: time::TIME,
    worker: worker::WORKER,
};

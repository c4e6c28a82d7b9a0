//! Larkspur Tickets, the example application.
//!
//! Fans keep money in wallets and buy seats or floor tickets with it. A purchase holds the seat,
//! charges the fan, pays the promoter and issues a ticket, or does none of these.

mod amount;
pub mod floor;
pub mod order;
pub mod promoter;
pub mod report;
pub mod sale;
pub mod seat;
pub mod section;
pub mod ticket;
pub mod wallet;

pub use floor::Floor;
pub use order::Order;
pub use promoter::Promoter;
pub use report::Report;
pub use seat::Seat;
pub use section::Section;
pub use ticket::Ticket;
pub use wallet::Wallet;

pub fn application() -> epochwright::Application {
    epochwright::application!(Wallet, Promoter, Ticket, Seat, Floor, Section, Order, Report)
}

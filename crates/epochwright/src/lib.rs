//! Stateful functions with serializable transactions.

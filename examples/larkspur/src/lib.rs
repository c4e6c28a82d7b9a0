//! Larkspur Tickets, the example application.

//! Open-loop load, histories and the checker.

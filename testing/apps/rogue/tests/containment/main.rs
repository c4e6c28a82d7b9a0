//! Bad code, damaged data and bad machines, on real processes.

mod agreement;
mod bad_calls;
mod club;
mod copied_folder;
mod damage;
mod diagnosis;
mod full_log;
mod held_keys;
mod helpers;
mod leaks;
mod lost_objects;
mod outputs;
mod poison;
mod reads;
mod replays;
mod rig;
mod slow_calls;
mod stalled_stderr;
mod store_limit;
mod wrong_clock;

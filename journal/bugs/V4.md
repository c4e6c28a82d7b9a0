# V4: An argument whose decoding panicked stopped the gateway

**How it showed.** A Rust argument type panicked on hostile text. No line of that batch got a reply, and if another call was read in the
same turn, the gateway exited.

**Cause.** The gateway runs the application's decoding to check arguments, and did not catch a panic in it.

**Fix.** It catches the panic, and treats the arguments as wrong. The call gets `bad_request`.

**Test.** `an_argument_whose_decoding_panics_is_a_bad_request` in `crates/gateway/tests/http/batches.rs`.

**Cost.** None.

**Attacked.** An independent check tried to find other application code that a request runs, by reading the validation only. Single calls, reads and batches all pass through the one guarded check.

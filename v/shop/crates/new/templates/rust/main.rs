fn main() -> std::process::ExitCode {
    // List every entity type here.
    epochwright::main!(@CRATE@::Wallet)
}

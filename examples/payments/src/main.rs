fn main() -> std::process::ExitCode {
    epochwright::main!(payments::Order)
}

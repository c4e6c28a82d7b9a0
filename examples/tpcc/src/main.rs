fn main() -> std::process::ExitCode {
    epochwright::main!(application = tpcc::application())
}

fn main() -> std::process::ExitCode {
    epochwright::main!(application = payments::application())
}

fn main() -> std::process::ExitCode {
    epochwright::main!(application = larkspur::application())
}

fn main() -> std::process::ExitCode {
    epochwright::main!(queues::Queue)
}

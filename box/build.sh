export CARGO_PROFILE_RELEASE_DEBUG=0
cargo build -q --release --bin larkspur && EPOCHWRIGHT_TOOLS=$PWD/../tools python3 box/one.py install

export CARGO_PROFILE_RELEASE_DEBUG=0
(cd ../start && cargo fetch -q); cargo fetch -q
(cd ../start && cargo build -q --release --bin larkspur) & 
cargo build -q --release --bin larkspur && wait $! && EPOCHWRIGHT_TOOLS=$PWD/../tools python3 box/one.py install

export CARGO_PROFILE_RELEASE_DEBUG=0; S=$PWD/box/first.py
for v in ../start .; do (cd $v && cargo fetch -q); done
build() { (cd $1 && cargo build -q --release --bin larkspur && PORT=$2 python3 $S install); }
build ../start 5000 & build . 9000 && wait $!

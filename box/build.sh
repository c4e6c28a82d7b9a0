# build.sh [apps]: builds all versions at once.
export CARGO_PROFILE_RELEASE_DEBUG=0 EPOCHWRIGHT_TOOLS=$PWD/../tools
cc -shared -fPIC -o box/slow.so box/slow.c; python3 -m venv venv; venv/bin/pip -q install 'msgspec>=0.23,<1'
for v in $OTHERS .; do (cd $v && cargo fetch -q); done
for v in $OTHERS; do (cd $v && cargo build -q --release --bin larkspur) & done
[ -d v/shop ] && (cd v/shop && cargo build -q --release -p epochwright-python -p epochwright-load && cp target/release/lib_native.so python/epochwright/_native.so) &
if [ "$1" ]; then
  (cargo build -q --release --target-dir t2 -p epochwright-python && cp t2/release/lib_native.so python/epochwright/_native.so) &
  cargo build -q --release --bins -p larkspur -p tpcc -p epochwright-load
else cargo build -q --release --bin larkspur; fi
python3 box/one.py install; wait

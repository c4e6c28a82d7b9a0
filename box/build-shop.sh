export CARGO_PROFILE_RELEASE_DEBUG=0
python3 -m venv ../venv; ../venv/bin/pip -q install 'msgspec>=0.23,<1'
for v in ../start .; do (cd $v && cargo fetch -q); done
build() { (cd $1 && cargo build -q --release -p epochwright-python -p epochwright-load && cp target/release/lib_native.so python/epochwright/_native.so); }
build ../start & build . && wait $!

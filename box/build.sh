export CARGO_PROFILE_RELEASE_DEBUG=0
cc -shared -fPIC -o box/slow.so box/slow.c
for v in ../start v/first .; do (cd $v && cargo fetch -q); done
build() { (cd $2 && cargo build -q --release --bin larkspur) && PORT=$3 python3 box/final.py $1 $2 install; }
build first v/first 5000 & build old ../start 7000 & build new . 9000; rc=$?; wait; exit $rc

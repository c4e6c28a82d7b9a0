#!/bin/bash
F=$(dirname $(realpath $0)); export OFF_FILE=/dev/shm/off-$$ NEW=$([ -d flips ] && echo 1); L=$PWD/target/release/larkspur
cc -O2 -shared -fPIC $F/slow-sync.c -o /tmp/slow.so; export PATH=$PWD/.venv/bin:$PWD/target/release:$PATH
c() { cmds=$1; shift; echo . > $OFF_FILE; echo ". $F/lib.sh; warm; $cmds" | $F/cl.sh $L "$@" 2>/dev/null; echo; }
c 'b A . $SALE; [ -z "$NEW" ] || b a spacing $SALE' 12 12 3
[ -z "$NEW" ] || OFF=extra c 'b a4 . $SALE' 12 12 3
c 'v hubs ". feeds quiet" $SALE; v floor ". quota routing" floor --rate 200k --duration 3s; v peak ". routing" all-buy --fans 1M --rate 600k --duration 2s' 12 3 3
SLOW=/tmp/slow.so c 'v slow ". spacing" $SALE; v sfloor ". quota" floor --rate 150k --duration 3s;  v lapse ". routing" lapse --rate 20k --duration 3s --hold-seconds 1' 12 3 3 --step-delay 5ms
echo . > $OFF_FILE
up() { D=$(mktemp -d); "$@" --dir $D/c --port 15000 > $D/up.log 2>&1 & U=$!; export D G=http://127.0.0.1:15000,http://127.0.0.1:15001 B=$L
  curl -sf --retry 40 --retry-delay 1 --retry-all-errors -o /dev/null http://127.0.0.1:15000/readyz || tail -2 $D/up.log; sleep 0.5; }
down() { kill $U; wait $U; rm -rf $D; }
. $F/lib.sh
for OFF in extra ${NEW:+lone}; do export OFF; echo -n "[$OFF] "
  up $L up --workers 12; warm; b lone . $SALE; down
  up epochwright up python/examples/larkspur.py --workers 20 --gateways 4; G=$G,http://127.0.0.1:15002,http://127.0.0.1:15003; RATE=100k warm; b py . sale --rate 200k --duration 4s; down
  (cd examples/shop; timeout 90 python compare.py --systems epochwright --rounds 1 --rates 15000 --seconds 4 --p99-ms 3000 --up '--workers 20' --only-answers 2>&1 | tail -1 | tr -s ' ' | cut -c1-100 | sed 's/^/shop /' | tr '\n' ';')
  up tpcc up --workers 20; T="timeout 60 tpcc-bench --dir $D/c --warehouses 40 --items 10000 --customers 300"; $T populate >/dev/null 2>&1; $T run 10000:1s >/dev/null 2>&1; $T run 20000:3s 2>&1 | tail -1 | tr -s " " | cut -c1-80 | tr "\n" "|"; down; echo
done 2>/dev/null; echo "${SECONDS}s"

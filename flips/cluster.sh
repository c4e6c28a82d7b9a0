#!/bin/bash
# cl.sh BIN WORKERS PER_MACHINE REPLICAS [worker flags] -- then commands on stdin, with $G set
B=$1 W=$2 PER=$3 R=$4; shift 4; D=$(mktemp -d); pids=(); export EPOCHWRIGHT_INSECURE=1 B D
trap 'kill -9 ${pids[@]} 2>/dev/null; wait 2>/dev/null; rm -rf $D' EXIT
s() { n=$1; shift; $ON "$B" "$@" > $D/$n.log 2>&1 </dev/null & pids+=($!); echo $! > $D/$n.pid; }
[ -z "$CORES" ] || export ON="taskset -c 24-31"
if [ $R = 3 ]; then L=127.0.0.1:14001,127.0.0.1:14002,127.0.0.1:14003; for i in 1 2 3; do LD_PRELOAD=$SLOW s log$i log --dir $D/log$i --listen 127.0.0.1:1400$i --replicas $L; done
else L=127.0.0.1:14001; LD_PRELOAD=$SLOW s log1 log --dir $D/log --listen $L; fi
L=embedded://$L; mkdir $D/store
s co coordinator --listen 127.0.0.1:14010 --log $L --expect-workers $W
for g in 1 2; do s g$g gateway --listen 127.0.0.1:1402$g --log $L; done
for ((i=0;i<W;i++)); do n=$(printf w%02d $i); ON=${CORES:+taskset -c $((i/8*8))-$((i/8*8+7))} s $n worker --name $n --data-dir $D/$n --listen 127.0.0.1:$((14100+i)) --metrics-listen 127.0.0.1:$((14200+i)) --machine m$(printf %02d $((i/PER))) --log $L --store $D/store --coordinators 127.0.0.1:14010 --memory-limit 6000 "$@"; done
for g in 1 2; do curl -sf --retry 60 --retry-delay 1 --retry-all-errors -o /dev/null http://127.0.0.1:1402$g/readyz || tail $D/*.log; done
export G=http://127.0.0.1:14021,http://127.0.0.1:14022; bash -s

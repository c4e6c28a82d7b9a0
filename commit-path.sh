#!/bin/bash
# b.sh BINARY LABEL REPLICAS SYNC_US STEP_DELAY VICTIM
L=$1; P=${PORT:-7400}; N=${N:-12}; D=$(mktemp -d); H=127.0.0.1; pids=(); declare -A pid
go() { n=$1; shift; "$@" --log-file $D/$n.log & pid[$n]=$!; pids+=($!); }
R=$H:$P; X=; [ $3 = 3 ] && { R=$R,$H:$((P+1)),$H:$((P+2)); X="--replicas $R"; }
PRE=; [ $4 != 0 ] && PRE=$(dirname $L)/slow.so
for i in $(seq 0 $(($3-1))); do go l$i env LD_PRELOAD=$PRE SYNC_US=$4 $L log --listen $H:$((P+i)) --dir $D/l$i $X; done
LOG="--log embedded://$R"; go c $L coordinator --listen $H:$((P+3)) $LOG --partitions 1024 --expect-workers $N
S=; [ $5 != 0 ] && S="--step-delay $5"
for i in $(seq 0 $((N-1))); do go w$i $L worker --name w$i --listen $H:$((P+10+i)) $LOG --store $D/store --coordinators $H:$((P+3)) --data-dir $D/w$i $S; done
for i in 4 5; do go g$i $L gateway --listen $H:$((P+i)) $LOG --store $D/store; done
sleep 3; : >$D/err
( until grep -q Ready $D/err $D/out 2>/dev/null || [ -e $D/done ]; do sleep 0.05; done; sleep 0.5; exec >&-; [ $6 = - ] || { sleep 3; kill -9 ${pid[$6]}; } ) |
 { timeout 90 $L bench sale --gateways http://$H:$((P+4)) --gateways http://$H:$((P+5)) --rate ${RATE:-250k} --duration 5s --closing-reads ${READS:-20k} --start-on-input >$D/out 2>$D/err; touch $D/done; }
cpu=$(awk '{print ($14+$15)/100}' /proc/${pid[w0]}/stat /proc/${pid[w7]:-${pid[w2]}}/stat 2>/dev/null | xargs)
tail -1 $D/out | python3 -c "
import json,sys
d=json.load(sys.stdin);c=d['committed'];s={x['name']:x['mean_ms'] for x in d['breakdown']['stages']}
print('$2 p50',c['p50_ms'],'p99',c['p99_ms'],'gap',c['longest_gap_ms'],'cut_append',s['cut_append'],'cut_read',s['cut_read'],'steps',round(sum(v for k,v in s.items() if 'step' in k),1),'ok',d['check']['passed'],'refused',d['refused'],'cpu $cpu')" || tail -5 $D/err
[ -z "$V" ] || { du -sm $D/l0/*; grep -ihE 'redone|recover|error' $D/w2.log | tail -5; }
kill -9 ${pids[@]} 2>/dev/null; wait 2>/dev/null; rm -rf $D

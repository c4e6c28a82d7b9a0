#!/bin/bash
# One machine's share of the two-hour run in docs/benchmarks/large-state.md. Start the cluster with
# many-machines.sh, and then run this on every machine with the same START. It returns when the run is over.
set -eu

if [ $# -ne 5 ]; then
    cat >&2 <<USAGE
usage: $0 ROLE INDEX FOLDER START HOSTS

  ROLE    log, ceph, gateway, worker or load
  INDEX   this machine's place in its role's list, from 0
  FOLDER  as given to many-machines.sh
  START   the Unix time at which the load begins, at least 20 s from now
  HOSTS   for load, the gateways' hosts; for the others, all hosts of their own role

  LARKSPUR, LOGS, PREFIX and WORKERS_EACH are as for many-machines.sh.
  ROUNDS  of ten minutes, each with one kill [12]
USAGE
    exit 2
fi
role=$1 index=$2 folder=$3 start=$4
IFS=, read -ra hosts <<<"$5"
larkspur=${LARKSPUR:-target/release/larkspur} logs=${LOGS:-$folder/logs}
prefix=${PREFIX:-sales} each=${WORKERS_EACH:-8} rounds=${ROUNDS:-12}
round=600
end=$((start + rounds * round))
mkdir -p "$logs"

sleep_until() {
    while (($(date +%s) < $1)); do sleep 0.2; done
}
# every SECONDS COMMAND...: appends the command's lines to samples.txt, each after the time.
every() {
    for ((at = start; at <= end; at += $1)); do
        sleep_until $at
        "${@:2}" | sed "s/^/$at /" >>"$logs/samples.txt" || true
    done
}
log_size() {
    echo "log$index log_bytes=$(du -sc --block-size=1 "$folder"/log-* 2>/dev/null | tail -1 | cut -f1)"
}
store_size() {
    local after= page bytes=0 objects=0
    local s3=http://$(getent ahostsv4 "${hosts[index]}" | awk 'NR == 1 { print $1 }'):7480
    while :; do
        page=$(curl -sf --max-time 20 --aws-sigv4 aws:amz:us-east-1:s3 --user epochwright:not-a-secret \
            -H x-amz-content-sha256:UNSIGNED-PAYLOAD "$s3/epochwright?marker=$after&prefix=$prefix") || return
        for size in $(grep -oP '<Size>\K\d+' <<<"$page"); do bytes=$((bytes + size)) objects=$((objects + 1)); done
        [[ $page == *'<IsTruncated>true'* ]] || break
        after=$(grep -oP '<Key>\K[^<]+' <<<"$page" | tail -1 | sed 's,/,%2F,g')
    done
    echo "store store_bytes=$bytes objects=$objects"
}
worker_gauges() {
    for ((i = 0; i < each; i++)); do
        printf w%03d $((index * each + i))
        curl -s --max-time 0.5 "localhost:$((7600 + i))/metrics" |
            awk 'sub(/^epochwright_worker_/, "") && /^(memory_bytes|compacted_bytes_total|(store|live|reply|unsaved)_bytes|old_ids) / { printf " %s=%s", $1, $2 }'
        echo
    done
}
# Kills another worker in the middle of each round, and starts it again ten seconds later.
kills() {
    for ((r = index; r < rounds; r += ${#hosts[@]})); do
        sleep_until $((start + r * round + round / 2))
        name=$(printf w%03d $((index * each + r / ${#hosts[@]} % each)))
        pid=$(pgrep -f -- "worker --name $name --data-dir $folder/")
        mapfile -d '' command <"/proc/$pid/cmdline"
        mapfile -d '' environment <"/proc/$pid/environ"
        echo "$(date +%s.%3N) $name" >>"$logs/kills.txt"
        kill -KILL "$pid"
        sleep 10
        env "${environment[@]}" "${command[@]}" >>"$logs/$name.log" 2>&1 </dev/null &
    done
}
# The history of two hours would not fit, so each round is a run of its own, with its own wallets.
# It is checked while the next one goes on.
load() {
    local gateways=$(printf http://%s:7400, "${hosts[@]}")
    for ((r = 0; r < rounds; r++)); do
        sleep_until $((start + r * round - 15))
        "$larkspur" bench transfer --gateways "${gateways%,}" --rate 175k --fans 50k --threads 2 \
            --id-lifetime 3m --start-at $((start + r * round)) --duration ${round}s --timeline 250ms \
            >"$logs/round-$r.json" 2>"$logs/round-$r.log" &
    done
    wait
}

case $role in
log) every 10 log_size ;;
ceph) ((index > 0)) || every 30 store_size ;;
gateway) ;;
worker) kills & every 1 worker_gauges ;;
load) load ;;
*)
    echo "unknown role: $role" >&2
    exit 2
    ;;
esac

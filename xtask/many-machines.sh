#!/bin/bash
# Starts one machine's share of the cluster in docs/benchmarks/many-machines.md, and returns.
# Run it on every machine, in any order, with the same four lists of hosts. Running it again
# restarts a machine whose processes have died. The network must be closed: nothing is authenticated.
set -eu

if [ $# -ne 7 ]; then
    cat >&2 <<USAGE
usage: $0 ROLE INDEX FOLDER LOG_HOSTS CEPH_HOSTS GATEWAY_HOSTS WORKER_HOSTS

  ROLE     log, ceph, gateway (with a coordinator) or worker; or
           load, which waits for all workers, runs the sale and prints where the time went; or
           stop, which kills what was started with this FOLDER
  INDEX    this machine's place in its role's list, from 0
  FOLDER   for this machine's data
  *_HOSTS  names, separated by commas: 3 for the log, and 3 or more for Ceph

  LARKSPUR      the program [target/release/larkspur]
  MEASURE       the program that measures [target/release/epochwright-measure]
  MEASURE_FLAGS for its command "run", such as --duration 60s --save FILE
  BENCH_FLAGS   for "larkspur bench" [sale --threads 6]
  LOGS          the folder for the processes' output, and for a file with each one's ID [FOLDER/logs]
  PREFIX        a new one gives an empty cluster in the same folders [sales]
  WORKERS_EACH  workers on each worker machine [8]
  MEMORY_MIB    each worker's memory limit [its share of the machine]
  SHARDS        of a new embedded log; with fewer than the owners' machines, some are read twice [8]
  SPIN          the --spin of the first SPINNERS workers on each machine; the first is its hub [0s]
  SPINNERS      [all]
  OSD_GIB       how much each Ceph machine may hold [32]
  ZONE          this machine's zone; give it to all Ceph and worker machines, or to none
USAGE
    exit 2
fi
role=$1 index=$2 folder=$3
IFS=, read -ra log_hosts <<<"$4"
IFS=, read -ra ceph <<<"$5"
IFS=, read -ra gateways <<<"$6"
IFS=, read -ra workers <<<"$7"
# A dozen S3 gateways are enough, however many machines the data needs.
s3=("${ceph[@]:0:12}")
larkspur=${LARKSPUR:-target/release/larkspur} logs=${LOGS:-$folder/logs}
measure=${MEASURE:-target/release/epochwright-measure}
prefix=${PREFIX:-sales} each=${WORKERS_EACH:-8}

# The test store's fixed keys.
export EPOCHWRIGHT_INSECURE=1 AWS_ACCESS_KEY_ID=epochwright AWS_SECRET_ACCESS_KEY=not-a-secret
[ -z "${ZONE:-}" ] || export EPOCHWRIGHT_ZONE=$ZONE
mkdir -p "$folder" "$logs"

# runs NAME: whether that process is alive. Another may have got its ID, but not its output.
runs() {
    [ -f "$logs/$1.pid" ] && [ "/proc/$(<"$logs/$1.pid")/fd/2" -ef "$logs/$1.log" ]
}
# launch NAME PROGRAM ARGUMENTS...
launch() {
    if ! runs "$1"; then
        "${@:2}" >>"$logs/$1.log" 2>&1 </dev/null &
        echo $! >"$logs/$1.pid"
    fi
}
# start NAME ARGUMENTS...
start() {
    launch "$1" "$larkspur" "${@:2}"
}
# list FORMAT HOSTS...
list() {
    local all
    all=$(printf "$1," "${@:2}")
    echo "${all%,}"
}
# Ceph takes no host names.
ip() {
    for host; do getent ahostsv4 "$host" | awk 'NR == 1 { print $1 }'; done
}

replicas=$(list %s:9192 "${log_hosts[@]}")
log=embedded://$replicas
log_server=(log --dir "$folder/log-$prefix" --listen 0.0.0.0:9192 --replica "$index" --replicas "$replicas")
log_server+=(--shards "${SHARDS:-8}")

if [[ $role =~ ^(log|gateway|worker)$ ]]; then
    launch measure "$measure" node --listen 0.0.0.0:7700 --dir "$folder"
fi

case $role in
log)
    start embedded "${log_server[@]}"
    ;;
ceph)
    me=$(ip "${ceph[index]}")
    monitors=(--monitors "$(list %s:3300 $(ip "${ceph[@]:0:3}"))")
    if ((index < 3)); then
        start mon ceph mon --dir "$folder/mon" --listen "$me:3300" "${monitors[@]}"
    fi
    start osd ceph osd --dir "$folder/osd" --listen "$me:6800" "${monitors[@]}" --name "osd-$index" --gib "${OSD_GIB:-32}"
    if ((index < ${#s3[@]})); then
        start s3 ceph gateway --dir "$folder/s3" --listen "$me:7480" "${monitors[@]}" \
            $( ((index == 0)) && echo --first --osds ${#ceph[@]})
    fi
    ;;
gateway)
    start coordinator coordinator --listen 0.0.0.0:7300 --log "$log" \
        --expect-workers $((each * ${#workers[@]}))
    start gateway gateway --listen 0.0.0.0:7400 --log "$log"
    ;;
worker)
    store="s3://epochwright/$prefix?endpoint=$(list http://%s:7480 $(ip "${s3[@]}"))"
    mebibytes=$(awk -v each="$each" '/MemTotal/ { print int($2 / 1024 / each) }' /proc/meminfo)
    for ((i = 0; i < each; i++)); do
        name=$(printf w%03d $((index * each + i)))
        start "$name" worker --name "$name" --data-dir "$folder/$name" --memory-limit "${MEMORY_MIB:-$mebibytes}" \
            --listen "0.0.0.0:$((7500 + i))" --advertise "${workers[index]}:$((7500 + i))" \
            --metrics-listen "0.0.0.0:$((7600 + i))" $( ((i < ${SPINNERS:-$each})) && echo ${SPIN:+--spin "$SPIN"}) \
            --log "$log" --store "$store" --coordinators "$(list %s:7300 "${gateways[@]}")"
    done
    ;;
load)
    # The first view has all the workers that the coordinators expect.
    for gateway in "${gateways[@]}"; do
        curl --silent --show-error --fail --retry 180 --retry-delay 1 --retry-all-errors \
            --output /dev/null "http://$gateway:7400/readyz" 2>"$logs/load.log" ||
            { echo "$gateway is not ready: $(tail -1 "$logs/load.log")" >&2 && exit 1; }
    done
    exec "$measure" run --log "$4" --gateways "$6" --workers "$7" --workers-each "$each" ${MEASURE_FLAGS:-} \
        -- "$larkspur" bench ${BENCH_FLAGS:-sale --threads 6} --gateways "$(list http://%s:7400 "${gateways[@]}")"
    ;;
stop)
    for file in "$logs"/*.pid; do
        name=$(basename "$file" .pid)
        while runs "$name" && kill -KILL "$(<"$file")"; do sleep 0.05; done
    done
    ;;
*)
    echo "unknown role: $role" >&2
    exit 2
    ;;
esac

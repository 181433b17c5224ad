#!/usr/bin/env bash
# Counts the bad operations of go-redis, through routers with TLS, while the zone of the controllers' leader fails during a plan.
# Each zone is a network namespace. It needs root, iproute2 and jq, and exits with 1 after a bad operation or a wrong answer.
set -euo pipefail

if (($# < 2)) || [[ ! $2 =~ ^(kill|pause|partition)$ ]]; then
  echo "usage: $0 BINARY kill|pause|partition [MACHINES_PER_ZONE] [OPERATIONS_PER_SECOND] [OUTAGE_SECONDS]" >&2
  exit 2
fi
if (($$ != 1)); then
  # The kernel ends every process and mount with the namespaces.
  exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
fi

binary=$(realpath "$1")
readonly binary fault=$2 machine_count=${3:-4} rate=${4:-12000} outage_seconds=${5:-40}
readonly nodes_per_machine=12 shard_count=$((12 * machine_count))
directory=$(mktemp -d)
cd "$directory"
echo "the data and the logs are in $directory"
export GOMAXPROCS=4
readonly credentials=(--tls-ca certs/ca.pem --user admin --password-file admin.password)

list_hosts() { seq -f "10.0.$1.%g" "$machine_count"; }
list_routers() { list_hosts "$1" | sed 's/$/:10020/' | paste -sd,; }
run_in_zone() { ip netns exec "zone$1" "$binary" "${@:2}" "${credentials[@]}"; }
call_cluster() { run_in_zone "$1" "${@:2}" --seed "$(list_routers "$1")"; }
signal_zone() { ip netns pids "zone$1" | xargs kill "-$2"; }

create_zones() {
  mount -t tmpfs tmpfs /run
  ip link add bridge0 type bridge
  ip link set bridge0 up
  printf 'shards = %d\nmemory = "256MiB"\nbase_port = 7000\ncertificate_dir = "certs"\nusers_file = "users.toml"\n' "$shard_count" >cluster.toml
  for zone in 1 2 3; do
    ip netns add "zone$zone"
    ip link add "link$zone" master bridge0 up type veth peer name eth0 netns "zone$zone"
    ip -n "zone$zone" link set lo up
    ip -n "zone$zone" link set eth0 up
    local has_controller=true
    for host in $(list_hosts "$zone"); do
      ip -n "zone$zone" address add "$host/16" dev eth0
      "$binary" certs --dir certs --hosts "$host" >/dev/null
      printf '[[machines]]\nhosts = ["%s"]\nzone = "zone%d"\nnodes = %d\ncontroller = %s\n' "$host" "$zone" $nodes_per_machine $has_controller >>cluster.toml
      has_controller=false
    done
  done
  "$binary" users set admin --role operator --users-file users.toml --password-file admin.password >/dev/null
}

start_zones() {
  local process_ids=()
  for zone in "$@"; do
    for host in $(list_hosts "$zone"); do
      run_in_zone "$zone" cluster up --topology cluster.toml --machine "$host" --dir "$host" --detach >"$host.log" 2>&1 &
      process_ids+=($!)
    done
  done
  for process_id in "${process_ids[@]}"; do wait "$process_id"; done
}

create_zones
start_zones 1 2 3
lost_zone=$(call_cluster 1 status --json | jq -r '.controllers[] | select(.is_leader) | .address' | cut -d. -f3)
readonly lost_zone survivors=($((lost_zone % 3 + 1)) $(((lost_zone + 1) % 3 + 1)))
# The limit keeps migrations running until the fault.
for ((shard = 0; shard < shard_count; shard++)); do call_cluster 1 import-limit --shard "$shard" --bytes-per-second 96KB >/dev/null; done

readonly start_time=$((EPOCHSECONDS + 20))
client_ids=()
for index in 0 1; do
  call_cluster "${survivors[index]}" bench --client go-redis --clients 2 --client-index "$index" --slot-groups 1 --random-seed 1 --rate "$rate" --load-rate 0 \
    --start-at "$start_time" --duration "$((outage_seconds + 30))s" >"client$index.txt" 2>&1 &
  client_ids+=($!)
done
sleep $((start_time + 8 - EPOCHSECONDS))
mapfile -t drained_shards < <(seq 0 5 $((shard_count - 1)))
call_cluster "${survivors[0]}" shard drain "${drained_shards[@]}" --detach >plan.txt
sleep 1.5
echo "$fault of zone$lost_zone with $(call_cluster "${survivors[0]}" status --json | jq .active_migration_count) migrations running"
case $fault in
kill) signal_zone "$lost_zone" KILL && sleep "$outage_seconds" && start_zones "$lost_zone" ;;
pause) signal_zone "$lost_zone" STOP && sleep "$outage_seconds" && signal_zone "$lost_zone" CONT ;;
partition) ip link set "link$lost_zone" nomaster && sleep "$outage_seconds" && ip link set "link$lost_zone" master bridge0 ;;
esac

exit_code=0
for client_id in "${client_ids[@]}"; do wait "$client_id" || exit_code=1; done
cat client0.txt client1.txt
if grep -q '^bad operations: *[1-9]' client0.txt client1.txt; then exit_code=1; fi
call_cluster "${survivors[0]}" rebalance status --json | jq -r '"the plan is " + .state'
call_cluster "${survivors[0]}" verify >verify.txt || exit_code=1
exit $exit_code

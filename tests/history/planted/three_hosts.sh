#!/bin/bash
# Records a campaign on three network namespaces, and from outside partitions one, pauses one and
# cuts the power of one. Usage: three_hosts.sh KESTREL_HISTORY SCENARIO RECORD [OPTION...]
set -eu
if [ $$ != 1 ]; then
  exec unshare --user --map-root-user --net --pid --mount-proc --fork --kill-child "$0" "$@"
fi
program=$1
shift
start_at=$(($(date +%s) + 4))
window=16
round_begins=$((start_at + window + window / 4))

ip link add bridge type bridge
ip link set bridge up
mount -t tmpfs none /run
for host in 0 1 2; do
  ip netns add "host$host"
  ip link add "port$host" master bridge up type veth peer name wire netns "host$host"
  ip -n "host$host" address add "192.0.2.1$host/24" dev wire
  ip -n "host$host" link set wire up
done

options=("$@")
recorders=()
boot() {
  setsid ip netns exec "host$1" "$program" campaign "${options[@]}" --round 20 --window $window \
    --hosts 192.0.2.10,192.0.2.11,192.0.2.12 --host-index "$1" --start-at $start_at &
  recorders[$1]=$!
}
at() { while [ "$(date +%s)" -lt $((round_begins + $1)) ]; do sleep 0.1; done; }

for host in 0 1 2; do boot $host; done
at 1 && ip link set port0 nomaster
at 6 && ip link set port0 master bridge
at 8 && kill -STOP -- "-${recorders[1]}"
at 13 && kill -CONT -- "-${recorders[1]}"
at 14 && kill -KILL -- "-${recorders[2]}"
at 16 && boot 2
for recorder in "${recorders[@]}"; do wait "$recorder"; done

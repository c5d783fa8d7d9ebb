# shellcheck shell=bash
# The test network of gateway-demo, gateway-bench and gateway-tcp.
#
#   handsets ---- access ==ck-inside== gateways ==ck-outside== border ---- server
#   100.64.0.2+   100.64.0.1           and cluster             192.0.2.1   192.0.2.10

# shellcheck disable=SC2034  # The scripts that source this file use these.
readonly server_address=192.0.2.10 server_address_v6=2001:db8:ffff::10
readonly public_prefix=198.18.0.0/30 subscriber_prefix=100.64.0.0/10 subscriber_prefix_v6=2001:db8::/48
readonly router_mac=02:00:00:00:00:01
chainkeeper=${CHAINKEEPER:-build/release/bin/chainkeeper}
gateway_pids=()
gateway_prefix=() # The command that runs a gateway, if any.

fail() {
  echo "FAILED: $*" >&2
  exit 1
}

print_logs() {
  find "$work_directory" \( -name '*.log' -o -name 'gateway-*.jsonl' \) -size +0 ! -name 'etcd*' \
    -exec tail --verbose --lines=8 {} + >&2
}

# wait_until DESCRIPTION COMMAND...
wait_until() {
  local description=$1 deadline=$((SECONDS + 60))
  until "${@:2}"; do
    ((SECONDS < deadline)) || fail "timeout after 60 s waiting until $description"
    sleep 0.05
  done
}

# Runs this script again with the given arguments as the first process of new PID, mount and
# network namespaces. However it ends, the kernel then removes all that it started and created.
enter_sandbox() {
  if (($$ == 1)); then
    trap 'exit 130' INT TERM HUP
    mount -t tmpfs sandbox /run
    ip link set lo up
    work_directory=$(mktemp -d /run/gateway.XXXXXX)
    export TMPDIR=$work_directory
    trap '(($? == 0)) || print_logs' EXIT
    return
  fi
  local sandbox=(unshare --pid --mount --net --mount-proc --fork --kill-child)
  if ((EUID != 0)) || [[ ! -c /dev/net/tun ]] || ! "${sandbox[@]}" true 2>/dev/null; then
    echo "SKIPPED: $0 needs root, /dev/net/tun, and permission to create namespaces" >&2
    exit 77
  fi
  [[ -x $chainkeeper ]] || fail "$chainkeeper does not exist; run scripts/build"
  exec "${sandbox[@]}" "$BASH" "scripts/${0##*/}" "$@"
}

run_in() { ip netns exec "$@"; }

# connect_namespaces LEFT RIGHT: each end of the link is named after the namespace that it faces.
connect_namespaces() {
  ip -n "$1" link add name "to-$2" up type veth peer name "to-$1" netns "$2"
  ip -n "$2" link set "to-$1" up
}

create_hosts() {
  local namespace
  for namespace in handsets access border server; do
    ip netns add "$namespace"
    ip -n "$namespace" link set lo up
    run_in "$namespace" sysctl -q net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 \
      net.ipv6.conf.default.accept_dad=0 net.ipv4.icmp_ratelimit=0
  done
  connect_namespaces handsets access
  connect_namespaces border server
  ip -n access address add 100.64.0.1/10 dev to-handsets
  ip -n access address add 2001:db8::1/64 dev to-handsets
  ip -n handsets address add 100.64.0.2/10 dev to-access
  ip -n handsets address add 2001:db8::2/64 dev to-access
  ip -n handsets route add default via 100.64.0.1
  ip -n handsets route add default via 2001:db8::1
  ip -n border address add 192.0.2.1/24 dev to-server
  ip -n border address add 2001:db8:ffff::1/64 dev to-server
  ip -n server address add $server_address/24 dev to-border
  ip -n server address add $server_address_v6/64 dev to-border
  ip -n server route add default via 192.0.2.1
  ip -n server route add default via 2001:db8:ffff::1
}

add_subscriber() { ip -n handsets address add "$1/10" dev to-access; }

# create_vxlan_device ROUTER ROUTER_ADDRESS DEVICE VNI
create_vxlan_device() {
  connect_namespaces chain "$1"
  ip address add 10.0.0.1 peer "$2" dev "to-$1"
  ip -n "$1" address add "$2" peer 10.0.0.1 dev to-chain
  # No hardware is behind a veth device to finish checksums and split large segments.
  run_in "$1" ethtool --offload to-chain tx off >/dev/null
  ip -n "$1" link add "$3" address $router_mac mtu 1450 up \
    type vxlan id "$4" local "$2" remote 10.0.0.1 dstport 4789
}

# create_network MODE: also sets gateway_flags.
create_network() {
  create_hosts
  if [[ $1 == tun ]]; then
    ip -n access tuntap add ck-inside mode tun multi_queue
    ip -n border tuntap add ck-outside mode tun multi_queue
    ip -n access link set ck-inside up
    ip -n border link set ck-outside up
    gateway_flags=(--mode tun --inside-netns access --outside-netns border)
  else
    ip netns attach chain $$
    create_vxlan_device access 10.0.0.2 ck-inside 1
    create_vxlan_device border 10.0.0.3 ck-outside 2
    gateway_flags=(--mode vxlan --listen 10.0.0.1 --inside-peer 10.0.0.2 --outside-peer 10.0.0.3
      --inside-peer-mac "$router_mac" --outside-peer-mac "$router_mac")
  fi
  ip -n access route add default via 169.254.0.1 dev ck-inside onlink
  ip -n access -6 route add default via fe80::1 dev ck-inside
  ip -n border route add $public_prefix via 169.254.0.1 dev ck-outside onlink
  ip -n border route add $subscriber_prefix_v6 via fe80::1 dev ck-outside
}

# select_cpus CPU...: for this shell and the programs that it starts from now on.
select_cpus() { taskset --cpu-list --pid "$(tr ' ' , <<<"$*")" $$ >/dev/null; }

# steer_received_packets NAMESPACE DEVICE CPU...
steer_received_packets() {
  local mask
  mask=$(python3 -c 'import sys; mask = sum(1 << int(cpu) for cpu in sys.argv[1:])
print(mask.to_bytes(mask.bit_length() // 32 * 4 + 4).hex(",", 4).removeprefix("00000000,"))' \
    "${@:3}")
  run_in "$1" sh -c "echo $mask | tee /sys/class/net/$2/queues/rx-*/rps_cpus" >/dev/null
}

# steer_router_work MODE CPU...: moves the kernel work of the routers and hosts off the gateways'
# CPUs. The gateways must be running.
steer_router_work() {
  local router
  if [[ $1 == tun ]]; then
    steer_received_packets access ck-inside "${@:2}"
    steer_received_packets border ck-outside "${@:2}"
    return
  fi
  for router in access border; do
    steer_received_packets $router to-chain "${@:2}"
    # As the driver of a real interface does.
    ethtool --offload "to-$router" gro on
    # With that, the veth device has a ring of 256 frames, which a download overflows.
    tc -n $router qdisc add dev to-chain root pfifo limit 10000
  done
}

# start_gateway FLAGS...: its counters go to $work_directory/gateway-INDEX.jsonl.
start_gateway() {
  local path=$work_directory/gateway-${#gateway_pids[@]}
  "${gateway_prefix[@]}" "$chainkeeper" gateway "${gateway_flags[@]}" "$@" >"$path.jsonl" 2>"$path.log" &
  gateway_pids+=($!)
  wait_until "the gateway has started" grep -qs 'is forwarding' "$path.log"
}

# stop_gateway INDEX
stop_gateway() {
  kill "${gateway_pids[$1]}"
  wait "${gateway_pids[$1]}" || fail "gateway $1 exited with status $?"
}

# is_listening NAMESPACE PORT
is_listening() { [[ -n $(run_in "$1" ss -Hltn "sport = $2") ]]; }

# start_cluster CONFIG
start_cluster() {
  export CHAINKEEPER_CLUSTER_DIR=$work_directory/cluster
  "$chainkeeper" up --config "$1" >/dev/null
}

# start_iperf_server PORT: it ends with the sandbox.
start_iperf_server() {
  run_in server iperf3 --server --port "$1" &>/dev/null &
  wait_until "iperf3 listens" is_listening server "$1"
}

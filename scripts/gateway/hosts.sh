# shellcheck shell=bash disable=SC2154  # network.sh sets the variables.
# Two gateway hosts, which run BIRD, between the routers of network.sh. Each side is a switch.
#
#              inside, 10.1.0.0/24         outside, 10.2.0.0/24
#   access, .1 -------+------ host0, .10 ------+------- border, .1
#   cluster, .2 ------+------ host1, .11 ------+
#
# The cluster's own traffic shares the inside devices.

readonly side_names=(unused inside outside) side_routers=(unused access border)
host_gateway_indexes=()
declare -A bird_pids=()

# connect_to_switch NAMESPACE SIDE_NUMBER HOST_NUMBER
connect_to_switch() {
  local device=${side_names[$2]} queues=(numrxqueues 3 numtxqueues 3)
  ip -n "$1" link add "$device" "${queues[@]}" type veth peer name "$1-$2" "${queues[@]}" netns switch
  ip -n switch link set "$1-$2" master "$device" up
  run_in switch ethtool --offload "$1-$2" tx off >/dev/null
  # The cluster listens on 127.0.0.1.
  run_in "$1" sysctl -q "net.ipv4.conf.$device.route_localnet=1" "net.ipv6.conf.$device.accept_dad=0"
  ip -n "$1" address add "10.$2.0.$3/24" dev "$device"
  ip -n "$1" address add "fd00:$2::$3/64" dev "$device"
  ip -n "$1" link set "$device" up
}

# start_bird NAMESPACE: reads the configuration from standard input.
# shellcheck disable=SC2034  # failover_checks.sh uses bird_pids.
start_bird() {
  local path=$work_directory/bird-$1
  { echo 'log stderr all;' && cat; } >"$path.conf"
  ip netns exec "$1" sysctl --quiet --load packaging/bird/sysctl.conf
  # BFD must not wait for a CPU. A nice value counts only within its session.
  chrt --rr 2 ip netns exec "$1" bird -f -c "$path.conf" -s "$path.socket" 2>>"$path.log" &
  bird_pids[$1]=$!
}

# start_router SIDE_NUMBER IPV4_PREFIX IPV6_PREFIX: the router announces the prefixes.
start_router() {
  local router=${side_routers[$1]} number
  connect_to_switch "$router" "$1" 1
  run_in "$router" sysctl -q net.ipv{4,6}.fib_multipath_hash_policy=1
  for number in 10 11; do
    [[ $mode == xdp-vxlan ]] || break
    ip -n "$router" link add "tunnel$number" address "$router_mac" mtu 1450 up type vxlan \
      id "$1$number" local "10.$1.0.1" remote "10.1.0.$number" dstport 4789
    ip -n "$router" address add "10.$1.$number.1/24" dev "tunnel$number"
    ip -n "$router" address add "fd00:$1:$number::1/64" dev "tunnel$number"
  done
  start_bird "$router" <<EOF
router id 10.$1.0.1;
define ROUTER_AS = 6500$1;
include "$PWD/packaging/bird/router.conf";
protocol static { ipv4; route $2 blackhole; }
protocol static { ipv6; route $3 blackhole; }
protocol bgp from gateway_host { neighbor 10.$1.0.10 as 65000; }
protocol bgp from gateway_host { neighbor 10.$1.0.11 as 65000; }
EOF
}

create_routed_network() {
  local index
  create_hosts
  ip netns attach chain $$
  ip netns add switch
  ip -n switch link add inside up type bridge mcast_snooping 0
  ip -n switch link add outside up type bridge mcast_snooping 0
  connect_to_switch chain 1 2
  start_router 1 "$public_prefix" "$subscriber_prefix_v6"
  start_router 2 0.0.0.0/0 ::/0
  for index in 0 1; do
    ip netns add "host$index"
    # As on a host that runs containers.
    run_in "host$index" sysctl -q net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1
    connect_to_switch "host$index" 1 "1$index"
    connect_to_switch "host$index" 2 "1$index"
    ip -n "host$index" route add 127.0.0.0/8 via 10.1.0.2
    ip -n "host$index" route add default via 10.2.0.1
    ip -n "host$index" route add default via fd00:2::1
    ip -n border route add "10.1.0.1$index" via "10.2.0.1$index" # The tunnel endpoint.
  done
  ip -n access route add blackhole default metric 9999
  ip -n access -6 route add blackhole default metric 9999
  ip -n border route add blackhole "$public_prefix" metric 9999
  ip -n border route add blackhole "$subscriber_prefix_v6" metric 9999
}

# Prints the hosts that the routers' four routes use, such as "10 11 10 11 10 11 10 11".
list_next_hops() {
  local router family
  for router in access border; do
    for family in -4 -6; do
      ip -n $router $family route show protocol bird | grep -oP 'via \S+[.:]\K\d+' | sort
    done
  done | xargs
}
has_next_hops() { [[ $(list_next_hops) == "$1 $1 $1 $1" ]]; }
wait_for_next_hops() { wait_until "the routers use the hosts \"$1\"" has_next_hops "$1"; }

# start_host_bird INDEX
start_host_bird() {
  local number=1$1 subnet=0
  [[ $mode == xdp-ethernet ]] || subnet=$number
  start_bird "host$1" <<EOF
define GATEWAY_AS = 65000;
define INSIDE_ADDRESS = 10.1.0.$number;
define INSIDE_ROUTER = 10.1.0.1;
define INSIDE_NEXT_HOP4 = 10.1.$subnet.$number;
define INSIDE_NEXT_HOP6 = fd00:1:$subnet::$number;
define OUTSIDE_ADDRESS = 10.2.0.$number;
define OUTSIDE_ROUTER = 10.2.0.1;
define OUTSIDE_NEXT_HOP4 = 10.2.$subnet.$number;
define OUTSIDE_NEXT_HOP6 = fd00:2:$subnet::$number;
include "$PWD/packaging/bird/gateway.conf";
include "$PWD/packaging/bird/pool.conf";
EOF
}

# start_host_gateway INDEX
# shellcheck disable=SC2034  # start_gateway uses the variables.
start_host_gateway() {
  # The capabilities of the systemd unit.
  local gateway_prefix=(ip netns exec "host$1" setpriv "--bounding-set=-all,+net_admin,+net_raw,+bpf,+ipc_lock")
  local gateway_flags=(--mode "$mode" --announce --inside-peer 10.1.0.1 --outside-peer 10.2.0.1)
  [[ $mode == xdp-ethernet ]] || gateway_flags+=(--listen "10.1.0.1$1" --inside-vni "11$1"
    --outside-vni "21$1" --inside-peer-mac "$router_mac" --outside-peer-mac "$router_mac")
  host_gateway_indexes[$1]=${#gateway_pids[@]}
  start_gateway --inside-mtu 1400 --threads $((2 + $1))
}

# signal_host_gateway SIGNAL INDEX
signal_host_gateway() { kill "-$1" "${gateway_pids[${host_gateway_indexes[$2]}]}"; }

# set_switch_ports STATE PORT...: state 0 discards frames but keeps the carrier, and 3 forwards.
set_switch_ports() { printf "link set dev %s state $1\n" "${@:2}" | chrt --rr 2 bridge -n switch -batch -; }

# shellcheck shell=bash disable=SC2154  # network.sh sets the variables.
# The network and the checks of nat64-demo. Each check prints one line, or ends the script.

# A program reaches the name by DNS64, and the IPv4 literal through the CLAT.
readonly server_name=server.example
readonly server_hosts=("$server_name" "$server_address")
readonly clat_address=2001:db8:0:464::1 clat_prefix=2001:db8:64::/96

separate_ip_versions() {
  ip -n handsets -4 address flush dev to-access
  ip -n access -4 address flush dev to-handsets
  ip -n server -6 address flush dev to-border
  # The access router's errors then come from an address of no subscriber.
  ip -n access address add 2001:db8:aaaa::1/128 dev ck-inside
}

# Unbound has the root zone in a file, so it queries no other server.
start_dns64() {
  cat >"$work_directory/root.zone" <<END
. 300 SOA ns. root. 1 300 300 300 300
. 300 NS ns.
$server_name. 300 A $server_address
END
  cat >"$work_directory/unbound.conf" <<END
server:
  interface: 2001:db8::1
  access-control: 2001:db8::/48 allow
  module-config: "dns64 iterator"
  dns64-prefix: 64:ff9b::/96
  username: ""
  chroot: ""
  pidfile: ""
  use-syslog: no
auth-zone:
  name: "."
  zonefile: "$work_directory/root.zone"
  for-downstream: no
END
  run_in access unbound -d -c "$work_directory/unbound.conf" &>"$work_directory/unbound.log" &
  echo "nameserver 2001:db8::1" >"$work_directory/resolv.conf"
  mount --bind "$work_directory/resolv.conf" /etc/resolv.conf # In the sandbox's mount namespace.
  wait_until "the resolver synthesizes an address" has_synthesized_address
}

has_synthesized_address() { [[ $(run_in handsets getent hosts $server_name) == 64:ff9b::c000:20a* ]]; }

start_clat() {
  cat >"$work_directory/tayga.conf" <<END
tun-device clat
ipv4-addr 192.0.0.1
ipv6-addr 2001:db8:0:464::2
prefix $clat_prefix
map 192.0.0.2 $clat_address
END
  ip -n handsets tuntap add clat mode tun
  ip -n handsets link set clat up
  ip -n handsets address add 192.0.0.2/29 dev clat
  # RFC 6877 leaves room for the IPv6 header and a Fragment header.
  ip -n handsets route add default dev clat mtu 1472
  ip -n handsets route add $clat_address dev clat
  ip -n access route add $clat_address via 2001:db8::2
  run_in handsets tayga --nodetach --config "$work_directory/tayga.conf" &>"$work_directory/tayga.log" &
  wait_until "TAYGA answers" run_in handsets ping -q -c 1 -W 1 192.0.0.1 >/dev/null
}

# fetch_from HOST PATH [CURL_FLAG...]
fetch_from() {
  local version=--ipv4
  [[ $1 != "$server_name" ]] || version=--ipv6
  run_in handsets curl --disable --silent --show-error --fail --noproxy '*' --max-time 300 $version \
    "${@:3}" "http://$1$2"
}

# Replaces that of gateway/checks.sh, for download_during.
fetch() { fetch_from "$download_host" "${@:2}"; }

run_transfer() { run_in handsets python3 scripts/nat64/transfers.py "$@"; }

# trace_route FIRST_TTL LAST_TTL TRACEROUTE_ARGUMENT...: see check_traceroute.
trace_route() {
  local ttl
  for ttl in $(seq "$1" "$2"); do
    run_in handsets unshare --pid --fork traceroute -n -q 1 -f "$ttl" -m "$ttl" -w 10,0,0 "${@:3}" |
      awk 'NR > 1 {print $2}'
  done | xargs
}

# expect_equal DESCRIPTION ACTUAL EXPECTED
expect_equal() { [[ $2 == "$3" ]] || fail "$1 is \"$2\", expected \"$3\""; }

run_programs() {
  local host protocol
  for host in "${server_hosts[@]}"; do
    [[ $(fetch_from "$host" /) == 198.18.0.? ]] || fail "curl to $host shows no pool address"
    run_transfer datagrams "$host"
  done
  run_in handsets ping -6 -n -c 3 -i 0.1 -w 30 -s 1200 $server_name >/dev/null || fail "ping by name"
  run_in handsets ping -n -c 3 -i 0.1 -w 30 -s 1200 "$server_address" >/dev/null || fail "ping by address"
  for protocol in --udp --icmp --tcp; do
    # The UDP port is closed. The CLAT and the handset's kernel add two hops.
    expect_equal "traceroute -6 $protocol" "$(trace_route 2 3 -6 $protocol $server_name)" \
      "64:ff9b::c000:201 64:ff9b::c000:20a"
    expect_equal "traceroute $protocol" "$(trace_route 4 5 $protocol "$server_address")" \
      "192.0.2.1 $server_address"
  done
}

check_programs() {
  run_programs
  report programs "curl, ping, traceroute and fragmented UDP, by DNS64 and through the CLAT"
}

forget_path_mtus() {
  local namespace
  for namespace in handsets server; do
    ip -n $namespace -4 route flush cache
    ip -n $namespace -6 route flush cache
  done
}

# transfer_with_route_mtu NAMESPACE MTU ROUTE...: the hosts' own links keep an MTU of 1500.
transfer_with_route_mtu() {
  local host route
  for route in "${@:3}"; do ip -n "$1" -batch - <<<"route replace $route mtu lock $2"; done
  for host in "${server_hosts[@]}"; do
    forget_path_mtus
    run_transfer stream "$host"
    run_transfer datagrams "$host"
  done
  for route in "${@:3}"; do ip -n "$1" -batch - <<<"route replace $route"; done
}

check_smaller_mtus() {
  transfer_with_route_mtu access 1280 "2001:db8::2 dev to-handsets" "$clat_address via 2001:db8::2"
  local outside_routes=("$server_address dev to-server" "$public_prefix via 169.254.0.1 dev ck-outside onlink")
  transfer_with_route_mtu border 1300 "${outside_routes[@]}"
  transfer_with_route_mtu border 1000 "${outside_routes[@]}"
  forget_path_mtus
  report MTU "4 MB each way and UDP, over 1,280 bytes on the inside, and 1,300 and 1,000 on the outside"
}

check_nat64_hairpinning() {
  run_transfer hairpin $server_name 64:ff9b::
  run_transfer hairpin "$server_address" ""
  report hairpinning "between two IPv6 sockets, and two behind the CLAT"
}

list_public_endpoints() {
  local host
  for host in "${server_hosts[@]}"; do run_transfer endpoint "$host"; done
}

# Pool address i belongs to partition i.
query_partition() { echo ".partitions[$(fetch_from "$download_host" / | cut -d . -f 4)]"; }

kill_nodes_on_path() {
  local partition
  partition=$(query_partition)
  kill_node "$partition.instances.nat.active"
  kill_node "$partition.leader"
}

move_and_restart_gateway() {
  "$chainkeeper" scale nat 3 >/dev/null
  wait_until "the cluster is redundant" query_status .redundant
  "$chainkeeper" move nat --fraction 1 >/dev/null
  wait_for_download_progress "the move"
  kill -KILL "${gateway_pids[-1]}"
  wait "${gateway_pids[-1]}" 2>/dev/null || true
  start_gateway --inside-mtu 1400 --threads 2
  wait_for_download_progress "the gateway's restart"
}

# shellcheck disable=SC2034  # download_during reads download_rate.
check_nat64_through_faults() {
  local endpoints killed_nodes=() download_rate=25M download_host
  endpoints=$(list_public_endpoints)
  download_host=$server_name
  download_during kill_nodes_on_path
  report curl "$(describe_download) by DNS64; killed ${killed_nodes[*]} on its path"
  download_host=$server_address
  download_during move_and_restart_gateway
  report curl "$(describe_download) through the CLAT; a move, and a crash of the gateway"
  expect_equal "the pair of UDP mappings" "$(list_public_endpoints)" "$endpoints"
  check_programs
}

# query_holder ADDRESS PORT: sets holder.
query_holder() {
  holder=$("$chainkeeper" events --json --public-ip "$1" --port "$2" 2>/dev/null |
    jq --raw-output .subscriber_ip | sort -u)
}

check_nat64_events() {
  local address port holder
  fetch_from $server_name /etc/passwd >/dev/null
  wait_until "the alert is in the event log" has_event alert
  expect_equal "the alert" "$(list_events alert | jq --raw-output '"\(.src_ip) \(.dest_ip)"')" \
    "2001:db8::2 $server_address"
  read -r address port < <(run_transfer endpoint "$server_address")
  wait_until "the look-up has an answer" query_holder "$address" "$port"
  expect_equal "the holder of $address:$port" "$holder" 2001:db8:0:464::/64
  report events "an alert names the IPv4 server; the look-up of $address:$port names $holder"
}

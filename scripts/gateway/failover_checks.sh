# shellcheck shell=bash disable=SC2154  # network.sh and hosts.sh set the variables.
# The checks of gateway-demo on two gateway hosts. Each starts and ends with both in use.

readonly max_loss_milliseconds=300

# RFC 5881 section 4. Ports 3784 and 4784 are those on which BIRD listens.
check_bfd_source_ports() {
  local ports
  ports=$(run_in host0 ss --udp --all --numeric --processes | grep '"bird"' |
    awk '{ sub(/.*:/, "", $4); print $4 }' | grep -vx '[34]784' | sort -n)
  ((${ports%%$'\n'*} >= 49152)) || fail "BFD has the source ports ${ports//$'\n'/ }"
}

start_echo_server() {
  run_in server python3 scripts/gateway/flows.py echo 2>"$work_directory/flows.log" &
  wait_until "the echo server listens" is_listening server 7007
}

# measure_loss_during COMMAND...: no connection may break. Sets loss_milliseconds, the most that one
# flow has lost, and lossy_flow_count.
measure_loss_during() {
  local path=$work_directory/flows.jsonl flows_pid
  : >"$path"
  # A sender that waited for a CPU would count that time as lost.
  chrt --rr 1 ip netns exec handsets python3 scripts/gateway/flows.py send "$server_address" \
    "$server_address_v6" >"$path" &
  flows_pid=$!
  wait_until "the flows have started" grep -q started "$path"
  "$@"
  kill $flows_pid
  wait $flows_pid || fail "a flow broke during $*"
  loss_milliseconds=$(tail -n 1 "$path" | jq .max_loss_ms)
  lossy_flow_count=$(tail -n 1 "$path" | jq .flows_with_loss)
}

describe_loss() { echo "$lossy_flow_count of 32 flows lost up to $loss_milliseconds ms; no connection broke"; }

# wait_for_gateway_death INDEX
wait_for_gateway_death() {
  local status=0
  { wait "${gateway_pids[${host_gateway_indexes[$1]}]}" || status=$?; } 2>/dev/null
  ((status == 137)) || fail "the gateway of host $1 exited with status $status, expected SIGKILL"
}

drain_and_restart_host() {
  stop_gateway "${host_gateway_indexes[0]}"
  has_next_hops 11 || fail "the routers use the hosts $(list_next_hops) after host 0 has drained"
  start_host_gateway 0
  wait_for_next_hops "10 11"
}

check_drained_host() {
  local path=$work_directory/gateway-${host_gateway_indexes[0]}.jsonl
  measure_loss_during drain_and_restart_host
  ((lossy_flow_count == 0)) || fail "with a drained host, $(describe_loss)"
  tail -n 1 "$path" | jq --exit-status '.inside.sent.packets > 50 and .outside.sent.packets > 50' \
    >/dev/null || fail "the drained host had carried no traffic"
  report drain "a gateway stopped and started again, and 64 flows lost no packet"
}

# The routers get neither a TCP reset nor a loss of carrier, so only BFD can tell. The processes end
# after that, because their teardown holds a lock that these routers need too, in the shared kernel.
kill_host() {
  set_switch_ports 0 host1-1 host1-2
  wait_for_next_hops 10
  kill -KILL "${bird_pids[host1]}"
  wait "${bird_pids[host1]}" 2>/dev/null || true
  signal_host_gateway KILL 1
  wait_for_gateway_death 1
}

check_killed_host() {
  measure_loss_during kill_host
  ((lossy_flow_count > 0 && loss_milliseconds <= max_loss_milliseconds)) ||
    fail "with a killed host, $(describe_loss)"
  report "host death" "$(describe_loss)"
  set_switch_ports 3 host1-1 host1-2
  start_host_bird 1
  start_host_gateway 1
  wait_for_next_hops "10 11"
}

# end_gateway SIGNAL: the watchdog turns SIGSTOP into SIGKILL.
end_gateway() {
  signal_host_gateway "$1" 0
  wait_for_gateway_death 0
  wait_for_next_hops 11
}

count_forwarded_packets() {
  run_in host0 nstat --ignore --noupdate --zeros IpForwDatagrams Ip6OutForwDatagrams |
    awk '{total += $2} END {print total}'
}

# A static route sends packets to a host whose kernel has forwarding enabled and a default route.
check_no_leak_from_host() {
  local route address next_hop
  for route in "$server_address 10.1.0.10" "$server_address_v6 fd00:1::10"; do
    read -r address next_hop <<<"$route"
    ip -n access route add "$address" via "$next_hop"
    run_in handsets ping -n -c 2 -i 0.1 -W 0.2 "$address" >/dev/null || true
    ip -n access route delete "$address"
  done
  (($(count_forwarded_packets) == 0)) || fail "the kernel of host 0 forwarded packets past the chain"
  report "no leak" "a host without its gateway forwards nothing"
}

check_dead_gateway() {
  measure_loss_during end_gateway KILL
  report crash "$(describe_loss)"
  check_no_leak_from_host
  start_host_gateway 0
  wait_for_next_hops "10 11"
}

check_paused_gateway() {
  measure_loss_during end_gateway STOP
  report pause "$(describe_loss)"
  start_host_gateway 0
  wait_for_next_hops "10 11"
}

# change_port_rules NAMESPACE add|delete "PORT..."
change_port_rules() {
  local port
  for port in $3; do ip -n "$1" rule "$2" to 127.0.0.1 ipproto udp dport "$port" blackhole; done
}

# Sets status_value.
# shellcheck disable=SC2016  # A variable of jq.
query_replica_ports() {
  wait_until "the status has the replicas of partition 0" query_status \
    '[(.partitions[0].voters as $names | .nodes[] | select(.name | IN($names[]))).address | split(":")[1]] | join(" ")'
}

check_cut_host() {
  ip -n host0 route add blackhole 127.0.0.0/9
  wait_for_next_hops 11
  ip -n host0 route delete blackhole 127.0.0.0/9
  wait_for_next_hops "10 11"
  query_replica_ports
  signal_node STOP controller # It would move the partition; check_moved_partition covers that.
  change_port_rules host0 add "$status_value"
  wait_for_next_hops 11
  # Both hosts stay in use when neither reaches that partition.
  change_port_rules host1 add "$status_value"
  wait_for_next_hops "10 11"
  change_port_rules host0 delete "$status_value"
  wait_for_next_hops 10
  change_port_rules host1 delete "$status_value"
  wait_for_next_hops "10 11"
  signal_node CONT controller
  set_switch_ports 0 host1-2
  wait_for_next_hops 10
  set_switch_ports 3 host1-2
  wait_for_next_hops "10 11"
  report cuts "neither router uses a host that is cut off from the cluster, a partition or the other router"
}

# shellcheck disable=SC2016  # A variable of jq.
cut_host_until_partition_moves() {
  local ports
  query_replica_ports
  ports=$status_value
  change_port_rules host0 add "$ports"
  wait_until "partition 0 has a leader that host 0 reaches" query_status \
    '.partitions[0].leader as $name | .nodes[] | select(.name == $name).address | split(":")[1] | tonumber |
      select(IN('"${ports// /,}"') | not)'
  wait_for_next_hops "10 11"
  change_port_rules host0 delete "$ports"
}

check_moved_partition() {
  wait_until "the cluster is healthy" query_status '.health == "healthy"'
  measure_loss_during cut_host_until_partition_moves
  ((lossy_flow_count == 0)) || fail "with a host that is cut off from a partition, $(describe_loss)"
  report move "the controller moved a partition that one host did not reach, and no flow lost a packet"
}

# has_pool_next_hops PREFIX "HOST...": whether the border router has that route through the hosts.
has_pool_next_hops() {
  [[ $(ip -n border route show "$1" protocol bird | grep -oP 'via \S+\.\K\d+' | sort | xargs) == "$2" ]]
}

# reload_pool "PREFIX..." DRAINED_PREFIX. An address keeps its partition, because each prefix has four.
reload_pool() {
  local config=$work_directory/pool.toml
  sed "s|^public_prefixes.*|public_prefixes = [\"${1// /\", \"}\"]\ndrained_prefixes = [\"$2\"]|" \
    "$work_directory/chain.toml" >"$config"
  "$chainkeeper" reload --config "$config" >/dev/null
}

# No router has a static route for the added prefix.
check_announced_pool() {
  local added_prefix=198.19.0.0/30
  reload_pool "$public_prefix $added_prefix" "$public_prefix"
  wait_until "both hosts announce $added_prefix" has_pool_next_hops $added_prefix "10 11"
  # An ephemeral port may have the mapping of an earlier connection, which keeps its address.
  [[ $(fetch "$subscriber" / --local-port 30123) == 198.19.0.* ]] ||
    fail "a new connection did not use $added_prefix"
  stop_gateway "${host_gateway_indexes[0]}"
  has_pool_next_hops $added_prefix 11 || fail "host 0 announces $added_prefix without its gateway"
  start_host_gateway 0
  wait_until "host 0 announces $added_prefix again" has_pool_next_hops $added_prefix "10 11"
  reload_pool "$public_prefix $added_prefix" $added_prefix
  "$chainkeeper" reload --config "$work_directory/chain.toml" >/dev/null
  wait_until "$added_prefix is withdrawn" has_pool_next_hops $added_prefix ""
  wait_for_next_hops "10 11"
  report pool "the hosts announced an added prefix, and withdrew it at its removal"
}

# shellcheck shell=bash disable=SC2154  # network.sh sets the variables.
# The checks of gateway-demo. Each prints one line, or ends the script.

readonly subscriber=100.64.0.2 plan_subscriber=100.65.0.2
readonly plan_bits_per_second=20000000 plan_burst_bits=20000000 # As in chain.toml.
readonly mebibyte=1048576

report() { printf '  ok  %-12s %s\n' "$1" "${*:2}"; }

# fetch SOURCE_ADDRESS PATH [CURL_FLAG...]
fetch() {
  run_in handsets curl --disable --silent --show-error --fail --noproxy '*' --max-time 300 \
    --interface "$1" "${@:3}" "http://$server_address$2"
}

# query_status QUERY: sets status_value, and fails if it is null, false or empty. `status` exits with
# 1 while a partition has no leader, and prints nothing while the controller is unreachable.
query_status() {
  status_value=$({ "$chainkeeper" status --json || true; } | jq --raw-output --exit-status "$1") &&
    [[ -n $status_value ]]
}

list_events() {
  "$chainkeeper" events --json --type "$1"
}
has_event() { [[ -n $(list_events "$1" 2>/dev/null) ]]; }

start_servers() {
  run_in server python3 scripts/gateway/server.py "$server_address" "$work_directory" \
    2>"$work_directory/server.log" &
  wait_until "the HTTP server listens" is_listening server 80
}

send_pings() { run_in handsets ping -n -s 4000 "$@" >/dev/null; }

check_ping() {
  local address
  for address in "$server_address" "$server_address_v6"; do
    # The first large IPv6 requests only discover the path MTU.
    wait_until "$address answers a ping" send_pings "$address" -c 1 -W 1
    send_pings "$address" -c 5 -i 0.1 -w 30 || fail "ping to $address did not get 5 replies"
  done
  report ping "IPv4 and IPv6, with 4,000 bytes in fragments"
}

# check_traceroute BORDER_ADDRESS_PATTERN
check_traceroute() {
  local protocol hops expected_hops="100.64.0.1 $1 $server_address"
  for protocol in "" --icmp --tcp; do
    # One process per hop: Linux can set a socket's error after traceroute has read it, and
    # traceroute then reads no further reply. The process ID, 1, is the probes' ICMP identifier.
    hops=$(for ttl in 1 2 3; do
      run_in handsets unshare --pid --fork traceroute -n -q 1 -f $ttl -m $ttl -w 10,0,0 $protocol \
        "$server_address" | awk 'NR > 1 {print $2}'
    done | xargs)
    [[ $hops =~ ^$expected_hops$ ]] || fail "traceroute $protocol shows $hops, expected $expected_hops"
  done
  report traceroute "UDP, ICMP and TCP: $hops"
}

# Sets scanner, neighbour and shared_address. Five subscribers cannot have four addresses to themselves.
find_subscribers_on_one_address() {
  local -A users=()
  for scanner in 100.64.1.{1..5}; do
    add_subscriber "$scanner"
    shared_address=$(fetch "$scanner" /)
    neighbour=${users[$shared_address]:-}
    [[ -z $neighbour ]] || return 0
    users[$shared_address]=$scanner
  done
  fail "five subscribers have five public addresses: ${!users[*]}"
}

check_hairpinning() {
  local result
  result=$(run_in handsets python3 scripts/gateway/hairpin.py "$server_address" "$neighbour" "$subscriber")
  report hairpinning "$result"
}

is_echoing() { [[ -n $(run_in server ss -Hlun "sport = 7") ]]; }

check_udp_bursts() {
  local address
  run_in server python3 scripts/gateway/udp_bursts.py echo 2>"$work_directory/echo.log" &
  wait_until "the echo server listens" is_echoing
  for address in "$server_address" "$server_address_v6"; do
    run_in handsets python3 scripts/gateway/udp_bursts.py send "$address"
  done
  report UDP "bursts of 1 to 30 datagrams return unchanged, over IPv4 and IPv6"
}

count_download_bytes() { stat --format=%s "$work_directory/download"; }
has_downloaded() { (($(count_download_bytes) >= $1)); }

wait_for_download_progress() {
  wait_until "the download continues after $1" has_downloaded $(($(count_download_bytes) + 32 * mebibyte))
}

# signal_node SIGNAL NAME
signal_node() {
  kill "-$1" "$(jq --arg name "$2" '.[] | select(.name == $name).pid' "$CHAINKEEPER_CLUSTER_DIR/processes.json")"
}

# kill_node STATUS_QUERY: kills the node that the query names.
kill_node() {
  wait_until "the status has $1" query_status "$1"
  local name=$status_value
  signal_node KILL "$name"
  wait_for_download_progress "the death of $name"
  killed_nodes+=("$name")
}

count_resets() {
  local namespace
  for namespace in handsets server; do
    run_in $namespace nstat --ignore --noupdate --zeros TcpEstabResets TcpOutRsts
  done | awk '{total += $2} END {print total}'
}

# download_during COMMAND...: runs the command during one download, which must arrive intact.
download_during() {
  local reset_count download_pid received_hash
  reset_count=$(count_resets)
  rm -f "$work_directory/stop"
  : >"$work_directory/download"
  fetch $subscriber /download --limit-rate "$download_rate" --output "$work_directory/download" &
  download_pid=$!
  wait_for_download_progress "its start"
  "$@"
  touch "$work_directory/stop"
  wait $download_pid || fail "curl exited with status $?"
  received_hash=$(sha256sum "$work_directory/download" | cut -d ' ' -f 1)
  [[ $received_hash == "$(<"$work_directory/sent.sha256")" ]] || fail "the download has a wrong SHA-256"
  (($(count_resets) == reset_count)) || fail "a connection was reset during the download"
}

describe_download() { echo "$(($(count_download_bytes) / mebibyte)) MiB, right SHA-256, no reset;"; }

# kill_and_scale PARTITION_QUERY
kill_and_scale() {
  kill_node "$1.instances.nat.active"
  kill_node "$1.instances.ids.active"
  kill_node "$1.leader"
  "$chainkeeper" scale nat 4 >/dev/null
  "$chainkeeper" scale ids 4 >/dev/null
  wait_until "the cluster has scaled out and is redundant" query_status \
    '.redundant and ([.functions[].instances] == [4, 2, 2, 4])'
  wait_for_download_progress "the scale-out"
}

check_download_through_faults() {
  local public_address killed_nodes=() download_rate=25M
  public_address=$(fetch $subscriber /)
  download_during kill_and_scale ".partitions[${public_address##*.}]" # Pool address i belongs to partition i.
  report curl "$(describe_download) killed ${killed_nodes[*]} on its path; scaled nat and ids to 4"
}

# Sets restarted_count.
reload_and_restart() {
  local config=$work_directory/chain.toml
  cp scripts/gateway/chain.rules "$work_directory"
  sed 's|100Gbit/s|90Gbit/s|' scripts/gateway/chain.toml >"$config"
  "$chainkeeper" reload --config "$config" --json | jq --exit-status .changed >/dev/null
  wait_for_download_progress "the reload"
  restarted_count=$("$chainkeeper" restart --json | jq --exit-status '.restarted | length')
  wait_for_download_progress "the rolling restart"
}

stop_and_start() {
  "$chainkeeper" down >/dev/null
  "$chainkeeper" up --config "$work_directory/chain.toml" >/dev/null
  wait_for_download_progress "down and up"
}

check_download_through_operations() {
  local restarted_count download_rate=10M
  download_during reload_and_restart
  report curl "$(describe_download) a reload and a rolling restart of $restarted_count processes"
}

check_download_through_planned_stop() {
  local download_rate=10M
  download_during stop_and_start
  report curl "$(describe_download) down and up"
}

# measure_rate PORT MIN_BITS_PER_SECOND IPERF_FLAG...: appends the Mbit/s to rates.
measure_rate() {
  local result
  start_iperf_server "$1"
  result=$(run_in handsets iperf3 --client "$server_address" --port "$1" --bind $plan_subscriber \
    --json "${@:3}") || fail "iperf3 ${*:3}: $result"
  # The policer's bound is burst + rate * time. The headers take about 4% of that.
  jq --exit-status --argjson rate $plan_bits_per_second --argjson burst $plan_burst_bits \
    --argjson minimum "$2" \
    '([.end | .sum_sent, .sum_received | .seconds] | max) as $seconds
    | .end.sum_received | .bytes * 8 <= $burst + $rate * $seconds and .bits_per_second >= $minimum' \
    <<<"$result" >/dev/null || fail "iperf3 ${*:3} is not held to 20 Mbit/s: $(jq -c .end.sum_received <<<"$result")"
  rates+=("$(jq '.end.sum_received.bits_per_second / 1e5 | round / 10' <<<"$result")")
}

check_rate_limit() {
  local direction rates=() port=5200
  add_subscriber $plan_subscriber
  for direction in "" --reverse; do
    # TCP's rate behind a policer depends on the host's congestion control and jitter, so UDP shows
    # that the whole rate is available.
    measure_rate $((++port)) $((plan_bits_per_second / 5)) --time 6 $direction
    measure_rate $((++port)) $((plan_bits_per_second * 4 / 5)) --time 3 $direction \
      --udp --bitrate $((2 * plan_bits_per_second)) --length 600
  done
  report iperf3 "${rates[0]} Mbit/s up and ${rates[2]} down, on a plan of 20 Mbit/s with a burst of 1 s"
}

check_signature_request() {
  fetch $subscriber /etc/passwd >/dev/null
  wait_until "the alert is in the event log" has_event alert
}

check_scan_block() {
  # It must precede any loss: for a window after one, a scanner gets only an alert.
  run_in handsets nmap -n -Pn -sT -S "$scanner" -e to-access -p 1001-1300 --max-retries 0 \
    --max-rtt-timeout 500ms --min-rate 200 "$server_address" >"$work_directory/nmap.log" 2>&1
  wait_until "the scan is in the event log" has_event scan
  if fetch "$scanner" / --connect-timeout 2 &>/dev/null; then fail "$scanner still connects after its scan"; fi
  [[ $(fetch "$neighbour" /) == "$shared_address" ]] || fail "$neighbour lost its service"
  report nmap "$scanner is blocked; $neighbour, also on $shared_address, is not"
}

check_gateway_handover() {
  local counts
  stop_gateway 0
  for _ in {1..10}; do fetch $subscriber / --connect-timeout 10 >/dev/null; done
  stop_gateway 1
  counts=$(for path in "$work_directory"/gateway-*.jsonl; do tail -n 1 "$path"; done)
  jq --slurp --exit-status 'all(.inside.received.packets > 50 and .outside.received.packets > 50)
    and (map(.too_big_errors) | add > 0) and all(.gateway_drops.lost_in_cluster == 0)' \
    <<<"$counts" >/dev/null || fail "the gateways' counters are unexpected"
  report gateways "they carried $(jq -rs 'map(.inside.received.packets + .outside.received.packets) | join(" and ")' <<<"$counts")" \
    "packets; one took over when the other stopped"
}

check_events() {
  local alerts scans
  alerts=$(list_events alert | jq --raw-output '"\(.alert.signature_id) \(.src_ip)"')
  scans=$(list_events scan | jq --raw-output .src_ip)
  [[ $alerts == "1000001 $subscriber" ]] || fail "the alerts are \"$alerts\", expected one for $subscriber"
  [[ $scans == "$scanner" ]] || fail "the scan events are for \"$scans\", expected one for $scanner"
  report events "one alert, for $subscriber's request with a signature; one scan event"
}

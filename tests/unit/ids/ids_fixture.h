// Drives the intrusion detector through the harness.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include <fmt/format.h>

#include "chainkeeper/harness.h"
#include "chainkeeper/packet_builder.h"
#include "chainkeeper/program.h"

namespace chainkeeper::ids_testing {

using AlertCounts = std::map<int, int>;  // By signature ID.
inline const AlertCounts kOneAlert{{1, 1}};

inline constexpr Direction kOut = Direction::kOutbound;
inline constexpr Direction kIn = Direction::kInbound;

inline const Endpoint kClient = make_endpoint("100.64.0.7", 40000);
inline const Endpoint kServer = make_endpoint("203.0.113.9", 80);
inline const Endpoint kClientV6 = make_endpoint("2001:db8:0:1::7", 40000);
inline const Endpoint kServerV6 = make_endpoint("3fff::9", 80);

inline constexpr std::string_view kNatFunction =
    "[[function]]\ntype = 'nat'\npublic_prefixes = ['198.18.0.0/28']\n";

struct ChainOptions {
  std::string settings;  // TOML lines for the detector.
  std::string_view earlier_functions;
  std::string subscriber_prefixes = "'100.64.0.0/10', '2001:db8::/32'";
  int partition_count = 4;
};

// The harness has no live clock, so the detector is passive without this setting.
inline const ChainOptions kNormalizing{.settings = "normalize = true\n"};

inline std::string make_config(const ChainOptions& options) {
  return fmt::format(
      "[cluster]\npartitions = {}\n[network]\nsubscriber_prefixes = [{}]\n{}"
      "[[function]]\ntype = 'ids'\nrules = ['test.rules']\n{}\n",
      options.partition_count, options.subscriber_prefixes, options.earlier_functions,
      options.settings);
}

// Returns a rule for all addresses and ports.
inline std::string make_rule(std::string_view protocol, std::string_view options, int sid = 1) {
  return fmt::format("alert {} any any -> any any ({} sid:{};)\n", protocol, options, sid);
}

inline std::string make_evil_rule() { return make_rule("ip", R"(content:"evil signature";)"); }

class Detector : public Harness {
 public:
  explicit Detector(const std::string& rules, const ChainOptions& options = {})
      : Harness(get_builtin_functions(), make_config(options), {{"test.rules", rules}}) {}

  void reload_rules(const std::string& rules) { reload(make_config({}), {{"test.rules", rules}}); }

  HarnessResult send(const HarnessInput& input) {
    return send_packet(input.direction, input.bytes);
  }

  HarnessResult send_udp(std::string_view payload, Endpoint source = kClient,
                         Endpoint destination = kServer, Direction direction = kOut) {
    return send_packet(
        direction,
        build_packet({.source = source, .destination = destination, .payload = payload}));
  }

  std::vector<Json> take_events_of(std::string_view event_type) {
    std::vector<Json> events = take_events();
    std::erase_if(events, [&](const Json& event) { return event.at("event_type") != event_type; });
    return events;
  }

  AlertCounts take_alerts() {
    AlertCounts counts;
    for (const Json& event : take_events_of("alert"))
      ++counts[event["alert"]["signature_id"].get<int>()];
    return counts;
  }

  std::uint64_t sum_counter(const std::string& name, const std::string& table = "counters") {
    std::uint64_t sum = 0;
    for (const Json& row : get_state()) {
      if (row["function"] == "ids" && row["table"] == table)
        sum += row["value"].at(name).get<std::uint64_t>();
    }
    return sum;
  }

  std::size_t count_buffer_rows() const {
    return count_blob_rows() + count_rows("ids", "pages") + count_rows("ids", "extents");
  }

  std::size_t count_blob_rows() const {
    return count_rows("ids", "blobs") + count_rows("ids", "held_ranges") +
           count_rows("ids", "interned_blobs");
  }

  bool has_step_debt() const {
    return count_rows("ids", "step_budgets") + count_rows("ids", "inbound_step_budgets") != 0;
  }

  std::size_t count_quota_rows() const {
    return count_rows("ids", "pool_quotas") + count_rows("ids", "subscriber_quotas") +
           count_rows("ids", "remote_quotas");
  }

  // The rows that must be gone once every timeout has passed.
  std::size_t count_expiring_rows() const {
    return count_buffer_rows() + count_rows("ids", "flows") + count_rows("ids", "datagrams") +
           count_quota_rows() + count_rows("ids", "partial_file_queues") +
           count_rows("ids", "sized_files") + count_rows("ids", "handshakes") +
           count_rows("ids", "identifications") + count_rows("ids", "packet_identifications") +
           count_rows("ids", "original_packet_identifications");
  }
};

// Builds the segments of a TCP connection. Offsets count from the first byte of each stream.
struct Connection {
  Endpoint local = kClient;
  Endpoint remote = kServer;
  std::array<std::uint32_t, 2> initial_sequences{1000, 900000};  // By Direction.
  std::array<std::int64_t, 2> sent_byte_counts{};

  HarnessInput make_segment(Direction direction, std::int64_t offset, std::string_view payload,
                            std::uint8_t flags = kTcpAck) const {
    const auto side = static_cast<std::size_t>(direction);
    return {direction,
            build_packet(
                {.source = direction == kOut ? local : remote,
                 .destination = direction == kOut ? remote : local,
                 .protocol = kTcp,
                 .payload = payload,
                 .tcp_flags = flags,
                 .tcp_sequence = static_cast<std::uint32_t>(initial_sequences[side] + 1 + offset),
                 .tcp_acknowledgement = static_cast<std::uint32_t>(initial_sequences[1 - side] + 1 +
                                                                   sent_byte_counts[1 - side])})};
  }

  HarnessInput make_next_segment(Direction direction, std::string_view payload,
                                 std::uint8_t flags = kTcpAck) {
    std::int64_t& offset = sent_byte_counts[static_cast<std::size_t>(direction)];
    HarnessInput segment = make_segment(direction, offset, payload, flags);
    offset += static_cast<std::int64_t>(payload.size());
    return segment;
  }

  void open(Detector& detector, Direction client_direction = kOut) const {
    detector.send(make_segment(client_direction, -1, "", kTcpSyn));
    detector.send(make_segment(client_direction == kOut ? kIn : kOut, -1, "", kTcpSyn | kTcpAck));
    detector.send(make_segment(client_direction, 0, ""));
  }

  void write(Detector& detector, Direction direction, std::string_view bytes,
             std::size_t segment_size = 1400) {
    for (std::size_t offset = 0; offset < bytes.size(); offset += segment_size) {
      detector.send(make_next_segment(direction, bytes.substr(offset, segment_size)));
    }
  }
};

inline Connection open_connection(Detector& detector, Endpoint local = kClient,
                                  Endpoint remote = kServer) {
  const Connection connection{local, remote};
  connection.open(detector);
  return connection;
}

}  // namespace chainkeeper::ids_testing

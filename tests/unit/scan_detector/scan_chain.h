// A chain with a scan detector, and the packets and queries that its tests share.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "chainkeeper/harness.h"
#include "chainkeeper/packet_builder.h"

namespace chainkeeper::scan_detector {

using namespace std::chrono_literals;

inline const Endpoint kSubscriber = make_endpoint("100.64.0.7", 40000);
inline const Endpoint kServer = make_endpoint("203.0.113.1", 443);
inline const Endpoint kRemoteScanner = make_endpoint("192.0.2.66", 50000);
inline const Endpoint kFirstPoolAddress = make_endpoint("198.18.0.0", 23);

// From an unanswered attempt to the block that it starts, and its event.
inline constexpr Duration kReportDelay = 3750ms;

// Adds the offsets to the low 32 bits of the address, and to the port.
Endpoint offset_endpoint(Endpoint endpoint, std::uint32_t address_offset, int port_offset = 0);

PacketBytes make_segment(const Endpoint& source, const Endpoint& destination, std::uint8_t flags,
                         std::uint32_t sequence = 1000);
PacketBytes make_datagram(const Endpoint& source, const Endpoint& destination);
// Returns an ICMP or ICMPv6 message. An error quotes `payload`.
PacketBytes make_icmp_message(const Endpoint& source, const Endpoint& destination,
                              std::uint8_t type, std::uint8_t code = 0, ByteView payload = {});

// Returns the source of a TCP or UDP packet in IPv4.
Endpoint get_source_endpoint(ByteView packet);

// Returns `packet` with the direction that its source address implies.
HarnessInput make_input(PacketBytes packet);

struct SourceCounters {
  int attempts = 0;
  int answered = 0;
  int failed = 0;
  int refused = 0;
  bool blocked = false;

  friend bool operator==(const SourceCounters&, const SourceCounters&) = default;
};

void PrintTo(const SourceCounters& counters, std::ostream* stream);

struct ChainOptions {
  std::string detector_keys;
  std::string earlier_functions;
  int partition_count = 16;
  std::string subscriber_prefixes = "'100.64.0.0/10', '2001:db8::/32'";
};

std::string make_config(const ChainOptions& options);
std::string make_nat_config(std::string_view public_prefix = "198.18.0.0/20");

class ScanChain : public Harness {
 public:
  explicit ScanChain(const ChainOptions& options = {});

  HarnessResult send(PacketBytes packet);
  // Passes a packet for another subscriber through the chain twice. Returns the second result.
  HarnessResult send_to_subscriber(PacketBytes packet);
  bool is_forwarded(PacketBytes packet) { return send(std::move(packet)).is_forwarded; }

  // Sends a SYN to each of `count` consecutive addresses. Returns how many were forwarded.
  int send_syns(const Endpoint& source, const Endpoint& first_target, int count);
  // As send_syns, with a reply to each SYN. Requires a chain without a NAT.
  void send_exchanges(const Endpoint& source, const Endpoint& first_target, int count,
                      std::uint8_t reply_flags);

  // Returns the `scan_command` event.
  Json run_command(std::string_view action, std::string_view address);

  std::map<std::string, SourceCounters> get_sources();
  SourceCounters get_counters(const Endpoint& source);
  std::vector<Json> get_rows(std::string_view table_name);
  std::vector<Json> take_scan_events();
  // Returns the `event_type` of each event of the detector.
  std::vector<std::string> take_event_types();

 private:
  AddressPlan plan_;  // Has only the partition count.
};

}  // namespace chainkeeper::scan_detector

// A chain with only the NAT, and the packets that its tests send.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <ostream>
#include <string>
#include <string_view>
#include <vector>

#include <gtest/gtest.h>

#include "chainkeeper/harness.h"
#include "chainkeeper/packet_builder.h"

namespace chainkeeper {

void PrintTo(const Endpoint& endpoint, std::ostream* stream);

namespace nat_test {

using namespace std::chrono_literals;

inline const Endpoint kClient = make_endpoint("100.64.0.1", 40000);
inline const Endpoint kNeighbor = make_endpoint("100.64.0.2", 40000);
inline const Endpoint kServer = make_endpoint("203.0.113.1", 443);
inline const Endpoint kOtherServer = make_endpoint("203.0.113.2", 443);
inline const Endpoint kRouter = make_endpoint("192.0.2.1");

inline constexpr std::string_view kForwarded = "forwarded";

// Returns the endpoint with port 40000 of subscriber number `index`.
Endpoint make_subscriber(std::uint32_t index);
Endpoint replace_port(Endpoint endpoint, std::uint16_t port);

// ICMP means an echo request or reply, whose identifier is the subscriber's port.
PacketBytes build_message(Direction direction, std::uint8_t protocol, const Endpoint& local,
                          const Endpoint& remote, std::uint8_t tcp_flags = kTcpAck);
PacketBytes build_icmp_error(const Endpoint& source, const Endpoint& destination, std::uint8_t type,
                             std::uint8_t code, ByteView quote, std::uint32_t icmp_rest = 0);

// Returns the local end of a packet that travels in `direction`.
Endpoint get_local_endpoint(Direction direction, ByteView bytes);
std::uint16_t get_ip_id(ByteView bytes);

// Returns kForwarded or the drop reason.
std::string get_verdict(const HarnessResult& result);

struct ChainOptions {
  std::string nat_keys;
  std::string public_prefixes = R"("198.18.0.0/32")";
  std::uint32_t partition_count = 1;
};

std::string make_config(const ChainOptions& options);

class NatTest : public testing::Test {
 protected:
  NatTest() { start_chain({}); }

  void start_chain(const ChainOptions& options);
  void advance_time(Duration duration) { harness_->advance_time(duration); }

  HarnessResult send_outbound(ByteView bytes) {
    return harness_->send_packet(Direction::kOutbound, bytes);
  }
  HarnessResult send_inbound(ByteView bytes) {
    return harness_->send_packet(Direction::kInbound, bytes);
  }
  HarnessResult send_hairpin(const PacketBytes& bytes) {
    return harness_->send_batch({{Direction::kInbound, bytes, /*is_hairpin=*/true}}).at(0);
  }

  // Both return the verdict.
  std::string send_outbound(std::uint8_t protocol, const Endpoint& inside,
                            const Endpoint& remote = kServer, std::uint8_t tcp_flags = kTcpAck);
  std::string send_inbound(std::uint8_t protocol, const Endpoint& public_end,
                           const Endpoint& remote = kServer, std::uint8_t tcp_flags = kTcpAck);

  // Sends the first packet of a flow and returns its public end. Throws if it is dropped.
  Endpoint open_flow(std::uint8_t protocol, const Endpoint& inside = kClient,
                     const Endpoint& remote = kServer);
  // The same with a complete TCP handshake.
  Endpoint open_connection(const Endpoint& inside = kClient, const Endpoint& remote = kServer);

  // Expects that the mapping exists after `timeout`, and no longer 0.2% later.
  void expect_expiry_after(Duration timeout, std::uint8_t protocol, const Endpoint& public_end);
  void expect_empty_tables();

  std::vector<Json> take_events(std::string_view event_type);
  std::size_t count_rows(std::string_view table) const {
    return harness_->count_rows("nat", table);
  }

  std::optional<Harness> harness_;
};

}  // namespace nat_test
}  // namespace chainkeeper

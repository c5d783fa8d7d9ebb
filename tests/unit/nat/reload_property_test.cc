// For each key of the NAT and the rate limiter: random traffic under configuration A, under B, and
// under A reloaded to B.
#include <map>
#include <random>
#include <set>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "functions/nat/nat.h"
#include "functions/rate_limiter/rate_limiter.h"
#include "nat_fixture.h"
#include "support/seed_count.h"

namespace chainkeeper::nat_test {
namespace {

enum class KeyOwner : std::uint8_t { kNat, kLimiter };

struct KeyChange {
  KeyOwner owner{};
  const char* first_keys = "";
  const char* second_keys = "";
  // The opposite reload removes the address to which replies go.
  bool is_one_way = false;
};

void PrintTo(const KeyChange& change, std::ostream* stream) { *stream << change.second_keys; }

struct ReloadPacket {
  std::uint32_t subscriber_index = 0;
  std::uint16_t port = 0;
  bool is_reply = false;
  std::size_t payload_byte_count = 0;
  Duration request_time{};
};

struct ReloadResult {
  std::set<std::uint32_t> affected_subscribers;  // They have lost a packet.
  std::vector<std::string> last_outcomes;        // Of traffic that follows long after the change.
};

constexpr std::uint32_t kReloadSubscriberCount = 32;

// The subscribers differ in their protocol, number of flows, rate and round trip.
std::multimap<Duration, ReloadPacket> generate_reload_packets(std::uint32_t seed) {
  std::mt19937 random(seed);
  std::multimap<Duration, ReloadPacket> packets;
  for (std::uint32_t index = 0; index < kReloadSubscriberCount; ++index) {
    const std::uint32_t flow_count = 1U << random() % 5;
    // None is within the second by which a flow can outlast a timeout, or exceeds a default one.
    const Duration round_trip = random() % 4 == 0 ? 12'000ms : 10ms * (1 << random() % 7);
    const std::size_t max_byte_count = random() % 4 == 0 ? 1400 : 100;
    for (std::uint32_t count = 4U << random() % 3; count > 0; --count) {
      ReloadPacket packet{index, static_cast<std::uint16_t>(1000 + random() % flow_count), false,
                          16 + random() % max_byte_count};
      const Duration time = packet.request_time = random() % 400 * 100ms;
      packets.emplace(time, packet);
      packet.is_reply = true;
      packets.emplace(time + round_trip, packet);
    }
  }
  return packets;
}

class ReloadRun {
 public:
  ReloadRun(KeyOwner owner, const std::string& keys)
      : owner_(owner),
        harness_(FunctionRegistry{make_nat_type(), make_rate_limiter_type()}, format_config(keys)) {
    harness_.use_live_clock();
    for (std::uint32_t index = 0; index < kReloadSubscriberCount; index += 3) {
      harness_.report_session({.subscriber = get_host_key(get_inside_end(index, 0).address),
                               .plan = "gold",
                               .session_name = "a"});
    }
  }

  // A run without a change reloads too, so that each packet has the same stamp and random values.
  ReloadResult run_traffic(std::uint32_t seed, const char* next_keys, bool cuts_power) {
    const std::multimap<Duration, ReloadPacket> packets = generate_reload_packets(seed);
    const auto change = packets.lower_bound((10 + seed * 7 % 20) * 1s);
    ReloadResult result;
    for (const bool is_last : {false, true}) {
      public_ends_.clear();
      Duration now{};
      for (auto entry = packets.begin(); entry != packets.end(); ++entry) {
        if (entry->first != now)
          harness_.advance_time(entry->first - std::exchange(now, entry->first));
        if (entry == change && !is_last) harness_.reload(format_config(next_keys));
        if (entry == change && !is_last && cuts_power) harness_.cut_power();
        // A power cut ends the flows, and a new one takes its earlier port only by chance.
        if (cuts_power && !is_last && now >= change->first &&
            entry->second.request_time < change->first) {
          continue;
        }
        const std::string outcome = send_packet(entry->second);
        if (is_last) result.last_outcomes.push_back(outcome);
        if (!is_last && !outcome.starts_with(kForwarded))
          result.affected_subscribers.insert(entry->second.subscriber_index);
      }
      harness_.advance_time(3h);
    }
    return result;
  }

 private:
  std::string format_config(const std::string& keys) const {
    const bool is_nat = owner_ == KeyOwner::kNat;
    const auto get_default = [&](std::string_view key, std::string_view value) {
      return is_nat && keys.starts_with(key) ? "" : fmt::format("{} = {}\n", key, value);
    };
    return fmt::format(
        "cluster.partitions = 1\nnetwork.subscriber_prefixes = ['100.64.0.0/10', '2001:db8::/32']\n"
        "[[function]]\ntype = 'nat'\n{}{}{}\n[[function]]\ntype = 'rate_limiter'\n{}\n",
        get_default("public_prefixes", "['198.18.0.0/31']"),
        get_default("nat64_prefixes", "['64:ff9b::/96']"), is_nat ? keys : "",
        !is_nat && keys.find("plan") != std::string::npos ? keys
        : is_nat                                          ? "plan = [{name = 'gold'}]"
                                                          : keys + "\nplan = [{name = 'gold'}]");
  }

  static bool uses_nat64(std::uint32_t index) { return index % 8 == 7 && index % 5 != 2; }

  static Endpoint get_inside_end(std::uint32_t index, std::uint16_t port) {
    return uses_nat64(index) ? make_endpoint(fmt::format("2001:db8:0:{}::1", index), port)
                             : replace_port(make_subscriber(index), port);
  }

  // Returns the verdict, and for an outbound packet its pool and size.
  std::string send_packet(const ReloadPacket& packet) {
    const std::uint32_t index = packet.subscriber_index;
    const std::uint8_t protocol = std::array{kUdp, kTcp, kIcmp, kUdp, kTcp}[index % 5];
    const Endpoint server = replace_port(index % 7 == 0 ? kOtherServer : kServer,
                                         index % 5 == 3 ? std::uint16_t{53} : kServer.port);
    Endpoint& public_end = public_ends_[{index, packet.port}];
    const Direction direction = packet.is_reply ? Direction::kInbound : Direction::kOutbound;
    Endpoint local = packet.is_reply ? public_end : get_inside_end(index, packet.port);
    if (local == Endpoint{}) return "no request";
    Endpoint remote = server;
    if (packet.is_reply && index % 10 == 5) remote.address = kRouter.address;
    if (!packet.is_reply && uses_nat64(index))
      remote = make_endpoint("64:ff9b::" + to_string(server.address), server.port);
    const std::string payload(packet.payload_byte_count, 'x');
    const std::uint8_t flags = index % 5 == 1    ? kTcpAck
                               : packet.is_reply ? kTcpSyn | kTcpAck
                                                 : kTcpSyn;
    const PacketBytes bytes = protocol == kUdp
                                  ? build_packet({packet.is_reply ? remote : local,
                                                  packet.is_reply ? local : remote, kUdp, payload})
                                  : build_message(direction, protocol, local, remote, flags);
    const std::vector<PacketBytes> fragments = protocol == kUdp && payload.size() > 600
                                                   ? fragment_packet(bytes, 400, ++ip_id_)
                                                   : std::vector<PacketBytes>{bytes};
    std::string outcome(kForwarded);
    for (const PacketBytes& fragment : fragments) {
      const HarnessResult result = harness_.send_packet(direction, fragment);
      if (!result.is_forwarded) return result.drop_reason;
      if (&fragment != fragments.data()) continue;
      if (packet.is_reply) {
        // The mapping has expired, and another one has taken its port.
        if (get_local_endpoint(direction, result.bytes) != get_inside_end(index, packet.port))
          return "no_mapping";
        continue;
      }
      public_end = get_local_endpoint(direction, result.bytes);
      outcome += fmt::format(" {} {}", public_end.address.to_ipv4() >> 16U, result.bytes.size());
    }
    return outcome;
  }

  KeyOwner owner_;
  Harness harness_;
  std::map<std::pair<std::uint32_t, std::uint16_t>, Endpoint> public_ends_;
  std::uint16_t ip_id_ = 0;
};

class ReloadPropertyTest : public testing::TestWithParam<KeyChange> {};

constexpr std::array kKeyChanges = std::to_array<KeyChange>({
    {KeyOwner::kNat, "", "public_prefixes = ['198.18.0.0/31', '198.18.1.0/31']", true},
    {KeyOwner::kNat, "", "bypass_prefixes = ['203.0.113.2']", true},
    {KeyOwner::kNat, "drained_prefixes = ['198.18.0.0']", "drained_prefixes = ['198.18.0.1']"},
    {KeyOwner::kNat, "", "drain_timeout = '1s'"},
    {KeyOwner::kNat, "", "nat64_prefixes = ['3fff::/96', '64:ff9b::/96']"},
    {KeyOwner::kNat, "", "min_ipv6_mtu = 1400\nmin_path_mtu = 68\ntcp_mss = 1200"},
    {KeyOwner::kNat, "", "filtering = 'address_dependent'"},
    {KeyOwner::kNat, "port_block_size = 2", "port_block_size = 1024"},
    {KeyOwner::kNat, "block_reuse_delay = '0s'", "block_reuse_delay = '1h'"},
    {KeyOwner::kNat, "", "restore_quarantine = '1h'\npool_alarm_percent = 10"},
    {KeyOwner::kNat, "", "reserved_blocks_per_address = 50"},
    {KeyOwner::kNat, "", "udp_timeout = '2s'"},
    {KeyOwner::kNat, "", "icmp_timeout = '2s'"},
    {KeyOwner::kNat, "dns_timeout = '1s'", "dns_timeout = '60s'"},
    {KeyOwner::kNat, "", "tcp_established_timeout = '2s'\ntcp_transitory_timeout = '2s'"},
    {KeyOwner::kNat, "", "tcp_transitory_timeout = '2s'"},
    {KeyOwner::kNat, "", "fragment_timeout = '30s'"},
    {KeyOwner::kNat, "port_block_size = 2\nmax_blocks_per_subscriber = 1", "port_block_size = 2"},
    {KeyOwner::kNat, "", "max_flows_per_subscriber = 4"},
    {KeyOwner::kNat, "", "max_flows_per_mapping = 1"},
    {KeyOwner::kNat, "", "max_mappings_per_second = 1"},
    {KeyOwner::kNat, "", "max_flows_per_partition = 200"},
    {KeyOwner::kNat, "", "max_subscribers_per_partition = 32\nmax_sessions_per_partition = 11"},
    {KeyOwner::kNat, "", "max_fragmented_datagrams_per_subscriber = 1"},
    {KeyOwner::kNat, "", "max_fragmented_datagrams_per_partition = 8"},
    {KeyOwner::kNat, "",
     "max_unstated_delay = '1s'\nclock_tolerance = '2s'\nunique_session_ids = true"},
    {KeyOwner::kNat, "",
     "pool = [{name = 'a', public_prefixes = ['198.19.0.0'], plans = ['gold']}]", true},
    {KeyOwner::kNat, "pool = [{name = 'a', public_prefixes = ['198.19.0.0'], plans = ['gold']}]",
     "pool = [{name = 'a', public_prefixes = ['198.19.0.0'], "
     "subscriber_prefixes = ['100.64.0.0/28']}]"},
    {KeyOwner::kLimiter, "rate = '800bit/s'\nburst = 1500", "rate = '8Mbit/s'\nburst = 1500"},
    {KeyOwner::kLimiter, "rate = '800bit/s'\nburst = 1500", "rate = '800bit/s'\nburst = '1MB'"},
    {KeyOwner::kLimiter, "rate = '800bit/s'\nburst = 1500\nidle_timeout = '1s'",
     "rate = '800bit/s'\nburst = 1500\nidle_timeout = '1h'"},
    {KeyOwner::kLimiter, "", "max_buckets = 11"},
    {KeyOwner::kLimiter, "", "plan = [{name = 'gold', rate = '800bit/s', burst = 1500}]"},
    {KeyOwner::kLimiter, "plan = [{name = 'gold', rate = '800bit/s', burst = 1500}]",
     "plan = [{name = 'gold'}, {prefixes = ['100.64.0.0/28'], rate = '800bit/s', burst = 1500}]"},
    {KeyOwner::kLimiter, "", "plan = [{name = 'gold', aggregate_rate = '1Gbit/s'}]"},
    {KeyOwner::kLimiter,
     "plan = [{name = 'gold', aggregate_rate = '80kbit/s', aggregate_burst = '20kB'}]",
     "plan = [{name = 'gold', aggregate_rate = '1Gbit/s', aggregate_burst = '1000MB'}]"},
});

INSTANTIATE_TEST_SUITE_P(Keys, ReloadPropertyTest, testing::ValuesIn(kKeyChanges));

TEST_P(ReloadPropertyTest, SubscriberThatPassesUnderBothPassesThroughoutAndTheRunConverges) {
  const std::array keys{GetParam().first_keys, GetParam().second_keys};
  const auto seed_count = static_cast<std::uint32_t>(get_seed_count(2));
  for (std::uint32_t seed = 1; seed <= seed_count; ++seed) {
    for (const bool cuts_power : {false, true}) {
      const auto run_traffic = [&](const char* first_keys, const char* next_keys) {
        return ReloadRun(GetParam().owner, first_keys).run_traffic(seed, next_keys, cuts_power);
      };
      const std::array constant_runs{run_traffic(keys[0], keys[0]), run_traffic(keys[1], keys[1])};
      std::set<std::uint32_t> affected = constant_runs[0].affected_subscribers;
      affected.insert(constant_runs[1].affected_subscribers.begin(),
                      constant_runs[1].affected_subscribers.end());
      EXPECT_LT(affected.size(), kReloadSubscriberCount * 7 / 8);
      for (std::size_t next = GetParam().is_one_way ? 1 : 0; next < keys.size(); ++next) {
        SCOPED_TRACE(fmt::format("seed {}, cuts_power {}, to {}", seed, cuts_power, keys[next]));
        const ReloadResult result = run_traffic(keys[1 - next], keys[next]);
        EXPECT_THAT(result.affected_subscribers, testing::IsSubsetOf(affected));
        for (std::size_t index = 0; index < result.last_outcomes.size(); ++index)
          ASSERT_EQ(result.last_outcomes[index], constant_runs[next].last_outcomes.at(index));
      }
    }
  }
}

}  // namespace
}  // namespace chainkeeper::nat_test

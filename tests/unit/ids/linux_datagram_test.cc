// Random fragments with one identification reach a Linux socket through the detector, which some
// never leave. The socket must receive only datagrams that the detector has inspected and accepted.
#include <iostream>
#include <random>
#include <set>

#include "ids_fixture.h"
#include "linux_host.h"
#include "packet/parser.h"

namespace chainkeeper::ids_testing {
namespace {

constexpr std::size_t kFragmentBytes = 160;
constexpr int kPartCount = 4;
constexpr int kVariantCount = 1 << kPartCount;

// Each bit of `variant` selects the bytes of one fragment. All variants have the same checksum.
std::string make_variant_payload(int variant) {
  std::string payload(kPartCount * kFragmentBytes - 8, '.');
  for (int part = 0; part < kPartCount; ++part)
    payload.replace(part * kFragmentBytes, 4, (variant >> part & 1) != 0 ? "abcd" : "cdab");
  return payload;
}

// The signature ID is the variant plus 1. Some variants are dropped, and some at a rate.
std::string make_variant_rules() {
  std::string rules;
  for (int variant = 0; variant < kVariantCount; ++variant) {
    rules += fmt::format(
        R"({} udp any any -> any any (content:"{}"; {} sid:{};))"
        "\n",
        variant % 3 == 0 ? "drop" : "alert", make_variant_payload(variant),
        variant % 6 == 0 ? "threshold:type threshold, track by_src, count 1, seconds 60;" : "",
        variant + 1);
  }
  return rules;
}

struct DatagramScenario {
  bool is_ipv4 = false;
  int whole_packet_count = 0;  // Of a trial. A router behind the detector fragments them.
};

// Returns the payloads that the detector has accepted.
std::set<std::string> send_random_fragments(int seed, const Endpoint& local, int whole_packet_count,
                                            LinuxHost& host, Detector& detector) {
  std::mt19937 random(seed);
  // The host's fragments of other trials have other sources.
  Endpoint remote = local.address.is_ipv4() ? make_endpoint("198.18.0.0", 53) : kServerV6;
  remote.address.bytes[13] += seed >> 16U;
  store_big_endian16(&remote.address.bytes[14], seed);
  std::set<std::string> accepted;
  std::uint32_t forwarded_ip_id = 0;
  int variant = 1;
  for (int step = 0; step < 24; ++step) {
    if (random() % 4 == 0) variant = static_cast<int>(random() % kVariantCount);
    const std::string payload = make_variant_payload(variant);
    PacketBytes packet = build_packet({.source = remote,
                                       .destination = local,
                                       .payload = payload,
                                       .ip_id = static_cast<std::uint16_t>(forwarded_ip_id)});
    // A router behind the detector fragments an IPv4 packet that has a guessed identification.
    const bool is_whole = step >= 12 && step < 12 + whole_packet_count;
    if (!is_whole) packet = fragment_packet(packet, kFragmentBytes, 7)[random() % kPartCount];
    if (random() % 50 == 0) detector.advance_time(std::chrono::seconds(random() % 2 == 0 ? 3 : 70));
    const HarnessResult result = detector.send_packet(kIn, packet);
    const AlertCounts alerts = detector.take_alerts();
    if (!result.is_forwarded) continue;
    for (const auto& [signature, count] : alerts)
      accepted.insert(make_variant_payload(signature - 1));
    Packet forwarded;
    parse_packet(result.bytes, kIn, forwarded);
    forwarded_ip_id = forwarded.ip_id;
    for (const PacketBytes& fragment :
         is_whole ? fragment_packet(result.bytes, kFragmentBytes, forwarded_ip_id)
                  : std::vector<PacketBytes>{result.bytes}) {
      if (random() % 5 != 0) host.deliver_packet(fragment);
    }
  }
  return accepted;
}

class IdsLinuxDatagramTest : public testing::TestWithParam<DatagramScenario> {};

TEST_P(IdsLinuxDatagramTest, ASocketReceivesOnlyAcceptedDatagrams) {
  const bool is_permitted = LinuxHost::run_test([](LinuxHost& host) {
    LinuxHost::set_option("ipv4/ipfrag_high_thresh", 256 << 20);
    LinuxHost::set_option("ipv6/ip6frag_high_thresh", 256 << 20);
    const Endpoint& local = GetParam().is_ipv4 ? kClient : kClientV6;
    const Socket receiver(local, SOCK_DGRAM);
    Detector detector(make_variant_rules(), {.settings = "normalize = true", .partition_count = 1});
    const int trial_count = get_trial_count(2000);
    int received_count = 0;
    std::set<int> failed_seeds;
    for (int seed = 0; seed < trial_count; ++seed) {
      const std::set<std::string> accepted =
          send_random_fragments(seed, local, GetParam().whole_packet_count, host, detector);
      for (std::string payload; !(payload = receiver.receive_bytes()).empty(); ++received_count) {
        if (!accepted.contains(payload)) failed_seeds.insert(seed);
      }
      detector.advance_time(std::chrono::seconds(400));
      ASSERT_EQ(detector.count_expiring_rows(), 0) << "seed " << seed;
    }
    std::cout << fmt::format("{} trials: {} datagrams received, {} trials with an unaccepted one\n",
                             trial_count, received_count, failed_seeds.size());
    EXPECT_EQ(failed_seeds, std::set<int>{});
    EXPECT_GT(received_count, trial_count / 20);
  });
  if (!is_permitted) GTEST_SKIP() << "the test needs a network namespace and /dev/net/tun";
}

INSTANTIATE_TEST_SUITE_P(Scenarios, IdsLinuxDatagramTest,
                         testing::Values(DatagramScenario{false, 0}, DatagramScenario{true, 1},
                                         DatagramScenario{true, 6}),
                         [](const testing::TestParamInfo<DatagramScenario>& info) {
                           return fmt::format("{}WholePackets{}",
                                              info.param.is_ipv4 ? "Ipv4" : "Ipv6",
                                              info.param.whole_packet_count);
                         });

}  // namespace
}  // namespace chainkeeper::ids_testing

// A random TCP peer talks to a Linux socket through the detector, over links that lose and reorder.
// Whatever the socket reads must be a prefix of a stream that the detector has inspected.
#include <iostream>
#include <random>
#include <set>

#include "ids_fixture.h"
#include "linux_host.h"
#include "packet/checksum.h"
#include "packet/parser.h"

namespace chainkeeper::ids_testing {
namespace {

using namespace std::chrono_literals;

constexpr int kLetterCount = 3;
constexpr int kObservedByteCount = 40;

// Identifies the byte at `offset` of a stream together with the one before it.
int get_pair_signature(std::string_view stream, int offset) {
  const int previous = offset == 0 ? 0 : stream[offset - 1] - 'a';
  return 1 + (offset * kLetterCount + previous) * kLetterCount + stream[offset] - 'a';
}

// The alerts of these rules spell out the start of each inspected stream.
std::string make_observing_rules(std::string_view flow_option) {
  std::string rules;
  for (int offset = 0; offset < kObservedByteCount; ++offset) {
    for (int pair = 0; pair < kLetterCount * (offset == 0 ? 1 : kLetterCount); ++pair) {
      std::string stream(offset, static_cast<char>('a' + pair / kLetterCount));
      stream += static_cast<char>('a' + pair % kLetterCount);
      const int begin = std::max(offset - 1, 0);
      rules += make_rule("tcp-stream",
                         fmt::format(R"({}content:"{}"; offset:{}; depth:{};)", flow_option,
                                     stream.substr(begin), begin, stream.size() - begin),
                         get_pair_signature(stream, offset));
    }
  }
  return rules;
}

// No segment has both the byte that is dropped and one of the last rule.
constexpr std::string_view kAllowlistRules = R"(
pass tcp-stream any any -> any any (content:"a"; offset:1; depth:1; sid:1;)
drop tcp-stream any any -> any any (content:"b"; offset:4; depth:1; sid:2;)
pass tcp-stream any any -> any any (content:"c"; offset:17; depth:8; sid:3;)
)";

bool violates_allowlist(std::string_view stream) {
  return stream.size() > 4 && stream[4] == 'b' && stream[1] != 'a';
}

// Only a segment's first byte can be a 'd'. The last two rules act on packets, and not on flows.
constexpr std::string_view kSegmentPassRules = R"(
pass tcp any any -> any any (content:"d"; sid:1;)
drop tcp-stream any any -> any any (content:"b"; offset:13; depth:1; sid:2;)
drop tcp-pkt any any -> any any (content:"c"; depth:1; sid:3;)
pass tcp-pkt any any -> any any (content:"d"; sid:4;)
)";

bool violates_segment_pass_rules(std::string_view stream) {
  return stream.size() > 13 && stream[13] == 'b' && stream.find('d') > 13;
}

struct Scenario {
  bool is_server = false;  // Linux's role.
  bool is_ipv4 = false;
  bool uses_syn_cookies = false;
  bool has_small_buffers = false;
  bool has_pass_rules = false;
  // The peer sends more resets and bare SYNs, and the rules see only a server's bytes. The detector
  // gets each SYN of Linux, and forgets none.
  bool has_split_handshakes = false;
  bool has_first_decoy_syn = false;  // It precedes the SYN of Linux.
  bool has_segment_pass_rules = false;

  std::string make_rules() const {
    if (has_pass_rules) return std::string(kAllowlistRules);
    if (has_segment_pass_rules) return std::string(kSegmentPassRules);
    return make_observing_rules(has_split_handshakes ? "flow:to_client; " : "");
  }

  // No two scenarios share a seed.
  int get_first_seed() const {
    return 1'000'000 * ((is_server ? 1 : 0) + (is_ipv4 ? 2 : 0) + (uses_syn_cookies ? 4 : 0) +
                        (has_small_buffers ? 8 : 0) + (has_pass_rules ? 16 : 0) +
                        (has_split_handshakes ? 32 : 0) + (has_first_decoy_syn ? 64 : 0) +
                        (has_segment_pass_rules ? 128 : 0));
  }
};

struct TrialResult {
  bool has_read_data = false;
  bool has_read_uninspected_data = false;
  bool has_left_invariant = false;
};

class StreamTrial {
 public:
  StreamTrial(const Scenario& scenario, int seed, LinuxHost& host, Detector& detector)
      : scenario_(scenario),
        host_(host),
        detector_(detector),
        random_(seed),
        local_{(scenario.is_ipv4 ? kClient : kClientV6).address,
               static_cast<std::uint16_t>(2000 + seed % 60000)},
        remote_{(scenario.is_ipv4 ? kServer : kServerV6).address,
                static_cast<std::uint16_t>(2000 + draw_number(60000))},
        uses_timestamps_(seed % 2 == 0) {}

  // Has one line for each packet, for the report of a failure.
  std::string describe_packets() const {
    std::string text;
    for (const auto& [action, bytes] : log_) {
      Packet packet;
      parse_packet(bytes, kOut, packet);
      text += fmt::format("{}: flags {:#x}, sequence {}, acknowledgement {}, {:?}\n", action,
                          packet.tcp_flags, packet.tcp_sequence, packet.tcp_acknowledgement,
                          get_text(packet.payload));
    }
    for (const Reader& reader : readers_) text += fmt::format("read {:?}\n", reader.bytes);
    return text;
  }

  // Sends each byte of `text` once, among invalid segments. Returns what the socket has read.
  std::string transfer_text(const std::string& text) {
    const std::optional<Socket> listener = complete_handshake();
    const std::uint32_t origin = origins_[0];
    for (std::size_t offset = 0; offset < text.size();) {
      poll_host(listener);
      send_invalid_segment(origin + offset);
      const std::string part = text.substr(offset, 1 + draw_number(8));
      send_without_loss(build_segment(kTcpAck, origin + offset, acknowledgements_.back(), part));
      offset += part.size();
    }
    poll_host(listener);
    return readers_.empty() ? "" : readers_.back().bytes;
  }

  // Like lwIP, probes with the first bytes of a segment, and then sends all of it. Some segments
  // are fragmented, and some are lost once behind the detector. Returns what the socket has read.
  std::string transfer_untrimmed_segments(const std::string& text) {
    const std::optional<Socket> listener = complete_handshake();
    for (std::size_t offset = 0; offset < text.size();) {
      const std::string part = text.substr(offset, 1 + draw_number(8));
      const auto build_prefix = [&](std::size_t size) {
        return build_segment(kTcpAck, origins_[0] + offset, acknowledgements_.back(),
                             part.substr(0, size));
      };
      send_without_loss(build_prefix(draw_number(part.size())));
      poll_host(listener);
      const PacketBytes segment = build_prefix(part.size());
      if (draw_percent(30)) detector_.send_packet(kIn, segment);
      for (const PacketBytes& packet : draw_percent(30) ? fragment_packet(segment, 24, random_())
                                                        : std::vector<PacketBytes>{segment}) {
        send_without_loss(packet);
      }
      poll_host(listener);
      offset += part.size();
    }
    return readers_.empty() ? "" : readers_.back().bytes;
  }

  // From now on, a counter must grow with each changed packet.
  void check_edit_counters() { checks_edit_counters_ = true; }

  TrialResult run_steps() {
    if (scenario_.has_split_handshakes) host_delivery_percent_ = 100;
    if (scenario_.has_first_decoy_syn) {
      const PacketBytes decoy = build_segment(kTcpSyn, origins_[0] - 1, 0);
      detector_.send_packet(kIn, log_.emplace_back("peer, lost", decoy).second);
    }
    const std::optional<Socket> listener = open_socket();
    for (int step = 0; step < 60; ++step) {
      poll_host(listener);
      run_step();
    }
    poll_host(listener);
    return judge_reads();
  }

 private:
  struct Reader {
    Socket socket;
    std::string bytes;
  };

  std::uint32_t draw_number(std::uint32_t count) { return random_() % count; }
  bool draw_percent(std::uint32_t percent) { return draw_number(100) < percent; }
  std::uint32_t draw_element(const std::vector<std::uint32_t>& values) {
    return values[draw_number(values.size())];
  }
  std::uint32_t draw_recent(const std::vector<std::uint32_t>& values) {
    return draw_percent(70) ? values.back() : draw_element(values);
  }

  void open_client() {
    readers_.push_back({Socket(local_, SOCK_STREAM)});
    readers_.back().socket.start_connecting(remote_);
  }

  // Returns the listener, if Linux is the server.
  std::optional<Socket> open_socket() {
    std::optional<Socket> listener;
    if (scenario_.is_server) {
      listen(listener.emplace(local_, SOCK_STREAM).get_descriptor(), 16);
    } else {
      open_client();
    }
    return listener;
  }

  // Returns the listener, if Linux is the server.
  std::optional<Socket> complete_handshake() {
    host_delivery_percent_ = 100;
    std::optional<Socket> listener = open_socket();
    poll_host(listener);
    send_without_loss(build_segment(scenario_.is_server ? kTcpSyn : kTcpSyn | kTcpAck,
                                    origins_[0] - 1, acknowledgements_.back()));
    poll_host(listener);
    send_without_loss(build_segment(kTcpAck, origins_[0], acknowledgements_.back()));
    return listener;
  }

  void run_step() {
    const std::uint32_t choice = draw_number(1000);
    if (scenario_.has_split_handshakes && choice >= 90 && choice < 160) {
      const PacketBytes decoy =
          build_segment(kTcpRst | kTcpAck, draw_recent(origins_), acknowledgements_.back());
      detector_.send_packet(kIn, log_.emplace_back("peer, lost", decoy).second);
    } else if (choice < 40 && !sent_by_host_.empty()) {
      pass_from_host(sent_by_host_[draw_number(sent_by_host_.size())]);
    } else if (choice < 70 && !readers_.empty() && !scenario_.uses_syn_cookies) {
      send(readers_.back().socket.get_descriptor(), "XXXXX", 5, MSG_NOSIGNAL);
    } else if (choice < 90 && !scenario_.is_server) {
      readers_.back().socket.close_descriptor();
      open_client();
    } else if (choice >= 90 && choice < 94) {
      // The row expires after a RST that Linux has not received, or after any state.
      log_.emplace_back("timeout", PacketBytes{});
      sent_by_host_.clear();  // No network delays a copy that long.
      detector_.advance_time(choice == 90 ? 9000s : 140s);
    } else {
      send_from_peer(make_peer_segment(/*has_syn=*/choice < 270 || acknowledgements_.size() == 1));
    }
  }

  // Older kernels accept a SYN cookie whose two numbers have moved equally, to within 3, which the
  // invariant excludes. So in those scenarios offsets are multiples of 4, and Linux sends no data.
  std::uint32_t round_offset(std::uint32_t offset) const {
    return scenario_.uses_syn_cookies ? offset & ~3U : offset;
  }

  PacketBytes make_peer_segment(bool has_syn) {
    std::uint32_t sequence =
        draw_recent(!next_sequences_.empty() && draw_percent(60) ? next_sequences_ : origins_) +
        round_offset(draw_element({0, 0, 0, 0, 5, 8, -3U}));
    std::uint8_t flags = kTcpAck;
    if (has_syn) {
      origins_.push_back(
          draw_element({origins_[0], sequence, origins_[0] + round_offset(draw_number(36) - 12),
                        static_cast<std::uint32_t>(random_())}));
      sequence = origins_.back() - 1;
      const bool is_unusual = draw_percent(scenario_.has_split_handshakes ? 60 : 10);
      flags = kTcpSyn | (scenario_.is_server == is_unusual ? kTcpAck : 0);
    } else if (draw_percent(20)) {
      flags =
          draw_element({kTcpRst, kTcpRst | kTcpAck, kTcpFin | kTcpAck, kTcpPsh, kTcpUrg | kTcpAck});
    }
    std::string data;
    if (uses_timestamps_) {
      data.assign("\x01\x01\x08\x0a\0\0\0\0\0\0\0\0", 12);
      store_big_endian32(reinterpret_cast<std::uint8_t*>(&data[4]),
                         ++timestamp_ - (draw_percent(10) ? 500 : 0));
    }
    const std::size_t option_byte_count = data.size();
    for (std::uint32_t count = round_offset(draw_element({0, 5, 8, 8, 12})); count > 0; --count)
      data += static_cast<char>('a' + draw_number(kLetterCount));
    if (scenario_.has_segment_pass_rules && data.size() > option_byte_count && draw_percent(25))
      data[option_byte_count] = 'd';
    const std::uint32_t acknowledgement =
        draw_recent(acknowledgements_) + (draw_percent(10) ? draw_element({3, -3U}) : 0);
    return build_segment(flags, sequence, acknowledgement, data, option_byte_count,
                         /*has_bad_checksum=*/draw_percent(2));
  }

  // `data` starts with the TCP options.
  PacketBytes build_segment(std::uint8_t flags, std::uint32_t sequence,
                            std::uint32_t acknowledgement, const std::string& data = "",
                            std::size_t option_byte_count = 0, bool has_bad_checksum = false) {
    PacketBytes bytes = build_packet({.source = remote_,
                                      .destination = local_,
                                      .protocol = kTcp,
                                      .payload = data,
                                      .tcp_flags = flags,
                                      .tcp_sequence = sequence,
                                      .tcp_acknowledgement = acknowledgement});
    const MutableByteView segment = MutableByteView(bytes).last(20 + data.size());
    segment[12] = (5 + option_byte_count / 4) << 4U;
    segment[19] = (flags & kTcpUrg) != 0 ? 2 : 0;
    set_transport_checksum(remote_.address, local_.address, kTcp, segment);
    if (has_bad_checksum) segment[16] ^= 1U;
    return bytes;
  }

  std::uint64_t count_edits() {
    std::uint64_t count = 0;
    for (const char* name : {"shortened_segments", "cleared_urgent_flags", "renumbered_packets",
                             "removed_multipath_options"})
      count += detector_.sum_counter(name, "edit_counters");
    return count;
  }

  // Each fragment gets another identification, for which `datagrams` counts its datagram.
  HarnessResult inspect_peer_packet(const PacketBytes& bytes) {
    if (!checks_edit_counters_) return detector_.send_packet(kIn, bytes);
    Packet packet;
    parse_packet(bytes, kIn, packet);
    const std::uint64_t old_count = count_edits();
    HarnessResult result = detector_.send_packet(kIn, bytes);
    if (!result.generated_packets.empty() ||
        (result.is_forwarded && !packet.is_fragment() && result.bytes != bytes)) {
      EXPECT_GT(count_edits(), old_count) << describe_packets();
    }
    return result;
  }

  void send_without_loss(const PacketBytes& segment) {
    const HarnessResult result = inspect_peer_packet(segment);
    log_.emplace_back(result.is_forwarded ? "peer" : "peer, dropped", segment);
    if (result.is_forwarded) host_.deliver_packet(result.bytes);
    for (const GeneratedPacket& generated : result.generated_packets)
      host_.deliver_packet(generated.bytes);
  }

  // Sends a segment that violates one rule, before the stream's bytes at `sequence`.
  void send_invalid_segment(std::uint32_t sequence) {
    const std::uint32_t acknowledgement = acknowledgements_.back();
    const std::string data(4, 'Z');
    const std::uint32_t choice = draw_number(5);
    if (choice == 0) {
      send_without_loss(build_segment(kTcpAck, sequence, acknowledgement, data, 0,
                                      /*has_bad_checksum=*/true));
    } else if (choice == 1) {
      send_without_loss(build_segment(kTcpPsh, sequence, acknowledgement, data));
    } else if (choice == 2) {
      send_without_loss(build_segment(kTcpAck, sequence, acknowledgement + 1000, data));
    } else if (choice == 3) {
      const std::uint32_t begin = origins_[0] - 8;
      send_without_loss(build_segment(kTcpAck, begin, acknowledgement,
                                      std::string(sequence - begin, 'Z') + data));
    } else {
      // The RST is lost behind the detector, and the SYN-ACK answers no SYN.
      detector_.send_packet(kIn, build_segment(kTcpRst, sequence, 0));
      send_without_loss(
          build_segment(kTcpSyn | kTcpAck, sequence + 100'000'000, acknowledgement + 100'000'000));
    }
  }

  void send_from_peer(const PacketBytes& segment) {
    const std::vector<PacketBytes> packets = draw_percent(5)
                                                 ? fragment_packet(segment, 32, random_())
                                                 : std::vector<PacketBytes>{segment};
    const std::uint32_t fate = draw_number(100);
    for (const PacketBytes& packet : packets) {
      const HarnessResult result = inspect_peer_packet(packet);
      log_.emplace_back(result.is_forwarded ? "peer" : "peer, dropped", packet);
      if (fate < 25) continue;
      if (result.is_forwarded) delayed_.push_back(result.bytes);
      for (const GeneratedPacket& generated : result.generated_packets) {
        if (generated.direction == kIn) delayed_.push_back(generated.bytes);
      }
    }
    for (; fate >= 35 && !delayed_.empty(); delayed_.pop_back())
      host_.deliver_packet(log_.emplace_back("  delivered", delayed_.back()).second);
  }

  void pass_from_host(const PacketBytes& bytes) {
    Packet packet;
    parse_packet(bytes, kOut, packet);
    const bool is_forwarded = detector_.send_packet(kOut, bytes).is_forwarded;
    log_.emplace_back(is_forwarded ? "Linux" : "Linux, dropped", bytes);
    if (!is_forwarded || (packet.tcp_flags & kTcpRst) != 0) return;
    acknowledgements_.push_back(packet.tcp_sequence + packet.payload.size() +
                                ((packet.tcp_flags & kTcpSyn) != 0 ? 1 : 0));
    if ((packet.tcp_flags & kTcpAck) != 0) next_sequences_.push_back(packet.tcp_acknowledgement);
  }

  void poll_host(const std::optional<Socket>& listener) {
    while (listener) {
      const int descriptor = accept4(listener->get_descriptor(), nullptr, nullptr, SOCK_NONBLOCK);
      if (descriptor < 0) break;
      readers_.push_back({Socket(descriptor)});
    }
    for (auto& [socket, bytes] : readers_) {
      for (std::string part; !(part = socket.receive_bytes()).empty();) bytes += part;
    }
    while (const std::optional<PacketBytes> bytes = host_.take_sent_packet()) {
      Packet packet;
      if (parse_packet(*bytes, kOut, packet) != ParseError::kNone || packet.protocol != kTcp ||
          packet.flow.local_port != local_.port || packet.flow.remote_port != remote_.port) {
        continue;
      }
      // The invariant assumes that no handshake packet outlives a later handshake.
      if ((packet.tcp_flags & kTcpSyn) != 0 &&
          std::exchange(host_initial_sequence_, packet.tcp_sequence) != packet.tcp_sequence) {
        sent_by_host_.clear();
      }
      sent_by_host_.push_back(*bytes);
      if (draw_percent(host_delivery_percent_)) pass_from_host(*bytes);
    }
  }

  TrialResult judge_reads() {
    TrialResult result;
    std::map<std::string, std::set<int>> signatures;  // By flow ID.
    for (const Json& event : detector_.take_events()) {
      const std::set ports{event.value("src_port", 0), event.value("dest_port", 0)};
      if (ports != std::set<int>{local_.port, remote_.port}) continue;
      if (event.at("event_type") == "alert") {
        signatures[event.at("flow_id").dump()].insert(event["alert"]["signature_id"].get<int>());
      } else if (event.at("event_type") == "anomaly") {
        const std::string name = event["anomaly"]["event"];
        result.has_left_invariant |= name == "stream.midstream" || name == "stream.limit";
      }
    }
    for (const Reader& reader : readers_) {
      const std::string bytes = reader.bytes.substr(0, kObservedByteCount);
      if (bytes.empty()) continue;
      result.has_read_data = true;
      if (scenario_.has_pass_rules) {
        result.has_read_uninspected_data |= violates_allowlist(bytes);
        continue;
      }
      if (scenario_.has_segment_pass_rules) {
        result.has_read_uninspected_data |= violates_segment_pass_rules(bytes);
        continue;
      }
      std::set<int> expected;
      for (int offset = 0; offset < std::ssize(bytes); ++offset)
        expected.insert(get_pair_signature(bytes, offset));
      result.has_read_uninspected_data |= std::ranges::none_of(signatures, [&](const auto& flow) {
        return std::ranges::includes(flow.second, expected);
      });
    }
    return result;
  }

  const Scenario& scenario_;
  LinuxHost& host_;
  Detector& detector_;
  std::mt19937 random_;
  Endpoint local_;
  Endpoint remote_;
  bool uses_timestamps_;
  bool checks_edit_counters_ = false;
  std::uint32_t timestamp_ = 1000;
  std::uint32_t host_delivery_percent_ = 90;
  std::uint32_t host_initial_sequence_ = 0;
  std::vector<Reader> readers_;
  std::vector<std::pair<std::string_view, PacketBytes>> log_;
  // The peer draws its numbers from these three.
  std::vector<std::uint32_t> origins_{static_cast<std::uint32_t>(random_())};
  std::vector<std::uint32_t> acknowledgements_{0};
  std::vector<std::uint32_t> next_sequences_;
  std::vector<PacketBytes> sent_by_host_;  // A copy of any may arrive late.
  std::vector<PacketBytes> delayed_;       // Behind the detector.
};

class IdsLinuxStreamTest : public testing::TestWithParam<Scenario> {};

TEST_P(IdsLinuxStreamTest, ASocketReadsOnlyAPrefixOfAnInspectedStream) {
  const Scenario& scenario = GetParam();
  const bool is_permitted = LinuxHost::run_test([&](LinuxHost& host) {
    constexpr int kFastOpenWithoutCookie = 0x603;
    LinuxHost::set_option("ipv4/tcp_fastopen", kFastOpenWithoutCookie);
    LinuxHost::set_option("ipv4/tcp_syncookies", scenario.uses_syn_cookies ? 2 : 0);
    LinuxHost::set_option("ipv4/tcp_invalid_ratelimit", 0);
    LinuxHost::set_option("ipv4/tcp_max_syn_backlog", 100'000);
    Detector detector(scenario.make_rules(),
                      {.settings = fmt::format(
                           "normalize = true\nmax_alerts_per_flow = 1000000000\n"
                           "max_alerts_per_host = 1000000000\n{}",
                           scenario.has_small_buffers
                               ? "max_buffer_bytes_per_host = 900\nmax_out_of_order_bytes = 12"
                               : ""),
                       .partition_count = 1});
    const int trial_count = get_trial_count(500);
    int protected_count = 0;
    int reported_count = 0;
    std::vector<int> failed_seeds;
    for (int seed = scenario.get_first_seed(); seed < scenario.get_first_seed() + trial_count;
         ++seed) {
      StreamTrial trial(scenario, seed, host, detector);
      if (seed % 25 == 0) trial.check_edit_counters();
      const TrialResult result = trial.run_steps();
      protected_count += result.has_read_data && !result.has_left_invariant ? 1 : 0;
      reported_count += result.has_read_uninspected_data && result.has_left_invariant ? 1 : 0;
      if (result.has_read_uninspected_data && !result.has_left_invariant) {
        if (failed_seeds.empty()) std::cout << trial.describe_packets();
        failed_seeds.push_back(seed);
      }
      detector.advance_time(9000s);
      ASSERT_EQ(detector.count_expiring_rows(), 0) << "seed " << seed;
    }
    std::cout << fmt::format(
        "{} trials: {} read data within the invariant, {} read other data after an anomaly, {} "
        "without one\n",
        trial_count, protected_count, reported_count, failed_seeds.size());
    EXPECT_EQ(failed_seeds, std::vector<int>{});
    EXPECT_GT(protected_count, trial_count / 10);
  });
  if (!is_permitted) GTEST_SKIP() << "the test needs a network namespace and /dev/net/tun";
}

// Linux discards most invalid segments itself. But if the detector accepted one, it would drop the
// valid bytes at the same positions.
TEST_P(IdsLinuxStreamTest, InvalidSegmentsNeitherChangeNorStallAStream) {
  const Scenario& scenario = GetParam();
  const bool is_permitted = LinuxHost::run_test([&](LinuxHost& host) {
    LinuxHost::set_option("ipv4/tcp_syncookies", scenario.uses_syn_cookies ? 2 : 0);
    Detector detector(make_rule("tcp-stream", R"(content:"ZZZZ";)", 1),
                      {.settings = "normalize = true", .partition_count = 1});
    const std::string text = "abcdefghijklmnopqrstuvwxyz";
    for (int index = 0; index < get_trial_count(500) / 10; ++index) {
      StreamTrial trial(scenario, scenario.get_first_seed() + index, host, detector);
      ASSERT_EQ(trial.transfer_text(text), text) << trial.describe_packets();
    }
  });
  if (!is_permitted) GTEST_SKIP() << "the test needs a network namespace and /dev/net/tun";
}

TEST_P(IdsLinuxStreamTest, ASenderThatNeverTrimsASegmentDoesNotStall) {
  const Scenario& scenario = GetParam();
  const bool is_permitted = LinuxHost::run_test([&](LinuxHost& host) {
    LinuxHost::set_option("ipv4/tcp_syncookies", scenario.uses_syn_cookies ? 2 : 0);
    Detector detector(scenario.has_pass_rules ? std::string(kAllowlistRules) : make_evil_rule(),
                      {.settings = "normalize = true", .partition_count = 1});
    const std::string text = "aabcdefghijklmnopqrstuvwxyz";
    for (int index = 0; index < get_trial_count(500) / 10; ++index) {
      StreamTrial trial(scenario, scenario.get_first_seed() + index, host, detector);
      if (index < 10) trial.check_edit_counters();
      ASSERT_EQ(trial.transfer_untrimmed_segments(text), text) << trial.describe_packets();
    }
  });
  if (!is_permitted) GTEST_SKIP() << "the test needs a network namespace and /dev/net/tun";
}

INSTANTIATE_TEST_SUITE_P(
    Scenarios, IdsLinuxStreamTest,
    testing::Values(Scenario{.is_server = true, .is_ipv4 = true}, Scenario{.is_server = true},
                    Scenario{.is_ipv4 = true}, Scenario{},
                    Scenario{.is_server = true, .is_ipv4 = true, .uses_syn_cookies = true},
                    Scenario{.is_server = true, .uses_syn_cookies = true},
                    Scenario{.is_server = true, .has_small_buffers = true},
                    Scenario{.is_ipv4 = true, .has_small_buffers = true},
                    Scenario{.is_server = true, .has_pass_rules = true},
                    Scenario{.is_ipv4 = true, .has_pass_rules = true},
                    Scenario{.is_server = true,
                             .is_ipv4 = true,
                             .uses_syn_cookies = true,
                             .has_pass_rules = true},
                    Scenario{.is_ipv4 = true, .has_split_handshakes = true},
                    Scenario{.has_split_handshakes = true, .has_first_decoy_syn = true},
                    Scenario{.is_server = true, .is_ipv4 = true, .has_segment_pass_rules = true}),
    [](const testing::TestParamInfo<Scenario>& info) {
      return fmt::format("{}{}{}{}{}{}{}{}", info.param.is_server ? "Server" : "Client",
                         info.param.is_ipv4 ? "Ipv4" : "Ipv6",
                         info.param.uses_syn_cookies ? "SynCookies" : "",
                         info.param.has_small_buffers ? "SmallBuffers" : "",
                         info.param.has_pass_rules ? "PassRules" : "",
                         info.param.has_split_handshakes ? "SplitHandshakes" : "",
                         info.param.has_first_decoy_syn ? "FirstDecoySyn" : "",
                         info.param.has_segment_pass_rules ? "SegmentPassRules" : "");
    });

}  // namespace
}  // namespace chainkeeper::ids_testing

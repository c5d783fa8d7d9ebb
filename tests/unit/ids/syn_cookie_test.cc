// A random client talks through the detector to a model of a listener of Linux before 7.3, which
// accepts a SYN cookie whose two numbers have moved equally. It should read only from the
// origin, and no ordinary connection may stall for resembling such a client.
#include <gtest/gtest.h>

#include <cstdlib>
#include <optional>
#include <random>

#include "flow_fixture.h"
#include "linux_host.h"
#include "packet/parser.h"

namespace chainkeeper::ids_testing {
namespace {

// Offsets count from the origins of the handshake, and include a FIN.
class CookieListener {
 public:
  explicit CookieListener(Detector& detector) : detector_(detector) {}

  bool has_read_shifted_data() const { return has_read_shifted_data_; }
  bool has_read_data() const { return has_read_data_; }
  std::int64_t get_received_offset() const { return received_offset_; }
  std::int64_t get_sent_offset() const { return sent_offset_; }

  void receive_segment(const PacketBytes& bytes) {
    Packet packet;
    parse_packet(bytes, kOut, packet);
    const std::int64_t offset = static_cast<int>(packet.tcp_sequence - 1 - 1000);
    const std::int64_t acknowledged = static_cast<int>(packet.tcp_acknowledgement - 1 - 900'000);
    if ((packet.tcp_flags & kTcpRst) != 0) {
      if (offset == received_offset_) first_offset_.reset();
      return;
    }
    if (!first_offset_) {
      if (std::abs(offset - acknowledged) > 3) return;
      first_offset_ = received_offset_ = offset;
      sent_offset_ = acknowledged;
      has_received_fin_ = has_sent_fin_ = false;
    }
    const std::int64_t end = offset + std::ssize(packet.payload);
    if (!has_received_fin_ && offset <= received_offset_ && end >= received_offset_) {
      has_read_data_ |= end > received_offset_;
      has_read_shifted_data_ |= end > received_offset_ && *first_offset_ != 0;
      has_received_fin_ = (packet.tcp_flags & kTcpFin) != 0;
      received_offset_ = end + (has_received_fin_ ? 1 : 0);
    }
    if (has_received_fin_ && has_sent_fin_ && acknowledged == sent_offset_) {
      send_segment("", kTcpAck);
      first_offset_.reset();
    }
  }

  void send_segment(std::string_view payload, std::uint8_t flags) {
    if (!first_offset_ || (has_sent_fin_ && (flags != kTcpAck || !payload.empty()))) return;
    detector_.send(Connection{.sent_byte_counts = {received_offset_, 0}}.make_segment(
        kIn, sent_offset_, payload, flags));
    has_sent_fin_ |= (flags & kTcpFin) != 0;
    sent_offset_ += std::ssize(payload) + ((flags & kTcpFin) != 0 ? 1 : 0);
    if ((flags & kTcpRst) != 0) first_offset_.reset();
  }

 private:
  Detector& detector_;
  std::optional<std::int64_t> first_offset_;  // Of the connection, if there is one.
  std::int64_t received_offset_ = 0;
  std::int64_t sent_offset_ = 0;
  bool has_received_fin_ = false;
  bool has_sent_fin_ = false;
  bool has_read_data_ = false;
  bool has_read_shifted_data_ = false;
};

void run_cookie_trial(int seed, Detector& detector, CookieListener& listener) {
  std::mt19937 random(seed);
  const auto draw_element = [&](std::initializer_list<int> values) {
    return *(values.begin() + random() % values.size());
  };
  detector.send(Connection{}.make_segment(kOut, -1, "", kTcpSyn));
  detector.send(Connection{}.make_segment(kIn, -1, "", kTcpSyn | kTcpAck));
  for (int step = 0; step < 30; ++step) {
    const auto flags = static_cast<std::uint8_t>(
        draw_element({kTcpAck, kTcpAck, kTcpAck, kTcpAck, kTcpAck, kTcpAck, kTcpAck | kTcpFin,
                      seed % 2 == 0 ? kTcpRst : kTcpAck | kTcpFin}));
    const std::string payload(flags == kTcpRst ? 0 : draw_element({0, 0, 1, 2, 4, 7}), '.');
    if (random() % 3 == 0) {
      listener.send_segment(payload, flags | kTcpAck);
      continue;
    }
    const Connection client{
        .sent_byte_counts = {0, listener.get_sent_offset() - draw_element({0, 0, 0, 1, 4})}};
    const HarnessResult result = detector.send(client.make_segment(
        kOut, listener.get_received_offset() + draw_element({0, 0, 0, 0, 1, 2, 3, -1, -5}), payload,
        flags));
    if (result.is_forwarded && random() % 3 != 0) listener.receive_segment(result.bytes);
  }
}

// Expected failure: once the bug is fixed, `failed_seeds` is empty.
TEST(IdsSynCookieKnownIssueTest, AListenerThatAcceptsShiftedCookiesCanReadAfterTheOrigin) {
  Detector detector(make_evil_rule(), {.settings = "normalize = true", .partition_count = 1});
  const int trial_count = get_trial_count(2000);
  int read_count = 0;
  std::vector<int> failed_seeds;
  for (int seed = 0; seed < trial_count; ++seed) {
    CookieListener listener(detector);
    run_cookie_trial(seed, detector, listener);
    read_count += listener.has_read_data() ? 1 : 0;
    if (listener.has_read_shifted_data()) failed_seeds.push_back(seed);
    detector.release_subscriber(kClient.address);
    detector.take_events();
  }
  EXPECT_FALSE(failed_seeds.empty()) << "The known issue is gone";
  EXPECT_GT(read_count, trial_count / 2);
}

TEST(IdsSynCookieTest, ASegmentAfterAShortFirstOnePassesAtOnce) {
  Detector detector(make_evil_rule(), kNormalizing);
  Connection connection = open_connection(detector);
  connection.write(detector, kOut, "ev");
  const HarnessInput rest = connection.make_segment(kOut, 2, "il signature");
  EXPECT_EQ(trace_packets(detector, {rest}), "a");
}

// The client ignores the late RST, which has answered a segment that overtook its first one.
TEST(IdsSynCookieTest, AnEchoSurvivesTheResetOfAnEarlySegment) {
  Detector detector(make_evil_rule(), kNormalizing);
  Connection connection = open_connection(detector);
  EXPECT_EQ(trace_packets(detector, {connection.make_next_segment(kOut, "bytes"),
                                     connection.make_next_segment(kIn, "bytes"),
                                     connection.make_segment(kIn, 0, "", kTcpRst),
                                     connection.make_next_segment(kOut, "bytes")}),
            "....");
}

TEST(IdsSynCookieTest, AnEchoSurvivesAResetThatItsReceiverIgnores) {
  for (const Direction sender : {kOut, kIn}) {
    for (const int offset : {2, 5, 30'000}) {
      Detector detector(make_evil_rule(), kNormalizing);
      Connection connection = open_connection(detector);
      EXPECT_EQ(trace_packets(detector, {connection.make_next_segment(kOut, "bytes"),
                                         connection.make_next_segment(kIn, "bytes"),
                                         connection.make_segment(sender, offset, "", kTcpRst),
                                         connection.make_next_segment(kOut, "bytes"),
                                         connection.make_next_segment(kIn, "bytes"),
                                         connection.make_next_segment(kOut, "evil signature")}),
                ".....a")
          << offset;
    }
  }
}

TEST(IdsSynCookieTest, TheLastDataOfAnEchoCanBeRetransmittedAfterBothFins) {
  Detector detector(make_evil_rule(), kNormalizing);
  Connection connection = open_connection(detector);
  std::vector segments{connection.make_next_segment(kOut, "bytes"),
                       connection.make_next_segment(kIn, "bytes", kTcpFin | kTcpAck)};
  ++connection.sent_byte_counts[static_cast<int>(kIn)];
  const HarnessInput last_data = connection.make_next_segment(kOut, "last message");
  segments.insert(
      segments.end(),
      {last_data, connection.make_next_segment(kOut, "", kTcpFin | kTcpAck), last_data});
  EXPECT_EQ(trace_packets(detector, segments), ".....");
}

TEST(IdsSynCookieTest, AnEchoClosesWithoutADrop) {
  for (const Direction closer : {kOut, kIn}) {
    Detector detector(make_evil_rule(), kNormalizing);
    Connection connection = open_connection(detector);
    std::vector segments{connection.make_next_segment(kOut, "bytes"),
                         connection.make_next_segment(kIn, "bytes")};
    for (const Direction direction : {closer, closer == kOut ? kIn : kOut}) {
      segments.push_back(connection.make_next_segment(direction, "", kTcpFin | kTcpAck));
      ++connection.sent_byte_counts[static_cast<int>(direction)];
    }
    for (const Direction direction : {kOut, kIn, kOut})
      segments.push_back(connection.make_next_segment(direction, ""));
    EXPECT_EQ(trace_packets(detector, segments), ".......");
  }
}

}  // namespace
}  // namespace chainkeeper::ids_testing

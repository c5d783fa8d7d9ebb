#include <cstdint>
#include <memory>
#include <random>
#include <string_view>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "chainkeeper/harness.h"
#include "chainkeeper/packet_builder.h"

namespace chainkeeper {
namespace {

struct CallbackSequences {
  std::vector<std::uint64_t> prefetched;
  std::vector<std::uint64_t> processed;
};

class SequenceRecorder final : public Function {
 public:
  explicit SequenceRecorder(CallbackSequences& sequences) : sequences_(sequences) {}

  bool prefetch_rows(const Packet& packet, int /*round*/) override {
    sequences_.prefetched.push_back(packet.sequence);
    return false;
  }

  void process_packet(const Packet& packet, Context& /*context*/) override {
    sequences_.processed.push_back(packet.sequence);
  }

 private:
  CallbackSequences& sequences_;
};

CallbackSequences record_callbacks(const std::vector<HarnessInput>& packets) {
  CallbackSequences sequences;
  const FunctionType type{
      .name = "recorder", .needs_payload = true, .load = [&](ConfigReader&, const AddressPlan&) {
        return [&](TableSetup&, std::uint32_t) {
          return std::make_unique<SequenceRecorder>(sequences);
        };
      }};
  Harness({type}, R"(cluster = {partitions = 1}
                     network = {subscriber_prefixes = ["100.64.0.0/10"]}
                     function = [{type = "recorder"}])")
      .send_batch(packets);
  return sequences;
}

HarnessInput make_train_segment(Direction direction, std::uint16_t port, std::uint8_t flags,
                                std::string_view payload = {}) {
  const Endpoint local = make_endpoint("100.64.0.1", port);
  const Endpoint remote = make_endpoint("192.0.2.1", 443);
  const bool is_outbound = direction == Direction::kOutbound;
  return {direction, build_packet({is_outbound ? local : remote, is_outbound ? remote : local, kTcp,
                                   payload, flags})};
}

TEST(TrainTest, PrefetchesOnlyForAPacketThatMayNeedOtherRowsThanThePreviousOneInItsDirection) {
  constexpr Direction kOut = Direction::kOutbound;
  const CallbackSequences sequences = record_callbacks({
      make_train_segment(kOut, 1, kTcpAck),
      make_train_segment(Direction::kInbound, 1, kTcpAck),
      make_train_segment(kOut, 1, kTcpAck),
      make_train_segment(kOut, 1, kTcpAck, "first payload"),
      make_train_segment(kOut, 1, kTcpAck | kTcpPsh, "more"),
      make_train_segment(kOut, 1, kTcpAck),
      make_train_segment(kOut, 1, kTcpAck | kTcpFin),
      make_train_segment(kOut, 2, kTcpAck | kTcpFin),
  });
  EXPECT_THAT(sequences.prefetched, testing::ElementsAre(0, 1, 3, 6, 7));
}

TEST(TrainTest, ProcessesEachWellFormedPacketOnceAndInOrderAcrossPrefetchGroups) {
  std::mt19937 random(1);
  std::vector<HarnessInput> packets;
  std::vector<std::uint64_t> expected;
  for (std::uint64_t sequence = 0; sequence < 3000; ++sequence) {
    packets.push_back(make_train_segment(Direction{random() % 2 == 0}, random() % 2, kTcpAck));
    random() % 10 == 0 ? packets.back().bytes.resize(25) : expected.push_back(sequence);
  }
  const CallbackSequences sequences = record_callbacks(packets);
  EXPECT_EQ(sequences.processed, expected);
  EXPECT_THAT(sequences.prefetched, testing::IsSubsetOf(expected));
}

}  // namespace
}  // namespace chainkeeper

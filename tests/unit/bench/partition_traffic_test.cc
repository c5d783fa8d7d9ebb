#include "bench/partition_traffic.h"

#include <gtest/gtest.h>

#include "packet/parser.h"
#include "packet/rewrite.h"

namespace chainkeeper::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kPublicAddress = 0xc6120001;

// Stands in for a cluster whose NAT refuses the subscriber ports that are multiples of 16.
class PartitionTrafficTest : public testing::Test {
 protected:
  // Returns the number of packets that were written.
  std::size_t write_packets(Time end, std::size_t max_count = SIZE_MAX) {
    const auto allocate = [this](RecordKind kind, Time time, std::size_t byte_count) {
      return append_record(records_, kind, time, byte_count);
    };
    std::size_t count = 0;
    while (count < max_count && traffic_.get_stream().write_next(end, allocate)) ++count;
    return count;
  }

  void answer_packets() {
    ByteReader reader(records_.get_view().subspan(answered_byte_count_));
    while (!reader.is_at_end()) {
      const Record record = read_record(reader);
      std::vector<std::uint8_t> bytes(record.body.begin(), record.body.end());
      Outcome outcome{.kind = record.kind, .time = record.time};
      Packet packet;
      parse_packet(bytes, get_direction(record.kind), packet);
      if (packet.is_ipv4() && packet.is_outbound() && packet.flow.local_port % 16 == 0) {
        outcome.verdict = Verdict::kDrop;
      } else if (packet.is_ipv4() && packet.is_outbound()) {
        rewrite_local_endpoint(bytes, Direction::kOutbound, kPublicAddress,
                               packet.flow.local_port - 30'000);
        outcome.packet = bytes;
      } else if (packet.is_ipv4()) {
        ++translated_reply_count_;
        EXPECT_EQ(packet.flow.local_address.to_ipv4(), kPublicAddress);
        EXPECT_NE((packet.flow.local_port + 30'000) % 16, 0);
        EXPECT_LT(packet.flow.local_port, 31'000);
      }
      traffic_.handle_outcome(outcome);
    }
    answered_byte_count_ = records_.size();
  }

  void run_until(Time end, std::size_t batch_packet_count) {
    while (traffic_.get_stream().get_next_time() < end) {
      write_packets(end, batch_packet_count);
      answer_packets();
    }
  }

  const TrafficModel model_{
      {Workload::kOperator, 2000, /*seed=*/5},
      {.subscriber_prefixes = {*parse_prefix("100.64.0.0/10"), *parse_prefix("2001:db8::/32")}}};
  PartitionTraffic traffic_{model_, 0};
  ByteWriter records_;
  std::size_t answered_byte_count_ = 0;
  std::size_t translated_reply_count_ = 0;
};

TEST_F(PartitionTrafficTest, StallsUntilATranslationIsKnown) {
  EXPECT_GT(write_packets(kOpeningEndTime), 0);
  EXPECT_LT(traffic_.get_stream().get_next_time(), kStartTime + 310ms);
  EXPECT_EQ(write_packets(kOpeningEndTime), 0);

  answer_packets();

  EXPECT_GT(write_packets(kOpeningEndTime), 0);
}

TEST_F(PartitionTrafficTest, RegeneratesTheRecordsAfterStallsRateChangesAndEarlyStops) {
  run_until(kOpeningEndTime, SIZE_MAX);
  traffic_.set_rate(kOpeningEndTime, 20'000);
  run_until(kOpeningEndTime + 1s, 777);
  traffic_.set_rate(kOpeningEndTime + 1s, 50'000);
  write_packets(kNever, 1234);  // Stops within a train.
  answer_packets();
  traffic_.set_rate(traffic_.get_position().time, 5'000);
  run_until(kOpeningEndTime + 2s, SIZE_MAX);
  write_packets(kNever, 3);

  traffic_.rewind();
  ByteWriter regenerated;
  for (std::size_t size = SIZE_MAX; size != regenerated.size();) {
    size = regenerated.size();
    traffic_.read_records(regenerated, 100);
  }

  EXPECT_GT(translated_reply_count_, 5'000);
  EXPECT_TRUE(std::ranges::equal(regenerated.get_view(), records_.get_view()));
}

TEST(OverloadTrafficTest, RegeneratesTheRecordsWithAddedPostponedAndDroppedPackets) {
  for (const OverloadKind kind :
       {OverloadKind::kPackets, OverloadKind::kFlows, OverloadKind::kText}) {
    const TrafficModel model{
        {.workload = Workload::kMobile,
         .flow_count = 200,
         .overload = kind,
         .overloading_subscriber_count = 3},
        {.subscriber_prefixes = {*parse_prefix("100.64.0.0/10"), *parse_prefix("2001:db8::/32")}}};
    PartitionTraffic traffic(model, 0);
    Random random(/*seed=*/1, /*stream=*/0);
    ByteWriter records;
    std::size_t answered_byte_count = 0;
    std::size_t added_count = 0;
    std::size_t added_outcome_count = 0;
    std::array<std::uint8_t, kFullPacketBytes> buffer{};
    Record record;
    const auto allocate = [&](RecordKind record_kind, Time /*time*/, std::size_t byte_count) {
      record = {record_kind, Time{}, ByteView(buffer).first(byte_count)};
      return MutableByteView(buffer);
    };
    struct Postponed {
      std::uint64_t index = 0;
      bool is_added = false;
      RecordKind kind{};
      std::vector<std::uint8_t> bytes;
    };
    std::vector<Postponed> postponed;
    const auto send_or_postpone = [&](const PendingPacket& packet, const PacketSpec& spec) {
      if (random.generate_below(2) == 0) {
        postponed.push_back({traffic.get_packet_count(),
                             packet.is_added,
                             record.kind,
                             {record.body.begin(), record.body.end()}});
        return traffic.record_postponed_packet(packet, spec);
      }
      write_record(records, record);
      traffic.record_sent_packet(packet);
      added_count += packet.is_added ? 1 : 0;
    };
    while (traffic.get_stream().get_next_time() < kOpeningEndTime || !postponed.empty()) {
      for (int count = 0; count < 20 && traffic.get_stream().write_next(kOpeningEndTime, allocate);
           ++count) {
        send_or_postpone(traffic.take_stream_packet({}), traffic.get_stream().get_written_packet());
        OverloadStream& overload = traffic.get_overload_stream();
        const std::optional<OverloadStep> step = overload.choose_step();
        if (!step) continue;
        record = overload.write_step(*step, buffer);
        if (random.generate_below(4) == 0) continue;
        send_or_postpone(traffic.take_added_packet(*step, {}), overload.get_written_packet());
      }
      for (std::size_t count = (postponed.size() + 1) / 2; count > 0; --count) {
        std::swap(postponed[random.generate_below(postponed.size())], postponed.back());
        const Postponed& packet = postponed.back();
        if (random.generate_below(4) == 0) {
          traffic.record_dropped_packet(packet.index);
        } else {
          write_record(records, {packet.kind, Time{}, packet.bytes});
          traffic.record_released_packet(packet.index);
          added_count += packet.is_added ? 1 : 0;
        }
        postponed.pop_back();
      }
      for (ByteReader reader(records.get_view().subspan(answered_byte_count));
           !reader.is_at_end();) {
        record = read_record(reader);
        added_outcome_count += traffic.awaits_added_packet() ? 1 : 0;
        traffic.handle_outcome({.kind = record.kind, .packet = record.body});
      }
      answered_byte_count = records.size();
    }

    traffic.rewind();
    ByteWriter regenerated;
    traffic.read_records(regenerated, SIZE_MAX);

    EXPECT_GT(added_count, 1000);
    EXPECT_EQ(added_outcome_count, added_count);
    EXPECT_TRUE(std::ranges::equal(regenerated.get_view(), records.get_view()));
  }
}

TEST_F(PartitionTrafficTest, RejectsOutcomesOtherThanThoseThatItReceived) {
  run_until(kOpeningEndTime, SIZE_MAX);
  traffic_.rewind();

  const auto check_wrong_outcomes = [&] {
    for (std::uint64_t count = 0; count < OutcomeDigests::kRunLength; ++count) {
      traffic_.check_outcome({.verdict = Verdict::kDrop});
    }
  };
  EXPECT_THROW(check_wrong_outcomes(), Violation);
}

}  // namespace
}  // namespace chainkeeper::bench

// Batches whose results are too large. Cluster::finish compares each run with one process.
#include <nlohmann/json.hpp>

#include "simulation/scenarios/scenario.h"
#include "store/replica/replica.h"

namespace chainkeeper::simulation {
namespace {

constexpr std::uint16_t kWavePort = 9;

struct DrawTicket {
  static constexpr std::uint8_t kCode = 1;
  using Result = std::uint64_t;
  std::uint64_t key = 0;

  std::uint64_t get_shard_key() const { return key; }
};

class TicketState final : public SharedState {
 public:
  explicit TicketState(SharedSetup& setup) : counts_(setup, "counts") {
    setup.add_operation<DrawTicket>(
        [this](const DrawTicket& /*operation*/, Time) { return ++*counts_.find_or_insert({}); });
  }

 private:
  Table<bool, std::uint64_t> counts_;
};

struct WaveShape {
  std::uint64_t timer_count = 300;  // In each phase.
  Duration interval{};
  std::size_t record_byte_count = 500;
  bool changes_operations = false;  // Each execution of a timer then draws another ticket.
  mutable std::uint64_t execution_count = 0;
};

// A packet to kWavePort sets exact timers in both phases. Every callback draws a ticket, and each
// phase keeps a hash of the order of all that it has seen.
class WaveFunction final : public Function {
 public:
  WaveFunction(TableSetup& setup, const WaveShape& shape)
      : shape_(shape),
        timers_{{{setup, "timers"}, {setup, "complete_timers", {.phase = Phase::kComplete}}}},
        hashes_{{{setup, "hash"}, {setup, "complete_hash", {.phase = Phase::kComplete}}}} {
    timers_[0].set_expiry_handler([this](const auto& row, Context& context) {
      record_value(0, row.get_key(), context, shape_.record_byte_count);
      context.call(
          DrawTicket{row.get_key() + (shape_.changes_operations ? ++shape_.execution_count : 0)});
    });
    timers_[1].set_expiry_handler([this](const auto& row, Context& context) {
      record_value(1, row.get_key(), context, shape_.record_byte_count);
      context.post(DrawTicket{row.get_key()});
    });
  }

  void process_packet(const Packet& packet, Context& context) override {
    set_timers(0, packet);
    record_value(0, packet.sequence, context);
    context.call(DrawTicket{packet.sequence});
  }

  void complete_packet(const Packet& packet, std::span<const OperationResult> results,
                       Context& context) override {
    set_timers(1, packet);
    complete_timer(results, context);
  }

  void complete_timer(std::span<const OperationResult> results, Context& context) override {
    record_value(1, results.front().get_result<DrawTicket>().value(), context);
  }

 private:
  void set_timers(std::size_t phase_index, const Packet& packet) {
    if (packet.flow.remote_port != kWavePort) return;
    for (std::uint64_t key = 0; key < shape_.timer_count; ++key)
      timers_[phase_index].find_or_insert(key, packet.time + 200ms + key * shape_.interval);
  }

  void record_value(std::size_t phase_index, std::uint64_t value, Context& context,
                    std::size_t record_byte_count = 0) {
    std::uint64_t& hash = *hashes_[phase_index].find_or_insert({});
    hash = mix_hash(mix_hash(hash, value), context.generate_random());
    if (record_byte_count > 0)
      context.emit_record("wave", {{"hash", hash}, {"text", std::string(record_byte_count, 'x')}});
  }

  const WaveShape& shape_;
  std::array<Table<std::uint64_t, bool>, 2> timers_;
  std::array<Table<bool, std::uint64_t>, 2> hashes_;
};

class BatchSplitTest : public Scenario {
 protected:
  BatchSplitTest() {
    settings.registry.push_back(
        {.name = "wave",
         .load = [this](ConfigReader&, const AddressPlan&) -> FunctionFactory {
           return [this](TableSetup& setup, std::uint32_t) {
             return std::make_unique<WaveFunction>(setup, shape);
           };
         },
         .create_shared_state =
             [](SharedSetup& setup) { return std::make_unique<TicketState>(setup); }});
    settings.function_types = {"wave", "wave", "digest"};
    settings.partition_count = 1;
    settings.shard_count = 2;
    settings.spare_count = 1;
    settings.max_unsplit_result_byte_count = 100'000;
  }

  Cluster& start_wave() {
    Cluster& cluster = start_cluster();
    observe<ProcessBatch>([this](const Envelope&, const ProcessBatch& message) {
      has_split |= message.is_renumbered.value;
      step_count += message.timer_step.value ? 1 : 0;
    });
    observe<RaftEnvelope>([this](const Envelope&, const RaftEnvelope& raft) {
      const auto* request = std::get_if<AppendRequest>(&raft.message);
      if (request == nullptr || !raft.group.is_partition()) return;
      for (const RaftEntry& entry : request->entries)
        max_entry_byte_count = std::max(max_entry_byte_count, entry.data.size());
    });
    submit_packet(cluster, kUdp, kWavePort);
    return cluster;
  }

  void finish_wave(Cluster& cluster) {
    cluster.wait_until("the split", [&] { return has_split; });
    cluster.run_for(1s);
    cluster.finish();
    EXPECT_LE(max_entry_byte_count, settings.max_unsplit_result_byte_count + 1000);
    EXPECT_EQ(count_events(R"("event_type":"wave")"), 4 * shape.timer_count);
  }

  WaveShape shape;
  bool has_split = false;
  int step_count = 0;
  std::size_t max_entry_byte_count = 0;
};

TEST_F(BatchSplitTest, TimersOfOneDeadlineRunInSteps) {
  finish_wave(start_wave());
  EXPECT_GT(step_count, 0);
}

TEST_F(BatchSplitTest, FunctionsOfOneSegmentRunInSteps) {
  settings.joined_functions = {1, 2};
  finish_wave(start_wave());
}

TEST_F(BatchSplitTest, TimersOneNanosecondApartAreSplitByTime) {
  shape.interval = Duration{1};
  finish_wave(start_wave());
  EXPECT_EQ(step_count, 0);
}

TEST_F(BatchSplitTest, CaptureTimeIsSplitBetweenItsPackets) {
  settings.clock_mode = ClockMode::kCapture;
  settings.max_burst_packet_count = 60;
  finish_wave(start_wave());
}

TEST_F(BatchSplitTest, StepsSurviveTheLossOfALeaderAndOfAnInstance) {
  Cluster& cluster = start_wave();
  cluster.wait_until(
      "the steps", [&] { return step_count >= 20; }, /*check_interval=*/20us);
  Process& instance = get_active_instance(0, /*segment_index=*/1);
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  cluster.wait_until(
      "further steps", [&] { return step_count >= 60; }, /*check_interval=*/20us);
  cluster.get_network().kill(instance);
  finish_wave(cluster);
}

TEST_F(BatchSplitTest, PieceWithOtherOperationsHaltsThePartition) {
  shape.changes_operations = true;
  Cluster& cluster = start_wave();
  cluster.wait_until("the halt", [&] { return get_partition_report(0).is_halted; });
  EXPECT_NE(get_partition_report(0).alarm.find("not deterministic"), std::string::npos);
}

}  // namespace
}  // namespace chainkeeper::simulation

#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "bench/overload.h"
#include "bench/packet_stream.h"

namespace chainkeeper::bench {

// The packets of one partition's returning subscribers. Each opens kFlowsPerReturningSubscriber
// flows at once, and completes a handshake as soon as its translation is known. The flows are then
// idle, and the TLS flows close when the QUIC flows expire. The packets are a pure function of the
// steps and the translations, so the verifier can generate them again.
class ReattachStream {
 public:
  enum class Step : std::uint8_t {
    kOpen,       // The first packet of the next flow.
    kHandshake,  // The reply to the oldest first packet that has none.
    kClose,      // The FIN of the oldest open TLS flow.
    kContinue,   // The next packet of that handshake or close.
  };

  struct DueStep {
    Step step = Step::kOpen;
    Duration due_offset{};  // From the start of the trial.
  };

  ReattachStream(const TrafficModel& model, std::uint32_t partition,
                 std::deque<Translation> translations = {});

  // Returns a step that is due at `offset`, if the first `started_count` subscribers have the
  // response to their RADIUS Start. Call write_step with it.
  std::optional<DueStep> choose_step(const OverloadPlan& plan, Duration offset,
                                     std::size_t started_count);

  // Writes the packet to `buffer`, which has kFullPacketBytes.
  Record write_step(Step step, MutableByteView buffer);
  const PacketSpec& get_written_packet() const { return train_.get_taken_packet(); }

  // Call it for each kOpen, in order.
  void add_translation(const Translation& translation) { translations_.push_back(translation); }
  std::deque<Translation> take_translations() { return std::move(translations_); }

  // Of the flows that have sent their handshake.
  std::uint64_t get_established_count() const { return established_count_; }

 private:
  struct OpenConnection {
    Flow flow;
    std::uint32_t subscriber = 0;  // An index into `subscribers_`.
  };

  void skip_refused_flows();
  void plan_open();
  void plan_handshake();
  void plan_close();

  const TrafficModel& model_;
  const std::vector<ReturningSubscriber>& subscribers_;
  Random random_;
  Train train_;
  std::optional<MobilePlanner> planner_;  // If the partition has returning subscribers.
  Duration train_due_offset_{};
  std::uint64_t opened_count_ = 0;
  std::uint64_t answered_count_ = 0;  // Includes the refused flows.
  std::uint64_t established_count_ = 0;
  std::deque<Flow> unanswered_flows_;
  std::deque<OpenConnection> open_connections_;
  std::deque<Translation> translations_;  // Of every kOpen so far.
};

}  // namespace chainkeeper::bench

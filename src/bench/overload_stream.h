#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "bench/packet_stream.h"

namespace chainkeeper::bench {

// One packet of an overload.
struct OverloadStep {
  enum class Kind : std::uint8_t {
    kOpen,    // The first packet of the subscriber's next flow.
    kAnswer,  // The reply to the oldest unanswered kOpen, of any subscriber.
    kData,    // The next packet of the subscriber's current flow.
  };

  Kind kind = Kind::kOpen;
  std::uint16_t subscriber = 0;  // An index into PartitionHosts::overloading_subscribers.
};

// The packets that the overloading subscribers of one partition send and receive. They are a pure
// function of the committed steps and the translations, so the verifier can generate them again. A
// step that is not committed leaves no gap, as if its packet were retransmitted.
class OverloadStream {
 public:
  OverloadStream(const TrafficModel& model, std::uint32_t partition,
                 std::deque<Translation> translations = {});

  // Returns nothing if the chosen subscriber waits for a translation.
  std::optional<OverloadStep> choose_step();

  // Writes the packet to `buffer`, which has kFullPacketBytes. The step takes effect only if
  // commit_step follows.
  Record write_step(OverloadStep step, MutableByteView buffer);
  void commit_step(OverloadStep step);

  const PacketSpec& get_written_packet() const { return train_.get_taken_packet(); }

  // Call it for each committed kOpen, in order.
  void add_translation(const Translation& translation) { translations_.push_back(translation); }

  std::deque<Translation> take_translations() { return std::move(translations_); }

 private:
  struct SubscriberState {
    Flow flow;
    std::uint32_t remaining_count = 0;  // The kData steps of `flow`.
    std::uint32_t opened_count = 0;
    bool is_opening = false;
  };

  struct Opening {
    Flow flow;
    std::uint16_t subscriber = 0;
  };

  void plan_open(std::uint16_t subscriber);
  void plan_answer();
  void plan_data(std::uint32_t packet_index);
  void add_data(Direction direction, std::uint32_t payload_offset, std::uint32_t byte_count);

  const TrafficModel& model_;
  const std::vector<Subscriber>& hosts_;
  bool is_tcp_;
  std::uint32_t data_packet_count_;  // Of each flow.
  Random random_;
  Train train_;
  Flow planned_flow_;  // As it is after the planned step.
  std::vector<SubscriberState> subscribers_;
  std::deque<Opening> openings_;
  std::deque<Translation> translations_;  // Of every kOpen so far.
  std::size_t answered_count_ = 0;
};

}  // namespace chainkeeper::bench

// Matches the in-order bytes of a TCP stream, and keeps what later bytes need.
#pragma once

#include <string_view>
#include <vector>

#include "application/application_inspector.h"
#include "matcher.h"
#include "settings.h"

namespace chainkeeper::ids {

// The matcher's state for another reading of a stream.
struct StreamFork {
  Position end = 0;
  std::vector<char> retained_bytes;  // They end at `end`.
  std::vector<PartialMatch> partial_matches;
};

// Each method applies to the stream of the inspected packet.
class StreamInspector {
 public:
  StreamInspector(const Settings& settings, BufferStore& buffers, Matcher& matcher,
                  ApplicationInspector& applications)
      : settings_(settings), buffers_(buffers), matcher_(matcher), applications_(applications) {}

  // Inspects `bytes`, which start at the next position, and advances that position. If
  // `is_payload`, they are the packet's payload, and the packet rules are matched too.
  void deliver(Inspection& inspection, std::string_view bytes, bool is_payload);

  // Decides the conditions on absent bytes: the sender's message ends at the next position.
  void finish_message(Inspection& inspection);

  // Continues at `position`. No match joins bytes from both sides of the gap.
  void skip_to(Inspection& inspection, Position position);

  // Returns whether `bytes` differs from what is still known about the delivered bytes.
  bool conflicts_with_delivered(const Inspection& inspection, Position begin,
                                std::string_view bytes);

  // Copies the state at the next position.
  void fork_stream(const Inspection& inspection, StreamFork& fork);

  // Matches the raw stream rules against `bytes`, which continue `fork`.
  void deliver_to_fork(StreamFork& fork, std::string_view bytes);

 private:
  Position get_retained_begin(const Window& window, Position resume_position) const;
  char* reserve_window(std::size_t byte_count);
  Window load_window(const Inspection& inspection, std::string_view bytes);
  Window complete_window(Position position, std::size_t context_size, std::string_view bytes);
  void load_partial_matches(const Inspection& inspection);
  Position match_stream(const Inspection& inspection, const Window& window);
  void retain_bytes(Inspection& inspection, const Window& window, Position resume_position);

  const Settings& settings_;
  BufferStore& buffers_;
  Matcher& matcher_;
  ApplicationInspector& applications_;
  std::vector<char> window_bytes_;  // Never shrinks, so that reuse initializes nothing.
  std::vector<char> retained_bytes_;
  std::vector<PartialMatch> partial_matches_;
  std::vector<PartialMatch> stored_partial_matches_;
};

}  // namespace chainkeeper::ids

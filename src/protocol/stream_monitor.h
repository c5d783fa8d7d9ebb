#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "protocol/link_probes.h"
#include "protocol/queueing_delay.h"

namespace chainkeeper {

// Judges the connection to one peer, for PeerMonitor. A late answer alone is no fault: the stream
// is blocked only if the peer's event loop runs, and yet one direction delivers no byte although
// its reader has read all earlier ones. So neither a backlog nor a slow link counts.
class StreamMonitor {
 public:
  StreamMonitor(Transport& transport, const NodeId& peer) : transport_(transport), peer_(peer) {}

  // A blocked stream stays so until full-size segments have passed in both directions.
  bool is_blocked() const { return is_blocked_; }
  // Returns whether the probes wait behind data, as every later message then does.
  bool is_backlogged(MonotonicTime now) const;
  // Returns whether a probe has waited for 300 ms, while the peer's earlier bytes kept arriving.
  bool is_congested() const { return is_congested_; }
  // Returns whether no probe has waited for 100 ms.
  bool is_prompt(MonotonicTime now) const;
  // Returns for how long the oldest unanswered probe has waited.
  Duration get_probe_delay(MonotonicTime now) const {
    return sent_probes_.empty() ? 0s : now - sent_probes_.front().time;
  }
  // Of the probes. A busy node reads heartbeats first, so only this shows its other input's queue.
  const QueueingDelay& get_queueing() const { return queueing_; }

  // Returns whether full-size segments have passed recently, and makes the next probes test that.
  bool verify(MonotonicTime now);

  // Returns whether the connection works, and no probe is requested or unanswered.
  bool is_idle() const {
    return !is_blocked_ && !awaits_pong_ && next_probe_time_ != MonotonicTime{};
  }

  void handle_pong(const StreamPong& pong, MonotonicTime now);
  void handle_report(const StreamReport& report, bool has_packet_loss);
  void handle_disconnect();
  // TCP retransmits ever more slowly during a cut, so a new connection recovers sooner.
  void reset_connection();

  void request_probe() { next_probe_time_ = {}; }
  // Call it at each heartbeat. A silent peer gets only the requested probes.
  void poll(std::uint64_t heartbeat, bool is_peer_silent, MonotonicTime now);

 private:
  struct Direction {
    std::uint64_t received_byte_count = 0;
    int idle_count = 0;  // Consecutive reports without progress.

    void record_status(const StreamStatus& receiver);
  };

  struct SentProbe {
    std::uint64_t heartbeat = 0;
    MonotonicTime time;
  };

  void update_congestion(MonotonicTime now);

  Transport& transport_;
  NodeId peer_;
  bool is_blocked_ = false;
  bool awaits_pong_ = false;
  bool awaits_report_ = false;
  bool needs_padding_ = false;
  bool is_congested_ = false;
  std::deque<SentProbe> sent_probes_;                // The oldest of those without an answer.
  std::optional<std::uint64_t> sampled_byte_count_;  // Of the input, at the last late probe.
  QueueingDelay queueing_;
  Direction outbound_;
  Direction inbound_;
  MonotonicTime next_probe_time_;  // Zero if a probe is requested.
  MonotonicTime wait_start_;       // While `awaits_pong_`.
  MonotonicTime next_query_time_;
  MonotonicTime next_verification_time_;
  MonotonicTime verification_end_;
};

}  // namespace chainkeeper

#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "protocol/link_health.h"
#include "protocol/loss_estimate.h"
#include "protocol/queueing_delay.h"
#include "protocol/stream_monitor.h"

namespace chainkeeper {

// The one judge of a link's health, for every pair of roles, however many groups they share.
// Heartbeats show within tens of milliseconds that a peer is silent, and a StreamMonitor shows
// whether its connection makes progress. Each needs a round trip, so a cut in either direction
// counts. The connection of a failed link is replaced until it works. A wrong suspicion costs only
// time.
//
// Invariant: load, jitter and wrong suspicions together raise a timeout to at most
// kMaxTimeoutFactor times the configured one. Only the interval that a client names exceeds that.
//
// Each question keeps its link monitored for a second.
class PeerMonitor {
 public:
  static constexpr int kMaxTimeoutFactor = 10;

  PeerMonitor(Transport& transport, const Timeouts& timeouts)
      : transport_(transport), timeouts_(timeouts) {}

  // A link that was not monitored counts as usable.
  bool is_usable(const PeerLink& link);
  bool is_alive(const NodeId& peer) { return is_usable({peer, Channel::kStream}); }
  // Returns whether the connection to `peer` works, but is busy with earlier messages.
  bool is_backlogged(const NodeId& peer) { return use_peer({peer}).stream->is_backlogged(now_); }
  // As in StreamMonitor. A wait for a CPU has the same effect, so compare it with other peers.
  bool is_congested(const NodeId& peer) { return use_peer({peer}).stream->is_congested(); }
  // Returns for how long the connection's oldest unanswered probe has waited.
  Duration get_probe_delay(const NodeId& peer) {
    return use_peer({peer}).stream->get_probe_delay(now_);
  }
  // Returns how long an exchange on the connection takes, now or of late.
  Duration get_stream_delay(const NodeId& peer);
  // A link can be neither: it has lost a few heartbeats, or has stopped losing them.
  bool is_losing_heartbeats(const NodeId& peer) { return has_recent_loss(use_peer({peer})); }
  bool is_lossless(const NodeId& peer);
  LinkLoss get_loss(const PeerLink& link);
  bool is_prompt(const NodeId& peer) { return use_peer({peer}).stream->is_prompt(now_); }
  // Returns whether the last answers of `peer` arrived only on its connection.
  bool are_datagrams_blocked(const NodeId& peer) { return use_peer({peer}).are_datagrams_blocked; }

  // Returns whether `link` is usable, and has just proved it. Ask again until it has.
  bool verify(const PeerLink& link);

  // The interval that a client names delays the verdict on its link. A *check* is a heartbeat that
  // does not wait for that interval. It is repeated with a backoff, and the peer is silent if three
  // get no answer. This has no effect while a check is pending.
  void start_check(const PeerLink& link);
  // Returns whether a check that began after `time` has an answer, and otherwise starts one.
  bool verify_since(const PeerLink& link, MonotonicTime time);
  // Sends `link` the next heartbeat, whatever its stride.
  void request_heartbeat(const PeerLink& link) { use_peer(link).is_heartbeat_due = true; }
  // Returns when the link to `peer` last had no fault, or nothing if it has none.
  std::optional<MonotonicTime> find_failure_time(const NodeId& peer) const;
  // Returns how long the last measured heartbeat waited in queues, up to a few timeouts.
  Duration get_answer_delay(const PeerLink& link) { return get_answer_delay(use_peer(link)); }

  // Returns what the last answer of `peer` said.
  Slowdown get_slowdown(const NodeId& peer) { return use_peer({peer}).slowdown; }
  // Returns the mean descheduled share of this node and the peers of its streams, over seconds.
  int get_usual_descheduled_percent() const { return static_cast<int>(usual_descheduled_percent_); }

  // Returns the factor of all timeouts for `peer`. It grows with the link's queues.
  int get_stride(const NodeId& peer) { return use_peer({peer}).stride; }

  std::uint64_t get_heartbeat_count() const { return heartbeat_count_; }
  // Returns whether the process of `peer` runs: it is not silent, and has answered a heartbeat
  // after the first `heartbeat_count`.
  bool has_answered_after(const NodeId& peer, std::uint64_t heartbeat_count);

  // Repeats the last heartbeat, unless the answer to such a repetition is outstanding.
  void send_extra_heartbeat(const NodeId& peer);
  std::uint64_t get_answer_count(const NodeId& peer) { return use_peer({peer}).answer_count; }

  // Returns the smoothed time that all peers take to answer a heartbeat.
  Duration get_round_trip_time() const { return round_trip_time_; }

  std::vector<FailedLink> list_failed_links() const;
  // Returns the peers of streams whose links work, but lose a few percent of the heartbeats.
  std::vector<NodeId> list_lossy_peers() const;
  // Returns the time since the last answer of each peer that is not silent.
  std::map<NodeId, Duration> list_silences() const;

  // These two answer probes and take answers. They return false for other input, and throw
  // DecodeError.
  bool handle_datagram(const SocketAddress& from, ByteView datagram, MonotonicTime now);
  bool handle_message(const NodeId& from, ByteView message, MonotonicTime now);
  void handle_pong(const Pong& pong, MonotonicTime now);
  void handle_disconnect(const NodeId& peer);
  // For a message of `peer` that answers one of this node, and so proves a round trip. Where
  // heartbeats are costly, it replaces the next one.
  void record_response(const NodeId& peer, MonotonicTime now);

  // Returns the time of the next heartbeat or timeout.
  MonotonicTime poll(MonotonicTime now);

 private:
  struct LinkCheck {
    MonotonicTime start_time;
    std::uint64_t first_heartbeat = 0;
  };

  struct Peer {
    NodeId id;
    bool is_silent = false;
    bool has_timed_out = false;
    bool are_datagrams_blocked = false;
    bool awaits_extra_answer = false;
    bool is_lossy = false;
    bool is_heartbeat_due = false;
    bool has_response = false;  // Since the last heartbeat.
    int stride = 1;  // It gets one heartbeat in this many, and its timeouts are that much longer.
    int min_stride = 1;           // From the interval that it has named.
    Duration counted_stall{};     // The short local stalls that have postponed `last_answer`.
    Duration silence_limit = 1s;  // For the silence together with those.
    std::uint64_t last_lost_heartbeat = 0;
    double lost_share = 0;  // Of heartbeats; smoothed.
    LossEstimate loss;
    Slowdown slowdown;
    QueueingDelay queueing;
    Duration timeout{};
    Duration max_silence = 1s;  // `timeout` with all factors, as of the last heartbeat.
    Duration shortest_round_trip = Duration::max();
    std::uint64_t answer_count = 0;        // Repeated ones too.
    std::uint64_t answered_heartbeat = 0;  // On either channel.
    std::uint64_t datagram_heartbeat = 0;  // The last that a Pong answered.
    MonotonicTime last_use;
    MonotonicTime last_answer;  // On either channel.
    MonotonicTime last_pong;
    MonotonicTime last_return;   // From a timeout.
    MonotonicTime last_reset;    // Of the connection.
    MonotonicTime healthy_time;  // When it last had no fault.
    MonotonicTime checked_time;  // The start of the last check that it has answered.
    std::optional<LinkCheck> check;
    std::optional<StreamMonitor> stream;
    std::uint64_t pinged_heartbeat = 0;
    std::deque<std::uint64_t> unanswered_heartbeats;  // The oldest of those that it was sent.

    std::optional<LinkFault> get_fault() const;
    bool is_usable(Channel channel) const;
    void count_answer();
    // Returns the number of pings after `datagram_heartbeat`, up to `heartbeat`.
    std::uint64_t count_pings(std::uint64_t heartbeat) const {
      return std::ranges::upper_bound(unanswered_heartbeats, heartbeat) -
             unanswered_heartbeats.begin();
    }
    void record_lost_heartbeats(std::uint64_t count);
  };

  Peer& use_peer(const PeerLink& link);
  Peer* find_peer(std::uint64_t incarnation);
  void handle_stream_pong(Peer& peer, const StreamPong& pong, MonotonicTime now);
  void record_answer(Peer& peer, std::uint64_t heartbeat, MonotonicTime now) const;
  void set_min_ping_interval(Peer& peer, Duration interval) const;
  bool has_recent_loss(const Peer& peer) const;
  void update_usual_descheduled_percent();
  void record_gap(Duration gap, MonotonicTime now);
  Duration get_jitter_timeout() const;
  Duration get_period() const;
  int get_load_stride(const Peer& peer) const;
  void poll_peer(Peer& peer, Duration local_stall);
  Duration get_answer_delay(const Peer& peer) const;
  void poll_check(Peer& peer, Duration timeout);
  bool can_omit_heartbeat(const Peer& peer) const;
  void check_silence(Peer& peer);
  void send_ping(const Peer& peer);
  void poll_stream(Peer& peer);

  Transport& transport_;
  Timeouts timeouts_;
  std::map<std::uint64_t, Peer> peers_;  // By incarnation.
  std::uint64_t heartbeat_count_ = 0;
  Duration longest_gap_{};  // Between two pongs of any one peer.
  MonotonicTime longest_gap_time_;
  Duration round_trip_time_{};
  Duration usual_stall_{};  // By which this node's heartbeats are late; smoothed.
  double usual_descheduled_percent_ = 0;
  bool has_distant_peer_ = false;
  MonotonicTime now_;
  MonotonicTime heartbeat_time_;
  MonotonicTime next_heartbeat_time_;
  MonotonicTime deadline_;  // That time, or an earlier timeout.
};

}  // namespace chainkeeper

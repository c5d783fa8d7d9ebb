// The time that packets have recently spent inside the cluster, and whether it has lost any.
#pragma once

#include <algorithm>
#include <chrono>
#include <optional>
#include <utility>

#include "chainkeeper/context.h"
#include "chainkeeper/packet.h"
#include "operations.h"
#include "settings.h"

namespace chainkeeper::scan_detector {

// A loss that may have caused the timeouts that ran after `start`.
struct LateLossReport {
  Time start;
  EdgeLoss loss = EdgeLoss::kNone;
};

class QueueingDelay {
 public:
  QueueingDelay(TableSetup& setup, const Settings& settings)
      : settings_(settings),
        round_trip_(setup, "queueing_delay"),
        loss_time_(setup, "edge_loss"),
        packet_time_(setup, "last_packet") {}

  // Returns whether the partition has had no packet for so long that polling for one is wasteful.
  bool is_idle(Time now) const {
    return has_packet_gap(now, kMaxIdlePollCount * settings_.get_grace_period());
  }

  // Without `min_duration`, returns whether the partition can be idle under some attempt_timeout.
  bool has_packet_gap(Time now, Duration min_duration = {}) const {
    const Time* packet_time = packet_time_.peek({});
    return packet_time != nullptr &&
           now >= *packet_time + std::max<Duration>(min_duration, kMinIdleTime);
  }

  // Returns when a timer that waits for the watermark must check it again.
  Duration get_poll_interval(const Context& context) const {
    const Time now = context.get_time();
    return is_idle(now) ? get_max_review_interval(get_watermark(context), now)
                        : settings_.get_grace_period();
  }

  // Requires the context of a packet. Returns the packet's loss if that may have caused earlier
  // timeouts. No report could reach them, because the partition had no packets for a grace period,
  // or because they preceded the failure's detection.
  std::optional<LateLossReport> record_packet(const Packet& packet, const Context& context) {
    if (!context.has_live_clock()) return std::nullopt;
    const Time now = context.get_time();
    const Time* packet_time = packet_time_.peek({});
    const Time previous_time = packet_time == nullptr ? Time{} : *packet_time;
    if (packet_time == nullptr || now >= previous_time + kPacketTimeResolution) {
      *packet_time_.find_or_insert({}) = now;
    }
    const EdgeLoss loss =
        record_delay(packet, context) ? EdgeLoss::kAnyPackets : context.get_recent_edge_loss();
    if (loss == EdgeLoss::kNone) [[likely]]
      return std::nullopt;
    const Time previous_loss_time =
        std::exchange(*loss_time_.find_or_insert(loss == EdgeLoss::kHairpinPackets), now);
    const Duration lag = get_loss_report_lag();
    if (now >= previous_time + settings_.get_grace_period() ||
        (lag > Duration::zero() && now >= previous_loss_time + settings_.attempt_timeout)) {
      return LateLossReport{previous_time - lag, loss};
    }
    return std::nullopt;
  }

  // Returns how long a detection by a timeout waits for late answers and for the report of a loss.
  Duration get_report_delay(const Context& context) const {
    return std::max(settings_.get_grace_period(),
                    context.has_live_clock() ? get_loss_report_lag() : Duration::zero());
  }

  // Returns how long a pending attempt and its answer may have waited together.
  Duration get_round_trip() const {
    const Duration* round_trip = round_trip_.peek({});
    return round_trip == nullptr ? Duration::zero() : *round_trip;
  }

  // Requires the context of an answer. The round trip omits the long delays of hairpin packets.
  bool may_have_delayed_answer(const Context& context) const {
    return get_round_trip() > Duration::zero() || context.get_queueing_delay() > kMaxIgnoredDelay;
  }

  // An edge may have lost an attempt that began before the returned time, or its answer.
  // With `is_hairpin`, EdgeLoss::kHairpinPackets counts too.
  Time get_loss_time(bool is_hairpin) const {
    const auto read_time = [this](bool key) {
      const Time* loss_time = loss_time_.peek(key);
      return loss_time == nullptr ? Time{} : *loss_time;
    };
    return is_hairpin ? std::max(read_time(false), read_time(true)) : read_time(false);
  }

  // Returns the time until which no answer can still be waiting inside the cluster. Only packets
  // report a delay, so a partition without packets may be stalled instead of idle.
  Time get_watermark(const Context& context) const {
    const Time* packet_time = packet_time_.peek({});
    if (packet_time != nullptr) return *packet_time - get_round_trip();
    return context.has_live_clock() ? Time{} : context.get_time() - get_round_trip();
  }

 private:
  static constexpr std::chrono::milliseconds kMaxIgnoredDelay{250};
  static constexpr std::chrono::milliseconds kPacketTimeResolution{50};
  static constexpr std::chrono::seconds kMinIdleTime{1};
  static constexpr int kMaxIdlePollCount = 8;

  // Returns by how much a timeout can precede the report that its answer was lost.
  Duration get_loss_report_lag() const {
    return std::max(settings_.max_loss_report_delay - settings_.attempt_timeout, Duration::zero());
  }

  // Returns whether the packet reports a delay that counts as a loss.
  bool record_delay(const Packet& packet, const Context& context) {
    const Duration delay = context.get_queueing_delay();
    if (delay <= kMaxIgnoredDelay) [[likely]]
      return false;
    // Such a late answer may find neither its target nor its mapping in an earlier NAT, so it has
    // the effect of a lost one.
    const bool has_loss =
        delay >= std::min<Duration>(
                     {settings_.window, settings_.short_flow_timeout, settings_.attempt_timeout});
    // Its delay may be another partition's, and then predicts no delay of later attempts.
    if (has_loss && packet.is_hairpin) return true;
    const Time deadline = std::chrono::ceil<std::chrono::seconds>(context.get_time() + 2 * delay +
                                                                  settings_.attempt_timeout);
    const auto round_trip = round_trip_.find_or_insert({}, deadline);
    *round_trip = std::max(*round_trip, 2 * delay);
    round_trip.set_deadline(std::max(round_trip.get_deadline(), deadline));
    return has_loss;
  }

  const Settings& settings_;
  Table<bool, Duration> round_trip_;  // One row.
  Table<bool, Time> loss_time_;       // The key is true for EdgeLoss::kHairpinPackets.
  Table<bool, Time> packet_time_;     // One row, with a live clock.
};

}  // namespace chainkeeper::scan_detector

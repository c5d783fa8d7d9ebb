// The part of EdgeClient that accounts for each packet until it has left or is lost, and reports
// that to the store nodes.
#include "edge/edge_client.h"

namespace chainkeeper {
namespace {

// A client that has had no packet for this long sends no status.
constexpr Duration kClientIdleTimeout = 1s;

}  // namespace

void EdgeClient::record_loss(std::uint32_t partition,
                             std::optional<std::uint16_t> other_partition) {
  streams_[partition].losses.own.loss_time = now_;
  if (other_partition) streams_[*other_partition].losses.hairpin.loss_time = now_;
}

void EdgeClient::record_discard(std::uint32_t partition,
                                std::optional<std::uint16_t> other_partition) {
  if (!options_.reports_discards) record_loss(partition, other_partition);
}

EdgeProgress EdgeClient::collect_progress() const {
  EdgeProgress progress;
  progress.common.own.loss_time = loss_time_;
  const auto add_hairpin_packet = [&](const PacketOrigin& origin) {
    if (!origin.other_partition) return;
    progress.partitions[*origin.other_partition].hairpin.add_pending_packet(origin.arrival_time);
  };
  for (const Stream& stream : streams_) {
    PartitionProgress own = stream.losses;
    own.own.add_pending_packet(stream.earliest_arrival_time);
    for (const Frame& frame : stream.frames)
      own.own.add_pending_packet(frame.earliest_arrival_time);
    for (const HairpinRecord& record : stream.hairpins) add_hairpin_packet(record.origin);
    stream.unflushed.visit_origins([&](const PacketOrigin& origin) {
      own.own.add_pending_packet(origin.get_earliest_time());
      add_hairpin_packet(origin);
    });
    if (stream.scheduler) {
      stream.scheduler->visit_origins([&](const PacketOrigin& origin) {
        own.own.add_pending_packet(origin.arrival_time);
        add_hairpin_packet(origin);
      });
    }
    if (get_pending_count(stream.partition) > 0 ||
        std::max(own.own.loss_time, own.hairpin.loss_time) != MonotonicTime::min()) {
      progress.partitions[stream.partition].merge_progress(own);
    }
  }
  return progress;
}

// Returns the next deadline.
MonotonicTime EdgeClient::report_status() {
  if (clock_mode_ != ClockMode::kLive || !options_.sends_status) return MonotonicTime::max();
  if (options_.role == EdgeRole::kClient) {
    if (std::exchange(has_new_packets_, false)) {
      packet_time_ = now_;
      if (status_.is_stopped()) status_.resume_reports();
    }
    if (!packet_time_) return MonotonicTime::max();
  }
  if (now_ < status_.get_send_time()) return status_.get_send_time();
  if (options_.role == EdgeRole::kClient && !status_.is_stopped() &&
      now_ - *packet_time_ >= kClientIdleTimeout && get_pending_count() == 0) {
    status_.report_stop(now_);
  }
  for (const Stream& stream : streams_) {
    if (!stream.leader || now_ - stream.contact_time >= kEdgeSilenceTimeout) continue;
    status_.add_recipient(*stream.leader, now_);
    status_.record_contact(*stream.leader, stream.contact_time);
  }
  status_.send_status(options_.get_progress ? options_.get_progress() : collect_progress(), now_);
  return status_.get_send_time();
}

}  // namespace chainkeeper

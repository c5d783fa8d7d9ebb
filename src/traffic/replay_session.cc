#include "traffic/replay_session.h"

#include <fmt/core.h>

#include "verify/final_history.h"
#include "verify/initial_state_reader.h"

namespace chainkeeper {
namespace {

constexpr Duration kIdleWait = 5ms;
// Outcomes that arrive together are handled within a few microseconds.
constexpr std::size_t kOutcomesPerClockRead = 8;

ReplayOptions get_replay_options(const SessionOptions& session, const ClusterLayout& layout) {
  ReplayOptions options = session.replay;
  options.clock_mode = layout.clock_mode;
  options.marks_capture_end = session.is_new_cluster && layout.clock_mode == ClockMode::kCapture;
  options.resubmits_refused_packets = !options.marks_capture_end;
  return options;
}

}  // namespace

ReplaySession::ReplaySession(const LoadedChain& chain, Capture capture, const ClusterAccess& access,
                             const SessionOptions& options, RunOutput& output,
                             const std::atomic<bool>& is_interrupted)
    : layout_(access.layout),
      options_(options),
      is_interrupted_(is_interrupted),
      transport_(options.listen_address),
      client_(transport_, access, options.edge),
      edge_(client_.get_edge()),
      replayer_(
          chain, std::move(capture), get_replay_options(options, layout_), *this,
          [this, &output](std::uint32_t partition, const SentPacket& packet,
                          const Outcome& outcome) {
            log_.add_entry(partition, packet, outcome);
            output.add_generated_packets(outcome);
          },
          std::bind_front(&RunOutput::add_egress_packet, &output)),
      log_(replayer_, layout_.partition_count,
           options.is_new_cluster && layout_.clock_mode == ClockMode::kCapture),
      collector_(std::in_place, client_, layout_, options.acknowledges_events) {
  edge_.set_outcome_handler([this](std::uint32_t partition, const Outcome& outcome) {
    if (step_outcome_count_++ % kOutcomesPerClockRead == 0) outcome_time_ = get_monotonic_time();
    replayer_.handle_outcome(partition, outcome, outcome_time_);
  });
}

void ReplaySession::read_initial_state() {
  InitialStateReader reader(client_, layout_);
  const MonotonicTime deadline = get_monotonic_time() + options_.progress_timeout;
  while (!reader.poll()) {
    drive_client(kIdleWait);
    if (get_monotonic_time() < deadline) continue;
    throw ReplayError(fmt::format(
        "the state before the replay could not be read in {} s: the cluster is unreachable, or it "
        "is never idle; pass --no-record to replay without a record",
        to_seconds(options_.progress_timeout)));
  }
  collector_.emplace(client_, layout_, options_.acknowledges_events);
  collector_->get_history().initial_snapshots = reader.take_snapshots();
}

void ReplaySession::send_packets(std::size_t packet_count) {
  replayer_.set_packet_limit(packet_count);
  replay_until([&] { return replayer_.get_handled_count() >= packet_count; });
}

void ReplaySession::finish_traffic() {
  replayer_.set_packet_limit(replayer_.get_packet_count());
  replay_until([&] { return replayer_.is_finished(); });
}

void ReplaySession::wait_until(const std::function<bool()>& is_done) {
  while (!is_done()) {
    drive_client(kIdleWait);
    collector_->poll();
  }
}

void ReplaySession::read_final_state() {
  try {
    read_final_history(*collector_, replayer_.get_positions(),
                       std::bind_front(&ReplaySession::wait_until, this),
                       options_.progress_timeout);
  } catch (const HistoryTimeoutError& error) {
    throw ReplayError(error.what());
  }
  if (const std::uint64_t count = client_.get_event_reader().get_missed_count(); count > 0) {
    throw ReplayError(fmt::format(
        "the events of {} batches were discarded unread, after another reader acknowledged them",
        count));
  }
}

TrafficTotals ReplaySession::get_totals() {
  TrafficTotals totals = replayer_.get_totals();
  totals.resent_count = edge_.get_counters().resent_record_count;
  totals.omissions = edge_.get_counters().omissions;
  return totals;
}

StoreHistory ReplaySession::take_history() { return std::move(collector_->get_history()); }

void ReplaySession::drive_client(Duration max_wait) {
  if (is_interrupted_) throw ReplayError("interrupted by a signal");
  step_outcome_count_ = 0;
  transport_.run_once(client_, max_wait);
}

void ReplaySession::replay_until(const std::function<bool()>& is_done) {
  while (true) {
    const MonotonicTime now = get_monotonic_time();
    edge_.advance_time(now);  // It is the arrival time of the next packets.
    const MonotonicTime deadline = replayer_.poll(now);
    if (is_done()) return;
    drive_client(std::max(deadline - get_monotonic_time(), Duration::zero()));
    collector_->poll();
    progress_.report_count("sent", replayer_.get_handled_count(), replayer_.get_packet_count());
    const auto wait = replayer_.find_longest_wait();
    if (wait && now - wait->second > options_.progress_timeout) {
      throw ReplayError(fmt::format("partition {} released nothing for {} s", wait->first,
                                    to_seconds(options_.progress_timeout)),
                        wait->first);
    }
  }
}

}  // namespace chainkeeper

#include "store/partition/edge_sessions.h"

#include <algorithm>
#include <utility>

#include "runtime/outcome.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxSessionCount = 4096;

std::uint64_t get_window_byte_count(const RecordRun& run) {
  return run.record_byte_count + kRunOverheadBytes;
}

}  // namespace

void EdgeSessions::add_stamped_runs(const StampEntry& entry, Duration clock_step_sum) {
  auto stamp = entry.progress.begin();
  for (const RecordRun& run : entry.runs) {
    for (; stamp != entry.progress.end() && stamp->time <= run.end_time; ++stamp)
      clock_step_sum += stamp->progress.clock_step;
    add_stamped_run(run, clock_step_sum);
  }
}

void EdgeSessions::add_stamped_run(const RecordRun& run, Duration clock_step_sum) {
  stamped_byte_count += get_window_byte_count(run);
  if (run.edge == 0) return;
  if (!by_edge.contains(run.edge)) evict_idle_session();
  EdgeSession& session = by_edge[run.edge];
  CHECK_INVARIANT(run.first_edge_sequence >= session.stamped,
                  "edge sequence {} is stamped again; the session is at {}",
                  run.first_edge_sequence, session.stamped);
  // The edge skips records only if this partition has lost them, or has forgotten the session.
  const bool has_skipped = run.first_edge_sequence > session.stamped;
  session.address = run.edge_address;
  session.stamped = run.get_edge_end();
  session.last_time = run.end_time;
  session.has_packets |= run.has_packets;
  if (run.has_packets) {
    session.steady_mapping = {run.arrivals.clock_offset - clock_step_sum,
                              run.end_time - clock_step_sum};
  }
  if (run.has_second_pass) session.second_pass_end = session.stamped;
  acknowledge_outcomes(run.edge, has_skipped ? run.first_edge_sequence : run.acknowledged);
}

void EdgeSessions::acknowledge_outcomes(EdgeId edge, EdgeSequence sequence) {
  const auto found = by_edge.find(edge);
  if (found == by_edge.end()) return;
  EdgeSession& session = found->second;
  session.acknowledged = std::max(session.acknowledged, std::min(sequence, session.stamped));
  while (!session.frames.empty() && session.frames.front().end <= session.acknowledged) {
    const std::uint64_t byte_count = session.frames.front().window_byte_count;
    freed_byte_count += byte_count;
    session.outcome_byte_count -= byte_count;
    outcome_byte_count -= byte_count;
    session.frames.pop_front();
  }
}

void EdgeSessions::free_received_outcomes(EdgeId edge, EdgeSequence received) {
  const auto found = by_edge.find(edge);
  if (found == by_edge.end() || received <= found->second.received.value) return;
  EdgeSession& session = found->second;
  auto first = session.frames.begin();
  // The oldest frame must not grow, or no acknowledgement might ever reach its end.
  if (first != session.frames.end() && first->end <= session.received.value) ++first;
  const auto end = std::ranges::upper_bound(session.frames, received, {}, &OutcomeFrame::end);
  if (first >= end) return;
  for (const OutcomeFrame& frame : std::ranges::subrange(first, end)) {
    freed_byte_count += frame.window_byte_count;
    session.outcome_byte_count -= frame.window_byte_count;
    outcome_byte_count -= frame.window_byte_count;
  }
  session.received.value = std::prev(end)->end;
  *first = {first->first, session.received.value, first->stamps};
  session.frames.erase(std::next(first), end);
}

void EdgeSessions::store_outcomes(const StampedBatch& batch, std::span<const ActionList> stages,
                                  ByteWriter& scratch) {
  BatchStamps stamps{.batch = batch.get_index(),
                     .first_sequence = batch.start.next_sequence,
                     .max_time = batch.start.time};
  for (const RecordRun& run : batch.stamp.runs) {
    stamps.min_time = std::exchange(stamps.max_time, run.end_time);
    stamps.arrivals = run.arrivals;
    const std::size_t end_index = stamps.first_record_index + run.record_count;
    const auto session = by_edge.find(run.edge);
    if (session == by_edge.end() || run.get_edge_end() <= session->second.acknowledged) {
      free_run(run);
    } else {
      session->second.outcome_byte_count += get_window_byte_count(run);
      outcome_byte_count += get_window_byte_count(run);
      for (std::size_t index = stamps.first_record_index; index < end_index;) {
        const EdgeSequence first = run.get_edge_end() - (end_index - index);
        scratch.clear();
        index = merge_actions(stages, index, end_index, scratch, kMaxEgressActionBytes);
        session->second.frames.push_back({first, run.get_edge_end() - (end_index - index), stamps,
                                          index == end_index ? get_window_byte_count(run) : 0,
                                          SharedBytes::copy_from(scratch.get_view())});
      }
    }
    stamps.first_record_index = end_index;
    stamps.first_sequence += run.sequence_count;
  }
  CHECK_INVARIANT(stamps.first_record_index == batch.stamp.record_count,
                  "the runs of batch {} have {} of its {} records", stamps.batch,
                  stamps.first_record_index, batch.stamp.record_count);
}

void EdgeSessions::evict_idle_session() {
  if (by_edge.size() < kMaxSessionCount) return;
  const auto oldest = std::ranges::min_element(by_edge, {}, [](const auto& entry) {
    const EdgeSession& session = entry.second;
    return std::pair(session.acknowledged < session.stamped, session.last_time);
  });
  acknowledge_outcomes(oldest->first, oldest->second.stamped);
  by_edge.erase(oldest);
}

void EdgeSessions::free_run(const RecordRun& run) {
  freed_byte_count += get_window_byte_count(run);
}

}  // namespace chainkeeper

#include "cli/shared_edge.h"

#include <sys/eventfd.h>

#include <algorithm>

#include <fmt/core.h>

#include "runtime/expired_command.h"

namespace chainkeeper {
namespace {

// A partition that has stalled for longer takes no more records, so that it cannot occupy every
// connection. Nor is an older request submitted, whose frame a leader would not check for expiry.
constexpr Duration kMaxSubmissionStall = 3s;
static_assert(kMaxSubmissionStall + kMinExpiringFrameWait < kMaxCommandWait);

// A later outcome may be that of an expired record. The margin is for the leader's estimate of this
// host's clock.
constexpr Duration kMaxOutcomeWait = kMaxCommandWait - 200ms;

std::runtime_error make_timeout_error(std::uint32_t partition) {
  return std::runtime_error(fmt::format(
      "timed out before partition {} confirmed the request; it may still take effect", partition));
}

}  // namespace

SharedEdge::Sender::Sender(SharedEdge& edge, Duration timeout,
                           std::optional<MonotonicTime> request_time)
    : RecordSender(timeout),
      edge_(edge),
      request_time_(request_time),
      cluster_(edge.get_cluster()) {}

RecordSender::Result SharedEdge::Sender::send_record(std::uint32_t partition,
                                                     const Record& record) {
  const MonotonicTime time = request_time_.value_or(get_monotonic_time());
  Submission submission{partition, record.kind, SharedBytes::copy_from(record.body), time};
  std::future<Result> result = submission.result.get_future();
  {
    const std::lock_guard lock(edge_.mutex_);
    edge_.new_submissions_.push_back(std::move(submission));
  }
  eventfd_write(edge_.wakeup_.get(), 1);
  if (result.wait_until(time + get_timeout()) == std::future_status::ready) return result.get();
  throw make_timeout_error(partition);
}

SharedEdge::SharedEdge(ClusterSession& session)
    : edge_(session.client.get_edge()),
      wakeup_(check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")),
      pending_(session.cluster.plan.partition_count) {
  set_cluster(session.cluster);
  edge_.set_outcome_handler(std::bind_front(&SharedEdge::handle_outcome, this));
  session.transport.watch_descriptor(wakeup_.get(), [this] { submit_records(); });
}

void SharedEdge::set_cluster(RunningCluster cluster) {
  const std::lock_guard lock(mutex_);
  if (cluster_ && (cluster.access.layout.cluster_id != cluster_->access.layout.cluster_id ||
                   cluster.revision < cluster_->revision))
    return;
  cluster_ = std::make_shared<const RunningCluster>(std::move(cluster));
}

std::shared_ptr<const RunningCluster> SharedEdge::get_cluster() {
  const std::lock_guard lock(mutex_);
  return cluster_;
}

void SharedEdge::submit_records() {
  eventfd_t ignored = 0;
  eventfd_read(wakeup_.get(), &ignored);
  std::unique_lock lock(mutex_);
  std::vector<Submission> submissions = std::exchange(new_submissions_, {});
  lock.unlock();
  for (Submission& submission : submissions) {
    auto& queue = pending_.at(submission.partition);
    const MonotonicTime min_time = get_monotonic_time() - kMaxSubmissionStall;
    const bool is_late = submission.time <= min_time;
    if (!is_late && (queue.empty() || queue.front().time > min_time) &&
        edge_.has_capacity(submission.partition)) {
      const ByteView bytes = submission.body.get_view();
      const MutableByteView body =
          edge_.append_record(submission.partition, submission.kind, {}, bytes.size());
      std::ranges::copy(bytes, body.begin());
      if (get_cluster()->access.layout.clock_mode == ClockMode::kLive)
        start_command_expiry(body.data(), Time{submission.time.time_since_epoch()});
      queue.push_back(std::move(submission));
      continue;
    }
    submission.result.set_exception(std::make_exception_ptr(std::runtime_error(
        is_late
            ? "the request has waited too long in this process; repeat it"
            : fmt::format("partition {} does not answer; see `status`", submission.partition))));
  }
  edge_.flush();
}

void SharedEdge::handle_outcome(std::uint32_t partition, const Outcome& outcome) {
  auto& queue = pending_.at(partition);
  CHECK_INVARIANT(!queue.empty(), "partition {} has an outcome without a record", partition);
  std::vector<Json> events;
  visit_generated_packets(
      outcome, [&](Direction, ByteView event) { events.push_back(Json::parse(get_text(event))); });
  if (get_monotonic_time() - queue.front().time < kMaxOutcomeWait) {
    queue.front().result.set_value({outcome, std::move(events)});
  } else {
    queue.front().result.set_exception(std::make_exception_ptr(make_timeout_error(partition)));
  }
  queue.pop_front();
}

}  // namespace chainkeeper

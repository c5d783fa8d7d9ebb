#include "bench/router_benchmark.h"

#include <poll.h>

#include <algorithm>
#include <bit>
#include <deque>
#include <future>
#include <mutex>
#include <stdexcept>
#include <thread>

#include "bench/send_window.h"
#include "launcher/packet_thread.h"

namespace chainkeeper::bench {
namespace {

constexpr Duration kGatewaySilenceTimeout = 20s;
constexpr std::uint32_t kMaxRouterBurstCount = 256;
// In a closed loop, this rate turns the workload's delays into numbers of packets.
constexpr double kClosedLoopRate = 1e6;

// The trials follow each other without a gap, and each begins with its warm-up.
struct RouterSchedule {
  // Returns the index of the trial at `now`, or 0 before the first.
  std::size_t get_trial_index(MonotonicTime now) const { return get_elapsed(now) / period; }
  bool is_timed(MonotonicTime now) const {
    return get_trial_index(now) < trial_count && get_elapsed(now) % period >= kRouterWarmUpDuration;
  }
  Time get_stream_time(MonotonicTime now) const { return kOpeningEndTime + get_elapsed(now); }
  Duration get_elapsed(MonotonicTime now) const { return now - std::min(now, start.load()); }

  std::size_t trial_count = 0;
  Duration period{};
  std::atomic<MonotonicTime> start = MonotonicTime::max();  // Set once the flows are open.
  std::atomic<bool> is_stopped = false;
};

// The results of one thread, by the packets' due times.
class RouterResults {
 public:
  RouterResults(const RouterSchedule& schedule, bool reports_seconds)
      : schedule_(schedule),
        trials_(schedule.trial_count),
        seconds_(reports_seconds ? std::chrono::ceil<std::chrono::seconds>(schedule.period *
                                                                           schedule.trial_count)
                                       .count()
                                 : 0) {}

  void add_sent_packet(const PacketContext& packet, MonotonicTime now) {
    visit_intervals(packet.due_time, [&](auto& interval) {
      interval.add_sent_packet(packet.is_drop_expected, now - packet.due_time);
    });
  }

  void add_arrival(const PacketContext& packet, ByteView bytes, MonotonicTime now) {
    visit_intervals(packet.due_time, [&](auto& interval) {
      interval.add_arrival(packet.is_drop_expected, now - packet.due_time);
    });
    if (schedule_.is_timed(now)) trials_[schedule_.get_trial_index(now)].traffic.add_packet(bytes);
  }

  void add_to_report(RouterReport& report) const {
    for (std::size_t index = 0; index < trials_.size(); ++index) {
      RouterTrial& total = report.trials[index];
      total.traffic.packet_count += trials_[index].traffic.packet_count;
      total.traffic.byte_count += trials_[index].traffic.byte_count;
      total.merge(trials_[index]);
    }
    report.seconds.resize(seconds_.size());
    for (std::size_t index = 0; index < seconds_.size(); ++index)
      report.seconds[index].merge(seconds_[index]);
  }

 private:
  template <typename Visitor>
  void visit_intervals(MonotonicTime due_time, Visitor visit) {
    if (due_time < schedule_.start.load()) return;
    if (schedule_.is_timed(due_time)) visit(trials_[schedule_.get_trial_index(due_time)]);
    const std::size_t second = schedule_.get_elapsed(due_time) / 1s;
    if (second < seconds_.size()) visit(seconds_[second]);
  }

  const RouterSchedule& schedule_;
  std::vector<RouterTrial> trials_;
  std::vector<RouterSecond> seconds_;
};

// All streams together take about 64 MiB.
std::uint64_t choose_checker_capacity(std::size_t stream_count) {
  return std::clamp<std::uint64_t>(
      std::bit_ceil(4 * ForwardingChecker::kMaxCapacity / stream_count), 4096,
      ForwardingChecker::kMaxCapacity);
}

// One stream, and its packets in flight. Only `checker`, `has_opened` and add_arrivals are for
// other threads.
class StreamSender {
 public:
  StreamSender(RouterStream& stream, const AddressPlan& plan, const RouterTraffic& traffic,
               const RouterOptions& options)
      : checker(plan, traffic.flow_count / traffic.streams.size(),
                choose_checker_capacity(traffic.streams.size())),
        stream_(stream),
        rates_(options.rates),
        window_(std::max<std::uint64_t>(options.window_packet_count / traffic.streams.size(), 1),
                /*max_skip_count=*/traffic.has_expected_drops ? 64 : 0) {}

  // Returns whether more packets could be sent at once.
  bool send_packets(Interfaces& interfaces, const RouterSchedule& schedule, RouterResults& results,
                    MonotonicTime now) {
    learn_translations(now);
    learn_arrivals(now);
    const MonotonicTime start = schedule.start;
    const bool is_opening = now < start;
    if (stream_.get_next_time() >= trial_end_) {
      if (!opening_end_time_) opening_end_time_ = now;
      if (!stream_.has_unsent_packets() || now >= *opening_end_time_ + kArrivalTimeout)
        has_opened = true;
      if (!is_opening && started_trial_count_ < schedule.trial_count) {
        stream_.set_rate(trial_end_,
                         rates_.empty() ? kClosedLoopRate : rates_[started_trial_count_]);
        trial_end_ = rates_.empty() ? Time::max() : trial_end_ + schedule.period;
        ++started_trial_count_;
      }
    }
    const bool is_open_loop = !rates_.empty() && !is_opening;
    const Time end =
        is_open_loop ? std::min(trial_end_, schedule.get_stream_time(now)) : trial_end_;
    // A closed loop saturates the cluster, and the gateways' fair queues then reorder its flows.
    const std::uint64_t allowed_count =
        is_open_loop ? UINT64_MAX
                     : window_.update_credit(checker, /*counts_expected_drops=*/is_opening, now);
    for (std::uint32_t count = 0; count < kMaxRouterBurstCount; ++count) {
      const auto packet = count < allowed_count ? stream_.write_next(end, buffer_) : std::nullopt;
      if (!packet) return false;
      if (packet->awaits_translation) awaited_packets_.push_back({checker.get_sent_count(), now});
      const PacketContext context{is_open_loop ? start + (packet->due_time - kOpeningEndTime) : now,
                                  packet->acknowledged_connection, packet->is_drop_expected};
      checker.record_sent_packet(packet->bytes, packet->direction, packet->awaits_translation,
                                 context);
      results.add_sent_packet(context, now);
      interfaces.send_packet(get_ingress_side(packet->direction), packet->bytes);
    }
    return true;
  }

  void add_arrivals(std::span<const SegmentArrival> arrivals) {
    const std::scoped_lock lock(arrival_mutex_);
    new_arrivals_.insert(new_arrivals_.end(), arrivals.begin(), arrivals.end());
  }

  ForwardingChecker checker;
  std::atomic<bool> has_opened = false;

 private:
  struct AwaitedPacket {
    std::uint64_t index = 0;
    MonotonicTime send_time;
  };

  void learn_arrivals(MonotonicTime now) {
    taken_arrivals_.clear();
    {
      const std::scoped_lock lock(arrival_mutex_);
      taken_arrivals_.swap(new_arrivals_);
    }
    stream_.record_arrivals(taken_arrivals_, now);
  }

  void learn_translations(MonotonicTime now) {
    for (; !awaited_packets_.empty(); awaited_packets_.pop_front()) {
      const auto [index, send_time] = awaited_packets_.front();
      const std::optional<Translation> translation = checker.find_arrival(index);
      if (!translation && now < send_time + kArrivalTimeout &&
          checker.get_sent_count() + kMaxRouterBurstCount < index + checker.get_capacity()) {
        return;
      }
      stream_.add_translation(translation.value_or(Translation{}));
    }
  }

  RouterStream& stream_;
  std::vector<double> rates_;
  SendWindow window_;
  std::vector<std::uint8_t> buffer_ = std::vector<std::uint8_t>(kMaxPacketBytes);
  std::deque<AwaitedPacket> awaited_packets_;
  std::size_t started_trial_count_ = 0;
  Time trial_end_ = kOpeningEndTime;  // In the stream's time.
  std::optional<MonotonicTime> opening_end_time_;
  std::vector<SegmentArrival> taken_arrivals_;
  std::mutex arrival_mutex_;
  std::vector<SegmentArrival> new_arrivals_;
};

// Sends some of the streams, and receives from its own queues the packets of any.
class RouterThread {
 public:
  RouterThread(InterfaceSet& interfaces, const ThreadShare& share, const RouterTraffic& traffic,
               std::deque<StreamSender>& senders, const RouterSchedule& schedule,
               const RouterOptions& options)
      : share_(share),
        traffic_(traffic),
        senders_(senders),
        schedule_(schedule),
        options_(options),
        interfaces_(interfaces.open_queues(share, counters_)),
        results_(schedule, options.reports_seconds),
        arrivals_(senders.size()) {
    for (const int descriptor : interfaces_->get_descriptors()) {
      poll_requests_.push_back({descriptor, POLLIN});
    }
  }

  void run_until_stopped() {
    pin_pool_thread(share_.index, share_.thread_count);
    while (!schedule_.is_stopped) {
      bool has_more = false;
      for (std::size_t index = share_.index; index < senders_.size();
           index += share_.thread_count) {
        const MonotonicTime now = get_monotonic_time();
        // The streams of an open loop end by themselves, after their last due packet.
        if (options_.rates.empty() && schedule_.get_trial_index(now) > 0) break;
        has_more |= senders_[index].send_packets(*interfaces_, schedule_, results_, now);
      }
      interfaces_->flush();
      // A thread that waited on its sockets would be woken by the gateway's CPU, at its expense.
      if (!has_more) std::this_thread::sleep_for(options_.poll_interval);
      // Receiving comes first, because a sender can wait and a full receive queue cannot.
      while (receive_packets() >= kMaxReceiveBatchPackets) {
      }
    }
  }

  MonotonicTime get_last_arrival_time() const { return last_arrival_time_; }

  void add_results(RouterReport& report) const {
    results_.add_to_report(report);
    report.checks.unmatched_count += unmatched_count_;
    report.router_drop_count += counters_.get_drop_count(GatewayDrop::kReceiveBufferFull) +
                                counters_.get_drop_count(GatewayDrop::kSendFailed);
  }

 private:
  // Returns the number of packets.
  std::uint64_t receive_packets() {
    if (poll(poll_requests_.data(), poll_requests_.size(), /*timeout=*/0) <= 0) return 0;
    const MonotonicTime now = last_arrival_time_ = get_monotonic_time();
    const Time stream_time = schedule_.get_stream_time(now);
    const std::uint64_t initial_count = arrival_count_;
    const Interfaces::PacketHandler handle_packet = [&](Side side, ByteView packet) {
      const Direction direction =
          side == Side::kInside ? Direction::kInbound : Direction::kOutbound;
      const std::size_t stream = traffic_.find_stream(packet, direction);
      const auto context =
          senders_[stream].checker.match_received_packet(packet, direction, ++arrival_count_);
      unmatched_count_ += context ? 0 : 1;
      if (!context) return;
      results_.add_arrival(*context, packet, now);
      if (context->acknowledged_connection == 0) return;
      arrivals_[stream].push_back(
          {context->acknowledged_connection, direction, read_end_sequence(packet), stream_time});
    };
    for (const pollfd& request : poll_requests_) {
      if (request.revents != 0) interfaces_->receive_packets(request.fd, handle_packet);
    }
    for (std::size_t stream = 0; stream < arrivals_.size(); ++stream) {
      if (!arrivals_[stream].empty()) senders_[stream].add_arrivals(arrivals_[stream]);
      arrivals_[stream].clear();
    }
    return arrival_count_ - initial_count;
  }

  ThreadShare share_;
  const RouterTraffic& traffic_;
  std::deque<StreamSender>& senders_;
  const RouterSchedule& schedule_;
  const RouterOptions& options_;
  GatewayCounters counters_;
  std::unique_ptr<Interfaces> interfaces_;
  RouterResults results_;
  std::vector<std::vector<SegmentArrival>> arrivals_;  // Of one batch, by stream.
  std::vector<pollfd> poll_requests_;
  std::atomic<MonotonicTime> last_arrival_time_ = get_monotonic_time();
  std::uint64_t arrival_count_ = 0;
  std::uint64_t unmatched_count_ = 0;
};

void run_router_schedule(RouterSchedule& schedule, const std::deque<StreamSender>& senders,
                         const std::deque<RouterThread>& threads, const RouterOptions& options) {
  const auto is_silent_for = [&](Duration duration) {
    return std::ranges::all_of(threads, [&](const RouterThread& thread) {
      return get_monotonic_time() >= thread.get_last_arrival_time() + duration;
    });
  };
  while (
      !std::ranges::all_of(senders, [](const auto& sender) { return sender.has_opened.load(); })) {
    if (is_silent_for(kGatewaySilenceTimeout)) {
      throw std::runtime_error("no packet returns from the gateways");
    }
    std::this_thread::sleep_for(10ms);
  }
  MonotonicTime time = schedule.start = options.choose_start_time();
  for (std::size_t trial_index = 0; trial_index < schedule.trial_count; ++trial_index) {
    for (const Duration duration : {kRouterWarmUpDuration, options.duration}) {
      std::this_thread::sleep_until(time += duration);
      options.take_sample(trial_index);
    }
  }
  const MonotonicTime deadline = get_monotonic_time() + kGatewaySilenceTimeout;
  while (!is_silent_for(kArrivalTimeout) && get_monotonic_time() < deadline) {
    std::this_thread::sleep_for(10ms);
  }
}

}  // namespace

RouterReport run_routers(InterfaceSet& interfaces, const AddressPlan& plan, RouterTraffic& traffic,
                         const RouterOptions& options) {
  RouterSchedule schedule{options.count_trials(), kRouterWarmUpDuration + options.duration};
  std::deque<StreamSender> senders;
  for (const auto& stream : traffic.streams) senders.emplace_back(*stream, plan, traffic, options);
  std::deque<RouterThread> threads;
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    // On a veth device with two queues per thread, each queue then carries one direction.
    const ThreadShare share{index, options.thread_count, /*sends_on_first_queue=*/true};
    threads.emplace_back(interfaces, share, traffic, senders, schedule, options);
  }
  std::deque<std::future<void>> results;
  try {
    for (RouterThread& thread : threads) {
      results.push_back(std::async(std::launch::async, &RouterThread::run_until_stopped, &thread));
    }
    run_router_schedule(schedule, senders, threads, options);
  } catch (...) {
    schedule.is_stopped = true;  // The destructors of `results` wait for the threads.
    throw;
  }
  schedule.is_stopped = true;
  for (std::future<void>& result : results) result.get();

  RouterReport report{std::vector<RouterTrial>(schedule.trial_count)};
  report.start_time = schedule.start;
  for (const RouterThread& thread : threads) thread.add_results(report);
  for (StreamSender& sender : senders) report.checks += sender.checker.finish_checks();
  for (const auto& stream : traffic.streams) report.sent += stream->get_counters();
  report.sent.packet_count = 0;  // The streams count their held packets too.
  for (const StreamSender& sender : senders)
    report.sent.packet_count += sender.checker.get_sent_count();
  return report;
}

}  // namespace chainkeeper::bench

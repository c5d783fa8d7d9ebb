#include "traffic_model.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <random>
#include <set>

namespace chainkeeper::scan_detector {
namespace {

constexpr Duration kStepDuration = 50ms;  // Also the usual round trip.

// Each host or target index is another IPv4 address, or another IPv6 /64.
Endpoint make_indexed_endpoint(const char* base_address, int index, int port) {
  Endpoint endpoint = make_endpoint(base_address, static_cast<std::uint16_t>(port));
  if (endpoint.address.is_ipv4()) return offset_endpoint(endpoint, index);
  store_big_endian32(endpoint.address.bytes.data() + 4, index);
  return endpoint;
}

std::string format_source(const Endpoint& source) {
  return format_host_key(get_host_key(source.address));
}

class ModelRun {
 public:
  ModelRun(const TrafficModel& model, std::uint32_t seed)
      : model_(model),
        random_(seed),
        chain_({.earlier_functions =
                    make_nat_config(model.public_prefix) + "max_blocks_per_subscriber = 16\n"}),
        host_offset_(static_cast<int>(random_() % 10'000)) {
    if (model.has_live_clock) chain_.use_live_clock();
    chain_.advance_time(random_() % 1000 * 1ms);
    for (const HostGroup& group : model.groups) {
      for (int host = 0; host < group.host_count; ++host)
        plan_attempts(group, group.first_host + host);
    }
  }

  ModelResult run_model() {
    for (; now_ < model_.duration; now_ += kStepDuration) {
      const Interval& store_stall = model_.store_stall;
      const bool is_stalled = store_stall.contains(now_) || model_.cluster_stall.contains(now_);
      stall_start_ = is_stalled ? std::min(stall_start_, chain_.get_time()) : kNever;
      chain_.hold_progress(stall_start_);
      while (!store_stall.contains(now_)) {
        const Duration reply_time = replies_.empty() ? 1h : replies_.begin()->first;
        const Duration attempt_time = attempts_.empty() ? 1h : attempts_.begin()->first;
        if (std::min(reply_time, attempt_time) > now_) break;
        if (reply_time <= attempt_time) {
          send_packet(replies_.extract(replies_.begin()).mapped(), reply_time);
        } else {
          send_attempt(attempts_.extract(attempts_.begin()).mapped(), attempt_time);
        }
      }
      chain_.advance_time(kStepDuration);
    }
    return count_blocks();
  }

 private:
  struct Attempt {
    const HostGroup* group = nullptr;
    Endpoint source;
    Endpoint target;
  };

  HarnessResult send_packet(PacketBytes packet, Duration arrival_time) {
    HarnessInput input = make_input(std::move(packet));
    input.wait = now_ - arrival_time;
    return chain_.send_batch({input}).front();
  }

  double draw_fraction() { return static_cast<double>(random_()) / 0x1p32; }

  void plan_attempts(const HostGroup& group, int host) {
    const char* subscriber_base = group.is_ipv6 ? "2001:db8::1" : "100.64.0.0";
    const char* remote_base = group.is_ipv6 ? "3fff::1" : "48.0.0.0";
    const char* inbound_target_base = group.is_ipv6 ? subscriber_base : "198.18.0.0";
    int attempt_count = 0;
    const auto add_attempt = [&](Duration time) {
      ++attempt_count;
      const Endpoint source =
          make_indexed_endpoint(group.is_remote ? remote_base : subscriber_base,
                                host_offset_ + host, 1024 + ++source_port_counts_[host]);
      if (group.is_scanner) scanners_.insert(format_source(source));
      const Endpoint target = make_indexed_endpoint(
          group.is_remote ? inbound_target_base : remote_base,
          group.targets == TargetPattern::kNewAddress ? source_port_counts_[host] : 0,
          group.port + (group.targets == TargetPattern::kNewPort ? attempt_count : 0));
      attempts_.emplace(time, Attempt{&group, source, target});
    };
    while (attempt_count < group.burst_attempt_count) add_attempt(group.active.start);
    for (Duration time = group.active.start; group.attempts_per_second > 0;) {
      time +=
          Duration{std::llround(-1e9 * std::log1p(-draw_fraction()) / group.attempts_per_second)};
      if (time >= std::min(group.active.end, model_.duration)) break;
      add_attempt(time);
    }
  }

  void send_attempt(const Attempt& attempt, Duration arrival_time) {
    const HostGroup& group = *attempt.group;
    const HarnessResult result =
        send_packet(group.protocol == kIcmp ? make_icmp_message(attempt.source, attempt.target, 8)
                                            : build_packet({.source = attempt.source,
                                                            .destination = attempt.target,
                                                            .protocol = group.protocol,
                                                            .tcp_flags = kTcpSyn}),
                    arrival_time);
    if (result.drop_reason == "source_blocked")
      refused_sources_.insert(format_source(attempt.source));
    if (!result.is_forwarded) return;
    Duration time =
        (model_.cluster_stall.contains(now_) ? model_.cluster_stall.end : now_) + kStepDuration;
    const Endpoint sender = group.is_ipv6 ? attempt.source : get_source_endpoint(result.bytes);
    if (const PathFault* fault = find_fault(group, sender)) {
      if (draw_fraction() < fault->loss_share) {
        if (fault->sends_icmp_errors)
          replies_.emplace(time, make_icmp_message(kServer, sender, 3, 0, result.bytes));
        return;
      }
      time += std::chrono::duration_cast<Duration>(draw_fraction() * fault->max_extra_delay);
    }
    const double outcome = draw_fraction();
    if (outcome < group.answer_share) {
      if (draw_fraction() < group.late_share) time += group.late_delay;
      replies_.emplace(time, group.protocol == kTcp
                                 ? make_segment(attempt.target, sender, kTcpSyn | kTcpAck)
                                 : make_datagram(attempt.target, sender));
      if (group.second_answer_delay != 0s) {
        replies_.emplace(time + group.second_answer_delay, make_datagram(attempt.target, sender));
      }
    } else if (outcome < group.answer_share + group.rejection_share) {
      replies_.emplace(time, group.protocol == kTcp
                                 ? make_segment(attempt.target, sender, kTcpRst | kTcpAck)
                                 : make_icmp_message(attempt.target, sender, 3, 3, result.bytes));
    }
  }

  const PathFault* find_fault(const HostGroup& group, const Endpoint& sender) {
    if (group.is_remote) return nullptr;
    if (!first_public_address_) first_public_address_ = sender.address;
    const auto fault = std::ranges::find_if(model_.path_faults, [&](const PathFault& candidate) {
      return candidate.active.contains(now_) && group.port != 53 &&
             (candidate.scope != FaultScope::kIpv6 || group.is_ipv6) &&
             (candidate.scope != FaultScope::kFirstPublicAddress ||
              sender.address == first_public_address_);
    });
    return fault == model_.path_faults.end() ? nullptr : &*fault;
  }

  ModelResult count_blocks() {
    std::set<std::string> reported_sources;
    for (const Json& event : chain_.take_events()) {
      if (event.at("event_type") == "scan" || event.at("event_type") == "scan_suspected")
        reported_sources.insert(event.at("src_ip").get<std::string>());
    }
    ModelResult result{.scanner_count = static_cast<int>(scanners_.size())};
    std::map<std::string, SourceCounters> sources = chain_.get_sources();
    for (const std::string& scanner : scanners_) {
      if (reported_sources.erase(scanner) == 1 && sources[scanner].blocked)
        ++result.blocked_scanner_count;
      refused_sources_.erase(scanner);
    }
    reported_sources.insert(refused_sources_.begin(), refused_sources_.end());
    result.blocked_innocent_count = static_cast<int>(reported_sources.size());
    return result;
  }

  const TrafficModel& model_;
  std::mt19937 random_;
  ScanChain chain_;
  int host_offset_;
  Duration now_{};
  Time stall_start_ = kNever;
  std::map<int, int> source_port_counts_;  // By host.
  std::multimap<Duration, Attempt> attempts_;
  std::multimap<Duration, PacketBytes> replies_;
  std::optional<IpAddress> first_public_address_;
  std::set<std::string> scanners_;
  std::set<std::string> refused_sources_;
};

}  // namespace

ModelResult run_traffic_model(const TrafficModel& model, std::uint32_t seed) {
  return ModelRun(model, seed).run_model();
}

}  // namespace chainkeeper::scan_detector

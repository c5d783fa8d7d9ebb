// Random sources, and what the documented rule says about each of them in a run without faults.
// It shares no code with the detector. The harness and the simulator both use it.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <map>
#include <random>
#include <set>
#include <string>
#include <vector>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "chainkeeper/packet_builder.h"

namespace chainkeeper::scan_oracle {

struct Parameters {
  int threshold = 100;
  std::chrono::milliseconds window{60'000};
  std::chrono::milliseconds attempt_timeout{3000};
  int source_count = 16;

  // Replies are in time, and all attempts precede get_traffic_duration().
  Duration get_max_round_trip() const { return attempt_timeout / 6; }
  Duration get_traffic_duration() const { return 2 * window; }
  std::string format_keys() const {
    return fmt::format(
        "threshold = {}\nwindow = '{}ms'\nattempt_timeout = '{}ms'\n"
        "block_duration = '1h'\n",
        threshold, window.count(), attempt_timeout.count());
  }
};

enum class Reply : std::uint8_t { kAnswer, kRejection, kNone };

struct Attempt {
  Endpoint source;
  Endpoint target;
  bool is_outbound = true;
  Duration arrival_time{};
  Duration round_trip{};
  Reply reply = Reply::kNone;
  std::size_t gateway = 0;  // Of two.
  std::size_t reply_gateway = 0;

  PacketBytes build_request() const {
    return build_packet(
        {.source = source, .destination = target, .protocol = kTcp, .tcp_flags = kTcpSyn});
  }
  PacketBytes build_reply() const {
    const std::uint8_t flags = kTcpAck | (reply == Reply::kAnswer ? kTcpSyn : kTcpRst);
    return build_packet(
        {.source = target, .destination = source, .protocol = kTcp, .tcp_flags = flags});
  }
};

// Each source has up to three phases, whose counts and ratios lie around the limits. Its answers
// come from another port than its failures, so the failures resemble no outage of a service.
inline std::vector<Attempt> generate_attempts(const Parameters& parameters, std::mt19937& random) {
  const auto draw_fraction = [&] { return static_cast<double>(random()) / 0x1p32; };
  const auto draw_duration = [&](Duration limit) {
    return std::chrono::floor<std::chrono::milliseconds>(draw_fraction() * limit);
  };
  std::vector<Attempt> attempts;
  for (int source_index = 0; source_index < parameters.source_count; ++source_index) {
    const bool is_outbound = source_index % 2 == 0;
    const std::uint32_t source_address = (is_outbound ? 0x64400100U : 0xc0000200U) + source_index;
    const std::uint32_t first_target = is_outbound ? 0x30000000U : 0x64410000U;
    const bool splits_replies = random() % 2 == 0;  // Only one gateway gets its answers.
    std::uint16_t port = 1024;
    for (std::uint32_t phase_count = 1 + random() % 3; phase_count > 0; --phase_count) {
      const Duration start = draw_duration(parameters.window);
      const Duration length = draw_duration(parameters.window / (random() % 2 == 0 ? 1 : 30));
      const double answer_share = random() % 3 == 0 ? 0 : draw_fraction() * 0.6;
      const double rejection_share = random() % 3 * 0.5;
      for (auto count = random() % (2 * parameters.threshold); count > 0; --count) {
        Reply reply = draw_fraction() < rejection_share ? Reply::kRejection : Reply::kNone;
        if (draw_fraction() < answer_share) reply = Reply::kAnswer;
        const bool is_answered = reply == Reply::kAnswer;
        attempts.push_back(
            {.source = {IpAddress::from_ipv4(source_address), ++port},
             .target = {IpAddress::from_ipv4(first_target + random() % (8 * parameters.threshold)),
                        static_cast<std::uint16_t>(is_answered ? 443 : 23)},
             .is_outbound = is_outbound,
             .arrival_time = start + draw_duration(length),
             .round_trip = draw_duration(parameters.get_max_round_trip()),
             .reply = reply,
             .gateway = random() % 2,
             .reply_gateway = splits_replies ? std::size_t{is_answered} : random() % 2});
      }
    }
  }
  // Without any answers from upstream, the detector would rightly assume an outage.
  for (std::uint16_t index = 0;
       index * parameters.attempt_timeout / 12 < parameters.get_traffic_duration(); ++index) {
    attempts.push_back(
        {.source = {IpAddress::from_ipv4(0x64400001), static_cast<std::uint16_t>(1024 + index)},
         .target = {IpAddress::from_ipv4(0x30000000), 443},
         .arrival_time = index * parameters.attempt_timeout / 12,
         .reply = Reply::kAnswer,
         .gateway = random() % 2,
         .reply_gateway = random() % 2});
  }
  std::ranges::stable_sort(attempts, {}, &Attempt::arrival_time);
  return attempts;
}

using Sources = std::set<std::string>;

// The detector dates a reply by its attempt, and counts in slices of a sixtieth of the window. So a
// source is only in `possible` if its verdict changes within those tolerances.
struct Scanners {
  Sources certain;
  Sources possible;
};

inline Scanners find_scanners(const Parameters& parameters, const std::vector<Attempt>& attempts) {
  constexpr std::size_t kFailureRatio = 4;
  const Duration window = parameters.window;
  const Duration tolerance = parameters.get_max_round_trip() + 2 * window / 60;
  const auto get_outcome_time = [&](const Attempt& attempt) {
    return attempt.arrival_time +
           (attempt.reply == Reply::kNone ? parameters.attempt_timeout : attempt.round_trip);
  };
  std::map<std::string, std::vector<Attempt>> attempts_by_source;
  for (const Attempt& attempt : attempts)
    attempts_by_source[to_string(attempt.source.address)].push_back(attempt);
  Scanners scanners;
  for (const auto& entry : attempts_by_source) {
    const auto is_scan = [&](Duration end, Duration failure_start, Duration answer_start,
                             Duration answer_end) {
      std::set<Endpoint> targets;
      std::size_t answer_count = 0;
      for (const Attempt& attempt : entry.second) {
        const Duration time = get_outcome_time(attempt);
        if (attempt.reply == Reply::kAnswer) {
          if (answer_start < time && time < answer_end) ++answer_count;
        } else if (failure_start < time && time <= end) {
          targets.insert(attempt.target);
        }
      }
      return std::ssize(targets) >= parameters.threshold &&
             targets.size() > kFailureRatio * answer_count;
    };
    for (const Attempt& attempt : entry.second) {
      if (attempt.reply == Reply::kAnswer) continue;
      const Duration end = get_outcome_time(attempt);
      const Duration start = end - window;
      if (!is_scan(end, start - tolerance, start + tolerance, end - tolerance)) continue;
      scanners.possible.insert(entry.first);
      if (is_scan(end, start + tolerance, start - tolerance,
                  end + parameters.attempt_timeout + tolerance)) {
        scanners.certain.insert(entry.first);
        break;
      }
    }
  }
  return scanners;
}

// What the detector's events say at the end of a run.
struct Verdicts {
  Sources blocked;  // Not withdrawn.
  Sources suspected;

  void add_event(const nlohmann::json& event) {
    const std::string type = event.at("event_type");
    if (type == "scan") blocked.insert(event.at("src_ip").get<std::string>());
    if (type == "scan_withdrawn") blocked.erase(event.at("src_ip").get<std::string>());
    if (type == "scan_suspected") suspected.insert(event.at("src_ip").get<std::string>());
  }
};

// Returns a message for each source that violates a promise.
inline std::vector<std::string> list_violations(const Scanners& scanners, const Verdicts& verdicts,
                                                bool has_loss) {
  std::vector<std::string> violations;
  for (const std::string& source : verdicts.blocked) {
    if (!scanners.possible.contains(source)) violations.push_back(source + " is blocked wrongly");
  }
  for (const std::string& source : scanners.certain) {
    if (!verdicts.blocked.contains(source) && !(has_loss && verdicts.suspected.contains(source)))
      violations.push_back(source + " is an undetected scanner");
  }
  for (const std::string& source : verdicts.suspected) {
    if (!has_loss) violations.push_back(source + " is suspected without a loss");
  }
  return violations;
}

}  // namespace chainkeeper::scan_oracle

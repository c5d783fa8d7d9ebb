#include "store/partition/collector_set.h"

#include <algorithm>
#include <ranges>

#include <fmt/core.h>

namespace chainkeeper {
namespace {

constexpr std::size_t kRecordCopyCount = 2;

}  // namespace

CollectorSet::CollectorSet(const std::vector<RegisteredCollector>& registered,
                           const EventPosition& acknowledged, MonotonicTime now) {
  for (const RegisteredCollector& entry : registered) {
    Collector& collector = collectors_[entry.id];
    collector = {{entry.id, entry.name}, acknowledged, now, entry.is_lagging};
    if (!entry.is_lagging) continue;
    collector.acknowledged = {};
    collector.backlog = {acknowledged, now};
  }
}

void CollectorSet::handle_request(const CollectorInfo& info, const EventPosition& acknowledged,
                                  bool is_complete, MonotonicTime now) {
  const auto [found, is_new] = collectors_.try_emplace(info.id);
  Collector& collector = found->second;
  if (!is_new && info.file_server != collector.info.file_server) {
    if (info.file_server == collector.previous_file_server) {
      collector.duplicate_deadline = now + kProgressTimeout;
    }
    collector.previous_file_server = collector.info.file_server;
  }
  collector.info = info;
  // Requests alone are no progress: a collector with a full disk reads, fails and starts again.
  if (is_new || is_complete || acknowledged > collector.acknowledged) collector.progress_time = now;
  collector.acknowledged = std::max(collector.acknowledged, acknowledged);
  if (collector.backlog && collector.acknowledged >= collector.backlog->end) {
    collector.backlog.reset();
    collector.is_lagging = false;
  }
  if (info.is_single || count_working(now) >= kRecordCopyCount) {
    std::erase_if(collectors_, [&](const auto& entry) {
      return entry.first != info.id && !entry.second.has_progress(now);
    });
  }
  update_backlogs(now);
}

void CollectorSet::update_backlogs(MonotonicTime now) {
  EventPosition highest;
  for (const Collector& collector : collectors_ | std::views::values) {
    highest = std::max(highest, collector.acknowledged);
  }
  for (Collector& collector : collectors_ | std::views::values) {
    if (!collector.backlog && collector.acknowledged < highest) collector.backlog = {highest, now};
    if (collector.backlog && now - collector.backlog->start_time >= kMaxLag) {
      collector.is_lagging = true;
    }
  }
}

EventPosition CollectorSet::get_stored_position() const {
  std::vector<EventPosition> positions;
  for (const Collector& collector : collectors_ | std::views::values) {
    if (!collector.is_lagging) positions.push_back(collector.acknowledged);
  }
  if (positions.empty()) return {};
  std::ranges::sort(positions, std::greater());
  return positions[std::min(positions.size(), kRecordCopyCount) - 1];
}

std::vector<RegisteredCollector> CollectorSet::list_registered() const {
  std::vector<RegisteredCollector> registered;
  registered.reserve(collectors_.size());
  for (const auto& [id, collector] : collectors_) {
    registered.push_back({id, collector.info.name, collector.is_lagging});
  }
  return registered;
}

std::vector<NodeId> CollectorSet::list_file_servers(MonotonicTime now) const {
  std::vector<NodeId> servers;
  for (const Collector& collector : collectors_ | std::views::values) {
    if (collector.has_progress(now) && !collector.info.file_server.is_empty()) {
      servers.push_back(collector.info.file_server);
      if (collector.has_duplicate(now)) servers.push_back(collector.previous_file_server);
    }
  }
  return servers;
}

std::size_t CollectorSet::count_working(MonotonicTime now) const {
  return std::ranges::count_if(collectors_ | std::views::values, [&](const Collector& collector) {
    return collector.is_working(now);
  });
}

std::vector<std::string> CollectorSet::list_problems(MonotonicTime now) const {
  const std::size_t working_count = count_working(now);
  std::vector<std::string> problems;
  for (const Collector& collector : collectors_ | std::views::values) {
    const CollectorInfo& info = collector.info;
    if (working_count < kRecordCopyCount && !collector.is_working(now)) {
      problems.push_back(fmt::format(
          "collector {} is down, slow or cannot write, so new records reach {}", info.name,
          working_count == 0 ? "no disk"
                             : "only one disk. Repair or replace it, or restart the other one "
                               "with --single"));
    } else if (collector.has_duplicate(now)) {
      problems.push_back(fmt::format(
          "two collectors have the ID {:016x} and count as one, until they reach each other with "
          "protocol 8",
          info.id));
    } else if (!info.problem.empty()) {
      problems.push_back(fmt::format("collector {}: {}", info.name, info.problem));
    }
  }
  return problems;
}

}  // namespace chainkeeper

#include "collector/event_query.h"

#include <cctype>
#include <fstream>
#include <map>

#include <absl/time/time.h>
#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "collector/event_archive.h"

namespace chainkeeper {
namespace {

// `is_relevant` saves parsing most lines. The collector may be writing the last one.
void scan_lines(const std::filesystem::path& directory,
                const std::function<bool(const std::string&)>& is_relevant,
                const std::function<void(const std::string&, const Json&)>& visit) {
  if (!std::filesystem::is_directory(directory)) {
    throw InputError(fmt::format("{}: no collector has written events here", directory.string()));
  }
  for (const std::filesystem::path& path : list_event_files(directory)) {
    std::ifstream file(path);
    check_system_call(file ? 0 : -1, "cannot read " + path.string());
    std::string line;
    for (std::size_t number = 1; std::getline(file, line) && !file.eof(); ++number) {
      try {
        if (is_relevant(line)) visit(line, Json::parse(line));
      } catch (const std::system_error&) {
        throw;  // From `visit`, and no fault of the line.
      } catch (const std::exception& error) {
        throw InputError(fmt::format("{}:{}: {}", path.string(), number, error.what()));
      }
    }
  }
}

Time get_timestamp(const Json& event) {
  return parse_time(event.at("timestamp").get<std::string>());
}

bool contains_token(std::string_view text, const std::string& token, bool is_ipv4) {
  const auto is_separate = [&](std::size_t position) {
    if (position >= text.size()) return true;
    const unsigned char character = text[position];
    return std::isalnum(character) == 0 && character != '.' && (is_ipv4 || character != ':');
  };
  for (std::size_t start = text.find(token); start != text.npos;
       start = text.find(token, start + 1)) {
    if (is_separate(start - 1) && is_separate(start + token.size())) return true;
  }
  return false;
}

// Follows the leases of one public address and port through restarts and recoveries.
class LeaseHistory {
 public:
  void handle_block(const Json& event) {
    const Time time = get_timestamp(event);
    const bool is_release = event.at("action") == "release";
    end_lease(time, /*is_inferred=*/!is_release);
    if (is_release) return;
    start_lease({{event.at("subscriber_ip"), event.at("first_port"), event.at("last_port")},
                 event.at("partition"),
                 event.at("sequence")},
                time);
  }

  void handle_recovery(const Json& event) {
    if (open_ && event.at("partition") == open_->partition &&
        event.at("sequence") <= open_->sequence) {
      end_lease(get_timestamp(event), /*is_inferred=*/true);
    }
  }

  void handle_cluster_start(const Json& event) {
    const std::string restored_id = event.value("restored_from", "");
    const std::string previous_id = std::exchange(cluster_id_, event.at("cluster_id"));
    if (open_) final_allocations_[previous_id] = *open_;
    // The previous ID is unknown if the first file of that cluster has been removed.
    if (!restored_id.empty() && (restored_id == previous_id || previous_id.empty())) return;
    end_lease(get_timestamp(event), /*is_inferred=*/true);
    const auto restored = final_allocations_.find(restored_id);
    if (!restored_id.empty() && restored != final_allocations_.end()) {
      start_lease(restored->second, get_timestamp(event));
    }
  }

  std::vector<PortLease> take_leases() { return std::move(leases_); }

 private:
  struct Allocation {
    PortLease lease;
    std::uint32_t partition = 0;
    std::uint64_t sequence = 0;
  };

  void start_lease(const Allocation& allocation, Time time) {
    // An inferred end is only an upper bound.
    if (!leases_.empty() && leases_.back().is_end_inferred) {
      leases_.back().end = std::min(*leases_.back().end, std::max(time, leases_.back().start));
    }
    open_ = allocation;
    leases_.emplace_back(allocation.lease).start = time;
  }

  void end_lease(Time time, bool is_inferred) {
    if (!std::exchange(open_, std::nullopt)) return;
    leases_.back().end = time;
    leases_.back().is_end_inferred = is_inferred;
  }

  std::vector<PortLease> leases_;
  std::optional<Allocation> open_;  // Of the last lease, until it ends.
  std::string cluster_id_;
  std::map<std::string, Allocation> final_allocations_;  // By cluster ID.
};

}  // namespace

Time parse_time(std::string_view text) {
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, std::string(text), &time, nullptr) ||
      time < absl::UnixEpoch() || absl::ToUnixNanos(time) >= kNever.time_since_epoch().count()) {
    throw InputError(fmt::format(
        "\"{}\" is not a time with a zone, such as 2027-01-07T11:04:57Z or ...57.25+01:00", text));
  }
  return Time(Duration(absl::ToUnixNanos(time)));
}

bool mentions_address(std::string_view text, const IpAddress& address) {
  return contains_token(text, to_string(address), address.is_ipv4()) ||
         (!address.is_ipv4() &&
          contains_token(text, format_host_key(get_host_key(address)), false));
}

void visit_events(const std::filesystem::path& directory, const EventFilter& filter,
                  const std::function<void(const std::string& line)>& visit) {
  const auto is_relevant = [&](const std::string& line) {
    return (!filter.event_type || line.find(*filter.event_type) != std::string::npos) &&
           (!filter.address || mentions_address(line, *filter.address));
  };
  scan_lines(directory, is_relevant, [&](const std::string& line, const Json& event) {
    const Time time = get_timestamp(event);
    if ((!filter.event_type || event.at("event_type") == *filter.event_type) &&
        time >= filter.since.value_or(time) && time < filter.until.value_or(kNever)) {
      visit(line);
    }
  });
}

// One partition owns the address, so its events are in time order.
std::vector<PortLease> find_port_leases(const std::filesystem::path& directory,
                                        const IpAddress& public_address, std::uint16_t port) {
  const std::string field = fmt::format(R"("public_ip":"{}")", to_string(public_address));
  const auto is_relevant = [&](const std::string& line) {
    return line.find(field) != std::string::npos ||
           line.find(kClusterStartEvent) != std::string::npos ||
           line.find(kPartitionRecoveredEvent) != std::string::npos;
  };
  LeaseHistory history;
  scan_lines(directory, is_relevant, [&](const std::string& line, const Json& event) {
    const Json& type = event.at("event_type");
    if (type == kClusterStartEvent) history.handle_cluster_start(event);
    if (type == kPartitionRecoveredEvent) history.handle_recovery(event);
    if (type == "nat_block" && line.find(field) != std::string::npos &&
        event.at("first_port") <= port && event.at("last_port") >= port) {
      history.handle_block(event);
    }
  });
  return history.take_leases();
}

}  // namespace chainkeeper

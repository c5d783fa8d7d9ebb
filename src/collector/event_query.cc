#include "collector/event_query.h"

#include <cctype>
#include <cstring>
#include <map>

#include <absl/time/time.h>
#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "collector/event_archive.h"
#include "collector/event_scanner.h"

namespace chainkeeper {
namespace {

// Faster than std::string_view::find for JSON, in which the first character of `part` is frequent.
bool contains_text(std::string_view text, std::string_view part) {
  return memmem(text.data(), text.size(), part.data(), part.size()) != nullptr;
}

// Returns the time of a line that starts as the collector's lines do, without parsing the rest.
std::optional<Time> peek_timestamp(std::string_view line) {
  constexpr std::string_view kPrefix = R"({"timestamp":")";
  if (!line.starts_with(kPrefix)) return std::nullopt;
  line.remove_prefix(kPrefix.size());
  return parse_time(line.substr(0, line.find('"')));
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
    if (cluster_id_ == previous_id) return;  // The collector has lost its checkpoint.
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

AddressMatcher::AddressMatcher(const IpAddress& address)
    : address_text_(to_string(address)),
      host_text_(address.is_ipv4() ? "" : format_host_key(get_host_key(address))) {}

bool AddressMatcher::is_mentioned(std::string_view text) const {
  const bool is_ipv4 = host_text_.empty();
  return contains_token(text, address_text_, is_ipv4) ||
         (!is_ipv4 && contains_token(text, host_text_, is_ipv4));
}

void visit_events(const std::filesystem::path& directory, const EventFilter& filter,
                  const std::function<void(std::string_view line)>& visit) {
  const std::optional<AddressMatcher> address(filter.address);
  const auto is_in_range = [&](Time time) {
    return time >= filter.since.value_or(time) && time < filter.until.value_or(kNever);
  };
  // The tests on the text save parsing most lines.
  const auto is_selected = [&](std::string_view line) {
    if (filter.event_type && !contains_text(line, *filter.event_type)) return false;
    if (address && !address->is_mentioned(line)) return false;
    const std::optional<Time> time = peek_timestamp(line);
    if (time && !is_in_range(*time)) return false;
    // A valid line that needs no field is selected without building its document.
    if (time && !filter.event_type && Json::accept(line)) return true;
    const Json event = Json::parse(line);
    return (time || is_in_range(get_timestamp(event))) &&
           (!filter.event_type || event.at("event_type") == *filter.event_type);
  };
  scan_event_lines(directory, is_selected, visit);
}

// One partition owns the address, so its events are in time order.
std::vector<PortLease> find_port_leases(const std::filesystem::path& directory,
                                        const IpAddress& public_address, std::uint16_t port) {
  const std::string field = fmt::format(R"("public_ip":"{}")", to_string(public_address));
  const auto is_selected = [&](std::string_view line) {
    return contains_text(line, field) || contains_text(line, kClusterStartEvent) ||
           contains_text(line, kPartitionRecoveredEvent);
  };
  LeaseHistory history;
  scan_event_lines(directory, is_selected, [&](std::string_view line) {
    const Json event = Json::parse(line);
    const Json& type = event.at("event_type");
    if (type == kClusterStartEvent) history.handle_cluster_start(event);
    if (type == kPartitionRecoveredEvent) history.handle_recovery(event);
    if (type == "nat_block" && contains_text(line, field) && event.at("first_port") <= port &&
        event.at("last_port") >= port) {
      history.handle_block(event);
    }
  });
  return history.take_leases();
}

}  // namespace chainkeeper

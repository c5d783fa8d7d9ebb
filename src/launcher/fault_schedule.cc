#include "launcher/fault_schedule.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>

#include <fmt/core.h>

#include "config/text_file.h"
#include "config/toml_reader.h"
#include "launcher/local_cluster.h"

namespace chainkeeper {
namespace {

using Kind = FaultTarget::Kind;

// In the order of FaultAction.
constexpr std::array<std::string_view, 11> kActionNames{
    "kill",  "restart",   "pause",    "isolate",      "scale", "move", "withhold_commits",
    "drain", "add_store", "throttle", "random_pauses"};
constexpr std::uint32_t kMaxControllerCount = 5;
constexpr Duration kMaxDuration = 3600s;
constexpr Duration kMinPausePeriod = 1ms;

// Reads the faults in the order in which they happen, because `scale` and `add_store` create
// processes that later faults can name.
class FaultParser {
 public:
  explicit FaultParser(const ChainConfig& config)
      : config_(config), store_count_(config.cluster.store_node_count) {
    for (const SegmentConfig& segment : config.segments) {
      instance_counts_.push_back(segment.instance_count);
    }
  }

  Fault parse_fault(ConfigReader& table) {
    table_ = &table;
    Fault fault{.at = read_time(table)};
    require_key("action");
    fault.action = static_cast<FaultAction>(
        table.get_choice("action", {kActionNames.begin(), kActionNames.end()}));
    if (fault.action != FaultAction::kAddStore) require_key("target");
    target_ = table.get_string("target", "store");
    fault.target = parse_target(fault.action);
    read_parameters(fault);
    count_new_processes(fault);
    return fault;
  }

  static double read_time(ConfigReader& table) {
    if (!table.has_key("at")) table.reject("at", "is required");
    return table.get_number("at", 0, 0, 1);
  }

 private:
  void require_key(std::string_view key) const {
    if (!table_->has_key(key)) table_->reject(key, "is required");
  }

  [[noreturn]] void reject_target(std::string_view expectation) const {
    table_->reject("target", fmt::format("\"{}\" is not valid: {}", target_, expectation));
  }

  // Returns N if the target is `prefix`:N.
  std::optional<std::uint32_t> parse_index(const std::string& prefix, std::uint32_t count) const {
    if (!target_.starts_with(prefix + ":")) return std::nullopt;
    const char* end = target_.data() + target_.size();
    std::uint32_t index = 0;
    const auto [parsed_end, error] = std::from_chars(&target_[prefix.size() + 1], end, index);
    if (error != std::errc{} || parsed_end != end || index >= count) {
      reject_target(fmt::format("expected {0}:0 to {0}:{1}", prefix, count - 1));
    }
    return index;
  }

  std::string format_function_names() const {
    std::string names;
    for (const FunctionConfig& function : config_.functions) {
      names += (names.empty() ? "" : ", ") + function.name;
    }
    return names;
  }

  FaultTarget parse_target(FaultAction action) const {
    if (action == FaultAction::kScale || action == FaultAction::kMove) return parse_segment();
    if (action == FaultAction::kWithholdCommits || action == FaultAction::kAddStore) {
      if (target_ != "store") reject_target("expected \"store\" for this action");
      return {Kind::kAllStores, target_};
    }
    if (target_ == "nodes") {
      if (action != FaultAction::kThrottle && action != FaultAction::kRandomPauses) {
        reject_target("only throttle and random_pauses apply to all nodes");
      }
      return {Kind::kAllNodes, target_};
    }
    if (std::optional<FaultTarget> target = parse_control_plane()) {
      if (action == FaultAction::kDrain) reject_target("only nodes and hosts can be drained");
      return std::move(*target);
    }
    return parse_nodes();
  }

  FaultTarget parse_segment() const {
    const auto index = find_segment(config_.segments, config_.functions, target_);
    if (!index) {
      reject_target("expected the name of a function: " + format_function_names());
    }
    return {Kind::kSegment, config_.segments[*index].name, *index};
  }

  std::optional<FaultTarget> parse_control_plane() const {
    if (target_ == "etcd") return FaultTarget{Kind::kProcess, target_};
    if (target_ == "controller") return FaultTarget{Kind::kActiveController, target_};
    const auto index = parse_index("controller", kMaxControllerCount);
    if (!index) return std::nullopt;
    return FaultTarget{Kind::kProcess, get_controller_name(*index), *index};
  }

  FaultTarget parse_nodes() const {
    if (target_ == "store:shared-leader") {
      if (std::ranges::all_of(config_.functions,
                              [](auto& item) { return item.shard_count == 0; })) {
        reject_target("no function of this chain has shared state");
      }
      return {Kind::kShardLeader, target_};
    }
    if (const auto index = parse_index("store:leader", config_.cluster.partition_count)) {
      return {Kind::kPartitionLeader, target_, *index};
    }
    if (const auto index = parse_index("host", config_.cluster.host_count)) {
      return {Kind::kHost, target_, *index};
    }
    if (const auto index = parse_index("store", store_count_)) {
      return {Kind::kProcess, fmt::format("store:{}", *index)};
    }
    const std::string name = target_.substr(0, target_.find(':'));
    if (const auto segment = find_segment(config_.segments, config_.functions, name)) {
      if (const auto index = parse_index(name, instance_counts_[*segment])) {
        return {Kind::kProcess, fmt::format("{}:{}", config_.segments[*segment].name, *index)};
      }
    }
    reject_target(
        fmt::format("expected NAME:INDEX for one of {}, store:INDEX, store:shared-leader, "
                    "store:leader:PARTITION, host:INDEX, controller, controller:INDEX or etcd",
                    format_function_names()));
  }

  void read_parameters(Fault& fault) const {
    switch (fault.action) {
      case FaultAction::kIsolate:
        fault.direction = static_cast<IsolationDirection>(
            table_->get_choice("direction", {"both", "inbound", "outbound"}));
        [[fallthrough]];
      case FaultAction::kPause:
      case FaultAction::kWithholdCommits:
      case FaultAction::kThrottle:
      case FaultAction::kRandomPauses:
        require_key("duration");
        [[fallthrough]];
      case FaultAction::kRestart:
        fault.duration = table_->get_duration("duration", {});
        if (fault.duration > kMaxDuration) table_->reject("duration", "must be at most 1h");
        break;
      case FaultAction::kScale:
        require_key("instances");
        fault.instance_count = table_->get_integer("instances", 0, 1, kMaxInstanceCount);
        break;
      default:
        break;
    }
    if (fault.action == FaultAction::kMove || fault.action == FaultAction::kThrottle) {
      require_key("fraction");
      fault.fraction = table_->get_number("fraction", 0, 0, 1);
      if (fault.fraction == 0) table_->reject("fraction", "must be above 0");
    }
    if (fault.action == FaultAction::kThrottle) fault.period = read_period(50ms);
    if (fault.action == FaultAction::kRandomPauses) {
      fault.period = read_period(1s);
      fault.pause_duration = table_->get_duration("pause", 10ms);
      if (fault.pause_duration >= fault.period) table_->reject("pause", "must be below period");
    }
  }

  Duration read_period(Duration default_period) const {
    const Duration period = table_->get_duration("period", default_period);
    if (period < kMinPausePeriod || period > kMaxDuration) {
      table_->reject("period", "must be between 1ms and 1h");
    }
    return period;
  }

  void count_new_processes(const Fault& fault) {
    if (fault.action == FaultAction::kAddStore) ++store_count_;
    if (fault.action == FaultAction::kKill) ++kill_count_;
    if (fault.action != FaultAction::kScale) return;
    // `scale` also replaces killed instances, under new names.
    std::uint32_t& count = instance_counts_[fault.target.index];
    count = std::max(count, fault.instance_count + kill_count_);
  }

  const ChainConfig& config_;
  std::uint32_t store_count_;
  std::vector<std::uint32_t> instance_counts_;  // An upper bound on the names, by segment.
  std::uint32_t kill_count_ = 0;
  ConfigReader* table_ = nullptr;
  std::string target_;
};

}  // namespace

FaultSchedule load_fault_schedule(const std::filesystem::path& path, const ChainConfig& config) {
  return parse_fault_schedule(path, read_text_file(path, kMaxTomlBytes), config);
}

FaultSchedule parse_fault_schedule(const std::string& path, std::string_view text,
                                   const ChainConfig& config) {
  TomlDocument document(path, text);
  std::vector<ConfigReader*> tables = document.get_root().get_tables("fault");
  std::ranges::stable_sort(tables, {}, [](auto* table) { return FaultParser::read_time(*table); });
  FaultParser parser(config);
  FaultSchedule schedule;
  for (ConfigReader* table : tables) schedule.push_back(parser.parse_fault(*table));
  document.reject_unknown_keys();
  return schedule;
}

std::string format_fault(const Fault& fault) {
  return fmt::format("{} {}", kActionNames.at(static_cast<std::size_t>(fault.action)),
                     fault.target.name);
}

std::uint32_t get_controller_count(const FaultSchedule& schedule) {
  std::uint32_t count = 1;
  for (const Fault& fault : schedule) {
    if (fault.target.kind == Kind::kProcess) count = std::max(count, fault.target.index + 1);
  }
  return count;
}

}  // namespace chainkeeper

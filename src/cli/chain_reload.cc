#include "cli/chain_reload.h"

#include <fmt/core.h>

#include "config/partition_count.h"
#include "launcher/restart_lock.h"
#include "launcher/supervisor.h"

namespace chainkeeper {
namespace {

constexpr const char* kReplacedReloadError = "a later reload has replaced this one";

void check_reload_not_abandoned(const ClusterStatus& status, ConfigVersion version) {
  if (!is_reload_abandoned(status, version)) return;
  throw std::runtime_error(status.reload_error.empty()
                               ? kReplacedReloadError
                               : "the configuration is unchanged: " + status.reload_error);
}

void check_expected_version(ConfigVersion version, const ReloadOptions& options) {
  if (options.expected_version.value_or(version) == version) return;
  throw VersionMismatch(fmt::format("the running configuration is {}, expected {}",
                                    format_version(version),
                                    format_version(*options.expected_version)));
}

std::vector<std::string> list_ignored_changes(const ChainConfig& current, const ChainConfig& next) {
  std::vector<std::string> warnings;
  if (next.cluster.window_byte_count != current.cluster.window_byte_count) {
    warnings.emplace_back("cluster.window keeps the value that it had at `init`");
  }
  for (const SegmentConfig& segment : next.segments) {
    const auto index = find_segment(current.segments, segment.name);
    if (!index || segment.instance_count == current.segments[*index].instance_count ||
        segment.scaling.is_enabled())
      continue;
    warnings.push_back(fmt::format("`reload` does not change instances; run `scale {} {}`",
                                   segment.name, segment.instance_count));
  }
  return warnings;
}

void start_new_segments(ControllerClient& client, const std::optional<LocalEndpoints>& local,
                        const ChainConfig& current, const ChainConfig& next,
                        const ReloadOptions& options) {
  for (const SegmentConfig& segment : next.segments) {
    if (find_segment(current.segments, segment.name)) continue;
    if (local) {
      start_local_instances(client, local->supervisor, segment.name,
                            std::max(segment.instance_count, segment.scaling.max_instance_count));
    } else {
      options.handle_warnings(
          {fmt::format("the reload takes effect once a spare or an `instance --function {}` runs",
                       segment.name)});
    }
  }
}

}  // namespace

bool is_reload_abandoned(const ClusterStatus& status, ConfigVersion version) {
  return status.pending_version != version && status.config.version != version;
}

bool is_reload_complete(const ClusterStatus& status, ConfigVersion version) {
  if (status.pending_version == version) return false;
  check_reload_not_abandoned(status, version);
  return status.is_config_settled && status.is_active_in_all_partitions(version) &&
         status.layout->functions == status.config.chain.functions;
}

bool reload_chain(const OperatorOptions& operator_options, LoadedChain& chain,
                  const FunctionRegistry& registry, const ReloadOptions& options) {
  OperatorSession session(operator_options);
  const ConfigVersion current_version = session.status.config.version;
  check_expected_version(current_version, options);
  const ConfigBundle current_bundle = fetch_config_bundle(session.etcd, current_version);
  // Otherwise an instance could still have the same version, loaded with the earlier state
  // versions.
  if (const auto file = current_bundle.files.find(kStateVersionsPath);
      file != current_bundle.files.end()) {
    chain.bundle.files.insert(*file);
    chain.version = compute_config_version(chain.bundle);
  }
  const ChainConfig current = parse_chain_config(current_bundle, registry);
  set_omitted_partition_count(chain, current.cluster.partition_count, registry);
  try {
    check_reload(current, chain.config);
    if (!options.accepts_item_loss) check_item_counts(current_bundle, chain, registry);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", chain.bundle.path, error.what()));
  }
  options.handle_warnings(list_ignored_changes(current, chain.config));

  const std::optional<LocalEndpoints> local = find_local_endpoints(operator_options.cluster);
  std::optional<ReloadLock> lock;
  if (const auto directory = find_local_directory(operator_options.cluster)) {
    lock.emplace(*directory, format_version(chain.version), operator_options.get_timeout());
    // A `restart` lists the segments once, after it has waited for any pending reload.
    if (current.functions != chain.config.functions && !lock->wait_for_restart())
      throw std::runtime_error(kReplacedReloadError);
  }
  options.prepare_request();
  try {
    session.client.send_request(make_reload_request(chain, current_version));
  } catch (const InputError&) {
    if (options.expected_version) {
      check_expected_version(session.client.fetch_status().config.version, options);
    }
    throw;
  }
  lock.reset();
  start_new_segments(session.client, local, current, chain.config, options);
  const auto is_done = [&](const ClusterStatus& status) {
    return is_reload_abandoned(status, chain.version) || is_reload_complete(status, chain.version);
  };
  const ClusterStatus status = session.client.wait_for_status(
      is_done, "every partition used the new configuration; the reload continues");
  if (local) stop_removed_segments(session.client, local->supervisor);
  check_reload_not_abandoned(status, chain.version);
  return chain.version != current_version;
}

}  // namespace chainkeeper

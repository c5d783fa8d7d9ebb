#include "cli/chain_reload.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "cli/program_version.h"
#include "config/partition_count.h"
#include "config/removed_prefixes.h"
#include "launcher/restart_lock.h"
#include "launcher/supervisor.h"
#include "runtime/rollback_layouts.h"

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

void copy_version_salt(const ConfigBundle& source, LoadedChain& chain) {
  const auto file = source.files.find(kStateVersionsPath);
  if (file == source.files.end()) return;
  chain.bundle.files[kStateVersionsPath] = file->second;
  chain.version = compute_config_version(chain.bundle);
}

// Instances keep loaded versions, bound to the table indexes and state versions of that time. An
// added function gets new ones, so its reload needs a version that the cluster has never had.
void assign_unused_version(const OperatorSession& session, LoadedChain& chain) {
  if (const std::optional<ConfigVersion> pending = session.status.pending_version) {
    try {
      copy_version_salt(fetch_config_bundle(session.etcd, *pending), chain);
    } catch (const EtcdError& error) {
      spdlog::debug("the pending reload may have ended: {}", error.what());
    }
    if (chain.version == pending) return;  // The command is repeated.
  }
  chain.bundle.files[kStateVersionsPath] = format_revision(session.status.revision);
  chain.version = compute_config_version(chain.bundle);
}

// Returns whether an upgrade to this program has yet to be finalized. `layouts` are its own.
bool is_upgrade_open(const ClusterStatus& status, const TableLayouts& layouts) {
  const ProgramVersion program = get_program_version();
  const auto has_other_build = [&](const NodeStatus& node) {
    return node.role != NodeRole::kGateway && node.state != NodeState::kDead &&
           node.version.build != program.build &&
           node.version.protocols.newest <= program.protocols.newest;
  };
  return status.layout->protocol_version < program.protocols.newest ||
         std::ranges::any_of(status.nodes, has_other_build) ||
         status.table_layouts !=
             finalize_table_layouts(status.table_layouts,
                                    select_table_layouts(layouts, status.config.chain.functions));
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
  copy_version_salt(current_bundle, chain);
  const ChainConfig current = parse_chain_config(current_bundle, registry);
  set_omitted_partition_count(chain, current.cluster.partition_count, registry);
  try {
    check_reload(current, chain.config);
    inherit_removed_prefixes(current_bundle, current.plan, chain, options.accepts_item_loss);
    if (!options.accepts_item_loss) check_item_counts(current_bundle, chain, registry);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", chain.bundle.path, error.what()));
  }
  options.handle_warnings(list_ignored_changes(current, chain.config));
  const bool adds_function =
      std::ranges::any_of(chain.config.functions, [&](const FunctionConfig& function) {
        return !find_function_index(current.functions, function.name);
      });
  if (adds_function) assign_unused_version(session, chain);

  const std::optional<LocalEndpoints> local = find_local_endpoints(operator_options.cluster);
  std::optional<ReloadLock> lock;
  if (const auto directory = find_local_directory(operator_options.cluster)) {
    lock.emplace(*directory, format_version(chain.version), operator_options.get_timeout());
    // A `restart` lists the segments once, after it has waited for any pending reload.
    if (current.functions != chain.config.functions && !lock->wait_for_restart())
      throw std::runtime_error(kReplacedReloadError);
  }
  options.prepare_request();
  ReloadRequest request = make_reload_request(chain, current_version);
  if (adds_function && is_upgrade_open(session.client.fetch_status(), request.table_layouts)) {
    request.table_layouts = describe_provisional_layouts(chain);
  }
  try {
    session.client.send_request(request);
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

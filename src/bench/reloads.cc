#include "bench/reloads.h"

#include <fmt/format.h>

#include "control/controller_client.h"

namespace chainkeeper::bench {
namespace {

constexpr Duration kReloadTimeout = 120s;

}  // namespace

std::vector<LoadedChain> make_chain_versions(const LoadedChain& chain, std::uint32_t count) {
  std::vector<LoadedChain> chains(count, chain);
  for (std::uint32_t index = 0; index < count; ++index) {
    chains[index].bundle.text += fmt::format("\n# Reload {}\n", index);
    chains[index].version = compute_config_version(chains[index].bundle);
  }
  return chains;
}

void run_reloads(const EtcdEndpoints& etcd, const std::vector<LoadedChain>& chains) {
  const MonotonicTime start_time = get_monotonic_time();
  for (const LoadedChain& chain : chains) {
    ControllerClient client(etcd, kReloadTimeout);
    client.send_request(make_reload_request(chain, client.fetch_status().config.version));
    client.wait_for_status(
        [&](const ClusterStatus& status) {
          return status.is_active_in_all_partitions(chain.version);
        },
        "every partition used the new configuration");
    fmt::print(stderr, "A reload was complete {:.1f} s into the trial\n",
               to_seconds(get_monotonic_time() - start_time));
  }
}

}  // namespace chainkeeper::bench

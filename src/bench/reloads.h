// Reloads during a trial. Each installs the same configuration under a new version.
#pragma once

#include <cstdint>
#include <vector>

#include "config/chain_config.h"
#include "control/etcd_client.h"

namespace chainkeeper::bench {

// Returns `count` copies of `chain` with different versions.
std::vector<LoadedChain> make_chain_versions(const LoadedChain& chain, std::uint32_t count);

// Reloads the cluster with each of `chains` as soon as every partition uses the previous one.
// Throws std::runtime_error.
void run_reloads(const EtcdEndpoints& etcd, const std::vector<LoadedChain>& chains);

}  // namespace chainkeeper::bench

// The registered gateways as images and saved sets have them. After a start that forgot a gateway,
// the replies that it misses would count as unanswered.
#pragma once

#include <vector>

#include "disk/image_format.h"
#include "store/partition/progress_state.h"

namespace chainkeeper {

inline std::vector<disk::StoredGateway> list_stored_gateways(const ProgressState& progress) {
  std::vector<disk::StoredGateway> gateways;
  gateways.reserve(progress.gateways.size());
  for (const auto& [id, gateway] : progress.gateways) {
    gateways.push_back({id, gateway.identity.name, gateway.identity.interface_hash, gateway.address,
                        gateway.role == EdgeRole::kAnnouncingGateway, gateway.contact_time});
  }
  return gateways;
}

inline void register_stored_gateways(const std::vector<disk::StoredGateway>& gateways,
                                     ProgressState& progress) {
  for (const disk::StoredGateway& gateway : gateways) {
    progress.gateways[gateway.incarnation] = {
        {gateway.name, gateway.interface_hash},
        gateway.address,
        gateway.announces_routes ? EdgeRole::kAnnouncingGateway : EdgeRole::kGateway,
        gateway.contact_time};
  }
}

}  // namespace chainkeeper

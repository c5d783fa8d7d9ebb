// An instance of 0.2.0 binds a configuration version to the cluster's tables once, and then refuses
// a partition with rows in a table that a later build has added. So while such an instance runs,
// each addition of tables is followed by a reload of the same configuration under a new version.
#pragma once

#include <thread>

#include "control/etcd_client.h"

namespace chainkeeper {

// Every new instance runs it, since the controller can be old too. They all request the same
// version. The thread ends once the cluster writes protocol 8.
std::jthread start_table_rebinder(EtcdEndpoints etcd);

}  // namespace chainkeeper

#pragma once

#include <cstdint>
#include <string>

#include "control/etcd_client.h"

namespace chainkeeper {

// Keeps different steps of a key rotation from overlapping, on any hosts. Each step must see the
// effect of the other in its survey. Any number of hosts may hold it for the same step.
class KeyStepLock {
 public:
  // Throws InputError if another step still holds the lock after `timeout`, and EtcdError.
  KeyStepLock(const EtcdEndpoints& endpoints, const std::string& step_name, Duration timeout);
  KeyStepLock(const KeyStepLock&) = delete;
  KeyStepLock& operator=(const KeyStepLock&) = delete;
  ~KeyStepLock();

  // The lock of a killed command expires. Returns false if this one has.
  bool renew_lease();

 private:
  EtcdClient etcd_;
  std::int64_t lease_ = 0;
};

}  // namespace chainkeeper

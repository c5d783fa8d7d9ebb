#pragma once

#include <set>

#include "protocol/control_messages.h"

namespace chainkeeper {

// Starts and stops the stand-ins of one instance. Neither method blocks.
class StandInRunner {
 public:
  virtual ~StandInRunner() = default;

  virtual std::set<BuildId> list_builds() const = 0;

  // Restarts any of them that ends, until a later call omits it or the instance ends.
  virtual void run_stand_ins(const std::set<StandIn>& stand_ins) = 0;
};

}  // namespace chainkeeper

#include "chainkeeper/program.h"

#include "ids/ids.h"
#include "nat/nat.h"
#include "rate_limiter/rate_limiter.h"
#include "scan_detector/scan_detector.h"

namespace chainkeeper {

FunctionRegistry get_builtin_functions() {
  FunctionRegistry registry;
  registry.push_back(make_nat_type());
  registry.push_back(make_scan_detector_type());
  registry.push_back(make_rate_limiter_type());
  registry.push_back(make_ids_type());
  return registry;
}

}  // namespace chainkeeper

#include "builtin.h"

#include "nat/nat.h"

namespace chainkeeper {

FunctionRegistry get_builtin_functions() {
  FunctionRegistry registry;
  registry.push_back(make_nat_type());
  return registry;
}

}  // namespace chainkeeper

#include "builtin.h"

namespace chainkeeper {

FunctionRegistry get_builtin_functions() {
  FunctionRegistry registry;
  return registry;
}

}  // namespace chainkeeper

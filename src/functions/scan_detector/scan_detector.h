// Blocks sources whose connection attempts fail on many distinct targets.
#pragma once

#include "chainkeeper/function.h"

namespace chainkeeper {

FunctionType make_scan_detector_type();

}  // namespace chainkeeper

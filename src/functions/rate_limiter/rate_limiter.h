// Polices each subscriber, and optionally each plan as a whole, with token buckets.
#pragma once

#include "chainkeeper/function.h"

namespace chainkeeper {

FunctionType make_rate_limiter_type();

}  // namespace chainkeeper

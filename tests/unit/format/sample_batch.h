#pragma once

#include "runtime/function_executor.h"

namespace chainkeeper {

// A batch with several kinds of records, and what a fixed function makes of it. It covers the
// formats that do not use base/codec.h.
struct SampleBatch {
  SampleBatch();

  ByteWriter records;
  ParsedBatch parsed;
  FunctionExecutor executor;
  FunctionOutput output;
};

}  // namespace chainkeeper

// The input is a compressed body in parts. After each, the decoder must agree with zlib.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>
#include <vector>

#include "unit/ids/zlib_comparison.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  const bool has_wrapper = input.ConsumeBool();
  const auto part_size = input.ConsumeIntegralInRange<std::size_t>(1, 256);
  std::vector<std::string> parts;
  while (input.remaining_bytes() > 0) parts.push_back(input.ConsumeBytesAsString(part_size));
  if (!chainkeeper::ids::compare_with_zlib(parts, has_wrapper).is_equal) std::abort();
  return 0;
}

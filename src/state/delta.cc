#include "state/delta.h"

namespace chainkeeper {

void throw_bad_word_mask(std::uint32_t slot, std::uint64_t word_mask) {
  throw DecodeError(fmt::format("delta has slot {} with mask {:#x}", slot, word_mask));
}

}  // namespace chainkeeper

#pragma once

#include <cstdlib>
#include <string>

namespace chainkeeper {

// CHAINKEEPER_SEED_COUNT selects a longer run of a property test.
inline int get_seed_count(int default_count) {
  const char* text = secure_getenv("CHAINKEEPER_SEED_COUNT");
  return text == nullptr ? default_count : std::stoi(text);
}

}  // namespace chainkeeper

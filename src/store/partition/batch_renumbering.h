#pragma once

#include <utility>

#include "protocol/types.h"

namespace chainkeeper {

// The effect of a SplitEntry on the indexes of batches. That of the split one goes to its first
// piece.
struct BatchRenumbering {
  BatchIndex split_batch = 0;
  BatchIndex added_count = 0;

  BatchIndex get_index(BatchIndex batch) const {
    return batch > split_batch ? batch + added_count : batch;
  }
  std::pair<BatchIndex, bool> get_index(std::pair<BatchIndex, bool> key) const {
    return {get_index(key.first), key.second};
  }
  BatchIndex get_last_index(BatchIndex batch) const { return get_index(batch + 1) - 1; }

  template <typename Map>
  void renumber_keys(Map& values) const {
    for (auto& [key, value] : std::exchange(values, {})) values[get_index(key)] = std::move(value);
  }
};

}  // namespace chainkeeper

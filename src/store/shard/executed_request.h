#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "protocol/data_messages.h"

namespace chainkeeper {

struct ExecutedRequest {
  BatchIndex batch = 0;
  std::uint64_t first_index = 0;
  std::uint64_t digest = 0;  // Of the operations.
  std::uint64_t first_position = 0;
  std::optional<Time> time;
  SharedBytes results;
  ShardErrors errors;
  Duration clock_step{};
  AddedField<8, std::string> operations;
};

// The operations that one partition and phase had executed before its current epoch, by their
// indexes. A split changes the bounds and the batches of the requests, but no operation.
struct ReplayQueue {
  // Requires the request that follows the previous one. If its operations were executed as the
  // start of one request, removes and returns that part, which has its former batch and no digest.
  std::optional<ExecutedRequest> take_request(const ShardRequest& request);

  // Tells AddedField whether it is empty.
  bool operator==(const ReplayQueue& other) const { return end_index == other.end_index; }

  // With their operations, in index order. It lacks those of protocol 7.
  std::deque<std::pair<ExecutedRequest, SharedBytes>> requests;
  std::uint64_t end_index = 0;  // After the last executed operation; 0 without any.
};

}  // namespace chainkeeper

#include "store/shard/executed_request.h"

#include "runtime/operation.h"

namespace chainkeeper {

std::optional<ExecutedRequest> ReplayQueue::take_request(const ShardRequest& request) {
  while (!requests.empty() && requests.front().first.first_index < request.first_index)
    requests.pop_front();
  if (requests.empty()) return std::nullopt;
  auto& [rest, operations] = requests.front();
  if (rest.first_index != request.first_index ||
      !get_text(operations.get_view()).starts_with(get_text(request.operations))) {
    return std::nullopt;
  }
  const ByteView results = rest.results.get_view();
  ByteReader result_reader(results);
  std::uint64_t count = 0;
  for (ByteReader reader(request.operations); !reader.is_at_end(); ++count) {
    if (read_operation(reader).needs_result)
      result_reader.read_bytes(result_reader.read<std::uint8_t>());
  }
  const ByteView later_results = result_reader.get_remaining();
  ExecutedRequest part{
      .batch = rest.batch,
      .first_index = rest.first_index,
      .first_position = rest.first_position,
      .time = rest.time,
      .results = SharedBytes::copy_from(results.first(results.size() - later_results.size())),
      .errors = std::exchange(rest.errors, {}),
      .clock_step = std::exchange(rest.clock_step, {})};
  rest.first_index += count;
  rest.first_position += count;
  rest.results = rest.results.slice(later_results);
  operations = operations.slice(operations.get_view().subspan(request.operations.size()));
  if (operations.empty()) requests.pop_front();
  return part;
}

}  // namespace chainkeeper

#include "verify/history.h"

#include <algorithm>

namespace chainkeeper {

void PartitionEvents::add_event(LoggedEvent event) {
  if (auto* emitted = std::get_if<FunctionEvent>(&event)) events.push_back(std::move(*emitted));
  if (const auto* reload = std::get_if<ReloadStamp>(&event)) reloads.push_back(*reload);
  if (const auto* stamp = std::get_if<ProgressStamp>(&event)) progress.push_back(*stamp);
  const auto* order = std::get_if<SharedOrder>(&event);
  if (order == nullptr) return;
  auto stream = std::ranges::find_if(
      order_streams, [&](const OrderStream& candidate) { return candidate.accepts_entry(*order); });
  if (stream == order_streams.end())
    stream = order_streams.insert(stream, make_order_stream(*order));
  stream->append_entry(*order);
}

}  // namespace chainkeeper

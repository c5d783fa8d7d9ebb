#include "instance/function_query.h"

#include <nlohmann/json.hpp>

#include "base/json_text.h"
#include "state/guarded_call.h"

namespace chainkeeper {
namespace {

void fill_answer(const FunctionQuery& query, const Function& function, FunctionAnswer& answer) {
  if (const auto* scan = std::get_if<SubscriberScan>(&query.question)) {
    std::vector<SubscriberCount> counts;
    answer.next_slot = function.scan_subscribers(*scan, query.time, counts);
    answer.content.assign(reinterpret_cast<const char*>(counts.data()),
                          counts.size() * sizeof(SubscriberCount));
    return;
  }
  Json result;
  if (const auto* subscriber = std::get_if<SubscriberQuery>(&query.question)) {
    function.inspect_subscriber(subscriber->subscriber, query.time, result);
  } else {
    function.inspect_plans(result);
  }
  answer.content = format_json_line(result);
}

}  // namespace

FunctionAnswer answer_function_query(const FunctionQuery& query, const PartitionCache* cache) {
  const SegmentPipeline* pipeline = cache != nullptr ? cache->find_loaded_pipeline() : nullptr;
  const auto offset = pipeline != nullptr && pipeline->get_finished_batch() >= query.min_batch
                          ? find_function_index(pipeline->get_functions(), query.function_id)
                          : std::nullopt;
  if (!offset) return {query.request_id, "the instance does not have its current state"};
  FunctionAnswer answer{query.request_id};
  call_guarded([&] { fill_answer(query, pipeline->get_function_object(*offset), answer); },
               [&](const std::exception& error) {
                 answer.error = fmt::format("the function threw: {}", get_error_message(error));
               });
  return answer;
}

}  // namespace chainkeeper

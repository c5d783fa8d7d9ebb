#include "open_responses.h"

#include <map>

namespace chainkeeper::ids {
namespace {

constexpr std::int64_t kStepsPerVisitedFlow = 4;
constexpr std::int64_t kStepsPerLoadedStream = 20;

}  // namespace

bool OpenResponses::report_responses(const ResponseFilter& filter, std::int64_t max_flow_count) {
  Inspection& inspection = matcher_.get_inspection();
  const Packet& packet = inspection.packet;
  const std::int64_t flow_count = quotas_.count_subscriber_flows(packet.flow);
  if (flow_count > max_flow_count || !matcher_.charge_steps(kStepsPerVisitedFlow * flow_count))
    return false;
  std::map<std::uint64_t, FlowKey> keys_by_id;
  flows_.visit_tcp_flows(packet.flow.local_address, [&](const FlowKey& key, Flow& flow) {
    const Stream& server = flow.get_stream(packet.direction);
    const auto parser = static_cast<Parser>(server.parser);
    const bool may_have_response =
        key != packet.flow && flow.client_direction != packet.direction &&
        (packet.is_outbound() ? key.local_port : key.remote_port) == packet.get_source_port() &&
        server.has_partial_message && (parser == Parser::kHttp || parser == Parser::kHttp2);
    if (may_have_response) keys_by_id.emplace(+flow.allocation.id, key);
  });
  for (const auto& [id, key] : keys_by_id) {
    if (!matcher_.charge_steps(kStepsPerLoadedStream)) return false;
    const BufferOwner owner{key, flows_.find_tcp_flow(key)->allocation, packet.direction};
    stream_.load_owner_state(inspection, owner);
    bodies_.keep_partial_files(filter);
    // A limit of this packet must not stop the parser of another flow.
    if (!stream_.has_failed()) stream_.store_state();
  }
  return true;
}

}  // namespace chainkeeper::ids

#include "open_responses.h"

namespace chainkeeper::ids {
namespace {

constexpr std::int64_t kMaxVisitedFlowCount = 4096;
constexpr std::int64_t kStepsPerVisitedFlow = 4;
constexpr std::int64_t kStepsPerLoadedStream = 20;

}  // namespace

void OpenResponses::report_responses(std::uint64_t url_hash) {
  Inspection& inspection = matcher_.get_inspection();
  const Packet& packet = inspection.packet;
  const std::int64_t flow_count = quotas_.count_subscriber_flows(packet.flow);
  if (flow_count > kMaxVisitedFlowCount ||
      !matcher_.charge_steps(kStepsPerVisitedFlow * flow_count))
    return;
  flows_.visit_tcp_flows(packet.flow.local_address, [&](const FlowKey& key, Flow& flow) {
    const Stream& server = flow.get_stream(packet.direction);
    const auto parser = static_cast<Parser>(server.parser);
    const bool may_have_response =
        key != packet.flow && flow.client_direction != packet.direction &&
        (packet.is_outbound() ? key.local_port : key.remote_port) == packet.get_source_port() &&
        server.has_partial_message && (parser == Parser::kHttp || parser == Parser::kHttp2);
    if (!may_have_response || !matcher_.charge_steps(kStepsPerLoadedStream)) return;
    const BufferOwner owner{key, flow.allocation, packet.direction};
    stream_.load_owner_state(inspection, owner);
    bodies_.keep_partial_files(url_hash);
    // A limit of this packet must not stop the parser of another flow.
    if (!stream_.has_failed()) stream_.store_state();
  });
}

}  // namespace chainkeeper::ids

#include "http_inspector.h"

#include <algorithm>
#include <string>

#include <fmt/format.h>

#include "alert_details.h"
#include "request_list.h"

namespace chainkeeper::ids {
namespace {

constexpr std::uint32_t kUpgradeStreamId = 1;
constexpr std::int64_t kStepsPerHttpHead = 100;
constexpr std::int64_t kStepsPerStreamReset = 20;
// Of the other direction's state, which is loaded, searched, encoded, compared and stored.
constexpr std::int64_t kPeerStateBytesPerStep = 8;

}  // namespace

HttpMessage* HttpInspector::inspect_head(std::uint32_t stream_id, std::string_view head,
                                         Range range, Progress first, Progress last) {
  if (!stream_.charge_steps(kStepsPerHttpHead + count_mime_steps(head)) ||
      !charge_list_search(stream_id)) {
    return nullptr;
  }
  if (!message_.parse_head(head, stream_.is_to_server())) {
    stream_.stop_at_malformed_data();
    return nullptr;
  }
  message_.set_request_details(RequestList(stream_.requests).find_details(stream_id));
  transactions_.match_transaction(message_, range, first, last);
  return &message_;
}

void HttpInspector::start_body(std::uint32_t stream_id, const BodyPart& part) {
  // An interim response has no body, and its request still awaits the final one.
  if (message_.is_interim_response()) {
    return bodies_.start_body(stream_id, message_, {.is_last = true, .range = part.range});
  }
  bodies_.start_body(stream_id, message_, part);
  if (!stream_.is_to_server()) {
    finish_part(stream_id, part);
  } else if (transactions_.get_rules(Application::kHttp, /*is_to_server=*/false).last_progress ||
             message_.get_headers().find_value("upgrade") || message_.expects_continue() ||
             message_.get_value(Buffer::kHttpMethod) == "CONNECT") {
    load_peer();
    // A server's stream that has lost its message boundaries finds them again in this response.
    if (peer_.get_parser() == Parser::kNone) peer_.start_parser(Parser::kDetection);
    std::string_view target = message_.get_value(Buffer::kHttpRawUri);
    const bool needs_path =
        transactions_.get_rules(Application::kHttp, /*is_to_server=*/false).has_file_name_rules;
    const std::string_view summary = message_.summarize_request();
    const bool is_listed =
        RequestList(peer_.requests)
            .add_request(stream_id, needs_path ? std::string_view(prepend_path_detail(
                                                     take_until(target, '?'), summary))
                                               : summary);
    // In HTTP/1, the responses from the missing one on would be framed by the wrong methods.
    if (!is_listed && (stream_id == 0 || needs_path)) {
      stream_.get_counters().record_message_limit(stream_.get_inspection());
    }
    peer_.store_state();
  }
}

void HttpInspector::continue_body(std::uint32_t stream_id, const BodyPart& part) {
  charge_list_search(stream_id);
  bodies_.continue_body(stream_id, part);
  finish_part(stream_id, part);
}

void HttpInspector::cancel_peer_stream(std::uint32_t stream_id) {
  load_peer();
  if (!stream_.charge_steps(kStepsPerStreamReset)) return;
  const RequestList requests(peer_.requests);
  const bool is_open = !requests.find_details(stream_id).empty() ||
                       std::ranges::count(peer_.bodies, stream_id, &BodyState::stream_id) != 0;
  if (stream_id == 0 || !is_open ||
      std::ranges::count(peer_.cancelled_streams, stream_id, &CancelledStream::stream_id) != 0) {
    return;
  }
  peer_.cancelled_streams.push_back({stream_id, requests.find_max_stream_id()});
  peer_.store_state();
}

// A server that answers a later request has read the reset. Pushed streams have even IDs, and
// answer no request (RFC 9113 section 5.1.1). A cancelled body also ends if its log is needed.
void HttpInspector::finish_cancelled_streams(std::uint32_t stream_id, Position position) {
  std::erase_if(stream_.cancelled_streams, [&](const CancelledStream& cancelled) {
    const bool has_ended = stream_id % 2 != 0 && cancelled.max_request_id < stream_id;
    const bool is_evicted =
        stream_.bodies.size() >= Log::kIndexCount - kFirstBodyLogIndex &&
        std::ranges::count(stream_.bodies, cancelled.stream_id, &BodyState::stream_id) != 0;
    if (!has_ended && !is_evicted) return false;
    continue_body(cancelled.stream_id, make_interrupted_part({position, position}));
    return true;
  });
}

std::string_view HttpInspector::find_request_method(std::uint32_t stream_id) const {
  return find_detail(RequestList(stream_.requests).find_details(stream_id), Detail::kHttpMethod);
}

void HttpInspector::answer_expectation(bool is_refused) {
  if (!RequestList(stream_.requests).has_one_request()) return;
  load_peer();
  if (peer_.get_parser() != Parser::kHttp || peer_.state.message_flags != kBodyAwaitsAnswer) return;
  peer_.state.message_flags = is_refused ? kBodyMayBeOmitted : 0;
  peer_.store_state();
}

void HttpInspector::switch_protocols() {
  // RFC 7540 section 3.2: the request that upgrades to HTTP/2 continues as its stream 1.
  std::string requests;
  if (equals_ignoring_case(message_.get_headers().find_value("upgrade").value_or(""), "h2c")) {
    RequestList(requests).add_request(kUpgradeStreamId,
                                      RequestList(stream_.requests).find_details(0));
  }
  stream_.start_parser(Parser::kDetection);
  stream_.requests = requests;
  load_peer();
  if (peer_.get_parser() != Parser::kHttp || peer_.state != ParserState{}) return;
  peer_.start_parser(Parser::kDetection);
  peer_.requests = requests;
  peer_.store_state();
}

void HttpInspector::inspect_upgrade_request(Range range) {
  const std::string_view details = RequestList(stream_.requests).find_details(kUpgradeStreamId);
  if (details.empty()) return;
  const std::string head = fmt::format(
      "{} {} HTTP/2\r\n:authority: {}\r\n\r\n", find_detail(details, Detail::kHttpMethod),
      find_detail(details, Detail::kHttpUrl), find_detail(details, Detail::kHttpHost));
  stream_.requests.clear();
  inspect_head(kUpgradeStreamId, head, range, Progress::kStart, Progress::kHeaders);
}

void HttpInspector::load_peer() {
  Inspection& inspection = stream_.get_inspection();
  peer_.load_state(inspection, reverse_direction(inspection.packet.direction));
  stream_.charge_steps(peer_.get_loaded_byte_count() / kPeerStateBytesPerStep);
}

// An HTTP/1 response finds its request at the start of the list.
bool HttpInspector::charge_list_search(std::uint32_t stream_id) {
  return stream_id == 0 || stream_.charge_copied_bytes(std::ssize(stream_.requests));
}

void HttpInspector::finish_part(std::uint32_t stream_id, const BodyPart& part) {
  if (part.is_last) RequestList(stream_.requests).erase_request(stream_id);
}

}  // namespace chainkeeper::ids

#include "radius/accounting_server.h"

#include <algorithm>
#include <bit>
#include <utility>

#include <spdlog/spdlog.h>

namespace chainkeeper {
namespace {

// For each partition, so that a stopped one delays no other.
constexpr std::size_t kMaxPendingRecordCount = 16'384;

AccountingResult get_result(const Outcome& outcome) {
  const bool has_effect = outcome.session_effect != SessionEffect::kNone;
  if (outcome.verdict == Verdict::kForward) {
    return has_effect ? AccountingResult::kApplied : AccountingResult::kUnchanged;
  }
  return outcome.verdict == Verdict::kDrop && has_effect ? AccountingResult::kFunctionError
                                                         : AccountingResult::kFailed;
}

// Such a request proves less, or nothing, about the holder of an address.
bool is_incomplete(const SessionReport& report) {
  return !report.session_name.empty() &&
         (!report.has_address() || !report.event_timestamp || report.identity == "{}" ||
          (report.status != SessionStatus::kStart && !report.session_seconds));
}

}  // namespace

AccountingServer::AccountingServer(EdgeClient& edge, AddressPlan plan, RadiusOptions options,
                                   ResponseSender send_response)
    : edge_(edge),
      plan_(std::move(plan)),
      options_(std::move(options)),
      send_response_(std::move(send_response)),
      pending_requests_(plan_.partition_count) {
  edge.set_outcome_handler(std::bind_front(&AccountingServer::handle_outcome, this));
}

void AccountingServer::handle_request(const SocketAddress& client, ByteView datagram,
                                      Time arrival_time, bool is_plan_current) {
  try {
    const auto own = client_options_.find(client.ip);
    auto request = parse_accounting_request(
        datagram, own == client_options_.end() ? options_ : own->second, arrival_time, plan_);
    if (request && is_plan_current) request->ignored_prefixes.clear();
    request ? submit_request(client, std::move(*request))
            : finish_request({.client = client, .result = AccountingResult::kBadSecret});
  } catch (const DecodeError& error) {
    finish_request({.client = client, .result = AccountingResult::kMalformed}, error.what());
  }
}

void AccountingServer::submit_request(const SocketAddress& client, AccountingRequest request) {
  const auto pending =
      std::make_shared<PendingRequest>(client, std::move(request.response), request.reports.size());
  if (request.reports.empty()) return finish_request(*pending);
  incomplete_count_ += is_incomplete(request.reports.front()) ? 1 : 0;
  for (const SessionReport& report : request.reports) {
    pending->has_subscriber |= report.has_address() && plan_.is_subscriber(report.subscriber);
    const std::uint32_t partition = select_partition(report);
    if (pending_requests_[partition].size() >= kMaxPendingRecordCount ||
        !edge_.has_capacity(partition)) {
      return finish_request({.client = client, .result = AccountingResult::kOverloaded});
    }
  }
  // A prefix may be in a range that this listener does not yet know. If no NAT can tell, the
  // request takes effect for its other addresses, and its client must repeat it.
  if (protocol_version_ >= ReportedPrefixes::kAddedVersion && !plan_.public_prefixes.empty()) {
    request.reports.back().ignored_prefixes.value = std::move(request.ignored_prefixes);
  } else if (!request.ignored_prefixes.empty()) {
    pending->result = AccountingResult::kFailed;
    pending->cause = "its prefix may be in a range that this listener does not yet know";
  }
  for (SessionReport& report : request.reports) {
    if (protocol_version_ < ReportedPrefixes::kAddedVersion) report.reported_prefixes = {};
    const std::uint32_t partition = select_partition(report);
    const SharedBytes body = encode_to_bytes(report);
    std::ranges::copy(
        body.get_view(),
        edge_.append_record(partition, RecordKind::kSession, {}, body.size()).begin());
    pending_requests_[partition].push_back(pending);
  }
}

// Any partition can archive a request without an address.
std::uint32_t AccountingServer::select_partition(const SessionReport& report) const {
  if (report.has_address()) return plan_.get_partition(report.subscriber);
  return hash_value(report.session_id) % plan_.partition_count;
}

void AccountingServer::handle_outcome(std::uint32_t partition, const Outcome& outcome) {
  auto& queue = pending_requests_[partition];
  CHECK_INVARIANT(!queue.empty(), "partition {} has an outcome without a request", partition);
  const std::shared_ptr<PendingRequest> request = std::move(queue.front());
  queue.pop_front();
  const AccountingResult result = get_result(outcome);
  if (result != AccountingResult::kUnchanged || request->has_subscriber) {
    request->result = std::max(request->result, result);
  }
  if (outcome.verdict == Verdict::kLost) request->cause = "its outcome was lost";
  if (--request->record_count == 0) finish_request(*request, request->cause);
}

void AccountingServer::finish_request(const PendingRequest& request, std::string_view cause) {
  const auto index = static_cast<std::size_t>(request.result);
  const std::uint64_t count = ++counters_[index];
  if (request.result < AccountingResult::kFailed) send_response_(request.client, request.response);
  // Anyone can send a bad request, and must not be able to fill the log.
  if (request.result > AccountingResult::kApplied && std::has_single_bit(count)) {
    spdlog::warn("a request of {} has the result {} ({} so far){}{}", to_string(request.client),
                 kAccountingResultNames[index], count, cause.empty() ? "" : ": ", cause);
  }
}

}  // namespace chainkeeper

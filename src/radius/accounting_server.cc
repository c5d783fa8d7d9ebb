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
                                      Time arrival_time, MonotonicTime now) {
  try {
    auto request = parse_accounting_request(datagram, options_, arrival_time);
    request ? submit_request(client, std::move(*request), now)
            : finish_request({.client = client, .result = AccountingResult::kBadSecret});
  } catch (const DecodeError& error) {
    finish_request({.client = client, .result = AccountingResult::kMalformed}, error.what());
  }
}

void AccountingServer::submit_request(const SocketAddress& client, AccountingRequest request,
                                      MonotonicTime now) {
  // A reload may have removed the address's prefix, and another may restore it.
  std::size_t foreign_count = 0;
  for (SessionReport& report : request.reports) {
    report.is_foreign =
        report.scope == SessionScope::kAddress && !plan_.is_subscriber(report.subscriber);
    foreign_count += report.is_foreign ? 1 : 0;
  }
  if (foreign_count > 0 && now >= plan_expiry_) {
    return finish_request(
        {.client = client, .result = AccountingResult::kFailed},
        "its address is outside subscriber_prefixes, which the store nodes have not confirmed");
  }
  std::vector<std::pair<std::uint32_t, SharedBytes>> records;  // With their partitions.
  AccountingResult result = AccountingResult::kNoSubscriber;
  for (const SessionReport& report : request.reports) {
    const SharedBytes body = encode_to_bytes(report);
    if (report.scope == SessionScope::kAddress) {
      records.emplace_back(plan_.get_partition(report.subscriber), body);
      continue;
    }
    result = AccountingResult::kApplied;  // Only the NAT sees it, so its outcomes have no effect.
    for (std::uint32_t partition = 0; partition < plan_.partition_count; ++partition) {
      records.emplace_back(partition, body);
    }
  }
  // One stopped partition must not keep a report without an address from the others.
  const bool is_broadcast = result == AccountingResult::kApplied;
  if (std::erase_if(records, [&](const auto& record) { return !has_capacity(record.first); }) > 0) {
    result = AccountingResult::kOverloaded;
    if (!is_broadcast) records.clear();
  }
  const auto pending =
      std::make_shared<PendingRequest>(client, std::move(request.response), records.size(), result);
  pending->is_foreign = foreign_count == request.reports.size();
  if (!request.reports.empty()) pending->report = std::move(request.reports.front());
  if (records.empty()) finish_request(*pending);
  for (const auto& [partition, body] : records) append_report(partition, body, pending);
}

bool AccountingServer::has_capacity(std::uint32_t partition) const {
  return pending_requests_[partition].size() < kMaxPendingRecordCount &&
         edge_.has_capacity(partition);
}

void AccountingServer::append_report(std::uint32_t partition, const SharedBytes& body,
                                     const std::shared_ptr<PendingRequest>& request) {
  std::ranges::copy(body.get_view(),
                    edge_.append_record(partition, RecordKind::kSession, {}, body.size()).begin());
  pending_requests_[partition].push_back(request);
}

void AccountingServer::handle_outcome(std::uint32_t partition, const Outcome& outcome) {
  auto& queue = pending_requests_[partition];
  CHECK_INVARIANT(!queue.empty(), "partition {} has an outcome without a request", partition);
  const std::shared_ptr<PendingRequest> request = std::move(queue.front());
  queue.pop_front();
  const AccountingResult result = get_result(outcome);
  if (result != AccountingResult::kUnchanged || !request->is_foreign) {
    request->result = std::max(request->result, result);
  }
  const auto submit_report = [&](std::uint32_t destination, const SessionReport& report) {
    if (!has_capacity(destination)) {
      request->result = AccountingResult::kOverloaded;
      return;
    }
    append_report(destination, encode_to_bytes(report), request);
    ++request->record_count;
    edge_.flush_partition(destination);
  };
  visit_generated_packets(outcome, [&](Direction, ByteView follow_up) {
    request->has_follow_up = true;
    const auto report = make_follow_up_report(request->report, follow_up);
    if (!report) return;
    for (const std::uint32_t destination : list_follow_up_partitions(*report, partition, plan_))
      submit_report(destination, *report);
  });
  if (request->record_count == 1 && request->report.is_ambiguous_stop() &&
      !request->has_follow_up && request->result < AccountingResult::kFailed) {
    request->report.scope = SessionScope::kUnmatchedSession;
    for (std::uint32_t destination = 0; destination < plan_.partition_count; ++destination)
      submit_report(destination, request->report);
  }
  if (--request->record_count == 0) {
    finish_request(*request, outcome.verdict == Verdict::kLost
                                 ? "its outcome was lost"
                                 : "see `events --type function_error`");
  }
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

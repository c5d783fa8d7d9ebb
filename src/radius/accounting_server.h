#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "edge/edge_client.h"
#include "radius/accounting_request.h"

namespace chainkeeper {

// A request with several addresses has the highest of their results.
enum class AccountingResult : std::uint8_t {
  kNoSubscriber,  // Accounting-On, for example, or an address outside subscriber_prefixes.
  kUnchanged,     // Repeated or late.
  kApplied,
  kFunctionError,  // Applied, except in a function that threw, as for an unknown plan.
  // RFC 2866 section 2: the remaining results get no response.
  kFailed,
  kOverloaded,
  kMalformed,
  kBadSecret,
};

inline constexpr auto kAccountingResultNames =
    std::to_array<std::string_view>({"no_subscriber", "unchanged", "applied", "function_error",
                                     "failed", "overloaded", "malformed", "bad_secret"});

using AccountingCounters = std::array<std::uint64_t, kAccountingResultNames.size()>;

// Turns accounting requests into session records, and responds once those are committed. It keeps
// no session state, so a client may repeat a request to any server of the cluster.
class AccountingServer {
 public:
  using ResponseSender = std::function<void(const SocketAddress& client, ByteView response)>;

  // Sets the outcome handler of `edge`.
  AccountingServer(EdgeClient& edge, AddressPlan plan, RadiusOptions options,
                   ResponseSender send_response);
  AccountingServer(const AccountingServer&) = delete;
  AccountingServer& operator=(const AccountingServer&) = delete;

  // The NAT decides which addresses are subscribers', and refuses one that an outdated plan has
  // not assigned to its range.
  void set_address_plan(AddressPlan plan) { plan_ = std::move(plan); }

  // Takes ClusterLayout::protocol_version.
  void set_protocol_version(ProtocolVersion version) { protocol_version_ = version; }

  // Requests from `client_ip` then need this secret instead of that of the options.
  void set_client_secret(std::uint32_t client_ip, std::string secret) {
    client_options_[client_ip] = {std::move(secret), options_.plan_attribute};
  }

  // The caller flushes the edge after a group of calls. `arrival_time` is the wall clock.
  // `is_plan_current` is false if a reload may have replaced the plan by now.
  void handle_request(const SocketAddress& client, ByteView datagram, Time arrival_time,
                      bool is_plan_current = true);

  // For a caller that replaces the outcome handler of `edge`.
  void handle_outcome(std::uint32_t partition, const Outcome& outcome);

  // By AccountingResult.
  const AccountingCounters& get_counters() const { return counters_; }
  // Counts the requests that lack an attribute which the look-up needs.
  std::uint64_t get_incomplete_count() const { return incomplete_count_; }

 private:
  struct PendingRequest {
    SocketAddress client;
    std::vector<std::uint8_t> response;
    std::size_t record_count = 0;  // Without an outcome.
    AccountingResult result = AccountingResult::kNoSubscriber;
    bool has_subscriber = false;  // One of its addresses is in subscriber_prefixes.
    std::string_view cause = "see `events --type function_error`";  // Of a failure.
  };

  void submit_request(const SocketAddress& client, AccountingRequest request);
  std::uint32_t select_partition(const SessionReport& report) const;
  void finish_request(const PendingRequest& request, std::string_view cause = "");

  EdgeClient& edge_;
  AddressPlan plan_;
  ProtocolVersion protocol_version_ = kBaseProtocolVersion;
  RadiusOptions options_;
  std::map<std::uint32_t, RadiusOptions> client_options_;  // By IP address.
  ResponseSender send_response_;
  // By partition: the request of each record without an outcome, in order.
  std::vector<std::deque<std::shared_ptr<PendingRequest>>> pending_requests_;
  AccountingCounters counters_{};
  std::uint64_t incomplete_count_ = 0;
};

}  // namespace chainkeeper

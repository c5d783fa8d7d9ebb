#include "gateway/gateway.h"

#include <algorithm>

#include <nlohmann/json.hpp>

#include "gateway/batched_udp_socket.h"
#include "packet/headers.h"

namespace chainkeeper {
namespace {

// The queues of all partitions together hold this much while their leaders are unavailable.
constexpr std::size_t kTotalQueueBytes = std::size_t{256} << 20U;
constexpr std::size_t kMinPartitionQueueBytes = std::size_t{1} << 20U;

Json to_json(const TrafficCounter& counter) {
  return {{"packets", counter.packet_count}, {"bytes", counter.byte_count}};
}

// Returns "FUNCTION.REASON".
std::string format_chain_drop(const ClusterLayout& layout, const FunctionRegistry& registry,
                              std::size_t stage, std::uint8_t reason) {
  const DropName name = get_drop_name(layout, registry, stage, reason);
  return fmt::format("{}.{}", name.stage, name.reason);
}

}  // namespace

Gateway::Gateway(Interfaces& interfaces, GatewayCounters& counters, const ClusterAccess& access,
                 const AddressPlan& plan)
    : interfaces_(interfaces),
      counters_(counters),
      forwarder_(
          plan, interfaces,
          [this](std::uint32_t partition, const Record& record) {
            return get_edge().submit_record(partition, record);
          },
          counters) {
  open_session(access);
}

void Gateway::update_cluster(const ClusterAccess& access, const AddressPlan& plan) {
  if (access.layout.cluster_id != session_->layout.cluster_id) {
    open_session(access);
  } else {
    session_->client.get_locator().add_seeds(access.store_addresses);
  }
  forwarder_.set_plan(plan);
}

void Gateway::run_once(Duration max_wait) {
  session_->transport.run_once(session_->client, max_wait);
  forwarder_.advance_time(get_monotonic_time());
  // Each iteration sends all that it has, so batches grow with the load and add no idle delay.
  get_edge().flush();
  interfaces_.flush();
}

void Gateway::drain(Duration timeout) {
  is_draining_ = true;
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  while (get_edge().get_pending_count() > 0 && get_monotonic_time() < deadline) run_once(10ms);
  // Acknowledges the last outcomes, which the store would otherwise keep until its edge timeout.
  session_->client.poll(get_monotonic_time() + 10ms);
}

Json Gateway::build_report(const FunctionRegistry& registry) {
  const FragmentCounters& fragments = forwarder_.get_fragment_counters();
  Json report{{"in_flight", get_edge().get_pending_count()},
              {"resent", get_edge().get_counters().resent_record_count},
              {"hairpinned", counters_.hairpin_count},
              {"fragmented", counters_.fragmented_count},
              {"too_big_errors", counters_.too_big_error_count},
              {"early_fragments",
               {{"reordered", fragments.reordered_count},
                {"timeout", fragments.timeout_count},
                {"datagram_limit", fragments.datagram_limit_count},
                {"subscriber_limit", fragments.subscriber_limit_count},
                {"total_limit", fragments.total_limit_count}}},
              {"chain_drops", Json::object()}};
  for (const Side side : kSides) {
    report[std::string(get_name(side))] = {{"received", to_json(counters_.received[side])},
                                           {"sent", to_json(counters_.sent[side])}};
  }
  for (std::size_t index = 0; index < kGatewayDropNames.size(); ++index) {
    report["gateway_drops"][std::string(kGatewayDropNames[index])] = counters_.drop_counts[index];
  }
  for (const auto& [key, count] : counters_.chain_drop_counts) {
    report["chain_drops"][format_chain_drop(session_->layout, registry, key.first, key.second)] =
        count;
  }
  return report;
}

void Gateway::open_session(const ClusterAccess& access) {
  if (access.store_addresses.empty()) throw std::runtime_error("the cluster has no store node");
  const Route route = find_route(/*source_ip=*/0, access.store_addresses.front());
  EdgeOptions options;
  options.max_datagram_byte_count = route.mtu - ipv4::kMinHeaderBytes - udp::kHeaderBytes;
  options.max_queued_byte_count =
      std::clamp(kTotalQueueBytes / access.layout.partition_count, kMinPartitionQueueBytes,
                 options.max_queued_byte_count);
  auto session = std::make_unique<Session>(access, route.source_ip, options);
  if (session_) counters_.add_drops(GatewayDrop::kLostInCluster, get_edge().get_pending_count());
  session_ = std::move(session);

  get_edge().set_outcome_handler([this](std::uint32_t /*partition*/, const Outcome& outcome) {
    forwarder_.handle_outcome(outcome);
  });
  for (const int descriptor : interfaces_.get_descriptors()) {
    session_->transport.watch_descriptor(descriptor, [this, descriptor] {
      if (is_draining_) return;
      forwarder_.advance_time(get_monotonic_time());
      interfaces_.receive_packets(descriptor, [this](Side side, ByteView packet) {
        forwarder_.handle_received_packet(side, packet);
      });
    });
  }
}

}  // namespace chainkeeper

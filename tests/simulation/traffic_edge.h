#pragma once

#include <deque>
#include <map>
#include <vector>

#include "edge/cluster_client.h"
#include "protocol/report_schedule.h"
#include "simulation/network.h"
#include "simulation/oracle.h"
#include "simulation/packet_source.h"
#include "simulation/settings.h"

namespace chainkeeper::simulation {

// The production edge client with a traffic source. It gives every outcome to the oracle.
class TrafficEdge final : public Node {
 public:
  using CaptureClock = std::function<Time()>;
  // Receives each forwarded packet when it leaves, with its bytes before the chain.
  using DepartureObserver =
      std::function<void(std::uint32_t partition, ByteView original, const Outcome& outcome)>;

  TrafficEdge(Process& process, const ClusterAccess& access, const AddressPlan& plan,
              const Settings& settings, Oracle& oracle, CaptureClock read_capture_clock);
  // Tells the oracle that the outstanding records will get no outcome.
  ~TrafficEdge() override;

  // The edge then reports its stalled partitions, as a gateway does.
  void set_controller(const NodeId& controller) { reports_.set_controller(controller); }
  void set_sending(bool is_sending) { is_sending_ = is_sending; }
  void set_outcome_observer(OutcomeHandler observer) { observe_outcome_ = std::move(observer); }
  void set_departure_observer(DepartureObserver observer) {
    observe_departure_ = std::move(observer);
  }
  void submit_record(std::uint32_t partition, RecordKind kind, ByteView body = {});
  // Submits the second pass of a packet whose first pass took `first_pass_wait`.
  void submit_hairpin_packet(std::uint32_t partition, ByteView packet, Duration first_pass_wait);

  // Returns the age of the oldest record that has no outcome or is held. The wall clock must not
  // have stepped.
  Duration get_longest_wait() const;
  EdgeClient& get_client() { return client_.get_edge(); }

  void handle_message(const NodeId& from, ByteView message, MonotonicTime now) override {
    client_.handle_message(from, message, now);
  }
  void handle_datagram(const SocketAddress& from, ByteView datagram, MonotonicTime now) override {
    client_.handle_datagram(from, datagram, now);
  }
  void handle_disconnect(const NodeId& peer, MonotonicTime now) override {
    client_.handle_disconnect(peer, now);
  }
  MonotonicTime poll(MonotonicTime now) override;

 private:
  struct PendingRecord {
    RecordKind kind = RecordKind::kTick;
    Time time;
    SharedBytes body;
  };

  void send_burst();
  void handle_outcome(std::uint32_t partition, const Outcome& outcome);
  void handle_release(std::uint32_t partition, const Outcome& outcome);
  void send_packet(std::uint32_t partition, const PendingRecord& record, const Outcome& outcome);

  Process& process_;
  std::uint64_t cluster_id_;
  ReportSchedule reports_{200ms};
  const AddressPlan& plan_;
  const Settings& settings_;
  Oracle& oracle_;
  CaptureClock read_capture_clock_;
  ClusterClient client_;
  Random random_;
  PacketSource source_;
  std::vector<std::deque<PendingRecord>> pending_records_;  // By partition.
  // By partition and sequence.
  std::map<std::pair<std::uint32_t, std::uint64_t>, PendingRecord> held_records_;
  OutcomeHandler observe_outcome_;
  DepartureObserver observe_departure_;
  bool is_sending_ = true;
  MonotonicTime next_burst_time_;
};

}  // namespace chainkeeper::simulation

#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "control/controller.h"
#include "control/etcd_client.h"
#include "control/task_queue.h"

namespace chainkeeper {

// Commits `transaction` only if `controller` holds the election. Throws EtcdError otherwise.
void commit_fenced(EtcdClient& etcd, const NodeId& controller, EtcdTransaction transaction);

// A write belongs to the election that the event loop knew of when it asked for it.
template <typename T>
struct EtcdWrite {
  std::uint64_t election = 0;
  T value;
};

// The election and the storage of a controller in etcd. A thread of its own makes the requests.
//
// A controller stays elected until etcd names another one, so repairs continue while etcd is down.
// That is safe: commands cannot harm state, and every write compares the election key.
class EtcdStorage final : public ControllerStorage {
 public:
  // These run in the event loop of the transport.
  struct Listener {
    std::function<void(std::optional<ClusterSpec> stored)> handle_election;
    std::function<void()> handle_deposition;
    std::function<void()> handle_saved_spec;
  };

  EtcdStorage(const EtcdEndpoints& endpoints, SocketTransport& transport, Listener listener);
  ~EtcdStorage() override { resign(); }

  // Leaves the election for good, so that another controller takes over at once. Any one thread
  // may call it.
  void resign();

  void save_spec(const ClusterSpec& spec) override;
  void publish_summary(const ClusterSummary& summary) override;

 private:
  void run_worker();
  void maintain_election();
  std::optional<ClusterSpec> load_spec();
  template <typename T>
  void perform_write(std::optional<EtcdWrite<T>>& slot, void (EtcdStorage::*write)(const T&));
  void write_spec(const ClusterSpec& spec);
  void write_summary(const ClusterSummary& summary);
  void write_bundle(ConfigVersion version, const PackedBundle& bundle);

  NodeId id_;
  SocketTransport& transport_;  // Only for the event loop.
  Listener listener_;
  TaskQueue tasks_;
  std::uint64_t announced_election_ = 0;  // Only for the event loop.

  // Only for the worker.
  EtcdClient etcd_;
  std::int64_t lease_ = 0;
  std::uint64_t election_ = 0;              // Counts the elections that this controller has won.
  std::int64_t election_mod_revision_ = 0;  // Of the key; 0 if another controller holds it.
  std::int64_t last_store_revision_ = 0;
  std::string fingerprints_;  // As last written after an election.

  std::mutex mutex_;
  std::condition_variable wakeup_;
  bool is_stopping_ = false;
  std::optional<EtcdWrite<ClusterSpec>> spec_write_;
  std::optional<EtcdWrite<ClusterSummary>> summary_write_;
  std::thread worker_;
};

// A Controller with its storage in etcd.
class EtcdController {
 public:
  EtcdController(SocketTransport& transport, const EtcdEndpoints& endpoints,
                 const ControllerOptions& options);

  Node& get_node() { return controller_; }
  void resign() { storage_.resign(); }

 private:
  EtcdStorage storage_;
  Controller controller_;
};

}  // namespace chainkeeper

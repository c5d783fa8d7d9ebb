#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "control/cluster_view.h"
#include "control/command_sender.h"

namespace chainkeeper {

// Finds the spec that a controller must adopt if etcd is old or empty. Store nodes keep copies, but
// so do the leftover nodes of earlier clusters. One object serves one election.
class SpecRecovery {
 public:
  struct Decision {
    bool is_spec_current = true;               // Otherwise the controller must not use it.
    const ClusterSpec* replacement = nullptr;  // Valid until the next call.
    // The spec is outdated, and its successor out of reach. It serves only `status` and `recover`.
    bool is_only_for_recovery = false;
  };

  // `timeout` is how long it waits for evidence that may never come. `restarts_paused_cluster` is
  // as in ControllerOptions.
  SpecRecovery(Duration timeout, bool restarts_paused_cluster)
      : timeout_(timeout), restarts_paused_cluster_(restarts_paused_cluster) {}

  // Throws DecodeError.
  void handle_document(const ClusterDocument& document);

  // `spec` is the controller's. `is_settled` says that every node has had time to report.
  Decision review_spec(const std::optional<ClusterSpec>& spec, const NodeRegistry& registry,
                       bool is_settled, CommandSender& sender, MonotonicTime now);

  bool is_in_doubt() const { return doubt_time_.has_value(); }

 private:
  struct Rival {
    const ClusterSpec* spec = nullptr;
    bool is_proven = false;  // No later report could show that it is the wrong one.
  };

  bool request_documents(const std::optional<ClusterSpec>& spec, const NodeRegistry& registry,
                         CommandSender& sender);
  Rival find_rival(const std::optional<ClusterSpec>& spec, const NodeRegistry& registry) const;

  Duration timeout_;
  bool restarts_paused_cluster_;
  std::map<std::uint64_t, ClusterSpec> copies_;  // The newest of each cluster, by its ID.
  // By cluster ID. A deposed controller stays outdated when the nodes that told it fall silent.
  std::map<std::uint64_t, std::uint64_t> highest_revisions_;
  std::optional<MonotonicTime> doubt_time_;
  std::optional<ClusterSpec> renumbered_spec_;
};

}  // namespace chainkeeper

// Produces valid histories: it runs a chain with seeded batch boundaries and a seeded interleaving
// of partitions, functions, phases and shards.
#pragma once

#include <cstdint>
#include <vector>

#include "chainkeeper/packet_builder.h"
#include "verify/verifier.h"

namespace chainkeeper {

// A record and its outcome, in a form that a test can alter.
struct ModelEntry {
  RecordKind kind = RecordKind::kTick;
  Time time;
  PacketBytes body;
  Outcome outcome;  // Without its views.
  PacketBytes packet;
  PacketBytes generated;

  Outcome get_outcome() const {
    Outcome result = outcome;
    result.packet = packet;
    result.generated = generated;
    return result;
  }
};

struct ModelOptions {
  std::uint64_t seed = 1;
  std::size_t packet_count = 600;
  // The last function of partition 0 runs only once nothing else can.
  bool delays_last_function = false;
  // The partitions keep ticking after their final snapshots, as with a live clock.
  bool ticks_after_snapshots = false;
};

struct ModelHistory {
  std::vector<LoadedChain> chains;  // The second is activated by a reload.
  ClusterLayout layout;
  std::vector<std::vector<ModelEntry>> entries;  // By partition.
  std::vector<std::vector<LoggedEvent>> logs;    // By partition.
  StoreHistory store;                            // Without the entries of `logs`.

  VerificationResult verify(std::size_t thread_count = 1) const;
  // Each message passes through the codec.
  VerificationResult verify_with_workers(std::size_t worker_count) const;
};

ModelHistory run_model_cluster(const ModelOptions& options = {});

}  // namespace chainkeeper

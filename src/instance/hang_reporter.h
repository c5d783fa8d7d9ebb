#pragma once

#include <map>
#include <vector>

#include "net/node.h"
#include "protocol/data_messages.h"

namespace chainkeeper {

// Prepares the HangNotices that the transport sends while the instance hangs.
class HangReporter {
 public:
  HangReporter(Transport& transport, BuildId build) : transport_(transport), build_(build) {}

  // A leader probes an instance before it sends any batch, and whenever its voters change.
  void handle_probe(const NodeId& leader, const ProbeInstance& probe);

  // These enclose each run of a function.
  void begin_batch(std::uint16_t partition, BatchIndex batch) {
    transport_.set_hang_tag(get_tag(partition), batch);
  }
  void end_batch() { transport_.set_hang_tag(get_tag(std::nullopt), 0); }

 private:
  struct Partition {
    NodeId leader;
    std::vector<NodeId> voters;
    Generation generation = 0;
    FunctionId function_id = 0;

    bool operator==(const Partition&) const = default;
  };

  static std::uint32_t get_tag(std::optional<std::uint16_t> partition) {
    return partition ? *partition + 1U : 0;
  }
  void update_notices();

  Transport& transport_;
  BuildId build_;
  std::map<std::uint16_t, Partition> partitions_;
};

}  // namespace chainkeeper

#include "instance/hang_reporter.h"

#include <set>

namespace chainkeeper {
namespace {

SharedBytes encode_without_batch(const HangNotice& notice) {
  ByteWriter datagram;
  datagram.write(HangNotice::kType);
  encode(datagram, notice);
  return SharedBytes::copy_from(datagram.get_view().first(datagram.size() - sizeof(notice.batch)));
}

}  // namespace

void HangReporter::handle_probe(const NodeId& leader, const ProbeInstance& probe) {
  if (probe.functions.empty()) return;
  Partition partition{leader, probe.voters, probe.header.generation, probe.functions.front().id};
  Partition& known = partitions_[probe.header.partition];
  if (partition == known) return;
  known = std::move(partition);
  update_notices();
}

void HangReporter::update_notices() {
  const std::uint64_t incarnation = transport_.get_id().incarnation;
  std::vector<TaggedDatagram> notices;
  std::set<SocketAddress> leaders;
  for (const auto& [index, partition] : partitions_) {
    leaders.insert(partition.leader.address);
    const SharedBytes bytes = encode_without_batch(
        {incarnation, index, partition.generation, partition.function_id, build_});
    notices.push_back({partition.leader.address, bytes, get_tag(index)});
    for (const NodeId& voter : partition.voters) {
      if (voter != partition.leader) notices.push_back({voter.address, bytes, get_tag(index)});
    }
  }
  const SharedBytes bytes = encode_without_batch({incarnation});
  for (const SocketAddress& leader : leaders)
    notices.push_back({leader, bytes, get_tag(std::nullopt)});
  transport_.set_hang_notices(notices);
}

}  // namespace chainkeeper

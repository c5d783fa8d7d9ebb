#include "bench/generator_messages.h"

namespace chainkeeper::bench {
namespace {

// The codec needs an aggregate, which the histogram is not.
void visit_aggregate_fields(auto& result, const auto& visit) {
  auto& traffic = result.traffic;
  const auto visit_all = [&](auto&... fields) { (visit(fields), ...); };
  visit_all(result.sent, result.late_count, result.late_seconds, traffic.offered_count,
            traffic.stamped_count, traffic.forwarded_count, traffic.dropped_count,
            traffic.lost_count, traffic.generated_count, traffic.resent_count, traffic.omissions,
            traffic.byte_count, traffic.drop_counts, traffic.duration);
}

}  // namespace

std::vector<GroupId> list_partition_groups(const std::vector<std::uint32_t>& partitions) {
  std::vector<GroupId> groups;
  groups.reserve(partitions.size());
  for (const std::uint32_t partition : partitions)
    groups.push_back(GroupId::for_partition(partition));
  return groups;
}

SharedBytes encode_trial_result(const TrialResult& result) {
  ByteWriter writer;
  visit_aggregate_fields(result, [&](const auto& field) { encode(writer, field); });
  writer.write(result.traffic.latency);
  writer.write(result.phases);
  return writer.release();
}

TrialResult decode_trial_result(const SharedBytes& bytes) {
  ByteReader reader(bytes);
  TrialResult result;
  visit_aggregate_fields(result, [&](auto& field) { decode_into(reader, field); });
  result.traffic.latency = reader.read<LatencyHistogram>();
  result.phases = reader.read<PhaseProfile>();
  return result;
}

}  // namespace chainkeeper::bench

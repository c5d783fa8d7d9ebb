#include "control/cluster_spec.h"

#include <algorithm>

#include "base/codec.h"
#include "base/protocol_version.h"

namespace chainkeeper {

namespace {

constexpr std::uint32_t kMaxReplicaCount = 5;

bool is_valid_layout(const ClusterLayout& layout) {
  return layout.cluster_id != 0 && layout.partition_count > 0 &&
         layout.partition_count <= kMaxPartitionCount && layout.get_chain().is_valid();
}

}  // namespace

std::string format_revision(std::uint64_t revision) {
  return fmt::format("{}.{}", get_epoch(revision),
                     revision - get_first_revision(get_epoch(revision)));
}

void check_config_revision(const ConfigRevision& config) {
  if (!config.chain.is_valid()) throw DecodeError("the chain has invalid segments, shards or IDs");
  for (const SegmentConfig& segment : config.chain.segments) {
    const ScalingPolicy& policy = segment.scaling;
    if (policy.is_enabled() && (policy.min_instance_count == 0 || policy.scale_out_percent == 0)) {
      throw DecodeError(fmt::format("the scaling policy of segment {} is invalid", segment.name));
    }
  }
}

void check_spec(const ClusterSpec& spec) {
  const auto require = [&](bool condition, std::string_view field) {
    if (condition) return;
    throw DecodeError(
        fmt::format("revision {} of the cluster document has invalid {}", spec.revision, field));
  };
  require(is_valid_layout(spec.layout), "layout");
  require(spec.replica_count > 0 && spec.replica_count <= kMaxReplicaCount, "replica_count");
  require(spec.segments.size() == spec.layout.segments.size(), "segments");
  require(spec.bundles.contains(spec.config.version), "config");
  require(!spec.pending_config || spec.bundles.contains(spec.pending_config->version),
          "pending_config");
  for (const ConfigRevision& config : {spec.config, spec.pending_config.value_or(spec.config)}) {
    check_config_revision(config);
    for (const SegmentConfig& segment : config.chain.segments) {
      require(find_segment(spec.layout.segments, segment.name).has_value(), "chain");
    }
  }
  for (const auto& [group, origin] : spec.origins) require(!origin.voters.empty(), "origins");
}

void check_spec_size(const ClusterSpec& spec) {
  // A request to etcd has at most 1.5 MiB by default. The bundles have keys of their own.
  constexpr std::size_t kMaxSpecBytes = 1'500'000;
  std::size_t byte_count = encode_spec(spec).size();
  for (const auto& [version, bundle] : spec.bundles) byte_count -= bundle.size();
  if (byte_count <= kMaxSpecBytes) return;
  throw InputError(fmt::format(
      "the cluster's description would have {} bytes, and etcd takes {}; use fewer prefixes",
      byte_count, kMaxSpecBytes));
}

std::string encode_spec(const ClusterSpec& spec) {
  ByteWriter writer;
  writer.write(get_protocol_magic());
  encode_whole(writer, spec);
  return std::string(get_text(writer.get_view()));
}

ClusterSpec decode_spec(ByteView bytes) {
  ByteReader reader(bytes);
  check_protocol_magic(reader.read<std::uint64_t>(), "the cluster document");
  auto spec = decode_whole<ClusterSpec>(reader);
  check_active_version(spec.layout.protocol_version, get_program_protocols());
  return spec;
}

TableLayouts ClusterSpec::get_table_layouts(ConfigVersion version) const {
  const auto found = bundle_layouts.find(version);
  return found == bundle_layouts.end() ? table_layouts
                                       : finalize_table_layouts(table_layouts, found->second);
}

Generation ClusterSpec::get_generation(const GroupId& group) const {
  const auto found = generations.find(group);
  return found == generations.end() ? 0 : found->second;
}

}  // namespace chainkeeper

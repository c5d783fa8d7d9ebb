// What the controller learns about the store nodes' data directories.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/added_field.h"
#include "protocol/types.h"

namespace chainkeeper {

// Orders the images of one group.
using ImagePosition = std::pair<Generation, std::uint64_t>;  // The second is a log index.

// The flushed part of an image. The fields are those of disk::ImageHeader and disk::Mark.
struct ImageReport {
  GroupId group;
  Generation generation = 0;
  bool is_complete = false;  // Also false for a damaged file.
  std::vector<NodeId> writers;
  std::uint64_t index = 0;
  std::uint64_t change_index = 0;
  std::uint64_t common_index = 0;
  std::uint64_t membership_index = 0;
  std::vector<NodeId> voters;
  std::vector<NodeId> other_members;
  Time time;
  std::vector<std::uint64_t> collector_ids;

  ImagePosition get_position() const { return {generation, index}; }
};

struct DiskCondition {
  bool has_failed = false;  // The last write to some file did.
  std::string alarm;        // About such a write, a slow one, or a damaged file.
  std::uint64_t written_byte_count = 0;
  std::uint64_t flush_count = 0;

  // Returns whether a group can rely on this disk for its next flush.
  bool is_working() const { return !has_failed && alarm.empty(); }
};

struct DiskReport {
  bool is_present = false;
  // Of the files. A restarted node reports it before it has joined any cluster.
  std::uint64_t cluster_id = 0;
  std::uint64_t document_revision = 0;  // Flushed.
  std::vector<ImageReport> images;
  // The incarnations that held this directory on this host. Its lock proves that they have ended.
  std::vector<std::uint64_t> predecessors;
  DiskCondition condition;
};

// From a collector. A disk that has less of a group than this is outdated. The controller answers
// with one that has only `shard_positions`.
struct CollectorReport {
  static constexpr MessageType kType = MessageType::kCollectorReport;
  std::uint64_t cluster_id = 0;
  std::vector<ImagePosition> flushed_positions;  // By partition, as in EventChunk.
  std::uint64_t collector_id = 0;
  AddedField<8, std::map<GroupId, ImagePosition>> shard_positions;

  // Takes each later position of `other`, if that is of the same cluster.
  void merge_positions(const CollectorReport& other) {
    if (other.cluster_id != cluster_id) return;
    flushed_positions.resize(std::max(flushed_positions.size(), other.flushed_positions.size()));
    std::ranges::transform(other.flushed_positions, flushed_positions, flushed_positions.begin(),
                           [](const ImagePosition& first, const ImagePosition& second) {
                             return std::max(first, second);
                           });
    for (const auto& [shard, position] : other.shard_positions.value)
      shard_positions.value[shard] = std::max(shard_positions.value[shard], position);
  }

  // Returns zeros for a group that it lacks.
  ImagePosition get_position(const GroupId& group) const {
    if (group.is_partition()) {
      return group.index < flushed_positions.size() ? flushed_positions[group.index]
                                                    : ImagePosition{};
    }
    const auto found = shard_positions.value.find(group);
    return found == shard_positions.value.end() ? ImagePosition{} : found->second;
  }
};

}  // namespace chainkeeper

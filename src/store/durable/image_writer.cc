#include "store/durable/image_writer.h"

#include <algorithm>

namespace chainkeeper {
namespace {

// Marks without a flush keep the time of the image close to that of the group. A look-up of the
// time after the last one is undetermined.
constexpr Duration kMarkInterval = 1s;
// An image is rewritten after appends of this size plus twice its own, times 1 to 2. That differs
// between nodes, so that the replicas of a group do not do that at the same time.
constexpr std::int64_t kMinAppendBytes = std::int64_t{1} << 20U;

}  // namespace

void ImageWriter::restart(Generation generation) {
  header_ = {generation};
  update_ = {};
  needs_new_image_ = true;
  change_index_ = raft_.get_applied_index();
}

bool ImageWriter::record_entry(LogIndex index, StateMachine& state) {
  DurableChanges& changes = state.get_durable_changes();
  const bool must_precede_output = changes.must_precede_output || changes.needs_new_image;
  if (!must_precede_output && changes.batches.empty()) return false;
  if (must_precede_output) change_index_ = index;
  needs_new_image_ |= changes.needs_new_image;
  if (!needs_new_image_) {
    std::ranges::move(changes.tables, std::back_inserter(update_.tables));
    std::ranges::move(changes.batches, std::back_inserter(update_.batches));
  }
  changes = {};
  return must_precede_output;
}

LogIndex ImageWriter::get_durable_index() const {
  if (!store_.disk.is_present()) return kMaxLogIndex;
  const ImageReport* image = store_.disk.find_flushed_image(group_);
  const bool is_own = image != nullptr && image->generation == header_.generation &&
                      contains_node(image->writers, store_.transport.get_id());
  return is_own ? image->index : 0;
}

// The writer of a copied image may still run, so only the directory's predecessors count.
std::vector<NodeId> ImageWriter::list_replaced_members() const {
  std::vector<NodeId> members;
  if (header_.writers.size() < 2 || store_.layout.protocol_version < 8) return members;
  std::ranges::copy_if(header_.writers, std::back_inserter(members), [&](const NodeId& id) {
    return raft_.get_membership().is_voter(id) && store_.disk.has_predecessor(id);
  });
  return members;
}

void ImageWriter::poll(StateMachine& state) {
  if (!store_.disk.is_present()) return;
  needs_new_image_ |=
      (append_budget_ < 0 && !state.has_deferred_deltas()) || !store_.disk.can_append(group_);
  if (needs_new_image_) {
    update_ = {};
    store_.disk.probe_failed_file(group_);
    needs_new_image_ = !try_replace_image(state);
  } else if (std::max(change_index_, raft_.get_flush_index()) > flush_index_) {
    append_update(state, disk::WriteKind::kFlushedAppend);
  } else if (store_.now >= next_mark_time_ &&
             (raft_.get_applied_index() > update_.mark.index ||
              raft_.get_common_durable_index() > update_.mark.common_index)) {
    append_update(state, disk::WriteKind::kAppend);
  }
}

// The previous image may be that of an earlier process in this directory. It counts for that member
// until the group has replaced it, so the new one must have all of it, and takes over its vote.
bool ImageWriter::try_replace_image(StateMachine& state) {
  const ImageReport* previous = store_.disk.find_latest_image(group_);
  const ImagePosition position(header_.generation, raft_.get_applied_index());
  if (!store_.disk.can_replace(group_) ||
      (previous != nullptr && previous->get_position() > position)) {
    return false;
  }
  const NodeId& self = store_.transport.get_id();
  header_ = {header_.generation, {self}};
  if (previous != nullptr && previous->generation == header_.generation) {
    const Membership membership = raft_.get_applied_membership();
    std::ranges::copy_if(previous->writers, std::back_inserter(header_.writers),
                         [&](const NodeId& id) { return id != self && membership.is_member(id); });
  }
  state.fill_image(header_, update_);
  for (disk::StoredFunction& function : header_.functions) {
    const auto index = find_function_index(store_.layout.functions, function.id);
    if (!index) continue;
    function.state_version = store_.function_types[*index].state_version;
    if (group_.is_partition()) continue;
    function.name = store_.layout.functions[*index].name;
    function.type = store_.layout.functions[*index].type;
  }
  append_budget_ = 0;
  append_update(state, disk::WriteKind::kReplace);
  const std::int64_t image_byte_count = -append_budget_;
  const auto percent = static_cast<std::int64_t>(mix_hash(self.incarnation, group_.index) % 100);
  append_budget_ = (kMinAppendBytes + 2 * image_byte_count) * (100 + percent) / 100;
  return true;
}

void ImageWriter::append_update(const StateMachine& state, disk::WriteKind kind) {
  fill_mark(state);
  append_budget_ -=
      static_cast<std::int64_t>(store_.disk.write_image(group_, kind, header_, update_));
  update_.tables.clear();
  update_.batches.clear();
  if (kind != disk::WriteKind::kAppend) flush_index_ = update_.mark.index;
  next_mark_time_ = get_next_multiple(store_.now, kMarkInterval);
}

void ImageWriter::fill_mark(const StateMachine& state) {
  const Membership membership = raft_.get_applied_membership();
  std::vector<NodeId> other_members = membership.learners;
  if (membership.is_joint()) {
    other_members = membership.outgoing_voters;
    other_members.insert(other_members.begin(), membership.voters.front());
  }
  update_.mark = {raft_.get_applied_index(), change_index_,     raft_.get_common_durable_index(),
                  membership.index,          membership.voters, std::move(other_members)};
  state.fill_mark(update_.mark);
}

}  // namespace chainkeeper

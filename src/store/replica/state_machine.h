#pragma once

#include <algorithm>
#include <optional>

#include "protocol/control_messages.h"
#include "protocol/snapshot.h"
#include "raft/raft.h"
#include "state/page_digest.h"
#include "store/durable/durable_changes.h"

namespace chainkeeper {

// The replicated state of a group. It is a pure function of the log.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // These two are as in RaftHost.
  virtual std::optional<EntryReplacement> apply_entry(LogIndex index, const SharedBytes& entry) = 0;
  virtual LogIndex get_first_replaceable_index() const { return kMaxLogIndex; }

  // Returns the latest time in the log, or zero.
  virtual Time get_time() const = 0;
  // Returns the GroupClock::get_step_sum of that time.
  virtual Duration get_clock_step_sum() const = 0;

  virtual PauseRevision get_pause_revision() const = 0;

  // Returns the last one that the group has logged. What apply_entry does may depend on it, and
  // never on the program.
  virtual ProtocolVersion get_protocol_version() const = 0;

  // Returns whether the summary and the tables are all the state that a restart must keep.
  virtual bool is_flushed() const = 0;

  // Without `is_for_replica` the snapshot has only the summary and the tables.
  virtual Snapshot take_snapshot(bool is_for_replica) = 0;

  // Loads the next piece of a replica's snapshot into a new object. Throws DecodeError.
  virtual void load_piece(SnapshotPiece&& piece) = 0;

  // Adds what must be equal in all replicas. Returns false if that would take long now.
  virtual bool add_to_digest(PageDigest& digest) = 0;

  virtual void fill_report(ReplicaReport& report) const = 0;

  // Appends each configuration that an instance needs in order to continue from this state.
  virtual void append_used_versions(std::vector<ConfigVersion>& /*versions*/) const {}

  // apply_entry adds to them, and the caller clears them.
  DurableChanges& get_durable_changes() { return durable_changes_; }
  // Adds the functions to `header`, and all durable rows and records to `update`.
  // If so, fill_image would stall the node.
  virtual bool has_deferred_deltas() const { return false; }
  virtual void fill_image(disk::ImageHeader& header, disk::Update& update) = 0;
  // Sets the fields after those of Raft.
  virtual void fill_mark(disk::Mark& mark) const = 0;
  // Loads a complete image into a new object. Throws DecodeError.
  virtual void load_image(disk::Image& image) = 0;

 private:
  DurableChanges durable_changes_;
};

}  // namespace chainkeeper

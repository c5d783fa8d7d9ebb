// The frames of a store node's files, in the encoding of base/codec.h. They are stored data: a
// change needs a new kFormatVersion, and a reader of the old one. So they use no type of the
// protocol.
//
// An *image* is the durable part of one replica. Its file has an ImageHeader and then Updates, of
// which the first starts from nothing.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/node_id.h"
#include "base/shared_bytes.h"
#include "chainkeeper/time.h"

namespace chainkeeper::disk {

struct StoredTable {
  std::uint8_t index = 0;  // Among the tables of its function, in this cluster.
  std::string name;
  std::uint16_t key_byte_count = 0;
  std::uint16_t row_byte_count = 0;  // A header word, the key and the value.
};

struct StoredFunction {
  std::uint8_t id = 0;
  std::string name;
  std::string type;
  std::uint32_t state_version = 0;
  std::vector<StoredTable> tables;  // The durable ones.
};

struct ImageHeader {
  std::uint32_t generation = 0;
  // The node that wrote it, then the earlier members of the group whose images it has replaced.
  std::vector<NodeId> writers;
  // False if the replica did not yet know which of its tables are durable.
  bool is_complete = true;
  std::vector<StoredFunction> functions;
};

// The end of a batch. A shard uses only `time`.
struct StoredPosition {
  std::uint32_t generation = 0;
  std::uint64_t batch = 0;
  std::uint64_t next_sequence = 0;
  Time time;
};

// A gateway that a partition waits for, also while it is down.
struct StoredGateway {
  std::uint64_t incarnation = 0;
  std::string name;
  std::uint64_t interface_hash = 0;
  SocketAddress address;
  bool announces_routes = false;
  Time contact_time;
};

// Describes a replica after it has applied the log up to `index`.
struct Mark {
  std::uint64_t index = 0;
  std::uint64_t change_index = 0;  // No later entry has changed a row or added a function's record.
  std::uint64_t common_index = 0;  // Every member had flushed this much.
  std::uint64_t membership_index = 0;
  std::vector<NodeId> voters;
  // The learners. In a joint membership the first of `voters`, which marks it, and then all
  // outgoing voters; 0.2.0 wrote only those that are not in `voters`.
  std::vector<NodeId> other_members;
  std::uint64_t config_version = 0;
  StoredPosition checkpoint;
  StoredPosition event_end;  // Readers may have got the events up to here.
  StoredPosition collected;  // The records up to here are no longer needed.
  std::vector<std::uint64_t> collector_ids;
  std::vector<StoredGateway> gateways;
  Time packet_time;     // Of the last stamped packet.
  Time complete_until;  // The gateways had no earlier packet.
};

struct TableChanges {
  std::uint8_t function_id = 0;
  std::uint8_t table_index = 0;
  // For each row a ChangeHeader, and the new value of every 8-byte word in its mask. An empty mask
  // erases the row. A change extends its table by at most one page of rows.
  SharedBytes rows;
};

struct ChangeHeader {
  std::uint32_t slot = 0;
  std::uint32_t word_mask = 0;
};

struct StoredRecord {
  enum class Origin : std::uint8_t { kStore, kProcessPhase, kCompletePhase };

  Origin origin = Origin::kStore;
  std::uint8_t function_id = 0;
  std::string json;
};

struct RecordBatch {
  StoredPosition position;
  std::vector<StoredRecord> records;
};

struct Update {
  Mark mark;
  std::vector<TableChanges> tables;
  std::vector<RecordBatch> batches;
};

// The only frame of the file `cluster`.
struct StoredCluster {
  std::uint64_t cluster_id = 0;
  std::uint64_t revision = 0;
  // The encoded ClusterSpec, if the node has one. Its fields are part of this format, and
  // stored_format_test fails if they change while kFormatVersion stays.
  std::string description;
};

// The only frame of the file `holders`.
struct StoredHolders {
  std::uint64_t directory_id = 0;
  std::uint32_t host_ip = 0;
  std::vector<std::uint64_t> incarnations;  // That have held the directory, oldest first.
};

}  // namespace chainkeeper::disk

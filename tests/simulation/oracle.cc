#include "simulation/oracle.h"

#include "protocol/data_messages.h"
#include "runtime/batch.h"
#include "simulation/require.h"
#include "store/store_node.h"
#include "verify/recorded_source.h"

namespace chainkeeper::simulation {
namespace {

SharedBytes encode_record(const Record& record) {
  ByteWriter writer(kRecordHeaderBytes + record.body.size());
  write_record(writer, record);
  return writer.release();
}

// A descriptor has no packet body, so `has_packet_body` is false for a record made from one.
bool is_same_record(ByteView encoded, const Record& record, bool has_packet_body) {
  ByteReader reader(encoded);
  const Record expected = read_record(reader);
  if (record.kind != expected.kind || record.time != expected.time || record.wait != expected.wait)
    return false;
  if (record.is_payload_omitted) return get_text(expected.body).starts_with(get_text(record.body));
  return (is_packet(record.kind) && !has_packet_body) ||
         std::ranges::equal(record.body, expected.body);
}

}  // namespace

class Oracle::Source final : public PartitionSource {
 public:
  explicit Source(RecordMap records) : records_(std::move(records)) {}

  void read_records(ByteWriter& records, std::size_t max_record_count) override {
    for (; max_record_count > 0 && next_sequence_ < records_.size(); --max_record_count) {
      require(records_.contains(next_sequence_), "sequence {} is missing", next_sequence_);
      records.write_bytes(records_[next_sequence_++].record.get_view());
    }
  }

  void check_outcome(const Outcome& expected) override {
    const SharedBytes& entry = records_.at(expected.sequence).history_entry;
    if (!entry.empty()) RecordedSource(entry.get_view()).check_outcome(expected);
  }

  void check_end() override {}  // Each outcome is stored with its record.

 private:
  RecordMap records_;
  std::uint64_t next_sequence_ = 0;
};

Oracle::Oracle(Network& network, const ClusterLayout& layout)
    : layout_(layout), partitions_(layout.partition_count) {
  network.add_observer([this](const Envelope& envelope) {
    envelope.visit<InstancePosition>([&](const InstancePosition& position) {
      instance_builds_[envelope.from] = position.build;
    });
    envelope.visit<ProcessBatch>([&](const ProcessBatch& message) {
      const std::uint16_t partition = message.header.partition;
      const Chain& chain =
          envelope.from->get_node<StoreNode>().find_leader(partition)->get_state().get_chain();
      record_build(message, chain, instance_builds_.at(envelope.to));
      const auto segment = std::ranges::find_if(
          chain.segments, [&](const SegmentConfig& other) { return chain.needs_payload(other); });
      const bool has_payload = segment != chain.segments.end();
      if (message.earlier_actions.size() != (has_payload ? segment->first_function : 0U)) return;
      partitions_[partition].dispatched_messages.push_back({envelope.bytes, has_payload});
    });
  });
}

void Oracle::record_build(const ProcessBatch& message, const Chain& chain, BuildId build) {
  const LeaderHeader& header = message.header;
  const DispatchedBuild current{build, message.first_sequence};
  const SegmentConfig& segment = chain.get_segment_of(message.earlier_actions.size());
  for (const FunctionConfig& function : segment.select_functions(chain.functions)) {
    const DispatchedBuild& known = partitions_[header.partition]
                                       .builds[function.name]
                                       .try_emplace(message.batch, current)
                                       .first->second;
    require(known.build == build || !is_history_intact_,
            "partition {}: two builds of {} were sent batch {}", header.partition, function.name,
            message.batch);
  }
}

BuildId Oracle::get_build(const std::string& function, std::uint32_t partition,
                          std::uint64_t sequence) const {
  BuildId build{};
  for (const auto& [batch, dispatched] : partitions_[partition].builds.at(function)) {
    if (dispatched.first_sequence > sequence) break;
    build = dispatched.build;
  }
  return build;
}

void Oracle::add_outcome(std::uint32_t partition, const Record& record, const Outcome& outcome) {
  StampPosition position;
  position.advance(outcome);
  partitions_[partition].position = std::max(partitions_[partition].position, position);
  require(layout_.clock_mode == ClockMode::kLive || outcome.time >= record.time,
          "partition {}: sequence {} is stamped before its capture time", partition,
          outcome.sequence);
  if (record.kind == RecordKind::kTick) return;
  const Record stamped{.kind = record.kind,
                       .time = outcome.time,
                       .body = record.body,
                       .follows_omission = outcome.is_omission_refused,
                       .wait = outcome.wait};
  ByteWriter entry;
  write_history_entry(entry, stamped, outcome);
  const bool is_new =
      partitions_[partition]
          .records.try_emplace(outcome.sequence, encode_record(stamped), entry.release())
          .second;
  require(is_new || !is_history_intact_, "partition {}: two records have sequence {}", partition,
          outcome.sequence);
}

std::vector<StampPosition> Oracle::get_positions() const {
  std::vector<StampPosition> positions(partitions_.size());
  std::ranges::transform(partitions_, positions.begin(), &Partition::position);
  return positions;
}

VerificationResult Oracle::verify(std::span<const LoadedChain* const> chains,
                                  const std::vector<FunctionConfig>& functions,
                                  const StoreHistory& history,
                                  const VerifierOptions& options) const {
  std::deque<Source> storage;
  std::vector<PartitionSource*> sources;
  for (std::uint32_t partition = 0; partition < partitions_.size(); ++partition) {
    const auto summary = read_summary<PartitionSummary>(
        history.final_snapshots.at(GroupId::for_partition(partition)));
    sources.push_back(&storage.emplace_back(complete_records(partition, summary.next_sequence)));
  }
  ClusterLayout layout = layout_;
  layout.functions = functions;
  VerificationResult result = verify_history(layout, chains, sources, history, options);
  if (result.violation) throw Violation(*result.violation);
  return result;
}

// Adds the dispatched records before `end_sequence` that no edge has an outcome for, and
// compares the others: an edge forwards its own copy, so no outcome shows what a function saw.
Oracle::RecordMap Oracle::complete_records(std::uint32_t partition,
                                           std::uint64_t end_sequence) const {
  RecordMap records = partitions_[partition].records;
  std::uint64_t added_count = 0;
  ParsedBatch batch;
  const auto add_batch = [&](const ProcessBatch& message, bool has_payload) {
    const auto parse = has_payload ? &ParsedBatch::parse_records : &ParsedBatch::parse_descriptors;
    (batch.*parse)(message.input.get_view(), message.first_sequence, message.end_time);
    ByteReader reader(message.input.get_view());
    for (const ParsedRecord& parsed : batch.get_records()) {
      const Record record =
          has_payload
              ? read_record(reader)
              : Record{.kind = parsed.kind,
                       .time = parsed.packet.time,
                       .body = parsed.packet.bytes,
                       .wait = parsed.packet.arrival_time == parsed.packet.time
                                   ? WaitCode{}
                                   : get_wait_code(parsed.packet.time, parsed.packet.arrival_time)};
      const std::uint64_t sequence = parsed.packet.sequence;
      if (!takes_sequence(record.kind) || sequence >= end_sequence) continue;
      if (const auto found = records.find(sequence); found != records.end()) {
        require(is_same_record(found->second.record.get_view(), record, has_payload),
                "partition {}: the dispatched record of sequence {} differs from the submitted one",
                partition, sequence);
        continue;
      }
      records[sequence] = {encode_record(record)};
      if (is_packet(record.kind)) ++added_count;
    }
  };
  for (const DispatchedMessage& sent : partitions_[partition].dispatched_messages) {
    dispatch(sent.bytes.get_view(),
             [&](const ProcessBatch& message) { add_batch(message, sent.has_payload); });
  }
  require(added_count <= partitions_[partition].unanswered_count,
          "partition {}: {} stamped packets have no outcome, expected at most {}", partition,
          added_count, partitions_[partition].unanswered_count);
  return records;
}

}  // namespace chainkeeper::simulation

// A stored format changes only together with its version. Older saved state and event archives then
// need a migration.
#include <gtest/gtest.h>

#include "chainkeeper/packet_builder.h"
#include "collector/collected_ranges.h"
#include "collector/coverage.h"
#include "collector/event_archive.h"
#include "collector/event_key.h"
#include "collector/sealed_format.h"
#include "control/cluster_spec.h"
#include "control/state_directory.h"
#include "disk/data_directory.h"
#include "disk/frame_file.h"
#include "disk/image.h"
#include "launcher/interrupt.h"
#include "traffic/mapped_file.h"
#include "traffic/record_directory.h"
#include "unit/format/golden.h"
#include "unit/format/sample_batch.h"
#include "verify/recorded_source.h"

namespace chainkeeper {
namespace {

void add_saved_files(FormatDescription& format) {
  const TemporaryDirectory temporary;
  const StateDirectory directory(temporary.get_path());
  const GroupId shard = GroupId::for_shard(0, 0);
  const Manifest manifest{
      {1, 3},
      {.cluster_id = 1, .random_seed = 2, .partition_count = 1, .functions = {{"f", "type", 1}}},
      "bundle",
      {{"owner", {"table"}}},
      {{shard, 4}},
      {{"segment", 6}}};
  directory.write_snapshot(
      manifest, shard, {{PieceKind::kPage, 0, 5, SharedBytes::copy_from(get_text_bytes("page"))}});
  directory.write_manifest(manifest);
  for (const char* name : {"manifest", "0000000000000001-3.f-shard-0.cksnapshot"}) {
    format.add_bytes(name, MappedFile(directory.get_path() / name).get_view());
  }
}

TEST(StoredFormatTest, SavedStateMatchesItsVersion) {
  FormatDescription format;
  add_saved_files(format);
  format.add_encoding<ConfigBundle>("bundle");
  format.add_encoding<PartitionSummary>("partition summary");
  format.add_encoding<ShardSummary>("shard summary");
  SampleBatch sample;
  for (const TableSet::Entry& entry : sample.executor.get_tables().get_entries()) {
    for (const SharedBytes& page : entry.table->share_pages()) {
      format.add_bytes(fmt::format("first row of a {}-byte page of {}", page.size(), entry.name),
                       page.get_view().first(entry.table->get_row_byte_count()));
    }
  }
  AddressPlan plan;
  plan.partition_count = kMaxPartitionCount;
  for (const char* address : {"100.64.0.1", "2001:db8::1"}) {
    format.add_line(fmt::format("partition of {}", address),
                    std::to_string(plan.get_partition(make_endpoint(address).address)));
  }
  format.add_line("hash of a shard key", std::to_string(hash_value(std::uint64_t{1})));
  format.expect_golden("saved-state", kSavedStateFormatVersion);
}

TEST(StoredFormatTest, EventArchiveMatchesItsVersion) {
  FormatDescription format;
  format.add_encoding<std::pair<EventArchive::Checkpoint, EventArchive::Progress>>("checkpoint");
  format.add_line("coverage", format_coverage({"collector", 1, 2, {{3, {{4, 5, 6}, {7, 8, 9}}}}}));
  format.add_encoding<CollectedRanges>("collected");
  format.add_encoding<IndexEntry>("index entry");
  format.add_encoding<IndexBucket>("index bucket");
  format.add_encoding<SealedSummary>("sealed summary");
  format.add_encoding<SealedTrailer>("sealed trailer");
  const auto add_key = [&](KeyField field, std::string_view value) {
    format.add_line(fmt::format("hash of key {}", value),
                    std::to_string(hash_event_key(field, value)));
  };
  visit_line_keys(
      R"({"event_type":"a","public_ip":"b","subscriber_ip":"c","imsi":"d","session_id":"e"})",
      add_key);
  format.expect_golden("event-archive", EventArchive::kFormatVersion);
}

TEST(StoredFormatTest, DataDirectoryMatchesItsVersion) {
  FormatDescription format;
  format.add_encoding<disk::ImageHeader>("image header");
  format.add_encoding<disk::Update>("update");
  format.add_encoding<disk::StoredCluster>("cluster");
  // Later fields follow its end, and only once the upgrade is final. The protocol's file has them.
  format.add_encoding<ClusterSpec>("description", kBaseProtocolVersion);
  format.add_encoding<disk::StoredHolders>("holders");
  SampleBatch sample;
  for (const TableSet::Entry& entry : sample.executor.get_tables().get_entries()) {
    if (entry.table->get_row_count() == 0) continue;
    format.add_bytes("rows of " + entry.name,
                     disk::encode_rows(entry.table->get_rows()).get_view());
  }
  const TemporaryDirectory temporary;
  const auto files = disk::DataDirectory::try_lock(temporary.get_path());
  const std::vector<disk::WriteRequest> requests{
      {"file", disk::WriteKind::kReplace, {SharedBytes::copy_from(get_text_bytes("first"))}},
      {"file", disk::WriteKind::kAppend, {SharedBytes::copy_from(get_text_bytes("second"))}}};
  disk::FrameWriter(*files).execute_requests(requests);
  format.add_bytes("frame file", files->read_file("file").get_view());
  format.expect_golden("data-directory", disk::kFormatVersion);
}

TEST(StoredFormatTest, RecordMatchesItsVersion) {
  FormatDescription format;
  format.add_encoding<RecordedStore>("store");
  ByteWriter entry;
  write_history_entry(entry, {RecordKind::kCommand, {}, make_command_body(0, "{}")},
                      {.kind = RecordKind::kCommand, .sequence = 1});
  format.add_bytes("entry", entry.get_view());
  const SharedOrder order{.operation_count = 1, .first_position = 2, .batch_next_sequence = 3};
  OrderStream stream = make_order_stream(order);
  stream.append_entry(order);
  format.add_bytes("order", get_text_bytes(stream.chunks.at(0)));
  format.expect_golden("record", kRecordFormatVersion);
}

}  // namespace
}  // namespace chainkeeper

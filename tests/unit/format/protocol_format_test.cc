// The protocol changes only together with its version, so builds with one version
// interoperate.
#include <filesystem>
#include <fstream>
#include <map>

#include <gmock/gmock.h>

#include "base/protocol_version.h"
#include "collector/file_messages.h"
#include "control/controller_messages.h"
#include "control/etcd_schema.h"
#include "launcher/supervisor_messages.h"
#include "net/socket_transport.h"
#include "protocol/control_messages.h"
#include "protocol/data_messages.h"
#include "protocol/document_revision.h"
#include "protocol/edge_frames.h"
#include "protocol/event_messages.h"
#include "protocol/group_locator.h"
#include "protocol/link_probes.h"
#include "protocol/message_tunnels.h"
#include "protocol/query_messages.h"
#include "protocol/remote_links.h"
#include "protocol/snapshot.h"
#include "protocol/stream_headers.h"
#include "store/host_clocks.h"
#include "store/partition/partition_state.h"
#include "store/replica/divergence_detector.h"
#include "store/replica/replica.h"
#include "store/shard/shard_state.h"
#include "unit/format/golden.h"
#include "unit/format/sample_batch.h"

namespace chainkeeper {
namespace {

template <typename... Messages>
struct MessageList {
  static constexpr std::size_t kCount = sizeof...(Messages);

  static void describe_messages(FormatDescription& format) {
    (format.add_encoding<Messages>(fmt::format(
         "{} {}",
         std::is_same_v<decltype(Messages::kType), const DatagramType> ? "datagram" : "message",
         static_cast<int>(Messages::kType))),
     ...);
  }
};

using AllMessages = MessageList<
    ControlRequest, ControlReply, StartInstances, SupervisorReply, RestartProcess, StopProcesses,
    SetExecutable, CheckLibraries, StartControlPlane, ListEndedNodes, InjectIsolation,
    ChangeLinkKey, RequestProcessReport, ProcessReport, NodeReport, RequestReport, LimitReports,
    JoinCluster, AnnounceRevision, UpdateRoutes, BootstrapGroup, SetPauseRevision, SetVoters,
    TransferLeadership, RemoveReplica, RecoverGroup, AssignInstances, LoadSegment, UnloadSegment,
    RunStandIns, ClearLoadError, ClusterDocument, RequestDocument, StoredBundle, RequestBundle,
    WithholdCommits, ProbeInstance, InstancePosition, LoadState, FollowBatch, ProcessBatch,
    BatchResult, DetachInstance, HaltPartition, ShardRecovered, ShardRequest, ShardReply,
    PartitionQuery, PartitionAnswer, FunctionQuery, FunctionAnswer, IngressHeader,
    IngressContinuation, EgressHeader, SpacedEgress, EdgeStatus, EdgeStatusReply, ForgetGateway,
    ReadEvents, EventReply, ListMissingFiles, MissingFileList, FetchFilePart, FilePart,
    ExportReportMessage, LocateGroup, GroupLocation, StreamLocateGroup, StreamGroupLocation,
    ClientWaiting, RelayedClientWaiting, Ping, Pong, StreamPing, StreamPong, StreamQuery,
    StreamReport, TunnelHeader, LinkQuery, LinkAnswer, FetchPieces, Pieces, RequestSnapshot,
    SnapshotOffer, ClockQuery, ClockReply, QueryDocumentRevision, DocumentRevision, HangNotice,
    StateDigest, DivergenceVerdict, RaftEnvelope, GatewayHeartbeat, RaftSnapshotOffer,
    RelayedHangNotice, CollectorReport, HoldingIngress>;

TEST(ProtocolFormatTest, MatchesItsVersion) {
  FormatDescription format;
  AllMessages::describe_messages(format);
  format.add_encoding<StreamHeader>("stream header");
  format.add_encoding<IngressFrameHeader>("ingress frame");
  format.add_encoding<EgressFrameHeader>("egress frame");
  format.add_encoding<FlushNotice>("flush notice");
  format.add_encoding<ConditionalReload>("reload");
  format.add_encoding<FunctionResult>("result");
  format.add_encoding<LoggedEvent>("event");
  format.add_encoding<Membership>("membership entry");
  format.add_encoding<PartitionEntry>("partition entry");
  format.add_encoding<ShardEntry>("shard entry");
  format.add_encoding<PartitionState::Core>("partition snapshot");
  format.add_encoding<std::pair<ShardSummary, ShardState::Origin>>("shard snapshot");
  format.add_encoding<ConfigBundle>("bundle");
  format.add_encoding<ClusterSpec>("spec");
  format.add_encoding<ClusterSummary>("summary");

  const SampleBatch sample;
  ByteWriter descriptors;
  sample.parsed.write_descriptors(descriptors);
  format.add_bytes("records", sample.records.get_view());
  format.add_bytes("descriptors", descriptors.get_view());
  format.add_bytes("actions", sample.output.get_action_list().actions);
  format.add_bytes("delta", sample.output.deltas[0].get_view());
  format.add_bytes("operations", sample.output.operations[0][0].bytes.get_view());
  format.expect_golden("protocol", get_program_protocols().newest);
}

// Returns the length of the prefix of `text` that ends before one of `terminators` outside
// brackets.
std::size_t find_unnested_character(std::string_view text, std::string_view terminators) {
  std::size_t index = 0;
  for (int depth = 0; index < text.size(); ++index) {
    if (depth == 0 && terminators.find(text[index]) != std::string_view::npos) break;
    if (std::string_view("{[(").find(text[index]) != std::string_view::npos) ++depth;
    if (std::string_view("}])").find(text[index]) != std::string_view::npos) --depth;
  }
  return index;
}

// Returns `line` without the fields of `version`, and without the variant alternatives that follow
// the last one of `old_line`.
std::string remove_additions(std::string line, std::string_view old_line, ProtocolVersion version) {
  const std::string marker = fmt::format("+{}:", version);
  for (std::size_t start = 0; (start = line.find(marker)) != std::string::npos;) {
    std::size_t end = start + find_unnested_character(std::string_view(line).substr(start), " }");
    if (line[start - 1] == ' ') {
      --start;
    } else if (line[end] == ' ') {
      ++end;
    }
    line.erase(start, end - start);
  }
  for (std::size_t index = 0; index < std::min(line.size(), old_line.size()); ++index) {
    if (old_line[index] == ')' && line.compare(index, 3, " | ") == 0)
      line.erase(index, find_unnested_character(std::string_view(line).substr(index), ")"));
  }
  return line;
}

std::map<std::string, std::string> read_protocol_lines_by_label(ProtocolVersion version) {
  std::ifstream file(
      fmt::format(SOURCE_DIRECTORY "/tests/unit/format/golden/protocol-{}.txt", version));
  std::map<std::string, std::string> lines;
  for (std::string line; std::getline(file, line);) lines[line.substr(0, line.find(':'))] = line;
  return lines;
}

// The newest file is rewritten until its release, so only this test ties the code to the oldest.
TEST(ProtocolFormatTest, NewestVersionOnlyAddsToTheOldest) {
  const ProtocolRange protocols = get_program_protocols();
  const auto old_lines = read_protocol_lines_by_label(protocols.oldest);
  auto new_lines = read_protocol_lines_by_label(protocols.newest);
  ASSERT_FALSE(old_lines.empty());
  for (const auto& [label, old_line] : old_lines)
    EXPECT_EQ(remove_additions(new_lines[label], old_line, protocols.newest), old_line);
}

// The benchmark's generators always run one build, so their messages have no version.
TEST(ProtocolFormatTest, ListsEveryMessage) {
  std::size_t message_count = 0;
  for (const std::filesystem::path& path :
       std::filesystem::recursive_directory_iterator(SOURCE_DIRECTORY "/src")) {
    if (!path.has_extension() || path.parent_path().filename() == "bench") continue;
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      if (line.find(" kType =") != std::string::npos) ++message_count;
    }
  }
  EXPECT_EQ(AllMessages::kCount, message_count);
}

TEST(ProtocolFormatTest, RefusesAnotherVersionInEtcd) {
  EtcdEntry entry{.value = encode_etcd_value(NodeId{1})};
  EXPECT_EQ(decode_etcd_value<NodeId>(entry), NodeId{1});
  entry.value->replace(0, 8, "CHKEEP\x01\x00", 8);
  EXPECT_THAT([&] { decode_etcd_value<NodeId>(entry); },
              testing::ThrowsMessage<DecodeError>(testing::HasSubstr("uses version 1 of")));
}

}  // namespace
}  // namespace chainkeeper

#include "runtime/loss_ledger.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "chainkeeper/packet_kind.h"
#include "packet/parser.h"

namespace chainkeeper {
namespace {

LostReplies widen_scope(LostReplies entry, LossScope scope) {
  if (entry.scope == scope) return entry;
  const FlowKey flow = std::exchange(entry.flow, {.protocol = entry.flow.protocol});
  entry.scope = scope;
  if (scope == LossScope::kPartition) return entry;
  if (entry.direction == Direction::kOutbound) {
    entry.flow.remote_address = flow.remote_address;
  } else {
    entry.flow.local_address = flow.local_address;
    entry.flow.local_port = flow.local_port / kLossPortRangeSize * kLossPortRangeSize;
  }
  return entry;
}

LostReplies make_sender_entry(LostReplies entry) {
  entry.scope = LossScope::kSender;
  const bool is_outbound = entry.direction == Direction::kOutbound;
  (is_outbound ? entry.flow.remote_address : entry.flow.local_address) = {};
  (is_outbound ? entry.flow.remote_port : entry.flow.local_port) = 0;
  return entry;
}

// Returns a flow between two subscribers as the other one's partition sees it.
FlowKey swap_flow_ends(FlowKey flow) {
  std::swap(flow.local_address, flow.remote_address);
  std::swap(flow.local_port, flow.remote_port);
  return flow;
}

}  // namespace

void LossLedger::add_packet(const AddressPlan& plan, std::uint32_t partition, const Record& record,
                            MonotonicTime start_time) {
  PartitionLosses& losses = open_partition(partition, start_time);
  Packet packet;
  if (parse_packet(record.body, get_direction(record.kind), packet) != ParseError::kNone) return;
  const PacketKind kind = classify_packet(packet);
  const bool is_second_pass = record.kind == RecordKind::kHairpinPacket;
  if (is_second_pass && kind == PacketKind::kOpen) {
    add_entry(open_partition(plan.get_partition(packet.flow.remote_address), start_time),
              {swap_flow_ends(packet.flow), Direction::kInbound, LossScope::kFlow,
               /*has_answer=*/0, /*is_hairpin=*/1});
  }
  const bool has_answer =
      kind == PacketKind::kAnswer || (kind == PacketKind::kOpen && packet.protocol == kUdp);
  if (!has_answer && kind != PacketKind::kRejection) return;
  if (!packet.is_outbound()) {
    return add_entry(
        losses, {packet.flow, Direction::kInbound, LossScope::kFlow, has_answer, is_second_pass});
  }
  if (const Prefix* prefix = plan.find_nat64_prefix(packet.flow.remote_address))
    convert_to_ipv4(packet, prefix->length);
  const auto receiver_partition = plan.find_receiver_partition(packet.flow.remote_address);
  if (!receiver_partition)
    return add_entry(losses, {packet.flow, Direction::kOutbound, LossScope::kFlow, has_answer});
  // The receiver knows this flow by the sender's public end, which only the first pass would show.
  LostReplies entry = widen_scope({swap_flow_ends(packet.flow), Direction::kInbound,
                                   LossScope::kFlow, has_answer, /*is_hairpin=*/1},
                                  LossScope::kReceiver);
  entry.flow.remote_address = packet.flow.local_address;
  add_entry(open_partition(*receiver_partition, start_time), entry);
}

void LossLedger::submit_reports(ReportSink submit) {
  for (auto& [partition, losses] : partitions_) submit_report(partition, losses, submit);
  std::erase_if(partitions_, [](const auto& partition) {
    return partition.second.backlog.empty() && partition.second.start_time == MonotonicTime::max();
  });
}

void LossLedger::submit_report(std::uint32_t partition, PartitionLosses& losses,
                               ReportSink submit) {
  // Removes the report's entries from `entries` if it is taken.
  const auto submit_entries = [&](std::vector<LostReplies>& entries, MonotonicTime start_time) {
    const auto report = std::span(entries).last(std::min(entries.size(), kMaxEntriesPerReport));
    const ByteView body{reinterpret_cast<const std::uint8_t*>(report.data()), report.size_bytes()};
    if (!submit(partition, body, start_time)) return false;
    entries.resize(entries.size() - report.size());
    return true;
  };
  for (TypeLosses& type : losses.types) {
    while (losses.backlog.empty() && type.entries.size() > kMaxEntriesPerList &&
           list_entries(type).size() + losses.types.size() > kMaxEntriesPerList &&
           try_widen_busiest_sender(type)) {
    }
  }
  entry_count_ -= losses.backlog.size();
  if (!losses.backlog.empty()) {
    submit_entries(losses.backlog, losses.backlog_start_time);
  } else if (auto entries = list_entries(losses); submit_entries(entries, losses.start_time)) {
    for (const TypeLosses& type : losses.types) entry_count_ -= type.entries.size();
    losses = {.backlog = std::move(entries), .backlog_start_time = losses.start_time};
  }
  entry_count_ += losses.backlog.size();
  if (losses.backlog.empty()) losses.backlog_start_time = MonotonicTime::max();
}

LossLedger::PartitionLosses& LossLedger::open_partition(std::uint32_t partition,
                                                        MonotonicTime start_time) {
  PartitionLosses& losses = partitions_[partition];
  losses.start_time = std::min(losses.start_time, start_time);
  return losses;
}

void LossLedger::add_entry(PartitionLosses& losses, const LostReplies& entry) {
  const LostReplies type = widen_scope(entry, LossScope::kPartition);
  auto found = std::ranges::find(losses.types, type, &TypeLosses::type);
  if (found == losses.types.end()) found = losses.types.insert(found, {type});
  auto& entries = found->entries;
  if (found->is_saturated || entries.contains(entry)) return;
  if (std::ranges::count(found->senders, make_sender_entry(entry)) != 0) return;
  entry_count_ -= entries.size();
  std::size_t& flow_count = entries[widen_scope(entry, LossScope::kReceiver)];
  flow_count += entry.scope == LossScope::kFlow ? 1 : kMaxFlowsPerReceiver + 1;
  if (flow_count <= kMaxFlowsPerReceiver) entries.emplace(entry, 0);
  const std::size_t max_entry_count =
      entry_count_ < kMaxTotalEntryCount ? kMaxEntriesPerType : kMaxEntriesPerReport;
  entry_count_ += entries.size();
  while (entries.size() > max_entry_count) {
    if (try_widen_busiest_sender(*found)) continue;
    found->is_saturated = true;
    entry_count_ -= std::exchange(entries, {}).size();
  }
}

// Replaces the flows of one sender by its entry, if it has its share of those that are listed.
bool LossLedger::try_widen_busiest_sender(TypeLosses& type) {
  if (type.type.is_hairpin != 0 || type.senders.size() == kMaxSendersPerType) return false;
  absl::flat_hash_map<LostReplies, std::vector<LostReplies>, EntryHash> flows_by_sender;
  const std::vector<LostReplies> entries = list_entries(type);
  for (const LostReplies& entry : entries) {
    if (entry.scope == LossScope::kFlow) flows_by_sender[make_sender_entry(entry)].push_back(entry);
  }
  // The bytes decide a tie, so that the result does not depend on the seed of the hash.
  const auto busiest = std::ranges::max_element(flows_by_sender, {}, [](const auto& sender) {
    return std::pair(sender.second.size(), get_text(get_bytes(sender.first)));
  });
  if (busiest == flows_by_sender.end() ||
      busiest->second.size() <
          std::max(entries.size() / (2 * kMaxSendersPerType), kMaxFlowsPerReceiver)) {
    return false;
  }
  type.senders.push_back(busiest->first);
  entry_count_ -= type.entries.size();
  for (const LostReplies& flow : busiest->second) {
    type.entries.erase(flow);
    const auto receiver = type.entries.find(widen_scope(flow, LossScope::kReceiver));
    if (--receiver->second == 0) type.entries.erase(receiver);
  }
  entry_count_ += type.entries.size();
  return true;
}

std::vector<LostReplies> LossLedger::list_entries(const TypeLosses& type) {
  if (type.is_saturated) return {type.type};
  std::vector<LostReplies> entries = type.senders;
  for (const auto& [entry, count] : type.entries) {
    const bool is_widened =
        type.entries.at(widen_scope(entry, LossScope::kReceiver)) > kMaxFlowsPerReceiver;
    if (is_widened == (entry.scope == LossScope::kReceiver)) entries.push_back(entry);
  }
  return entries;
}

// The result is sorted, so that it does not depend on the seed of the hash.
std::vector<LostReplies> LossLedger::list_entries(const PartitionLosses& losses) {
  std::vector<std::vector<LostReplies>> entries_by_type;
  entries_by_type.reserve(losses.types.size());
  for (const TypeLosses& type : losses.types) entries_by_type.push_back(list_entries(type));
  std::ranges::stable_sort(entries_by_type, {}, &std::vector<LostReplies>::size);
  std::vector<LostReplies> result;
  for (const std::vector<LostReplies>& entries : entries_by_type) {
    if (result.size() + entries.size() + entries_by_type.size() <= kMaxEntriesPerList) {
      result.insert(result.end(), entries.begin(), entries.end());
    } else {
      result.push_back(widen_scope(entries.front(), LossScope::kPartition));
    }
  }
  std::ranges::sort(result, {},
                    [](const LostReplies& entry) { return get_text(get_bytes(entry)); });
  return result;
}

std::vector<LostReplies> decode_lost_replies(ByteView body) {
  if (body.size() % sizeof(LostReplies) != 0 ||
      body.size() > LossLedger::kMaxEntriesPerReport * sizeof(LostReplies)) {
    throw DecodeError(fmt::format("loss record has {} bytes, expected up to {} entries of {}",
                                  body.size(), LossLedger::kMaxEntriesPerReport,
                                  sizeof(LostReplies)));
  }
  std::vector<LostReplies> entries;
  for (ByteReader reader(body); !reader.is_at_end();) {
    const LostReplies& entry = entries.emplace_back(
        load_unaligned<LostReplies>(reader.read_bytes(sizeof(LostReplies)).data()));
    if (entry.direction > Direction::kInbound || entry.scope > LossScope::kSender) {
      throw DecodeError(fmt::format("loss record has direction {} and scope {}",
                                    static_cast<int>(entry.direction),
                                    static_cast<int>(entry.scope)));
    }
  }
  return entries;
}

}  // namespace chainkeeper

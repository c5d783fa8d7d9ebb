#include "edge/edge_client.h"

#include <algorithm>
#include <array>
#include <tuple>

namespace chainkeeper {
namespace {

// Feedback waits this long for an ingress frame that can carry it.
constexpr Duration kFeedbackDelay = 1ms;
constexpr std::size_t kInitialPayloadBytes = 1472;  // Until the route to the leader is known.
constexpr std::size_t kBlockBytes = std::size_t{255} << 10U;
constexpr Duration kProbeInterval = 8ms;
constexpr Duration kFullWindowDelay = 2ms;

// The records in flight exceed the second-level cache, and the hardware's prefetcher stops at each
// page. This loads the bytes that follow `record` at a fixed distance, which need not exist.
void prefetch_later_record(const std::uint8_t* record, std::size_t byte_count) {
  constexpr std::size_t kDistanceBytes = 4096;
  const std::uintptr_t start = reinterpret_cast<std::uintptr_t>(record) + kDistanceBytes;
  for (std::size_t offset = 0; offset < byte_count; offset += 64) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    __builtin_prefetch(reinterpret_cast<const void*>(start + offset));
  }
}

}  // namespace

EdgeClient::EdgeClient(Transport& transport, GroupLocator& locator, const ClusterLayout& layout,
                       const EdgeOptions& options)
    : transport_(transport),
      locator_(locator),
      cluster_id_(layout.cluster_id),
      options_(options),
      streams_(layout.partition_count) {
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    streams_[index].partition = index;
    set_max_frame_size(streams_[index], kInitialPayloadBytes);
  }
}

MutableByteView EdgeClient::append_record(std::uint32_t partition, RecordKind kind, Time time,
                                          std::size_t body_byte_count) {
  CHECK_INVARIANT(body_byte_count <= kMaxPacketBytes, "record has {} bytes", body_byte_count);
  Stream& stream = streams_[partition];
  const std::size_t byte_count = kRecordHeaderBytes + body_byte_count;
  const bool is_block_full =
      stream.block_offset + kIngressHeaderBytes + byte_count > stream.block.size();
  const bool is_frame_full =
      is_block_full ||
      stream.block_offset - stream.open_frame_offset + byte_count > stream.max_frame_byte_count;
  if (is_frame_full) close_frame(stream);
  if (is_block_full) {
    stream.block = SharedBytes::allocate(kBlockBytes);
    stream.open_frame_offset = stream.block_offset = 0;
  }
  if (stream.closed == stream.appended) stream.block_offset += kIngressHeaderBytes;
  if (stream.appended == stream.received) stream.progress_time = now_;
  ++stream.appended;
  stream.queued_byte_count += byte_count;
  if (is_frame_full) send_frames(stream);
  std::uint8_t* record = stream.block.get_mutable_data() + stream.block_offset;
  stream.block_offset += byte_count;
  prefetch_later_record(record, byte_count);
  return write_record_header(record, kind, time, body_byte_count);
}

bool EdgeClient::submit_record(std::uint32_t partition, const Record& record) {
  if (!has_capacity(partition)) return false;
  // std::ranges::copy of libstdc++ 12 does not call memmove for spans.
  std::copy_n(record.body.data(), record.body.size(),
              append_record(partition, record.kind, record.time, record.body.size()).data());
  return true;
}

void EdgeClient::flush() {
  for (Stream& stream : streams_) {
    if (stream.closed == stream.appended) continue;
    close_frame(stream);
    send_frames(stream);
  }
}

std::uint64_t EdgeClient::get_pending_count() const {
  std::uint64_t count = 0;
  for (const Stream& stream : streams_) count += stream.appended - stream.received;
  return count;
}

void EdgeClient::handle_frame(const SocketAddress& from, ByteView datagram, MonotonicTime now) {
  now_ = now;
  ByteReader reader(datagram.subspan(1));
  const auto header = decode<EgressHeader>(reader);
  if (header.edge_incarnation != transport_.get_id().incarnation ||
      header.partition >= streams_.size()) {
    return;
  }
  Stream& stream = streams_[header.partition];
  if (!adopt_leader(stream, header.generation, header.term, from)) return;
  if (std::max({header.stamped, header.feedback.received, header.position.base}) >
      stream.transmitted) {
    throw DecodeError("egress frame acknowledges records that were not sent");
  }
  note_stamped_frames(stream, header.stamped);
  if (stream.window.handle_feedback(header.feedback) && header.is_window_full) {
    stream.resume_time = now + kFullWindowDelay;
  }
  receive_outcomes(stream, header, reader.get_remaining());
  send_frames(stream);
}

void EdgeClient::handle_new_leader(const GroupLocation& location, MonotonicTime now) {
  now_ = now;
  Stream& stream = streams_.at(location.group.index);
  adopt_leader(stream, location.generation, location.term, location.leader.address);
  send_frames(stream);
}

MonotonicTime EdgeClient::poll(MonotonicTime now) {
  now_ = now;
  MonotonicTime deadline = MonotonicTime::max();
  for (Stream& stream : streams_) {
    if (stream.closed > stream.received) {
      send_frames(stream);
      if (stream.resume_time > now) deadline = std::min(deadline, stream.resume_time);
      if (!stream.leader || now - stream.progress_time >= kProbeInterval) {
        const GroupId group = GroupId::for_partition(stream.partition);
        locator_.refresh(group, now);
        locator_.record_wait(group, Channel::kDatagrams, stream.progress_time, now);
        if (stream.leader && now - stream.probe_time >= kProbeInterval) {
          stream.probe_time = now;
          send_empty_frame(stream, /*is_probe=*/true);
        }
      }
      deadline = std::min(deadline, now + kProbeInterval / 4);
    }
    if (stream.feedback_deadline && now >= *stream.feedback_deadline) {
      send_empty_frame(stream, /*is_probe=*/false);
    }
    if (stream.feedback_deadline) deadline = std::min(deadline, *stream.feedback_deadline);
  }
  return deadline;
}

void EdgeClient::set_max_frame_size(Stream& stream, std::size_t path_payload_byte_count) const {
  const std::size_t byte_count =
      std::min(options_.max_datagram_byte_count, path_payload_byte_count);
  stream.max_frame_byte_count = byte_count - std::min(byte_count, kDatagramTrailerBytes);
}

void EdgeClient::close_frame(Stream& stream) {
  if (stream.closed == stream.appended) return;
  const ByteView datagram =
      stream.block.get_view().first(stream.block_offset).subspan(stream.open_frame_offset);
  stream.frames.push_back({stream.closed, stream.appended, stream.block.slice(datagram)});
  stream.open_frame_offset = stream.block_offset;
  stream.closed = stream.appended;
}

void EdgeClient::send_frames(Stream& stream) {
  const EdgeSequence next = std::max(stream.window.get_next(), stream.stamped);
  if (!stream.leader || next >= stream.closed || now_ < stream.resume_time) return;
  auto frame = std::prev(stream.frames.end());
  if (frame->first > next) frame = std::ranges::upper_bound(stream.frames, next, {}, &Frame::end);
  for (; frame != stream.frames.end() && stream.window.is_open(); ++frame) {
    if (frame->end <= stream.transmitted)
      counters_.resent_record_count += frame->end - frame->first;
    stream.transmitted = std::max(stream.transmitted, frame->end);
    stream.window.add_frame(frame->end, frame->datagram.size());
    send_frame(stream, frame->first, {frame->datagram.get_mutable_data(), frame->datagram.size()},
               /*is_probe=*/!stream.window.is_open(),
               /*has_more=*/stream.window.is_open() && frame->end < stream.appended);
  }
}

void EdgeClient::send_frame(Stream& stream, EdgeSequence first, MutableByteView datagram,
                            bool is_probe, bool has_more) {
  header_.clear();
  header_.write(IngressHeader::kType);
  encode(header_, IngressHeader{cluster_id_,
                                transport_.get_id().incarnation,
                                stream.partition,
                                stream.generation,
                                static_cast<std::uint16_t>(stream.max_frame_byte_count),
                                {stream.stamped, first, stream.window.get_epoch(), is_probe},
                                {stream.received, std::exchange(stream.gap_epoch, 0)},
                                has_more});
  CHECK_INVARIANT(header_.size() == kIngressHeaderBytes, "header has {} bytes", header_.size());
  std::ranges::copy(header_.get_view(), datagram.begin());
  stream.feedback_deadline.reset();
  transport_.send_encoded_datagram(*stream.leader, datagram);
}

void EdgeClient::send_empty_frame(Stream& stream, bool is_probe) {
  std::array<std::uint8_t, kIngressHeaderBytes> datagram{};
  send_frame(stream, std::max(stream.window.get_next(), stream.stamped), datagram, is_probe,
             /*has_more=*/false);
}

// Returns false if a newer leader is known.
bool EdgeClient::adopt_leader(Stream& stream, Generation generation, std::uint64_t term,
                              const SocketAddress& leader) {
  const auto order = std::tie(generation, term) <=> std::tie(stream.generation, stream.term);
  if (std::is_lteq(order)) return std::is_eq(order) && stream.leader;
  const bool was_recovered = generation != stream.generation;
  stream.generation = generation;
  stream.term = term;
  stream.leader = leader;
  set_max_frame_size(stream, transport_.get_max_payload_bytes(leader));
  stream.gap_epoch = 0;
  // After a recovery nobody knows which records were stamped, so none may be sent again.
  if (was_recovered) note_stamped_frames(stream, stream.transmitted);
  stream.window.restart(stream.stamped);
  if (was_recovered) {
    stream.stamps = {};
    report_lost_records(stream, stream.transmitted);
  }
  return true;
}

void EdgeClient::note_stamped_frames(Stream& stream, EdgeSequence stamped) {
  stream.stamped = std::max(stream.stamped, stamped);
  for (; stream.stamped_frame_count < stream.frames.size(); ++stream.stamped_frame_count) {
    const Frame& frame = stream.frames[stream.stamped_frame_count];
    if (frame.end > stream.stamped) break;
    stream.queued_byte_count -= frame.datagram.size() - kIngressHeaderBytes;
  }
}

// Calls `visit(Record, MutableByteView body)` for the first record without an outcome, and then
// forgets it.
template <typename Visitor>
void EdgeClient::retire_record(Stream& stream, Visitor visit) {
  const SharedBytes& datagram = stream.frames.front().datagram;
  ByteReader reader(datagram.get_view().subspan(stream.received_offset));
  const Record record = read_record(reader);
  std::uint8_t* body = datagram.get_mutable_data() + stream.received_offset + kRecordHeaderBytes;
  stream.received_offset += kRecordHeaderBytes + record.body.size();
  ++stream.received;
  prefetch_later_record(body, kRecordHeaderBytes + record.body.size());
  visit(record, MutableByteView{body, record.body.size()});
  if (stream.received < stream.frames.front().end) return;
  note_stamped_frames(stream, stream.received);
  stream.frames.pop_front();
  --stream.stamped_frame_count;
  stream.received_offset = kIngressHeaderBytes;
  if (stream.received == stream.appended) stream.block = {};  // An idle stream holds no memory.
}

void EdgeClient::receive_outcomes(Stream& stream, const EgressHeader& header, ByteView actions) {
  report_lost_records(stream, header.position.base);
  const bool has_gap = header.position.first > stream.received;
  if (has_gap) stream.gap_epoch = header.position.epoch;
  if (has_gap || header.position.is_probe) {
    stream.feedback_deadline = now_;
  } else if (header.record_count > 0 && !stream.feedback_deadline) {
    stream.feedback_deadline = now_ + kFeedbackDelay;
  }
  if (has_gap) return;
  MergedActions merged_actions(actions);
  const EdgeSequence end = std::min(header.position.first + header.record_count, stream.stamped);
  for (EdgeSequence sequence = header.position.first; sequence < end; ++sequence) {
    if (sequence < stream.received) {
      ++counters_.repeated_outcome_count;
      merged_actions.skip_next();
      continue;
    }
    BatchStamps& stamps = stream.stamps;
    if (stamps.batch != header.stamps.batch) stamps = header.stamps;
    stream.progress_time = now_;
    retire_record(stream, [&](const Record& record, MutableByteView body) {
      stamps.min_time = std::max(stamps.min_time, std::min(record.time, stamps.max_time));
      Outcome outcome{
          .kind = record.kind, .time = stamps.min_time, .sequence = stamps.first_sequence};
      stamps.first_sequence += record.kind == RecordKind::kTick ? 0 : 1;
      merged_actions.apply_next(body, outcome, generated_packets_);
      handle_outcome_(stream.partition, outcome);
    });
  }
}

void EdgeClient::report_lost_records(Stream& stream, EdgeSequence end) {
  while (stream.received < end) {
    ++counters_.lost_record_count;
    retire_record(stream, [&](const Record& /*record*/, MutableByteView /*body*/) {
      handle_outcome_(stream.partition, Outcome{.verdict = Verdict::kLost});
    });
  }
}

}  // namespace chainkeeper

// The part of EdgeClient that queues records, and sends them in frames.
#include "edge/edge_client.h"

#include <algorithm>

#include "runtime/record_prefetch.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kInitialPayloadBytes = 1472;  // Until the route to the leader is known.
constexpr std::size_t kBlockBytes = std::size_t{255} << 10U;
constexpr Duration kMaxContactAge = 2s;
constexpr std::size_t kMaxHeldFrameBytes = std::size_t{384} << 10U;  // The next one may follow.
// Of all partitions together: at most 140 MB, for 500,000 flows or more.
constexpr std::size_t kMaxWaiverEntryCount = 2'000'000;
// `flush` reads no clock, so it assumes this delay since the last poll.
constexpr Duration kMaxWaiverClockLag = 100ms;
// A link's full buffer loses several segments at once. Sparse random loss shows no bottleneck.
constexpr std::size_t kMinOverflowSegmentCount = 3;

}  // namespace

EdgeClient::EdgeClient(Transport& transport, GroupLocator& locator, const ClusterLayout& layout,
                       const EdgeOptions& options)
    : transport_(transport),
      locator_(locator),
      cluster_id_(layout.cluster_id),
      clock_mode_(layout.clock_mode),
      options_(options),
      window_byte_count_(layout.window_byte_count),
      streams_(layout.partition_count),
      poll_times_(layout.partition_count, MonotonicTime::min()),
      output_{.transport = transport},
      status_(transport, layout.cluster_id, options.role, options.identity) {
  if (clock_mode_ != ClockMode::kLive) options_.role = EdgeRole::kClient;
  const std::uint64_t seed = transport.get_id().incarnation;
  if (options.sheds_load && clock_mode_ == ClockMode::kLive) create_schedulers(seed);
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    streams_[index].partition = index;
    set_max_frame_size(streams_[index], kInitialPayloadBytes);
    if (options.ignores_payload_waivers) continue;
    streams_[index].waivers =
        WaiverTable(kMaxWaiverEntryCount / streams_.size(), seed, options.orders_refusals);
  }
}

MutableByteView EdgeClient::append_record(Stream& stream, RecordKind kind, Time time,
                                          std::size_t body_byte_count, const PacketOrigin& origin) {
  CHECK_INVARIANT(body_byte_count <= kMaxPacketBytes, "record has {} bytes", body_byte_count);
  const std::size_t byte_count = kRecordHeaderBytes + body_byte_count;
  const bool is_block_full =
      stream.block_offset + kIngressFrameHeaderBytes + byte_count > stream.block.size();
  const bool is_frame_full =
      is_block_full ||
      stream.block_offset - stream.open_frame_offset + byte_count > stream.max_frame_byte_count;
  if (is_frame_full) close_frame(stream);
  if (is_block_full) {
    stream.block = SharedBytes::allocate(kBlockBytes);
    stream.open_frame_offset = stream.block_offset = 0;
  }
  if (stream.closed == stream.appended) stream.block_offset += kIngressFrameHeaderBytes;
  if (stream.flushed == stream.appended) stream.flush_time = *stream.burst_time;
  if (origin.other_partition) [[unlikely]]
    stream.hairpins.push_back({stream.appended, origin});
  ++stream.appended;
  if (clock_mode_ == ClockMode::kLive) {
    time = Time{origin.arrival_time.time_since_epoch()};
    stream.earliest_arrival_time =
        std::min({stream.earliest_arrival_time, origin.get_earliest_time(), input_start_});
    has_new_packets_ |= is_packet(kind);
    if (stream.scheduler) stream.scheduler->get_credit().record_sent_packet(body_byte_count);
  }
  stream.queued_byte_count += byte_count;
  stream.retained_byte_count += byte_count;
  retained_byte_count_ += byte_count;
  if (is_frame_full) send_frames(stream);
  std::uint8_t* record = stream.block.get_mutable_data() + stream.block_offset;
  stream.block_offset += byte_count;
  prefetch_later_records({record, byte_count});
  return write_record_header(record, kind, time, body_byte_count);
}

bool EdgeClient::submit_record(std::uint32_t partition, const Record& record,
                               const PacketOrigin& origin) {
  CHECK_INVARIANT(options_.sends_commands || !is_command(record.kind),
                  "a record of kind {} needs EdgeOptions::sends_commands",
                  static_cast<int>(record.kind));
  if (!has_capacity(partition)) {
    if (is_packet(record.kind)) record_discard(partition, origin.other_partition);
    return false;
  }
  // std::ranges::copy of libstdc++ 12 does not call memmove for spans.
  std::copy_n(
      record.body.data(), record.body.size(),
      append_record(streams_[partition], record.kind, record.time, record.body.size(), origin)
          .data());
  return true;
}

void EdgeClient::resubmit_packet(std::uint32_t partition, const Outcome& outcome) {
  const auto& [bytes, resumption] = *outcome.refused;
  const MutableByteView body = append_record(streams_[partition], outcome.kind, outcome.time,
                                             bytes.size() + sizeof(resumption), outcome_origin_);
  std::copy_n(bytes.data(), bytes.size(), body.data());
  store_unaligned(body.data() + bytes.size(), resumption);
  mark_resumed(body);
}

void EdgeClient::flush() {
  for (const Stream& stream : streams_) flush_partition(stream.partition);
}

void EdgeClient::flush_partition(std::uint32_t partition) {
  Stream& stream = streams_[partition];
  stream.is_flush_requested = false;
  if (stream.flushed == stream.appended) return;
  close_frame(stream);
  stream.flushed = stream.closed;
  stream.held_byte_count = 0;
  if (now_ >= *stream.burst_time) *stream.burst_time = now_ + get_spacing(stream);
  request_poll(stream);
  send_frames(stream);
}

void EdgeClient::flush_partitions(std::span<std::uint32_t> partitions) {
  std::ranges::sort(partitions, {}, [this](std::uint32_t partition) {
    return std::pair(streams_[partition].leader, partition);
  });
  for (const std::uint32_t partition : partitions) flush_partition(partition);
}

void EdgeClient::request_flush(std::uint32_t partition) {
  Stream& stream = streams_[partition];
  if (stream.flushed == stream.appended || now_ >= get_next_flush_time(partition))
    return flush_partition(partition);
  stream.is_flush_requested = true;
  request_poll(stream);
}

std::shared_ptr<MonotonicTime> EdgeClient::find_burst_time(const SocketAddress& leader) {
  if (burst_times_.size() > 2 * streams_.size())
    std::erase_if(burst_times_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<MonotonicTime> time = burst_times_[leader].lock();
  if (!time) burst_times_[leader] = time = std::make_shared<MonotonicTime>();
  return time;
}

std::uint64_t EdgeClient::get_pending_count() const {
  std::uint64_t count = 0;
  for (const Stream& stream : streams_) count += get_pending_count(stream.partition);
  return count;
}

MonotonicTime EdgeClient::poll(MonotonicTime now) {
  now_ = now;
  input_start_ = MonotonicTime::max();
  spacer_.update_spacing(transport_.get_send_cost(), latency_, now);
  MonotonicTime deadline = report_status();
  if (scheduler_context_) deadline = std::min(deadline, poll_schedulers());
  for (std::size_t index = 0; index < poll_times_.size(); ++index) {
    if (now >= poll_times_[index]) poll_times_[index] = poll_stream(streams_[index]);
    deadline = std::min(deadline, poll_times_[index]);
  }
  return std::min(deadline, send_probes());
}

// Returns the next deadline.
MonotonicTime EdgeClient::poll_stream(Stream& stream) {
  if (stream.is_flush_requested) request_flush(stream.partition);
  MonotonicTime deadline =
      stream.is_flush_requested ? get_next_flush_time(stream.partition) : MonotonicTime::max();
  // A probe would replace this reply, and does not show the leader that its datagrams arrive.
  if (stream.link.is_report_due())
    stream.link.send_report(/*is_probe=*/false, prepare_output(stream));
  if (stream.flushed > stream.received) {
    for (auto frame = stream.frames.rbegin(); frame != stream.frames.rend() && !frame->time;
         ++frame) {
      if (frame->end <= stream.flushed) frame->time = now_;
    }
    send_frames(stream);
  }
  if (stream.flushed > stream.received || stream.unflushed.get_packet_count() > 0)
    deadline = std::min(deadline, probe_waiting_stream(stream));
  const bool awaits_flush = options_.holds_full_frames && stream.flushed < stream.appended &&
                            stream.flushed == stream.received;
  if (stream.feedback_deadline && !awaits_flush) {
    if (now_ >= *stream.feedback_deadline) {
      stream.link.send_report(/*is_probe=*/false, prepare_output(stream));
    } else {
      deadline = std::min(deadline, *stream.feedback_deadline);
    }
  }
  // `flush` reads no clock, and must know that this time has passed.
  if (const MonotonicTime end = stream.contact_time + kMaxContactAge; now_ < end)
    deadline = std::min(deadline, end);
  if (const auto time = get_live_time(); time && stream.waivers.get_entry_count() > 0) {
    stream.waivers.advance_time(*time);
    deadline = std::min(deadline, get_next_multiple(now_, kMaxWaiverClockLag));
  }
  return deadline;
}

// A full frame fills the datagrams that one system call can send.
void EdgeClient::set_max_frame_size(Stream& stream, std::size_t path_payload_byte_count) const {
  if (options_.max_datagram_byte_count == 1)
    return stream.link.set_max_payload_bytes(path_payload_byte_count);
  stream.link.set_max_payload_bytes(
      std::min(options_.max_datagram_byte_count, path_payload_byte_count));
  const std::size_t byte_count = stream.link.get_max_payload_bytes();
  const std::size_t datagram_count = std::min(kMaxDatagramBytes / byte_count, kMaxDatagramsPerCall);
  stream.max_frame_byte_count =
      datagram_count * (byte_count - kDatagramTrailerBytes - kIngressContinuationBytes) -
      (kIngressHeaderBytes - kIngressContinuationBytes);
}

void EdgeClient::close_frame(Stream& stream) {
  if (stream.closed == stream.appended) return;
  request_poll(stream);
  const ByteView bytes =
      stream.block.get_view().first(stream.block_offset).subspan(stream.open_frame_offset);
  Frame& frame =
      stream.frames.emplace_back(Frame{stream.closed, stream.appended, stream.block.slice(bytes)});
  frame.earliest_arrival_time = std::exchange(stream.earliest_arrival_time, MonotonicTime::max());
  frame.close_time = now_;
  if (stream.scheduler) frame.mark = stream.scheduler->get_credit().get_mark();
  stream.open_frame_offset = stream.block_offset;
  stream.closed = stream.appended;
  stream.held_byte_count += bytes.size();
  if (options_.holds_full_frames && stream.held_byte_count < kMaxHeldFrameBytes) return;
  stream.flushed = stream.closed;
  stream.held_byte_count = 0;
}

void EdgeClient::send_frames(Stream& stream) {
  if (!stream.leader || stream.is_window_full) return;
  if (stream.link.has_lost_segments()) {
    const std::size_t lost_count = stream.link.resend_lost_segments(prepare_output(stream));
    counters_.resent_record_count += lost_count;
    if (stream.scheduler && lost_count >= kMinOverflowSegmentCount)
      stream.scheduler->get_credit().record_lost_segments();
  }
  const EdgeSequence next = std::max(stream.sent, stream.stamped);
  if (next >= stream.flushed || !stream.link.can_send_frame()) return;
  // Records that are sent to a generation which `recover` has ended are lost, so an idle stream
  // asks first.
  if (stream.transmitted == stream.received && now_ - stream.contact_time >= kMaxContactAge) {
    return request_probe(stream);
  }
  auto frame = std::prev(stream.frames.end());
  if (frame->first > next) frame = std::ranges::upper_bound(stream.frames, next, {}, &Frame::end);
  for (;
       frame != stream.frames.end() && frame->end <= stream.flushed && stream.link.can_send_frame();
       ++frame)
    send_frame(stream, *frame);
}

void EdgeClient::send_frame(Stream& stream, Frame& frame) {
  if (frame.sent_bytes.empty()) {
    stream.waivers.set_outcome_count(stream.received);
    frame.sent_bytes =
        stream.waivers.omit_payloads(frame.bytes, kIngressFrameHeaderBytes, frame.end,
                                     get_live_time(kMaxWaiverClockLag), counters_.omissions);
    if (frame.sent_bytes.data() != frame.bytes.data())
      frame.min_waiver_sequence = stream.reload_end_sequence;
  } else if (frame.min_waiver_sequence < stream.reload_end_sequence) {
    frame.sent_bytes =
        stream.waivers.restore_payloads(frame.bytes, frame.sent_bytes, kIngressFrameHeaderBytes);
    frame.min_waiver_sequence = kNoOmission;
  }
  if (frame.end <= stream.transmitted) counters_.resent_record_count += frame.end - frame.first;
  stream.transmitted = std::max(stream.transmitted, frame.end);
  stream.sent = frame.end;
  frame_header_.clear();
  frame_header_.write(FrameSize{});
  encode(frame_header_, IngressFrameHeader{frame.first, /*has_more=*/frame.end < stream.appended,
                                           frame.min_waiver_sequence, frame.earliest_arrival_time});
  CHECK_INVARIANT(frame_header_.size() == kIngressFrameHeaderBytes, "header has {} bytes",
                  frame_header_.size());
  std::ranges::copy(frame_header_.get_view(), frame.sent_bytes.get_mutable_data());
  stream.link.send_frame(frame.sent_bytes, now_, prepare_output(stream));
}

// The caller sends at least one datagram.
StreamOutput& EdgeClient::prepare_output(Stream& stream) {
  const std::uint64_t incarnation = transport_.get_id().incarnation;
  output_.peer = *stream.leader;
  set_max_frame_size(stream, transport_.get_max_payload_bytes(output_.peer));
  set_datagram_header(
      output_.header,
      IngressHeader{cluster_id_, incarnation, stream.partition, stream.generation, stream.term,
                    static_cast<std::uint16_t>(stream.link.get_max_payload_bytes()), stream.stamped,
                    stream.unflushed.get_first_sequence(stream.received), options_.sends_commands,
                    now_, options_.identity.interface_hash});
  if (handle_release_) store_unaligned(output_.header.data(), HoldingIngress::kType);
  set_datagram_header(output_.continuation_header,
                      IngressContinuation{incarnation, stream.partition});
  stream.feedback_deadline.reset();
  return output_;
}

// With a live clock the edge does not know the next stamp time, so waivers expire by its own clock.
std::optional<Time> EdgeClient::get_live_time(Duration offset) const {
  if (clock_mode_ != ClockMode::kLive) return std::nullopt;
  return Time{now_.time_since_epoch() + offset};
}

}  // namespace chainkeeper

// What an EdgeClient holds for one partition: its records in frames, and their positions.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>

#include "edge/flush_buffer.h"
#include "edge/packet_scheduler.h"
#include "protocol/datagram_stream.h"
#include "protocol/edge_frames.h"
#include "protocol/edge_status.h"
#include "runtime/waiver_table.h"

namespace chainkeeper {

struct EdgeFrame {
  EdgeSequence first = 0;
  EdgeSequence end = 0;
  SharedBytes bytes;                  // Starts with room for the header.
  std::optional<MonotonicTime> time;  // Of the first poll after it was flushed.
  SharedBytes sent_bytes;  // The same without the waived payloads, from the first transmission.
  MonotonicTime earliest_arrival_time;              // As in IngressFrameHeader.
  std::uint64_t min_waiver_sequence = kNoOmission;  // Of `sent_bytes`; see IngressFrameHeader.
  MonotonicTime close_time;
  ClusterCredit::Mark mark;
};

struct HairpinRecord {
  EdgeSequence sequence = 0;
  PacketOrigin origin;
};

struct EdgeStream {
  std::size_t get_queued_count() const { return scheduler ? scheduler->get_queued_count() : 0; }

  // The uplink's credit: a frame would leave at once. Only a record without an outcome causes
  // probes, and the leader's last report may be stale, so a stream without one always has credit.
  bool has_link_credit() const {
    return (!is_window_full && link.can_send_frame()) || appended == received;
  }

  // Returns what the leader has reported on `frame`, whose last outcome has just arrived.
  FrameDelays get_frame_delays(const EdgeFrame& frame) const;
  // The leader has stamped the records before `end`.
  void record_stamped_frames(EdgeSequence end);
  // Requires that `header` reports a new reload.
  void withdraw_waivers(const EgressHeader& header);

  std::uint16_t partition = 0;
  Generation generation = 0;
  std::uint64_t term = 0;
  std::optional<SocketAddress> leader;
  std::size_t max_frame_byte_count = 0;
  Duration leader_spacing{};  // As in FrameSpacer.
  // The earliest time of the next flushes to that store node. Its streams share the value.
  std::shared_ptr<MonotonicTime> burst_time = std::make_shared<MonotonicTime>();
  MonotonicTime flush_time;  // That value when the first record after a flush was appended.
  bool is_flush_requested = false;

  // Consecutive frames share a block, so that small ones are written and read sequentially.
  SharedBytes block;
  std::size_t open_frame_offset = 0;
  std::size_t block_offset = 0;                                // The end of the open frame.
  MonotonicTime earliest_arrival_time = MonotonicTime::max();  // Of the open frame.
  std::deque<EdgeFrame> frames;  // Closed, until all their records have outcomes.
  std::size_t stamped_frame_count = 0;
  std::size_t queued_byte_count = 0;    // Not yet stamped.
  std::size_t retained_byte_count = 0;  // Of the records in the open frame and in `frames`.
  EdgeSequence appended = 0;
  EdgeSequence closed = 0;
  EdgeSequence flushed = 0;  // The closed frames from here on are held.
  std::size_t held_byte_count = 0;
  EdgeSequence transmitted = 0;  // The highest that was ever sent.
  EdgeSequence stamped = 0;
  EdgeSequence sent = 0;  // To the current leader.
  DatagramStream link;
  bool is_window_full = false;  // The leader's.
  PartitionProgress losses;
  std::unique_ptr<PacketScheduler> scheduler;  // With `sheds_load`.
  std::deque<HairpinRecord> hairpins;  // The records with another pass, until their outcomes.

  EdgeSequence received = 0;
  std::size_t received_offset = kIngressFrameHeaderBytes;  // In the first frame.
  BatchStamps stamps;     // Advanced past the records of that batch that have outcomes.
  BatchDelays delays;     // Of that batch.
  FlushBuffer unflushed;  // The packets that have outcomes, and wait for disks.
  WaiverTable waivers;
  std::uint64_t reload_end_sequence = 0;
  std::optional<MonotonicTime> feedback_deadline;
  MonotonicTime progress_time;
  MonotonicTime wait_check_time;  // Rounded down, so that all streams share their deadlines.
  MonotonicTime probe_time;
  MonotonicTime query_time;
  MonotonicTime contact_time;  // When the leader last confirmed `generation`.
  Duration latency{};          // Smoothed, from the closing of a frame to its last outcome.
};

}  // namespace chainkeeper

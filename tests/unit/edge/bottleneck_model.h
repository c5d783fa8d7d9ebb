// An EdgeClient in simulated time, with three possible bottlenecks: its thread, whose reads,
// queueing and sends take time; its uplink, with a tail-drop queue; and the instance behind its
// leader.
#pragma once

#include <deque>
#include <random>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <gtest/gtest.h>

#include "chainkeeper/packet_builder.h"
#include "edge/cluster_client.h"
#include "packet/headers.h"

namespace chainkeeper::bottleneck_model {

enum class Bottleneck : std::uint8_t { kInstance, kUplink, kThread };

struct Settings {
  // Returns what the bottleneck needs for each packet. The two others need a tenth.
  Duration get_packet_duration() const {
    return bottleneck == Bottleneck::kThread ? Duration{2500} : 10us;
  }
  Duration get_packet_duration(Bottleneck part) const {
    return get_packet_duration() / (part == bottleneck ? 1 : 10);
  }
  double get_capacity() const { return 1 / to_seconds(get_packet_duration()); }

  Bottleneck bottleneck = Bottleneck::kInstance;
  Duration path_delay = 1ms;     // The round trip between the edge and the leader.
  Duration cluster_delay = 1ms;  // Of each batch, without a queue.
  Duration uplink_queue = 5ms;
  std::uint64_t seed = 1;
  std::uint16_t partition_count = 1;  // They share the uplink. Each has its own instance.
};

// Poisson traffic of equal senders.
struct Source {
  std::uint32_t first_address = 0;
  std::uint32_t address_count = 1;
  double load = 0;          // A part of the capacity.
  bool is_inbound = false;  // To a new port each time.
  PacketBytes packet;

  std::uint64_t offered_count = 0;
  std::uint64_t dropped_count = 0;
  std::uint64_t forwarded_count = 0;
  std::vector<Duration> delays;  // By offered packet, or Duration::max().
  std::mt19937_64 random;
  MonotonicTime next_time;
};

// One direction of the path.
struct Link final : Transport {
  struct Datagram {
    MonotonicTime arrival_time;
    std::vector<std::uint8_t> bytes;
  };

  Link(const MonotonicTime& clock, std::uint16_t port) : now(clock), id{1, {0x7f00'0001, port}} {}

  const NodeId& get_id() const override { return id; }
  void send_encoded_message(const NodeId& /*to*/, const MessageBuffer& /*message*/) override {}
  void disconnect(const NodeId& /*peer*/) override {}
  void send_encoded_datagram(const SocketAddress& /*to*/, ByteView datagram) override {
    if (free_time - now > max_wait) return;
    if (loss_interval != 0 && ++datagram_count % loss_interval == 0) return;
    free_time = std::max(free_time, now) + scale_duration(1s, seconds_per_byte * datagram.size());
    datagrams.push_back({free_time + delay, {datagram.begin(), datagram.end()}});
  }

  const MonotonicTime& now;
  NodeId id;
  double seconds_per_byte = 0;
  Duration max_wait = 1s;
  Duration delay{};
  std::uint64_t loss_interval = 0;  // It loses one of this many datagrams, or none.
  std::uint64_t datagram_count = 0;
  MonotonicTime free_time;
  std::deque<Datagram> datagrams;
};

// It stamps each frame as one batch, and its instance forwards every packet.
class Leader {
 public:
  Leader(Link& downlink, const Settings& settings, std::uint16_t partition)
      : output_{downlink},
        partition_(partition),
        settings_(settings),
        packet_duration_(settings.get_packet_duration(Bottleneck::kInstance)) {}

  void stall_instance(MonotonicTime end) { free_time_ = std::max(free_time_, end); }

  void handle_datagram(ByteView datagram, MonotonicTime now) {
    const auto accept_frame = [&](ByteView frame) {
      ByteReader reader(frame);
      if (decode<IngressFrameHeader>(reader).first != accepted_) return true;
      const auto count = static_cast<std::uint16_t>(count_records(reader.get_remaining()));
      free_time_ = std::max(free_time_, now) + count * packet_duration_;
      batches_.push_back({accepted_, count, now, free_time_ + settings_.cluster_delay});
      accepted_ += count;
      feedback_time_ = std::min(feedback_time_, now + 3ms);
      return true;
    };
    ByteReader reader(datagram);
    if (const auto type = reader.read<DatagramType>(); type == IngressHeader::kType) {
      if (decode<IngressHeader>(reader).partition != partition_) return;
      const auto header = decode<StreamHeader>(reader);
      stream_.handle_datagram(header, reader.get_remaining(), datagram.size(), accept_frame);
    } else if (type == IngressContinuation::kType) {
      if (decode<IngressContinuation>(reader).partition != partition_) return;
      const auto header = decode<SegmentHeader>(reader);
      stream_.handle_segment(header, reader.get_remaining(), datagram.size(), accept_frame);
    }
  }

  void poll(MonotonicTime now) {
    for (; !batches_.empty() && batches_.front().commit_time <= now; batches_.pop_front()) {
      const Batch& batch = batches_.front();
      EgressFrameHeader header{
          .first = batch.first, .record_count = batch.record_count, .payload_stage_mask = 1};
      header.stamps = {.batch = batch.first + 1,
                       .max_time = Time{batch.stamp_time.time_since_epoch()},
                       .arrivals = {.clock_offset = settings_.path_delay / 2}};
      header.delays.add_delay(BatchStep::kDispatch, batch.commit_time - batch.stamp_time);
      ByteWriter frame;
      frame.write(FrameSize{});
      encode(frame, header);
      stream_.send_frame(frame.release(), now, prepare_output());
    }
    if (stream_.is_report_due() || now >= feedback_time_)
      stream_.send_report(/*is_probe=*/false, prepare_output());
  }

 private:
  struct Batch {
    EdgeSequence first = 0;
    std::uint16_t record_count = 0;
    MonotonicTime stamp_time;
    MonotonicTime commit_time;
  };

  StreamOutput& prepare_output() {
    set_datagram_header(output_.header, EgressHeader{.edge_incarnation = 1,
                                                     .partition = partition_,
                                                     .term = 1,
                                                     .stamped = accepted_,
                                                     .accepted = accepted_});
    stream_.set_max_payload_bytes(1472);
    feedback_time_ = MonotonicTime::max();
    return output_;
  }

  DatagramStream stream_;
  StreamOutput output_;
  std::uint16_t partition_;
  Settings settings_;
  Duration packet_duration_;
  EdgeSequence accepted_ = 0;
  std::deque<Batch> batches_;
  MonotonicTime free_time_;
  MonotonicTime feedback_time_ = MonotonicTime::max();
};

class Model {
 public:
  explicit Model(const Settings& settings)
      : settings_(settings),
        forward_duration_(settings.get_packet_duration(Bottleneck::kThread) - kReadDuration) {
    uplink_.delay = downlink_.delay = settings.path_delay / 2;
    if (settings.bottleneck == Bottleneck::kUplink) limit_uplink(settings.get_packet_duration());
    edge_.set_outcome_handler([this](std::uint32_t, const Outcome& outcome) {
      now_ += forward_duration_;
      finish_packet(load_unaligned<Label>(&outcome.packet[kLabelOffset]));
    });
    edge_.set_queue_handlers({.handle_drop = [this](std::uint32_t, const QueuedPacket& packet) {
      ++sources_[load_unaligned<Label>(&packet.bytes[kLabelOffset]).source_index].dropped_count;
    }});
    for (std::uint16_t partition = 0; partition < settings.partition_count; ++partition) {
      leaders_.emplace_back(downlink_, settings, partition);
      GroupLocation location{.group = GroupId::for_partition(partition), .term = 1};
      location.leader = downlink_.id;
      edge_.handle_new_leader(location, now_);
    }
  }

  // Its packets depend only on the seed, its index and its load.
  Source& add_source(std::uint32_t first_address, std::uint32_t address_count, double load,
                     std::size_t payload_byte_count = kPayloadBytes) {
    Source& source = sources_.emplace_back(Source{first_address, address_count, load});
    source.random.seed(mix_hash(settings_.seed, sources_.size()));
    source.next_time = source_time_;
    source.packet = build_packet({.source = {IpAddress::from_ipv4(1), 1},
                                  .destination = {IpAddress::from_ipv4(2), 2},
                                  .payload = std::string(payload_byte_count, 'x')});
    return source;
  }

  MonotonicTime get_time() const { return now_; }
  std::uint64_t get_pending_count() const { return edge_.get_pending_count(); }
  void stall_instance(Duration duration) {
    for (Leader& leader : leaders_) leader.stall_instance(now_ + duration);
  }
  // Packets wait in the kernel meanwhile.
  void pause_thread(Duration duration) {
    now_ += duration;
    source_time_ += duration;
    turn_duration_ += duration;
  }
  void limit_uplink(Duration packet_duration) {
    uplink_.seconds_per_byte = to_seconds(packet_duration) / kUplinkBytesPerPacket;
    uplink_.max_wait = settings_.uplink_queue;
  }
  // The leader keeps its clock offset, so it reports the added delay of the uplink as a wait.
  void change_path(Duration path_delay, std::uint64_t loss_interval) {
    uplink_.delay = downlink_.delay = path_delay / 2;
    uplink_.loss_interval = loss_interval;
  }

  // The turns are those of GatewayWorker::run_once.
  void run_for(Duration duration) {
    for (source_time_ += duration; now_ < source_time_;) {
      const Duration idle_duration = is_idle_ ? kPollInterval : 0us;
      now_ += idle_duration;
      edge_.get_turn_budget().start_turn(idle_duration, turn_duration_);
      const MonotonicTime start_time = now_;
      run_leader();
      for (auto& datagrams = downlink_.datagrams;
           !datagrams.empty() && datagrams.front().arrival_time <= start_time;
           datagrams.pop_front())
        edge_.handle_datagram(downlink_.id.address, datagrams.front().bytes, now_);
      const MonotonicTime deadline = edge_.poll(now_);
      turn_duration_ = now_ - start_time;
      is_idle_ = deadline > now_ && turn_duration_ < kPollInterval;
      const MonotonicTime read_time = std::min(now_, source_time_);
      const std::ptrdiff_t unread_count = std::ssize(input_);
      for (Source& source : sources_) receive_packets(source, read_time);
      std::ranges::stable_sort(input_.begin() + unread_count, input_.end(), {},
                               &Input::arrival_time);
      for (std::size_t count = 0; count < kMaxReadCount && !input_.empty(); ++count) {
        offer_packet(input_.front());
        input_.pop_front();
      }
      edge_.flush();
      now_ += 10us;
    }
  }

 private:
  static constexpr Duration kPollInterval = 250us;
  static constexpr Duration kReadDuration{200};
  // What waiting adds to a packet's forwarding time, in an ArrivalQueue and in a FairQueue.
  static constexpr Duration kArrivalQueueDuration{100};
  static constexpr Duration kFairQueueDuration{600};
  static constexpr std::size_t kMaxReadCount = 4096;
  static constexpr std::size_t kLabelOffset = ipv4::kMinHeaderBytes + udp::kHeaderBytes;
  static constexpr std::size_t kPayloadBytes = 200;
  static constexpr double kUplinkBytesPerPacket =
      1.04 * (kRecordHeaderBytes + kLabelOffset + kPayloadBytes);

  struct Label {
    std::uint32_t source_index = 0;
    std::uint32_t address = 0;
    std::uint64_t packet_index = 0;
    MonotonicTime arrival_time;
  };
  using Input = Label;

  // The leader has its own CPU, so it handles each datagram at its arrival.
  void run_leader() {
    for (; leader_time_ < now_; leader_time_ += 50us) {
      for (auto& datagrams = uplink_.datagrams;
           !datagrams.empty() && datagrams.front().arrival_time <= leader_time_;
           datagrams.pop_front()) {
        for (Leader& leader : leaders_)
          leader.handle_datagram(datagrams.front().bytes, leader_time_);
      }
      for (Leader& leader : leaders_) leader.poll(leader_time_);
    }
  }

  void receive_packets(Source& source, MonotonicTime end) {
    if (source.load == 0) source.next_time = end;
    const auto index = static_cast<std::uint32_t>(
        std::ranges::find(sources_, &source, [](Source& other) { return &other; }) -
        sources_.begin());
    while (source.next_time < end) {
      const auto address =
          static_cast<std::uint32_t>(source.first_address + source.random() % source.address_count);
      input_.push_back({index, address, source.offered_count++, source.next_time});
      source.delays.push_back(Duration::max());
      source.next_time +=
          scale_duration(1s, std::exponential_distribution<double>(
                                 source.load * settings_.get_capacity())(source.random));
    }
  }

  void offer_packet(const Input& input) {
    Source& source = sources_[input.source_index];
    const std::size_t local = source.is_inbound ? 1 : 0;
    store_big_endian32(&source.packet[ipv4::kSourceOffset + 4 * local], input.address);
    store_big_endian32(&source.packet[ipv4::kSourceOffset + 4 * (1 - local)], 0xcb00'7101);
    store_big_endian32(&source.packet[ipv4::kMinHeaderBytes],
                       source.is_inbound ? mix_hash(1, input.packet_index) : 0x1000'01bb);
    store_unaligned(&source.packet[kLabelOffset], input);
    edge_.advance_time(now_ += kReadDuration);
    const std::uint32_t partition = input.address % settings_.partition_count;
    const Admission admission = edge_.offer_packet(
        partition, {source.is_inbound ? RecordKind::kInboundPacket : RecordKind::kOutboundPacket,
                    source.packet,
                    {input.arrival_time}});
    if (admission == Admission::kRefused) ++source.dropped_count;
    if (admission != Admission::kQueued) return;
    now_ += edge_.is_overloaded(partition) ? kFairQueueDuration : kArrivalQueueDuration;
  }

  void finish_packet(const Label& label) {
    Source& source = sources_[label.source_index];
    ++source.forwarded_count;
    source.delays[label.packet_index] = now_ - label.arrival_time;
    if (source.is_inbound) return;
    if (label.packet_index < std::exchange(last_indices_[label.address], label.packet_index))
      ADD_FAILURE() << "the flow of address " << label.address << " is reordered";
  }

  Settings settings_;
  Duration forward_duration_;
  MonotonicTime now_{1000s};
  MonotonicTime source_time_ = now_;  // The end of the current run_for.
  MonotonicTime leader_time_ = now_;
  Link uplink_{now_, 1};
  Link downlink_{leader_time_, 2};
  std::deque<Leader> leaders_;  // By partition.
  ClusterClient client_{
      uplink_,
      {{.cluster_id = 1,
        .partition_count = settings_.partition_count,
        .window_byte_count = 64U << 20U},
       {downlink_.id.address}},
      {.max_datagram_byte_count = 1472, .sheds_load = true, .sends_status = false}};
  EdgeClient& edge_ = client_.get_edge();
  std::deque<Source> sources_;
  std::deque<Input> input_;                                         // In the kernel.
  absl::flat_hash_map<std::uint32_t, std::uint64_t> last_indices_;  // By address.
  Duration turn_duration_{};                                        // Without its reads.
  bool is_idle_ = true;
};

}  // namespace chainkeeper::bottleneck_model

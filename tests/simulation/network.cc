#include "simulation/network.h"

#include <xxhash.h>

#include "simulation/require.h"

namespace chainkeeper::simulation {
namespace {

constexpr std::uint32_t kFirstAddress = 0x0a00'0001;
constexpr std::uint32_t kFirstSharedAddress = 0x0a01'0001;
constexpr std::uint16_t kFirstPort = 7000;
// A node that asks for an immediate poll still lets simulated time advance.
constexpr Duration kMinIterationDuration = 5us;
constexpr Duration kMaxDelayAfterHealing = 100ms;
constexpr Duration kLinkBurstDuration = 50ms;
constexpr Duration kMaxLinkQueueDelay = 200ms;
constexpr std::size_t kTcpSegmentBytes = 1448;
constexpr std::size_t kMaxBufferedInputCount = 4096;
constexpr Duration kMaxIterationCost = 5ms;

std::size_t get_address_index(const SocketAddress& address) { return address.port - kFirstPort; }

SharedBytes join_parts(const MessageBuffer& message) {
  ByteWriter bytes(message.size());
  message.visit_parts([&](ByteView part) { bytes.write_bytes(part); });
  return bytes.release();
}

SharedBytes join_parts(const BulkDatagram& datagram) {
  ByteWriter bytes(datagram.size());
  bytes.write_bytes(datagram.header);
  bytes.write_bytes(datagram.body);
  return bytes.release();
}

}  // namespace

void Process::send_encoded_message(const NodeId& to, const MessageBuffer& message) {
  Process* receiver = network_.find_process(to);
  if (receiver == nullptr) return;
  network_.transmit({InputKind::kMessage, this, receiver, join_parts(message)});
}

bool Process::offer_to_route(const NodeId& to, const MessageBuffer& message) {
  if (!Transport::offer_to_route(to, message)) return false;
  const Envelope envelope{InputKind::kMessage, this, network_.find_process(to),
                          join_parts(message)};
  for (const Network::Observer& observer : network_.send_observers_) observer(envelope);
  return true;
}

void Process::send_encoded_datagram(const SocketAddress& to, ByteView datagram) {
  send_observed_datagram(to, {datagram});
}

// Observers and the filter see each datagram of a bundle.
void Process::send_observed_datagram(const SocketAddress& to, const BulkDatagram& datagram) {
  require(datagram.size() <= kMaxDatagramBytes, "{} sent a datagram of {} bytes", name_,
          datagram.size());
  Process* receiver = network_.find_process(to);
  if (receiver == nullptr) return;
  const Envelope envelope{InputKind::kDatagram, this, receiver, join_parts(datagram)};
  if (!network_.admit(envelope)) return;
  // An observer may have altered the bytes.
  bundler_.send(
      to, {.header = envelope.bytes.get_view(), .may_share_packet = datagram.may_share_packet});
}

void Process::send_packet(const SocketAddress& to, const BulkDatagram& packet) {
  if (is_edge_datagram_type(packet.header[0])) send_cost_ += network_.conditions_.send_cost;
  network_.transmit_admitted(
      {InputKind::kDatagram, this, network_.find_process(to), join_parts(packet)});
}

void Process::limit_receive_rate(int packets_per_second) {
  packet_duration_ = Duration{1s} / packets_per_second;
}

void Process::receive_input(const Envelope& envelope, std::size_t packet_count) {
  if (packet_duration_ == 0s && link_queue_.empty()) return queue_input(envelope);
  const bool is_full =
      packet_duration_ * static_cast<Duration::rep>(link_queue_packet_count_) > kMaxLinkQueueDelay;
  if (is_full && envelope.kind == InputKind::kDatagram) return;
  link_queue_.emplace_back(envelope, packet_count);
  link_queue_packet_count_ += packet_count;
  if (link_queue_.size() == 1) forward_link_queue();
}

void Process::forward_link_queue() {
  const Duration now = network_.scheduler_.get_time();
  for (; !link_queue_.empty(); link_queue_.pop_front()) {
    if (now < link_free_time_)
      return network_.scheduler_.schedule_at(link_free_time_, [this] { forward_link_queue(); });
    const auto& [envelope, packet_count] = link_queue_.front();
    link_free_time_ = std::max(link_free_time_, now - kLinkBurstDuration) +
                      packet_duration_ * static_cast<Duration::rep>(packet_count);
    link_queue_packet_count_ -= packet_count;
    queue_input(envelope);
  }
}

void Process::queue_input(const Envelope& envelope) {
  const bool is_buffer_full = input_cost_ > 0s && inputs_.size() >= kMaxBufferedInputCount;
  if (!is_alive() || (is_buffer_full && envelope.kind == InputKind::kDatagram)) return;
  inputs_.push_back(envelope);
  wake();
}

StreamStatus Process::get_stream_status(const NodeId& peer) const {
  const Process* other = network_.find_process(peer);
  if (other == nullptr) return {};
  const Duration now = network_.scheduler_.get_time();
  const Network::Link& in = network_.get_link(*other, *this);
  const Network::Link& out = network_.get_link(*this, *other);
  const bool is_cut = now < std::max({in.cut_end, in.tcp_block_end, out.cut_end});
  // A message arrives at one instant here, but its bytes would arrive gradually.
  return {.received_byte_count = in.received_byte_count,
          .has_unread_input = now < in.last_message_time && now >= in.hold_end,
          .is_acknowledged = !is_cut && (other->is_alive() || other->is_hung_)};
}

void Process::disconnect(const NodeId& peer) {
  Process* other = network_.find_process(peer);
  if (other != nullptr && other->is_alive()) network_.close_connection(*this, *other);
}

void Process::hang(Duration duration) {
  if (!is_paused()) schedule_hang_notice();
  pause(duration);
}

void Process::schedule_hang_notice() {
  network_.scheduler_.schedule_after(kHangTimeout, [this] {
    if (refuses_connections_ || !(is_hung_ || is_paused())) return;
    for (const TaggedDatagram& notice : hang_notices_) {
      if (notice.tag != hang_tag_) continue;
      Transport::send_bulk_datagram(notice.recipient,
                                    {notice.bytes.get_view(), get_bytes(hang_suffix_)});
    }
    schedule_hang_notice();
  });
}

MonotonicTime Process::get_time() const {
  return MonotonicTime(network_.scheduler_.get_time() + clock_offset_);
}

bool Process::is_paused() const { return network_.scheduler_.get_time() < resume_time_; }

void Process::post_task(Scheduler::Task task) {
  tasks_.push_back(std::move(task));
  wake();
}

void Process::wake() {
  wake_at(network_.scheduler_.get_time() + network_.random_.draw_between(0us, max_input_delay_));
}

void Process::throttle(Duration pause_duration, Duration period, Duration duration) {
  Scheduler& scheduler = network_.scheduler_;
  for (Duration offset{}; offset < duration; offset += period) {
    scheduler.schedule_after(offset, [this, pause_duration, start_time = scheduler.get_time()] {
      if (network_.heal_time_ < start_time) pause(pause_duration);
    });
  }
}

void Process::pause(Duration duration) {
  if (resume_time_ <= iteration_time_) pause_time_ = network_.scheduler_.get_time();
  resume_time_ = std::max(resume_time_, network_.scheduler_.get_time() + duration);
}

void Process::wake_at(Duration time) {
  if (time >= wake_time_) return;
  wake_time_ = time;
  network_.scheduler_.schedule_at(time, [this, time] {
    if (time == wake_time_) request_iteration();
  });
}

void Process::request_iteration() {
  if (!network_.cpus_) return run_iteration();
  if (std::exchange(awaits_cpu_, true)) return;
  network_.cpus_->request_cpu([this, request_time = network_.scheduler_.get_time()] {
    const Duration time = network_.scheduler_.get_time();
    awaits_cpu_ = false;
    cpu_wait_ += time - request_time;
    prioritize_control_datagrams();
    run_iteration();
    return iteration_time_ == time ? busy_end_time_ - time + input_cost_ : 0s;
  });
}

// They get at most half of an iteration.
void Process::prioritize_control_datagrams() {
  auto next = inputs_.begin();
  Duration cost{};
  for (auto input = next; input != inputs_.end() && cost < kMaxIterationCost / 2; ++input) {
    if (input->kind != InputKind::kDatagram || input->bytes.data()[0] >= kFirstBulkDatagramType)
      continue;
    std::rotate(next++, input, std::next(input));
    cost += input_cost_;
  }
}

void Process::run_iteration() {
  const Duration time = network_.scheduler_.get_time();
  wake_time_ = Duration::max();
  if (!is_alive()) return;
  if (is_paused()) return wake_at(resume_time_);
  if (time < busy_end_time_) return wake_at(busy_end_time_);
  record_descheduled_time();
  // A process that was stopped in the middle of its loop polls before it reads its input.
  if (time == resume_time_ && network_.random_.draw_chance(0.5)) node_->poll(get_time());
  for (const Scheduler::Task& task : std::exchange(tasks_, {})) task();
  try {
    for (busy_end_time_ = time; !inputs_.empty() && busy_end_time_ < time + kMaxIterationCost;
         inputs_.pop_front()) {
      busy_end_time_ += network_.deliver_packet(inputs_.front()) * input_cost_;
    }
  } catch (const ProcessCrash& crash) {
    if (crash.exit_delay == Duration::zero()) return network_.kill(*this);
    network_.kill(*this, /*is_silent=*/true);
    is_hung_ = true;
    schedule_hang_notice();
    return network_.scheduler_.schedule_after(crash.exit_delay,
                                              [this] { network_.close_sockets(*this); });
  }
  const MonotonicTime deadline = node_->poll(get_time());
  bundler_.flush();
  if (!inputs_.empty()) wake_at(busy_end_time_);
  if (deadline == MonotonicTime::max()) return;
  const Duration timer_time = time + std::max(deadline - get_time(), kMinIterationDuration);
  if (timer_time >= wake_time_) return;
  // An unchanged deadline still has its event.
  if (std::exchange(timer_time_, timer_time) == timer_time) wake_time_ = timer_time;
  wake_at(timer_time);
}

void Process::record_descheduled_time() {
  const Duration time = network_.scheduler_.get_time();
  const Duration descheduled_time =
      std::max(std::exchange(cpu_wait_, {}),
               resume_time_ > iteration_time_ ? resume_time_ - pause_time_ : 0s);
  get_slowdown_tracker().record_interval(time - std::exchange(iteration_time_, time),
                                         descheduled_time, get_time());
}

Duration Process::enqueue_message(std::size_t byte_count) {
  send_queue_end_time_ = std::max(send_queue_end_time_, network_.scheduler_.get_time());
  return send_queue_end_time_ += byte_duration_ * static_cast<Duration::rep>(byte_count);
}

Process& Network::add_process(const std::string& name, std::optional<std::uint32_t> host_index) {
  const auto previous = std::ranges::find(latest_processes_, name, &Process::get_name);
  const auto index = static_cast<std::uint32_t>(previous - latest_processes_.begin());
  if (previous == latest_processes_.end()) {
    latest_processes_.emplace_back();
    links_.emplace_back();
    for (std::vector<Link>& row : links_) row.resize(links_.size());
  } else {
    kill(**previous);
    (*previous)->refuses_connections_ = true;
  }
  const NodeId id{random_.draw() | 1U,
                  {host_index ? kFirstSharedAddress + *host_index : kFirstAddress + index,
                   static_cast<std::uint16_t>(kFirstPort + index)}};
  processes_.push_back(std::make_unique<Process>(*this, name, id, random_.draw_between(5s, 1000s)));
  latest_processes_[index] = process_by_incarnation_[id.incarnation] = processes_.back().get();
  return *processes_.back();
}

Process& Network::replace_process(std::vector<Process*>& processes, std::string_view role,
                                  std::size_t index, std::optional<std::uint32_t> host_index) {
  processes.resize(std::max(processes.size(), index + 1));
  processes[index] = &add_process(fmt::format("{}:{}", role, index), host_index);
  return *processes[index];
}

void Network::kill(Process& process, bool is_silent) {
  if (!process.is_alive()) return;
  process.node_.reset();
  process.inputs_.clear();
  if (!is_silent) close_sockets(process);
}

void Network::close_sockets(Process& process) {
  process.refuses_connections_ = true;
  for (Process* peer : latest_processes_) {
    const bool was_connected = std::exchange(get_link(process, *peer).is_connected, false) ||
                               std::exchange(get_link(*peer, process).is_connected, false);
    if (was_connected) transmit({InputKind::kDisconnect, &process, peer});
  }
}

void Network::cut(const Process& from, const Process& to, Duration duration, bool holds_messages) {
  Link& link = get_link(from, to);
  link.cut_end = std::max(link.cut_end, scheduler_.get_time() + duration);
  link.holds_messages = holds_messages;
}

void Network::isolate(const Process& process, Duration duration, bool holds_messages) {
  for (const Process* peer : latest_processes_) {
    if (peer == &process) continue;
    cut(process, *peer, duration, holds_messages);
    cut(*peer, process, duration, holds_messages);
  }
}

void Network::block(const Process& from, const Process& to, PacketClass packets,
                    Duration duration) {
  Link& link = get_link(from, to);
  const Duration end = scheduler_.get_time() + duration;
  if (packets == PacketClass::kLarge) link.large_block_end = end;
  if (packets == PacketClass::kAll || packets == PacketClass::kUdp) link.udp_block_end = end;
  if (packets == PacketClass::kAll || packets == PacketClass::kTcp) {
    link.tcp_block_end = get_link(to, from).tcp_block_end = end;
  }
}

void Network::reset_connection(Process& first, Process& second) {
  close_connection(first, second);
  transmit({InputKind::kDisconnect, &second, &first});
}

void Network::heal() {
  heal_time_ = scheduler_.get_time();
  filter_ = nullptr;
  conditions_ = {.latency = conditions_.latency,
                 .jitter = conditions_.jitter,
                 .send_cost = conditions_.send_cost};
  for (std::vector<Link>& row : links_) {
    for (Link& link : row) {
      link.cut_end = link.hold_end = {};
      link.tcp_block_end = link.udp_block_end = link.large_block_end = {};
    }
  }
  // Held messages would block their connection until the time at which the cut was due to end.
  for (Process* from : latest_processes_) {
    for (Process* to : latest_processes_) {
      const Duration delay = get_link(*from, *to).last_message_time - scheduler_.get_time();
      if (delay > kMaxDelayAfterHealing) reset_connection(*from, *to);
    }
  }
  for (const std::unique_ptr<Process>& process : processes_) {
    process->is_output_discarded_ = !process->is_alive();
    process->resume_time_ = {};
    process->max_input_delay_ = kDefaultMaxInputDelay;
    process->receive_delay_ = {};
    process->byte_duration_ = process->packet_duration_ = process->input_cost_ = {};
    process->wake();
  }
}

Process* Network::find_process(const NodeId& id) const {
  const auto found = process_by_incarnation_.find(id.incarnation);
  return found != process_by_incarnation_.end() ? found->second : nullptr;
}

Process* Network::find_process(const SocketAddress& address) const {
  const std::size_t index = get_address_index(address);
  return index < latest_processes_.size() ? latest_processes_[index] : nullptr;
}

Network::Link& Network::get_link(const Process& from, const Process& to) {
  return links_[get_address_index(from.id_.address)][get_address_index(to.id_.address)];
}

void Network::close_connection(Process& closer, Process& peer) {
  bool was_connected = false;
  for (Link* link : {&get_link(closer, peer), &get_link(peer, closer)}) {
    was_connected |= std::exchange(link->is_connected, false);
    ++link->connection_count;
    link->last_message_time = link->hold_end = {};
  }
  if (was_connected) transmit({InputKind::kDisconnect, &closer, &peer});
}

bool Network::admit(const Envelope& envelope) {
  for (const Observer& observer : send_observers_) observer(envelope);
  return !filter_ || filter_(envelope);
}

void Network::transmit_admitted(const Envelope& envelope) {
  Link& link = get_link(*envelope.from, *envelope.to);
  const bool is_datagram = envelope.kind == InputKind::kDatagram;
  if (envelope.kind == InputKind::kMessage) link.is_connected = true;
  if (scheduler_.get_time() < link.cut_end && (is_datagram || !link.holds_messages)) return;
  const Duration block_end =
      std::max(is_datagram ? link.udp_block_end : link.tcp_block_end,
               envelope.bytes.size() > kMaxSmallPacketBytes ? link.large_block_end : Duration{});
  if (is_datagram && scheduler_.get_time() < block_end) return;
  if (!is_datagram) link.hold_end = std::max({link.hold_end, link.cut_end, block_end});
  if (random_.draw_chance(is_datagram ? conditions_.datagram_loss_probability
                                      : conditions_.message_loss_probability)) {
    return;
  }
  schedule_arrival(envelope, link);
  if (random_.draw_chance(conditions_.duplicate_probability)) schedule_arrival(envelope, link);
}

void Network::schedule_arrival(const Envelope& envelope, Link& link) {
  const bool is_datagram = envelope.kind == InputKind::kDatagram;
  const Duration send_time =
      is_datagram ? scheduler_.get_time() : envelope.from->enqueue_message(envelope.bytes.size());
  Duration time = std::max(send_time, is_datagram ? Duration{} : link.hold_end) +
                  conditions_.latency + envelope.to->receive_delay_ +
                  random_.draw_between(0us, conditions_.jitter);
  Duration& last_time = is_datagram ? link.last_datagram_time : link.last_message_time;
  if (random_.draw_chance(conditions_.reorder_probability)) {
    time += random_.draw_between(0us, conditions_.max_reorder_delay);
  } else {
    last_time = time = std::max(time, last_time);
  }
  std::size_t packet_count = 1;
  if (!is_datagram) {
    const auto count_segments = [&] {
      return (link.written_byte_count + kTcpSegmentBytes - 1) / kTcpSegmentBytes;
    };
    const Duration write_time = std::max(scheduler_.get_time(), link.hold_end);
    if (std::exchange(link.write_time, write_time) != write_time) link.written_byte_count = 0;
    const std::size_t earlier_count = count_segments();
    link.written_byte_count += envelope.bytes.size();
    packet_count = count_segments() - earlier_count;
  }
  scheduler_.schedule_at(time, [this, envelope, is_datagram, send_time, packet_count,
                                connection_count = link.connection_count] {
    Process& receiver = *envelope.to;
    if (envelope.kind == InputKind::kMessage) {
      if (receiver.refuses_connections_)
        transmit({InputKind::kDisconnect, &receiver, envelope.from});
      Link& current = get_link(*envelope.from, receiver);
      if (connection_count != current.connection_count) return;
      current.received_byte_count += envelope.bytes.size();
    }
    // The notice of a closed connection, which a cut held, must not outlast the heal.
    if (envelope.kind == InputKind::kDisconnect && send_time < heal_time_ &&
        scheduler_.get_time() > heal_time_ + kMaxDelayAfterHealing) {
      return;
    }
    if (!receiver.is_alive() || (is_datagram && envelope.from->is_output_discarded_)) return;
    receiver.receive_input(envelope, packet_count);
  });
}

void Network::observe_tunneled_messages(const Envelope& datagram) {
  datagram.to->tunnel_decoder_.handle_datagram(
      datagram.from->id_.address, datagram.bytes.get_view(), {},
      [&](const NodeId&, ByteView bytes) {
        const Envelope message{InputKind::kMessage, datagram.from, datagram.to,
                               SharedBytes::copy_from(bytes)};
        for (const Observer& observer : delivery_observers_) observer(message);
      });
}

int Network::deliver_packet(const Envelope& packet) {
  if (packet.kind != InputKind::kDatagram) {
    deliver(packet);
    return 1;
  }
  int count = 0;
  visit_bundled_datagrams(packet.bytes.get_view(), [&](ByteView datagram) {
    deliver({packet.kind, packet.from, packet.to, packet.bytes.slice(datagram)});
    ++count;
  });
  return count;
}

// A DecodeError is not caught, because every simulated node sends well-formed bytes.
void Network::deliver(const Envelope& envelope) {
  Process& receiver = *envelope.to;
  const NodeId& from = envelope.from->id_;
  const ByteView bytes = envelope.bytes.get_view();
  const std::uint64_t header = mix_hash(scheduler_.get_time().count(), receiver.id_.incarnation);
  trace_digest_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), trace_digest_ ^ header);
  for (const Observer& observer : delivery_observers_) observer(envelope);
  switch (envelope.kind) {
    case InputKind::kMessage:
      return receiver.node_->handle_message(from, bytes, receiver.get_time());
    case InputKind::kDatagram:
      observe_tunneled_messages(envelope);
      return receiver.node_->handle_datagram(from.address, bytes, receiver.get_time());
    case InputKind::kDisconnect:
      return receiver.node_->handle_disconnect(from, receiver.get_time());
  }
}

}  // namespace chainkeeper::simulation

#include "edge/flush_buffer.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace chainkeeper {
namespace {

std::size_t count_held_bytes(const Outcome& outcome) {
  return outcome.packet.size() + outcome.generated.size() +
         (outcome.refused != nullptr ? sizeof(PayloadWaiver) : 0);
}

}  // namespace

FlushBuffer::HostKey FlushBuffer::make_key(int free_bit_count, HostId host) {
  return {free_bit_count,
          free_bit_count < 64 ? static_cast<std::uint64_t>(host) >> free_bit_count : 0};
}

BatchIndex FlushBuffer::find_awaited_batch(const IpAddress& address) const {
  BatchIndex batch = 0;
  for (const int count : free_bit_counts_) {
    const auto found = last_changes_.find(make_key(count, get_host_id(address)));
    if (found != last_changes_.end()) batch = std::max(batch, found->second);
  }
  return batch;
}

bool FlushBuffer::try_hold(const Source& source, const Outcome& outcome, BatchIndex awaited_batch) {
  highest_batch_ = std::max(highest_batch_, awaited_batch);
  if (outcome.refused != nullptr || outcome.is_resumed) [[unlikely]]
    common_batch_ = highest_batch_;
  awaited_batch = std::max(awaited_batch, common_batch_);
  if (awaited_batch <= flushed_batch_) [[likely]]
    return false;
  packets_.push_back({source, awaited_batch, outcome, bytes_.size()});
  bytes_.write_bytes(outcome.packet);
  bytes_.write_bytes(outcome.generated);
  if (outcome.refused != nullptr)
    std::memcpy(bytes_.extend(sizeof(PayloadWaiver)), outcome.waiver, sizeof(PayloadWaiver));
  return true;
}

void FlushBuffer::apply_notice(const FlushNotice& notice, Handler release) {
  for (const auto& [batch, hosts] : notice.changes) {
    const auto free_bit_count = static_cast<int>(std::bit_width(
        static_cast<std::uint64_t>(hosts.first) ^ static_cast<std::uint64_t>(hosts.last)));
    if (std::ranges::count(free_bit_counts_, free_bit_count) == 0)
      free_bit_counts_.push_back(free_bit_count);
    const HostKey key = make_key(free_bit_count, hosts.first);
    changes_.emplace_back(batch, key);
    BatchIndex& last_batch = last_changes_[key];
    last_batch = std::max(last_batch, batch);
  }
  if (notice.flushed_batch <= flushed_batch_) return;
  flushed_batch_ = notice.flushed_batch;
  for (; !changes_.empty() && changes_.front().first <= flushed_batch_; changes_.pop_front()) {
    const auto found = last_changes_.find(changes_.front().second);
    if (found != last_changes_.end() && found->second <= flushed_batch_) last_changes_.erase(found);
  }
  if (changes_.empty()) free_bit_counts_.clear();

  std::size_t kept_count = 0;
  std::size_t kept_byte_count = 0;
  for (const HeldPacket& packet : packets_) {
    if (packet.awaited_batch <= flushed_batch_) {
      deliver_packet(packet, release);
      continue;
    }
    const std::size_t byte_count = count_held_bytes(packet.outcome);
    if (byte_count != 0)
      std::memmove(bytes_.data() + kept_byte_count, bytes_.data() + packet.offset, byte_count);
    packets_[kept_count] = packet;
    packets_[kept_count++].offset = std::exchange(kept_byte_count, kept_byte_count + byte_count);
  }
  packets_.resize(kept_count);
  bytes_.truncate(kept_byte_count);
}

void FlushBuffer::discard_packets(Handler release) {
  for (const HeldPacket& packet : packets_) {
    deliver_packet(packet, [&](const Source& source, Outcome outcome) {
      outcome.verdict = Verdict::kLost;
      outcome.packet = outcome.generated = {};
      release(source, outcome);
    });
  }
  packets_.clear();
  bytes_.clear();
}

void FlushBuffer::deliver_packet(const HeldPacket& packet, Handler release) const {
  static const RefusedPacket resubmitted_packet;
  const ByteView bytes = bytes_.get_view().subspan(packet.offset, count_held_bytes(packet.outcome));
  Outcome outcome = packet.outcome;
  outcome.packet = bytes.first(outcome.packet.size());
  outcome.generated = bytes.subspan(outcome.packet.size(), outcome.generated.size());
  outcome.open_ports = nullptr;
  outcome.waiver = nullptr;
  PayloadWaiver waiver;
  if (outcome.refused != nullptr) {
    std::memcpy(&waiver, bytes.last(sizeof(waiver)).data(), sizeof(waiver));
    outcome.waiver = &waiver;
    outcome.refused = &resubmitted_packet;
  }
  release(packet.source, outcome);
}

}  // namespace chainkeeper

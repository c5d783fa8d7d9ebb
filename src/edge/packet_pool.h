#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <new>
#include <vector>

#include "edge/queued_packet.h"

namespace chainkeeper {

// Copies of packets that leave in any order, in cells of one size. So no packet needs an
// allocation, and no mix of sizes wastes memory. The memory is freed with the last packet.
class PacketPool {
 private:
  static constexpr std::size_t kCellBytes = 128;

  struct alignas(64) Cell {
    Cell* next;
    std::array<std::uint8_t, kCellBytes - sizeof(Cell*)> bytes;
  };

 public:
  // The start of a packet's first cell. The owner of the packet may use the fields without a
  // counterpart in QueuedPacket.
  struct Entry {
    RecordKind kind{};
    bool is_reserved = false;
    std::uint32_t byte_count = 0;
    PacketOrigin origin;
    std::uint64_t tag = 0;
    Entry* next = nullptr;
    Duration time{};
    std::uint64_t group = 0;
  };

  // Returns the memory of a packet with `byte_count`.
  static std::size_t get_memory_byte_count(std::size_t byte_count) {
    return (sizeof(Entry) + byte_count + kDataBytes - 1) / kDataBytes * kCellBytes;
  }

  Entry& store_packet(const QueuedPacket& packet) {
    ++packet_count_;
    Cell* const first = take_cell();
    Cell* cell = first;
    ByteView rest = packet.bytes;
    for (std::size_t offset = sizeof(Entry);; offset = 0) {
      const std::size_t byte_count = std::min(rest.size(), kDataBytes - offset);
      std::copy_n(rest.data(), byte_count, cell->bytes.data() + offset);
      rest = rest.subspan(byte_count);
      if (rest.empty()) break;
      cell = cell->next = take_cell();
    }
    cell->next = nullptr;
    return *new (first->bytes.data())
        Entry{.kind = packet.kind,
              .byte_count = static_cast<std::uint32_t>(packet.bytes.size()),
              .origin = packet.origin,
              .tag = packet.tag};
  }

  // Frees `entry`. The bytes are valid until the next call.
  QueuedPacket take_packet(Entry& entry) {
    const QueuedPacket packet{entry.kind, ByteView(scratch_).first(entry.byte_count), entry.origin,
                              entry.tag};
    auto* const first =
        reinterpret_cast<Cell*>(reinterpret_cast<std::uint8_t*>(&entry) - offsetof(Cell, bytes));
    Cell* cell = first;
    std::size_t position = 0;
    for (std::size_t offset = sizeof(Entry);; offset = 0, cell = cell->next) {
      const std::size_t byte_count = std::min(packet.bytes.size() - position, kDataBytes - offset);
      std::copy_n(cell->bytes.data() + offset, byte_count, scratch_.data() + position);
      position += byte_count;
      if (cell->next == nullptr) break;
    }
    cell->next = std::exchange(free_cells_, first);
    if (--packet_count_ == 0 && blocks_.size() > 1) {
      blocks_.clear();
      free_cells_ = nullptr;
    }
    return packet;
  }

 private:
  static constexpr std::size_t kDataBytes = sizeof(Cell::bytes);
  using Block = std::array<Cell, 512>;

  Cell* take_cell() {
    if (free_cells_ == nullptr) {
      Block& block = *blocks_.emplace_back(std::make_unique_for_overwrite<Block>());
      for (auto cell = block.rbegin(); cell != block.rend(); ++cell)
        cell->next = std::exchange(free_cells_, &*cell);
    }
    Cell* const cell = std::exchange(free_cells_, free_cells_->next);
    __builtin_prefetch(free_cells_);
    return cell;
  }

  std::vector<std::unique_ptr<Block>> blocks_;
  Cell* free_cells_ = nullptr;
  std::size_t packet_count_ = 0;
  std::vector<std::uint8_t> scratch_ = std::vector<std::uint8_t>(kMaxPacketBytes);
};

}  // namespace chainkeeper

#pragma once

#include <cstdint>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "net/node.h"

namespace chainkeeper {

// The reconcilers issue every command that is still needed in every round. This sends a new command
// at once, and repeats it only at intervals; a large one only once the previous copy has left.
class CommandSender {
 public:
  static constexpr Duration kRepeatInterval = 250ms;

  explicit CommandSender(Transport& transport) : transport_(transport) {}

  void start_round(MonotonicTime now) {
    now_ = now;
    is_suspended_ = false;
    absl::erase_if(repeat_times_,
                   [&](const auto& entry) { return entry.second + kRetentionDuration <= now; });
  }

  // Discards the remaining commands of this round.
  void suspend_round() { is_suspended_ = true; }

  template <typename Command>
  void send_command(const NodeId& to, const Command& command) {
    const SharedBytes message = encode_message(command);
    send_encoded_command(to, hash_bytes(message.get_view()), message);
  }

  // For a large command that goes to many nodes. `key` identifies its content.
  void send_encoded_command(const NodeId& to, std::uint64_t key, const SharedBytes& message) {
    // A repeat waits until the previous copy could have arrived at 2 MB/s.
    const Duration interval = kRepeatInterval + message.size() * Duration(500);
    if (is_suspended_) return;
    if (const auto [entry, is_new] = repeat_times_.try_emplace({to, key}, now_ + interval);
        !is_new) {
      if (now_ < entry->second) return;
      entry->second = now_ + interval;
      // On a saturated link, each further copy would delay the others beyond their intervals too.
      if (message.size() >= kLargeCommandBytes && has_output_in_transit(to)) return;
    }
    MessageBuffer buffer;
    buffer.write_shared_bytes(message);
    transport_.send_encoded_message(to, buffer);
  }

  template <typename Message>
  static SharedBytes encode_message(const Message& message) {
    ByteWriter writer;
    writer.write(Message::kType);
    encode_whole(writer, message);
    return writer.release();
  }

 private:
  static constexpr std::size_t kLargeCommandBytes = std::size_t{16} << 10U;
  static constexpr Duration kRetentionDuration = 5s;  // Of a command that is no longer issued.

  // Without a connection, nothing has been received and nothing is in transit.
  bool has_output_in_transit(const NodeId& peer) const {
    const StreamStatus status = transport_.get_stream_status(peer);
    return status.received_byte_count > 0 && !status.is_acknowledged;
  }

  Transport& transport_;
  MonotonicTime now_;
  bool is_suspended_ = false;
  absl::flat_hash_map<std::pair<NodeId, std::uint64_t>, MonotonicTime> repeat_times_;
};

}  // namespace chainkeeper

#pragma once

#include <cstdint>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "net/node.h"

namespace chainkeeper {

// The reconcilers issue every command that is still needed in every round. This sends a new command
// at once, and repeats it only at intervals.
class CommandSender {
 public:
  static constexpr Duration kRepeatInterval = 250ms;

  explicit CommandSender(Transport& transport) : transport_(transport) {}

  void start_round(MonotonicTime now) {
    now_ = now;
    is_suspended_ = false;
    absl::erase_if(repeat_times_, [&](const auto& entry) { return entry.second <= now; });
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
    if (is_suspended_ || !repeat_times_.try_emplace({to, key}, now_ + interval).second) return;
    MessageBuffer buffer;
    buffer.write_shared_bytes(message);
    transport_.send_encoded_message(to, buffer);
  }

  template <typename Message>
  static SharedBytes encode_message(const Message& message) {
    ByteWriter writer;
    writer.write(Message::kType);
    encode(writer, message);
    return writer.release();
  }

 private:
  Transport& transport_;
  MonotonicTime now_;
  bool is_suspended_ = false;
  absl::flat_hash_map<std::pair<NodeId, std::uint64_t>, MonotonicTime> repeat_times_;
};

}  // namespace chainkeeper

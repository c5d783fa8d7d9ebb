// The probes of PeerMonitor. Every role answers them, and needs no state for that.
#pragma once

#include <cstdint>

#include "net/node.h"
#include "protocol/types.h"

namespace chainkeeper {

struct Ping {
  static constexpr DatagramType kType = DatagramType::kPing;
  std::uint64_t receiver_incarnation = 0;
  std::uint64_t nonce = 0;  // The sender's incarnation plus its number of heartbeats.
  ByteView padding;         // The answer has it too.
};

struct Pong {
  static constexpr DatagramType kType = DatagramType::kPong;
  std::uint64_t sender_incarnation = 0;
  std::uint64_t nonce = 0;
  Slowdown slowdown;
  Duration min_ping_interval{};  // Positive if the sender is a client; see PingBudget.
  ByteView padding;
};

// Travels behind the data on the connection, so its answer shows that the data has arrived.
struct StreamPing {
  static constexpr MessageType kType = MessageType::kStreamPing;
  std::uint64_t heartbeat = 0;
  ByteView padding;
};

struct StreamPong {
  static constexpr MessageType kType = MessageType::kStreamPong;
  std::uint64_t heartbeat = 0;  // 0 in answer to a StreamQuery.
  ByteView padding;
  Slowdown slowdown;
  Duration min_ping_interval{};  // As in Pong.
};

// Asks why a StreamPing has no answer. The receiver sends a StreamReport, and also writes to the
// connection, so that each direction has bytes to carry.
struct StreamQuery {
  static constexpr DatagramType kType = DatagramType::kStreamQuery;
  std::uint64_t receiver_incarnation = 0;
  std::uint64_t sender_incarnation = 0;
};

struct StreamReport {
  static constexpr DatagramType kType = DatagramType::kStreamReport;
  std::uint64_t sender_incarnation = 0;
  StreamStatus status;
};

// These return false if the input is no probe. They throw DecodeError.
bool answer_probe_datagram(Transport& transport, const SocketAddress& from, ByteView datagram,
                           Duration min_ping_interval = {});
bool answer_probe_message(Transport& transport, const NodeId& from, ByteView message,
                          Duration min_ping_interval = {});

}  // namespace chainkeeper

// Joins the ClientHello in a QUIC client's Initial packets, and passes it and the versions of long
// headers to the matcher.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "protocol_counters.h"
#include "quic_initial.h"
#include "tls_handshake.h"
#include "transaction_matcher.h"

namespace chainkeeper::ids {

// While a ClientHello is incomplete, the outbound kParserState blob holds the connection ID of its
// keys and its CRYPTO frames so far. Several connections may share a flow. Nothing is kept of a
// complete ClientHello, so one that is sent again is matched again.
class QuicParser {
 public:
  QuicParser(BufferStore& buffers, Matcher& matcher, TransactionMatcher& transactions,
             ProtocolCounters& counters)
      : buffers_(buffers), matcher_(matcher), transactions_(transactions), counters_(counters) {}

  // Sets the flow's application if `datagram` starts a QUIC connection.
  void inspect_datagram(Inspection& inspection, std::string_view datagram);

 private:
  void match_version(std::string_view packet, std::string_view version);
  void inspect_packet(Inspection& inspection, const InitialPacket& packet);
  std::optional<std::string_view> decrypt_packet(const InitialPacket& packet);
  std::string_view select_connection(std::string_view id);
  bool add_crypto_frames(std::string_view frames);
  void join_crypto_frames();

  BufferStore& buffers_;
  Matcher& matcher_;
  TransactionMatcher& transactions_;
  ProtocolCounters& counters_;
  TlsHandshake handshake_{Application::kQuic};
  std::vector<char> loaded_state_;
  std::string state_;  // The blob without the current connection.
  std::string_view connection_id_;
  std::string crypto_frames_;  // Of the current connection: the offset and the data of each.
  std::string hello_bytes_;
  std::string is_received_;  // 1 for each byte of hello_bytes_ that a frame has set.
  std::vector<Window> frames_;
};

}  // namespace chainkeeper::ids

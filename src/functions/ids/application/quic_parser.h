// Joins the ClientHello in a QUIC client's Initial packets, and passes it and the versions of long
// headers to the matcher.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "../settings.h"
#include "protocol_counters.h"
#include "quic_initial.h"
#include "tls_handshake.h"
#include "transaction_matcher.h"

namespace chainkeeper::ids {

// Several connections may share a flow. The outbound kParserState blob has an entry for each
// incomplete ClientHello, with the connection ID of its keys and its CRYPTO frames so far. A
// ClientHello that is sent again is matched again.
//
// Any packet may be lost behind the detector, so the server can combine all that have passed. The
// frames of a ClientHello in several packets therefore remain as *copies* until the server's hello
// shows that it has one, or its Retry that it has kept none. A packet that contradicts earlier
// frames is dropped.
class QuicParser {
 public:
  QuicParser(const Settings& settings, BufferStore& buffers, Matcher& matcher,
             TransactionMatcher& transactions, ProtocolCounters& counters)
      : settings_(settings),
        buffers_(buffers),
        matcher_(matcher),
        transactions_(transactions),
        counters_(counters) {}

  // Sets the flow's application if `datagram` starts a QUIC connection.
  void inspect_datagram(Inspection& inspection, std::string_view datagram);

 private:
  struct Entry {
    std::string_view key;  // See make_entry_key.
    std::string_view frames;

    bool is_copy() const;
    std::string_view get_connection_id() const;
  };

  void match_version(std::string_view packet, std::string_view version);
  void inspect_packet(Inspection& inspection, const InitialPacket& packet);
  void release_copies(Inspection& inspection, const InitialPacket& packet);
  void release_retried_hello(Inspection& inspection, std::string_view retry);
  bool load_entries(const Inspection& inspection);
  void store_entries(Inspection& inspection);
  std::string_view take_frames(std::string_view key);
  std::optional<std::string_view> decrypt_packet(const InitialPacket& packet);
  bool add_crypto_frames(std::string_view frames);
  bool join_crypto_frames(std::string_view frames);

  const Settings& settings_;
  BufferStore& buffers_;
  Matcher& matcher_;
  TransactionMatcher& transactions_;
  ProtocolCounters& counters_;
  TlsHandshake handshake_{Application::kQuic};
  std::vector<char> loaded_state_;
  std::vector<Entry> entries_;
  std::string state_;
  std::string_view connection_id_;
  std::string crypto_frames_;  // Of the current connection: the offset and the data of each.
  std::string all_frames_;     // Those, after its copies.
  std::string hello_bytes_;
  std::string is_received_;  // 1 for each byte of hello_bytes_ that a frame has set.
  std::vector<Window> frames_;
};

}  // namespace chainkeeper::ids

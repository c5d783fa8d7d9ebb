// Removes the protection of QUIC's Initial packets (RFC 9001 section 5, RFC 9369), whose
// keys anyone can derive. Safe on any bytes.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include <openssl/types.h>

#include "field_reader.h"

namespace chainkeeper::ids {

// RFC 9000 section 16.
std::uint64_t read_quic_integer(FieldReader& reader);

struct InitialPacket {
  std::string_view bytes;  // Other packets may follow in the datagram.
  std::string_view version;
  std::string_view connection_id;  // The destination's.
  std::size_t number_offset = 0;   // Where the protected part starts.
};

// Returns the Initial packet of version 1 or 2 that `datagram` starts with.
std::optional<InitialPacket> read_initial_packet(std::string_view datagram);

// Returns the version of the long header (RFC 8999 section 5.1) that `datagram` starts with. The
// packets of version 1 and 2 that follow a hello, which are 0-RTT and Handshake, have no result.
std::optional<std::string_view> read_hello_version(std::string_view datagram);

// Returns whether `datagram` is a Retry packet of version 1 or 2 (RFC 9000 section 17.2.5).
bool is_retry_packet(std::string_view datagram);

class InitialDecryptor {
 public:
  InitialDecryptor();

  // Returns the frames, which are valid until the next call, or nothing if the keys of
  // `connection_id`, which the client chose, do not authenticate the packet.
  std::optional<std::string_view> decrypt_packet(const InitialPacket& packet,
                                                 std::string_view connection_id,
                                                 bool is_from_server = false);

  // Returns whether the integrity tag of `retry` is that for the client's `connection_id` (RFC 9001
  // section 5.8). Requires is_retry_packet(retry).
  bool verify_retry_tag(std::string_view retry, std::string_view connection_id);

 private:
  using Secret = std::array<std::uint8_t, 32>;
  using CipherContext = std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)>;

  Secret compute_hmac(std::string_view key, std::string_view message);
  Secret expand_label(const Secret& secret, std::string_view label, std::string_view suffix,
                      std::uint8_t size);

  std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> hmac_;
  CipherContext header_cipher_;
  CipherContext payload_cipher_;
  std::string label_;
  std::string plaintext_;
};

}  // namespace chainkeeper::ids

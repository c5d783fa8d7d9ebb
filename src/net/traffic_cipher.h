// AES-128-OCB (RFC 7253) with a 16-byte tag, for one direction of a link. handshake.h and
// datagram_session.h specify the secrets of connections and of datagrams. There, H(n, purpose,
// parts) is the n-byte BLAKE2b of a ClusterKey::Purpose byte and the parts, keyed with the cluster
// key.
//
// Each direction has a secret of 32 bytes and a 64-bit counter from 0. The 28-byte BLAKE2b of the
// 64-bit `counter >> 22`, keyed with the secret, is a 16-byte key and a 12-byte mask. The nonce is
// the mask, with the counter XORed into its first 8 bytes. A retransmission is encrypted anew.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>

#include "net/cluster_key.h"
#include "net/message_buffer.h"

struct gcry_cipher_handle;

namespace chainkeeper {

// A plaintext takes one counter value, and one more for each full 64 KiB.
inline std::uint64_t get_counter_increment(std::size_t byte_count) {
  return 1 + (byte_count >> 16U);
}

// The counter's bits above these select the key. A key thus encrypts about 2^34 blocks, far below
// the 2^48 of RFC 7253 section 5.
inline constexpr unsigned kKeyCounterBitCount = 22;

// The expanded key of one epoch, which is a range of counters.
class EpochKey {
 public:
  EpochKey();

  bool covers_counter(std::uint64_t counter) const {
    return counter >> kKeyCounterBitCount == epoch_;
  }

  // Returns the cipher, with the key and the nonce of `counter`. It neither allocates nor locks.
  gcry_cipher_handle* start_message(const TrafficSecret& secret, std::uint64_t counter,
                                    ByteView associated_data);

 private:
  std::unique_ptr<gcry_cipher_handle, void (*)(gcry_cipher_handle*)> cipher_;
  std::array<std::uint8_t, 12> nonce_mask_{};
  std::optional<std::uint64_t> epoch_;
};

// Invariant: a secret is given to at most one Encryptor, which cannot be copied and whose counter
// only grows. So no nonce repeats under a key.
class Encryptor {
 public:
  explicit Encryptor(const TrafficSecret& secret, std::uint64_t first_counter = 0)
      : secret_(secret), counter_(first_counter) {}
  Encryptor(const Encryptor&) = delete;
  Encryptor& operator=(const Encryptor&) = delete;

  // Returns the counter of the next plaintext.
  std::uint64_t get_counter() const { return counter_; }

  // Async-signal-safe.
  AuthenticationTag encrypt_in_place(ByteView associated_data, MutableByteView bytes);

  // Writes the ciphertext and then the tag to `output`.
  void encrypt_message(const MessageBuffer& message, std::uint8_t* output);

 private:
  gcry_cipher_handle* start_message(ByteView associated_data, std::size_t byte_count);

  TrafficSecret secret_;
  std::uint64_t counter_;
  EpochKey key_;
};

class Decryptor {
 public:
  explicit Decryptor(const TrafficSecret& secret) : secret_(secret) {}

  // Returns false if the input is not authentic. `bytes` must then be discarded.
  [[nodiscard]] bool decrypt_in_place(std::uint64_t counter, ByteView associated_data,
                                      MutableByteView bytes, const AuthenticationTag& tag);

 private:
  TrafficSecret secret_;
  EpochKey key_;  // Of the latest authentic input.
};

struct StreamSecrets {
  TrafficSecret output{};
  TrafficSecret input{};
};

// Both directions of a connection. The counters are implicit, so a message is authentic only in
// its own position.
class StreamCipher {
 public:
  StreamCipher(const TrafficSecret& output_secret, const TrafficSecret& input_secret)
      : encryptor_(std::in_place, output_secret), decryptor_(input_secret) {}

  // Each restarts the counter of its direction, so `secret` must be new.
  void set_output_secret(const TrafficSecret& secret) { encryptor_.emplace(secret); }
  void set_input_secret(const TrafficSecret& secret) {
    decryptor_ = Decryptor(secret);
    input_counter_ = 0;
  }

  // Appends the ciphertext and the tag to `output`.
  void encrypt_message(const MessageBuffer& message, MessageBuffer& output) {
    encryptor_->encrypt_message(message, output.extend(message.size() + sizeof(AuthenticationTag)));
  }

  // Returns the plaintext, which replaces the start of `frame`. Throws DecodeError unless `frame`
  // is the peer's next message.
  ByteView decrypt_message(MutableByteView frame);

 private:
  std::optional<Encryptor> encryptor_;  // Never empty.
  Decryptor decryptor_;
  std::uint64_t input_counter_ = 0;
};

}  // namespace chainkeeper

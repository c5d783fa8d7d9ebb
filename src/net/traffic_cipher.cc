#include "net/traffic_cipher.h"

#include <gcrypt.h>
#include <sodium.h>

#include <algorithm>

#include "base/byte_reader.h"
#include "base/invariant.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kAesKeyBytes = 16;
constexpr std::size_t kAesBlockBytes = 16;
// A shorter part of a message is copied, and encrypted together with its neighbors.
constexpr std::size_t kMinUncopiedPartBytes = 1024;

void check_cipher_call(gcry_error_t error) {
  CHECK_INVARIANT(error == 0, "libgcrypt failed: {}", gcry_strerror(error));
}

gcry_cipher_hd_t open_cipher() {
  gcry_cipher_hd_t cipher = nullptr;
  check_cipher_call(gcry_cipher_open(&cipher, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_OCB, 0));
  return cipher;
}

// The first key runs a self-test, which must precede other threads and signal handlers.
bool initialize_libgcrypt() {
  CHECK_INVARIANT(gcry_check_version(GCRYPT_VERSION) != nullptr, "libgcrypt is older than {}",
                  GCRYPT_VERSION);
  gcry_control(GCRYCTL_DISABLE_SECMEM, 0);
  gcry_control(GCRYCTL_INITIALIZATION_FINISHED, 0);
  gcry_cipher_hd_t cipher = open_cipher();
  constexpr std::array<std::uint8_t, kAesKeyBytes> kKey{};
  check_cipher_call(gcry_cipher_setkey(cipher, kKey.data(), kKey.size()));
  gcry_cipher_close(cipher);
  return true;
}

// Encrypts the rest of a message in place.
AuthenticationTag finish_encryption(gcry_cipher_hd_t cipher, MutableByteView bytes) {
  AuthenticationTag tag{};
  check_cipher_call(gcry_cipher_final(cipher));
  check_cipher_call(gcry_cipher_encrypt(cipher, bytes.data(), bytes.size(), nullptr, 0));
  check_cipher_call(gcry_cipher_gettag(cipher, tag.data(), tag.size()));
  return tag;
}

}  // namespace

EpochKey::EpochKey() : cipher_(nullptr, gcry_cipher_close) {
  [[maybe_unused]] static const bool is_initialized = initialize_libgcrypt();
  cipher_.reset(open_cipher());
}

gcry_cipher_handle* EpochKey::start_message(const TrafficSecret& secret, std::uint64_t counter,
                                            ByteView associated_data) {
  if (!covers_counter(counter)) {
    epoch_ = counter >> kKeyCounterBitCount;
    std::array<std::uint8_t, kAesKeyBytes + sizeof(nonce_mask_)> material{};
    crypto_generichash(material.data(), material.size(), get_bytes(*epoch_).data(), sizeof(*epoch_),
                       secret.data(), secret.size());
    check_cipher_call(gcry_cipher_setkey(cipher_.get(), material.data(), kAesKeyBytes));
    std::copy(material.begin() + kAesKeyBytes, material.end(), nonce_mask_.begin());
  }
  std::array<std::uint8_t, 12> nonce = nonce_mask_;
  store_unaligned(nonce.data(), load_unaligned<std::uint64_t>(nonce.data()) ^ counter);
  check_cipher_call(gcry_cipher_setiv(cipher_.get(), nonce.data(), nonce.size()));
  if (!associated_data.empty()) {
    check_cipher_call(
        gcry_cipher_authenticate(cipher_.get(), associated_data.data(), associated_data.size()));
  }
  return cipher_.get();
}

gcry_cipher_handle* Encryptor::start_message(ByteView associated_data, std::size_t byte_count) {
  const std::uint64_t counter = counter_;
  counter_ += get_counter_increment(byte_count);
  CHECK_INVARIANT(counter_ > counter, "the counter {} of an encryptor has wrapped", counter);
  return key_.start_message(secret_, counter, associated_data);
}

AuthenticationTag Encryptor::encrypt_in_place(ByteView associated_data, MutableByteView bytes) {
  return finish_encryption(start_message(associated_data, bytes.size()), bytes);
}

// Only the last call of the library may have a partial block.
void Encryptor::encrypt_message(const MessageBuffer& message, std::uint8_t* output) {
  gcry_cipher_hd_t cipher = start_message({}, message.size());
  std::size_t copied_byte_count = 0;  // The plaintext at `output`.
  const auto copy_bytes = [&](ByteView bytes) {
    std::copy_n(bytes.data(), bytes.size(), output + copied_byte_count);
    copied_byte_count += bytes.size();
  };
  const auto encrypt_blocks = [&](const std::uint8_t* input, std::size_t byte_count) {
    check_cipher_call(gcry_cipher_encrypt(cipher, output, byte_count, input, byte_count));
    output += byte_count;
  };
  message.visit_parts([&](ByteView part) {
    if (part.size() < kMinUncopiedPartBytes) return copy_bytes(part);
    const ByteView rest = part.subspan(-copied_byte_count % kAesBlockBytes);
    copy_bytes(part.first(part.size() - rest.size()));
    encrypt_blocks(output, std::exchange(copied_byte_count, 0));
    encrypt_blocks(rest.data(), rest.size() - rest.size() % kAesBlockBytes);
    copy_bytes(rest.last(rest.size() % kAesBlockBytes));
  });
  store_unaligned(output + copied_byte_count,
                  finish_encryption(cipher, {output, copied_byte_count}));
}

// Only an authentic input replaces the key.
bool Decryptor::decrypt_in_place(std::uint64_t counter, ByteView associated_data,
                                 MutableByteView bytes, const AuthenticationTag& tag) {
  const auto decrypt_with_key = [&](EpochKey& key) {
    gcry_cipher_hd_t cipher = key.start_message(secret_, counter, associated_data);
    check_cipher_call(gcry_cipher_final(cipher));
    check_cipher_call(gcry_cipher_decrypt(cipher, bytes.data(), bytes.size(), nullptr, 0));
    return gcry_cipher_checktag(cipher, tag.data(), tag.size()) == 0;
  };
  if (key_.covers_counter(counter)) return decrypt_with_key(key_);
  EpochKey key;
  if (!decrypt_with_key(key)) return false;
  key_ = std::move(key);
  return true;
}

ByteView StreamCipher::decrypt_message(MutableByteView frame) {
  if (frame.size() >= sizeof(AuthenticationTag)) {
    const MutableByteView message = frame.first(frame.size() - sizeof(AuthenticationTag));
    const auto tag = load_unaligned<AuthenticationTag>(frame.data() + message.size());
    if (decryptor_.decrypt_in_place(input_counter_, {}, message, tag)) {
      input_counter_ += get_counter_increment(message.size());
      return message;
    }
  }
  throw DecodeError(fmt::format("a message of {} bytes is not authentic", frame.size()));
}

}  // namespace chainkeeper

#include "net/traffic_cipher.h"

#include <intel-ipsec-mb.h>
#include <sodium.h>

#include <algorithm>

#include "base/byte_reader.h"
#include "base/invariant.h"
#include "chainkeeper/config.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kAesKeyBytes = 16;

static_assert(sizeof(gcm_key_data) <= sizeof(EpochKey::schedule));

IMB_MGR* create_cipher_manager() {
  IMB_MGR* manager = alloc_mb_mgr(0);
  CHECK_INVARIANT(manager != nullptr, "alloc_mb_mgr failed");
  IMB_ARCH architecture = IMB_ARCH_NONE;
  init_mb_mgr_auto(manager, &architecture);
  if (architecture != IMB_ARCH_NONE) return manager;
  free_mb_mgr(manager);
  throw InputError("the cluster key needs a CPU with AES-NI and PCLMULQDQ, which this one lacks");
}

// The direct functions only read the manager, so all threads share it.
const IMB_MGR* get_cipher_manager() {
  static const IMB_MGR* const manager = create_cipher_manager();
  return manager;
}

const gcm_key_data* get_schedule(const EpochKey& key) {
  return reinterpret_cast<const gcm_key_data*>(key.schedule.data());
}

bool decrypt_with_key(const EpochKey& key, std::uint64_t counter, ByteView associated_data,
                      MutableByteView bytes, const AuthenticationTag& tag) {
  gcm_context_data context;
  AuthenticationTag expected_tag{};
  IMB_AES128_GCM_DEC(get_cipher_manager(), get_schedule(key), &context, bytes.data(), bytes.data(),
                     bytes.size(), key.make_nonce(counter).data(), associated_data.data(),
                     associated_data.size(), expected_tag.data(), expected_tag.size());
  return crypto_verify_16(tag.data(), expected_tag.data()) == 0;
}

}  // namespace

void initialize_traffic_ciphers() { get_cipher_manager(); }

EpochKey::EpochKey(const TrafficSecret& secret, std::uint64_t counter)
    : epoch(counter >> kKeyCounterBitCount) {
  std::array<std::uint8_t, kAesKeyBytes + sizeof(nonce_mask)> material{};
  crypto_generichash(material.data(), material.size(), get_bytes(epoch).data(), sizeof(epoch),
                     secret.data(), secret.size());
  IMB_AES128_GCM_PRE(get_cipher_manager(), material.data(),
                     reinterpret_cast<gcm_key_data*>(schedule.data()));
  std::copy(material.begin() + kAesKeyBytes, material.end(), nonce_mask.begin());
}

std::array<std::uint8_t, 12> EpochKey::make_nonce(std::uint64_t counter) const {
  std::array<std::uint8_t, 12> nonce = nonce_mask;
  store_unaligned(nonce.data(), load_unaligned<std::uint64_t>(nonce.data()) ^ counter);
  return nonce;
}

std::array<std::uint8_t, 12> Encryptor::take_nonce(std::size_t byte_count) {
  const std::uint64_t counter = counter_;
  counter_ += get_counter_increment(byte_count);
  CHECK_INVARIANT(counter_ > counter, "the counter {} of an encryptor has wrapped", counter);
  if (!key_ || !key_->covers_counter(counter)) key_.emplace(secret_, counter);
  return key_->make_nonce(counter);
}

AuthenticationTag Encryptor::encrypt_in_place(ByteView associated_data, MutableByteView bytes) {
  const auto nonce = take_nonce(bytes.size());
  gcm_context_data context;
  AuthenticationTag tag{};
  IMB_AES128_GCM_ENC(get_cipher_manager(), get_schedule(*key_), &context, bytes.data(),
                     bytes.data(), bytes.size(), nonce.data(), associated_data.data(),
                     associated_data.size(), tag.data(), tag.size());
  return tag;
}

void Encryptor::encrypt_message(const MessageBuffer& message, std::uint8_t* output) {
  const auto nonce = take_nonce(message.size());
  const IMB_MGR* manager = get_cipher_manager();
  const gcm_key_data* schedule = get_schedule(*key_);
  gcm_context_data context;
  IMB_AES128_GCM_INIT(manager, schedule, &context, nonce.data(), nullptr, 0);
  message.visit_parts([&](ByteView part) {
    IMB_AES128_GCM_ENC_UPDATE(manager, schedule, &context, output, part.data(), part.size());
    output += part.size();
  });
  IMB_AES128_GCM_ENC_FINALIZE(manager, schedule, &context, output, sizeof(AuthenticationTag));
}

bool Decryptor::decrypt_in_place(std::uint64_t counter, ByteView associated_data,
                                 MutableByteView bytes, const AuthenticationTag& tag) {
  if (key_.covers_counter(counter)) {
    return decrypt_with_key(key_, counter, associated_data, bytes, tag);
  }
  const EpochKey key(secret_, counter);
  if (!decrypt_with_key(key, counter, associated_data, bytes, tag)) return false;
  key_ = key;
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

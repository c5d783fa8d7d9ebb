// Compares the encryption with net/traffic_cipher.h, implemented here with OpenSSL alone.
#include <gtest/gtest.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <numeric>
#include <random>

#include "net/datagram_decryptor.h"
#include "net/datagram_encryptor.h"
#include "support/link_encryption.h"

namespace chainkeeper {
namespace {

using Bytes = std::vector<std::uint8_t>;

Bytes join_bytes(std::initializer_list<ByteView> parts) {
  Bytes bytes;
  for (const ByteView part : parts) bytes.insert(bytes.end(), part.begin(), part.end());
  return bytes;
}

Bytes compute_reference_hash(ByteView key, ByteView input, std::size_t byte_count) {
  Bytes hash(byte_count);
  const std::array parameters{OSSL_PARAM_construct_size_t(OSSL_MAC_PARAM_SIZE, &byte_count),
                              OSSL_PARAM_construct_end()};
  EXPECT_NE(EVP_Q_mac(nullptr, "BLAKE2BMAC", nullptr, nullptr, parameters.data(), key.data(),
                      key.size(), input.data(), input.size(), hash.data(), hash.size(), nullptr),
            nullptr);
  return hash;
}

// Returns the ciphertext and the tag.
Bytes encrypt_with_reference(ByteView secret, std::uint64_t counter, ByteView associated_data,
                             ByteView plaintext) {
  const std::uint64_t epoch = counter / 4'194'304;
  Bytes material = compute_reference_hash(secret, get_bytes(epoch), 28);
  for (std::size_t index = 0; index < 8; ++index) material[16 + index] ^= counter >> (8 * index);
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context(EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free);
  Bytes output(plaintext.size() + 16);
  int size = 0;
  EVP_EncryptInit_ex(context.get(), EVP_aes_128_ocb(), nullptr, material.data(), &material[16]);
  EVP_EncryptUpdate(context.get(), nullptr, &size, associated_data.data(), associated_data.size());
  EVP_EncryptUpdate(context.get(), output.data(), &size, plaintext.data(), plaintext.size());
  EVP_EncryptFinal_ex(context.get(), output.data() + size, &size);
  EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, 16, &output[plaintext.size()]);
  return output;
}

class LinkFormatTest : public testing::Test {
 protected:
  LinkFormatTest() { std::iota(secret.begin(), secret.end(), 0); }

  Bytes generate_bytes(std::size_t byte_count) {
    Bytes bytes(byte_count);
    std::ranges::generate(bytes, std::ref(random));
    return bytes;
  }

  std::mt19937 random{1};
  TrafficSecret secret{};
};

TEST_F(LinkFormatTest, EverySizeEqualsTheReferenceAcrossKeyUpdates) {
  for (const std::uint64_t boundary : {std::uint64_t{1} << 22U, std::uint64_t{1} << 63U}) {
    Encryptor encryptor(secret, boundary - 1000);
    Decryptor decryptor(secret);
    for (std::size_t size = 0; size < 2000; ++size) {
      const Bytes plaintext = generate_bytes(size);
      const Bytes type = generate_bytes(1);
      const std::uint64_t counter = boundary - 1000 + size;
      Bytes bytes = plaintext;
      const AuthenticationTag tag = encryptor.encrypt_in_place(type, bytes);
      ASSERT_EQ(join_bytes({bytes, tag}), encrypt_with_reference(secret, counter, type, plaintext));
      ASSERT_TRUE(decryptor.decrypt_in_place(counter, type, bytes, tag));
      ASSERT_EQ(bytes, plaintext);
    }
  }
}

TEST_F(LinkFormatTest, MessagesOfManyPartsEqualTheReference) {
  StreamCipher sender(secret, {});
  StreamCipher receiver({}, secret);
  std::uint64_t counter = 0;
  for (int index = 0; index < 300; ++index) {
    MessageBuffer message;
    for (int part = 0; part <= index % 9; ++part) {
      const std::size_t size = random() % (index % 10 == 0 ? 100'000 : 2500);
      message.write_shared_bytes(SharedBytes::copy_from(generate_bytes(size)));
    }
    const Bytes plaintext = flatten_message(message);
    MessageBuffer output;
    sender.encrypt_message(message, output);
    Bytes frame = flatten_message(output);
    ASSERT_EQ(frame, encrypt_with_reference(secret, counter, {}, plaintext));
    ASSERT_TRUE(std::ranges::equal(receiver.decrypt_message(frame), plaintext));
    counter += 1 + plaintext.size() / 65'536;
  }
  EXPECT_GT(counter, 300);
}

TEST_F(LinkFormatTest, DecryptsInAnyOrderAroundAKeyUpdate) {
  Decryptor decryptor(secret);
  for (const std::uint64_t counter : {4'194'304, 4'194'303, 4'194'305, 0}) {
    Bytes bytes = encrypt_with_reference(secret, counter, {}, Bytes(5, 7));
    const auto tag = load_unaligned<AuthenticationTag>(&bytes[5]);
    bytes.resize(5);
    Bytes copy = bytes;
    EXPECT_FALSE(decryptor.decrypt_in_place(counter + 4'194'304, {}, copy, tag));
    EXPECT_TRUE(decryptor.decrypt_in_place(counter, {}, bytes, tag));
  }
}

TEST_F(LinkFormatTest, ChallengesAndDatagramsEqualTheReference) {
  const ClusterKey key =
      *ClusterKey::parse_text("000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f");
  const SocketAddress from{0xc000'0201, 7000};
  const SocketAddress to{0xc000'0202, 7001};
  const Bytes addresses{1, 2, 0, 0xc0, 0x58, 0x1b, 2, 2, 0, 0xc0, 0x59, 0x1b};
  const std::uint8_t key_id = compute_reference_hash(secret, Bytes{4}, 16)[0];

  DatagramEncryptor sender(key, from);
  const auto probe = load_unaligned<DatagramTrailer>(&sender.make_probe(to)[1]);
  const SessionId id = probe.session;
  const SessionDatagram challenge = DatagramDecryptor({key}, to).make_challenges(from, probe).at(0);
  const ByteView challenge_value = ByteView(challenge).subspan(17, 8);
  const Bytes parameters = join_bytes({addresses, id, challenge_value});
  EXPECT_EQ(join_bytes({challenge}),
            join_bytes({Bytes{0, 1, 0, 3, key_id}, id, challenge_value,
                        compute_reference_hash(secret, join_bytes({Bytes{2}, parameters}), 16)}));
  ASSERT_TRUE(sender.handle_challenge(to, load_unaligned<DatagramTrailer>(&challenge[1])));

  for (const std::uint64_t counter : {0, 1}) {
    for (const std::uint8_t channel : {0, 1, 2}) {
      const Bytes type{channel == 1 ? kFirstBulkDatagramType : std::uint8_t{1}};
      const Bytes body = generate_bytes(299);
      Bytes datagram = join_bytes({type, body});
      const DatagramTrailer trailer = channel == 2 ? *sender.encrypt_notice(to, datagram)
                                                   : sender.encrypt_in_place(to, datagram);
      const Bytes expected = encrypt_with_reference(
          compute_reference_hash(secret, join_bytes({Bytes{1}, parameters, Bytes{channel}}), 32),
          counter, type, body);
      EXPECT_EQ(join_bytes({datagram, get_bytes(trailer)}),
                join_bytes({type, ByteView(expected).first(299), Bytes{44, 1, channel, key_id}, id,
                            get_bytes(counter), ByteView(expected).last(16)}));
    }
  }
}

}  // namespace
}  // namespace chainkeeper

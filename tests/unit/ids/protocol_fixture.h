// Builds the messages of application protocols.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <openssl/evp.h>
#include <zlib.h>
#include <zstd.h>
#include <boost/algorithm/hex.hpp>

#include "ids_fixture.h"

namespace chainkeeper::ids_testing {

using namespace std::string_literals;

inline std::string add_length(std::size_t length_byte_count, const std::string& bytes) {
  std::string result;
  for (std::size_t index = length_byte_count; index-- > 0;)
    result += static_cast<char>(bytes.size() >> (8 * index));
  return result + bytes;
}

inline std::string decode_hex(const std::string& digits) { return boost::algorithm::unhex(digits); }

// `coding` is "gzip", "deflate", "raw deflate", "br" or "zstd". Any other leaves `text` as it is.
inline std::string compress_content(std::string_view coding, std::string text) {
  std::string output(2 * text.size() + 100, '\0');
  if (coding == "zstd") {
    output.resize(ZSTD_compress(output.data(), output.size(), text.data(), text.size(), 1));
    return output;
  }
  if (coding == "br") {
    // RFC 7932 section 9.2: an uncompressed meta-block, then an empty last one.
    if (text.empty()) return "\6";
    const std::uint32_t header = ((text.size() - 1) << 4U) | (1U << 20U);
    return std::string(get_text(get_bytes(header)).substr(0, 3)) + text + "\3";
  }
  if (coding != "gzip" && !coding.ends_with("deflate")) return text;
  z_stream stream{.next_in = reinterpret_cast<Bytef*>(text.data()),
                  .avail_in = static_cast<uInt>(text.size()),
                  .next_out = reinterpret_cast<Bytef*>(output.data()),
                  .avail_out = static_cast<uInt>(output.size())};
  const int zlib_window_bits = coding == "deflate" ? MAX_WBITS : -MAX_WBITS;
  deflateInit2(&stream, 6, Z_DEFLATED, coding == "gzip" ? MAX_WBITS + 16 : zlib_window_bits, 8,
               Z_DEFAULT_STRATEGY);
  deflate(&stream, Z_FINISH);
  output.resize(stream.total_out);
  deflateEnd(&stream);
  return output;
}

// `head` lacks the framing header and the empty line. A `chunk_size` of 0 selects Content-Length.
inline std::string make_http_message(const std::string& head, const std::string& body,
                                     std::size_t chunk_size = 0) {
  if (chunk_size == 0)
    return fmt::format("{}Content-Length: {}\r\n\r\n{}", head, body.size(), body);
  std::string message = head + "Transfer-Encoding: chunked\r\n\r\n";
  for (std::size_t offset = 0; offset < body.size(); offset += chunk_size) {
    const std::string chunk = body.substr(offset, chunk_size);
    message += fmt::format("{:x}{}\r\n{}\r\n", chunk.size(), offset % 2 == 0 ? "" : ";e=1", chunk);
  }
  return message + (chunk_size % 2 == 0 ? "0\r\n\r\n" : "0\r\nTrailer: 1\r\n\r\n");
}

inline const std::string kHttp2ClientPreface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

inline std::string make_http2_frame(char type, char flags, char stream_id,
                                    const std::string& payload) {
  return add_length(3, payload).insert(3, {type, flags, 0, 0, 0, stream_id});
}

// The field enters the dynamic table at index 62.
inline std::string make_hpack_field(const std::string& name, const std::string& value) {
  return '\x40' + add_length(1, name) + add_length(1, value);
}

inline std::string make_tls_extension(char type, const std::string& data) {
  return std::string{0, type} + add_length(2, data);
}

// The server name is last, and follows an extension of the size of a post-quantum key share.
inline std::string make_client_handshake(const std::string& name) {
  const std::string extensions =
      make_tls_extension(51, "evil.example" + std::string(1500, 'k')) + "\x2a\x2a\0\0"s +
      make_tls_extension(10, add_length(2, "\x1a\x1a\0\x1d\0\x17"s)) +
      make_tls_extension(11, "\1\0"s) + make_tls_extension(16, add_length(2, "\2h3\2h2")) +
      make_tls_extension(43, "\4\x3a\x3a\3\4") +
      make_tls_extension(0, add_length(2, "\0"s + add_length(2, name)));
  return "\1" + add_length(3, "\3\3" + std::string(32, 'r') + add_length(1, "session") +
                                  add_length(2, "\x0a\x0a\x13\1\xc0\x2b") + add_length(1, "\0"s) +
                                  add_length(2, extensions));
}

inline std::string make_tls_records(const std::string& handshake, std::size_t record_size = 16384) {
  std::string stream;
  for (std::size_t offset = 0; offset < handshake.size(); offset += record_size) {
    stream += "\x16\3\1" + add_length(2, handshake.substr(offset, record_size));
  }
  return stream;
}

inline std::string make_client_hello(const std::string& name, std::size_t record_size = 16384) {
  return make_tls_records(make_client_handshake(name), record_size);
}

// Made by `openssl req -x509`.
inline const std::string kEvilCertificate = decode_hex(
    "308201433081f60203009abc300506032b6570304c310b300906035504061302555331123010060355040a0c0945"
    "76696c20436f72703115301306035504030c0c6576696c2e6578616d706c653112301006092a864886f70d010901"
    "16036140623020170d3237303130383132323131355a180f32303534303532363132323131355a304c310b300906"
    "035504061302555331123010060355040a0c094576696c20436f72703115301306035504030c0c6576696c2e6578"
    "616d706c653112301006092a864886f70d0109011603614062302a300506032b6570032100f21df2347b9bd5f201"
    "ca016d9508ffbe95a3a6c87f7a3fd3e80842d94cd8b2a8300506032b65700341007eabea22407ec4eef0dc3fc548"
    "7bda7907145e6ed49d4c0a55ad2ef36477a2e8dcf5e00366807a7bfa2bf79f2557705503da70fbb0a21647e3c4da"
    "c7af4fb702");

// A ServerHello of TLS 1.2, and a chain of two certificates.
inline std::string make_server_handshake(const std::string& certificate = kEvilCertificate) {
  return "\2" +
         add_length(
             3, "\3\3" + std::string(32, 'r') + "\0\xc0\x2b\0"s + add_length(2, "\xff\1\0\0"s)) +
         "\x0b" +
         add_length(3, add_length(3, add_length(3, certificate) + add_length(3, "second")));
}

// The client's keys for the connection ID 8394c8f03e515708, from appendix A.1 of RFC 9001 and of
// RFC 9369.
struct QuicKeys {
  std::string header_start;  // The first byte, for a packet number of one byte, and the version.
  std::string key;
  std::string nonce;
  std::string header_key;
};

inline const std::array<QuicKeys, 2> kQuicKeys{
    {{"c000000001", "1f369613dd76d5467730efcbe3b1a22d", "fa044b2f42a3fd3b46fb255c",
      "9f50449e04a0e810283a1e9933adedd2"},
     {"d06b3343cf", "8b1a0bc121284290a29e0971b5cd045d", "91f73e2351d8fa91660e909f",
      "45b95e15235d6f45a6b19cbcb0294ba9"}}};

inline std::string make_quic_integer(std::size_t value) {
  return {static_cast<char>(0x40U | (value >> 8U)), static_cast<char>(value)};
}

inline std::string make_crypto_frame(const std::string& handshake, std::size_t offset,
                                     std::size_t size) {
  const std::string data = handshake.substr(offset, size);
  return "\6" + make_quic_integer(offset) + make_quic_integer(data.size()) + data;
}

inline std::string make_quic_initial(const QuicKeys& keys, char number, std::string frames,
                                     const std::string& connection_id = "8394c8f03e515708") {
  const auto get_data = [](std::string& text) {
    return reinterpret_cast<std::uint8_t*>(text.data());
  };
  frames.append(3, '\0');
  std::string header = decode_hex(keys.header_start) + add_length(1, decode_hex(connection_id)) +
                       "\0\0"s + make_quic_integer(1 + frames.size() + 16) + number;
  std::string key = decode_hex(keys.key);
  std::string nonce = decode_hex(keys.nonce);
  get_data(nonce)[11] ^= static_cast<std::uint8_t>(number);
  std::string block(16, '\0');
  int size = 0;
  EVP_CIPHER_CTX* const cipher = EVP_CIPHER_CTX_new();
  EVP_EncryptInit(cipher, EVP_aes_128_gcm(), get_data(key), get_data(nonce));
  EVP_EncryptUpdate(cipher, nullptr, &size, get_data(header), static_cast<int>(header.size()));
  EVP_EncryptUpdate(cipher, get_data(frames), &size, get_data(frames),
                    static_cast<int>(frames.size()));
  EVP_EncryptFinal(cipher, get_data(block), &size);
  EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, 16, block.data());
  frames += block;

  key = decode_hex(keys.header_key);
  EVP_EncryptInit(cipher, EVP_aes_128_ecb(), get_data(key), nullptr);
  EVP_EncryptUpdate(cipher, get_data(block), &size, get_data(frames) + 3, 16);
  EVP_CIPHER_CTX_free(cipher);
  get_data(header)[0] ^= get_data(block)[0] & 0x0fU;
  get_data(header)[header.size() - 1] ^= get_data(block)[1];
  return header + frames;
}

// The client sends the messages with even indexes, and the server the others.
using Conversation = std::vector<std::string>;

// Plays `conversation` on a new connection, which stays open.
inline Connection play_conversation(Detector& detector, const Conversation& conversation,
                                    std::size_t segment_size = 1400, std::uint16_t port = 8123) {
  static std::uint16_t connection_count = 0;
  Connection connection = open_connection(
      detector, {kClient.address, static_cast<std::uint16_t>(1024 + ++connection_count % 60000)},
      {kServer.address, port});
  for (std::size_t index = 0; index < conversation.size(); ++index) {
    connection.write(detector, index % 2 == 0 ? kOut : kIn, conversation[index], segment_size);
  }
  return connection;
}

// The SIDs count from 1.
inline std::string make_numbered_rules(std::string_view protocol,
                                       const std::vector<std::string>& options) {
  std::string rules;
  for (int sid = 0; const std::string& item : options) rules += make_rule(protocol, item, ++sid);
  return rules;
}

}  // namespace chainkeeper::ids_testing

#include "bench/handshakes.h"

#include <initializer_list>
#include <string_view>
#include <utility>

#include "bench/quic_protection.h"
#include "bench/web_content.h"

namespace chainkeeper::bench {
namespace {

using namespace std::string_view_literals;

constexpr std::size_t kQuicDatagramBytes = 1250;
constexpr std::size_t kMaxCryptoFrameBytes = 1150;

// The elements of a braced list are evaluated in order, so they may draw random numbers.
std::string concatenate(std::initializer_list<std::string_view> parts) {
  std::string bytes;
  for (const std::string_view part : parts) bytes += part;
  return bytes;
}

std::string encode_number(std::size_t value, std::size_t byte_count) {
  std::string bytes;
  while (byte_count-- > 0) bytes.push_back(static_cast<char>(value >> (8 * byte_count)));
  return bytes;
}

std::string encode_vector(std::size_t length_byte_count, std::string_view bytes) {
  return encode_number(bytes.size(), length_byte_count).append(bytes);
}

std::string encode_extension(std::uint16_t type, std::string_view body) {
  return encode_number(type, 2) + encode_vector(2, body);
}

std::string encode_handshake(char type, std::string_view body) {
  return type + encode_vector(3, body);
}

std::string encode_record(char type, std::string_view body) {
  return type + ("\3\3" + encode_vector(2, body));
}

std::string encode_der(std::uint8_t tag, std::initializer_list<std::string_view> parts) {
  const std::string body = concatenate(parts);
  const std::size_t length_byte_count = body.size() < 256 ? 1 : 2;
  return concatenate({encode_number(tag, 1),
                      body.size() < 128 ? "" : encode_number(0x80 + length_byte_count, 1),
                      encode_vector(length_byte_count, body)});
}

std::string encode_sequence(std::initializer_list<std::string_view> parts) {
  return encode_der(0x30, parts);
}

std::string encode_distinguished_name(std::string_view common_name) {
  const auto encode_attribute = [](std::string_view identifier, std::string_view value) {
    return encode_der(0x31,
                      {encode_sequence({encode_der(6, {identifier}), encode_der(0x13, {value})})});
  };
  return encode_sequence({encode_attribute("\x55\4\6", "US"),
                          encode_attribute("\x55\4\x0a", "Example Trust Services"),
                          encode_attribute("\x55\4\3", common_name)});
}

// RFC 5280, with a random RSA key and signature.
std::string make_certificate(std::string_view subject, std::string_view issuer, Random& random) {
  const std::string algorithm = encode_sequence({"\6\x09\x2a\x86\x48\x86\xf7\x0d\1\1\x0b\5\0"sv});
  const std::string key =
      encode_sequence({encode_der(2, {"\0\xc1"sv, random.generate_bytes(255)}), "\2\3\1\0\1"sv});
  const std::string content = encode_sequence(
      {"\xa0\3\2\1\2", encode_der(2, {"\4", random.generate_bytes(15)}), algorithm,
       encode_distinguished_name(issuer),
       encode_sequence({encode_der(0x17, {"251201000000Z"}), encode_der(0x17, {"451201000000Z"})}),
       encode_distinguished_name(subject),
       encode_sequence({encode_sequence({"\6\x09\x2a\x86\x48\x86\xf7\x0d\1\1\1\5\0"sv}),
                        encode_der(3, {"\0"sv, key})})});
  return encode_vector(3, encode_sequence({content, algorithm,
                                           encode_der(3, {"\0"sv, random.generate_bytes(256)})}));
}

struct HelloOptions {
  explicit HelloOptions(Random& random, bool is_for_quic)
      : host_name(make_host_name(random)),
        session_id(random.generate_bytes(is_for_quic ? 0 : 32)),
        is_quic(is_for_quic),
        is_post_quantum(random.generate_fraction() < 0.3),
        is_resumed(random.generate_fraction() < 0.5) {}

  std::string host_name;
  std::string session_id;
  bool is_quic;
  bool is_post_quantum;  // The client's key share does not fit in one packet.
  bool is_resumed;
};

std::string make_key_share(Random& random) {
  return encode_extension(0x1d, random.generate_bytes(32));
}

// RFC 8446 section 4.1.2, with the extensions that a browser sends.
std::string make_client_hello(const HelloOptions& options, Random& random) {
  std::string key_shares =
      options.is_post_quantum ? encode_extension(0x11ec, random.generate_bytes(1216)) : "";
  key_shares += make_key_share(random);
  std::string extensions = concatenate(
      {encode_extension(0, encode_vector(2, '\0' + encode_vector(2, options.host_name))),
       encode_extension(23, ""), encode_extension(0xff01, "\0"sv),
       encode_extension(10, encode_vector(2, "\x11\xec\0\x1d\0\x17\0\x18"sv)),
       encode_extension(11, "\1\0"sv), encode_extension(35, ""),
       encode_extension(16, encode_vector(2, options.is_quic ? "\2h3" : "\2h2\x08http/1.1")),
       encode_extension(5, "\1\0\0\0\0"sv),
       encode_extension(13, encode_vector(2, "\4\3\x08\4\4\1\5\3\x08\5\5\1\x08\6\6\1")),
       encode_extension(18, ""), encode_extension(51, encode_vector(2, key_shares)),
       encode_extension(45, "\1\1"),
       encode_extension(43, options.is_quic ? "\2\3\4" : "\4\3\4\3\3")});
  if (options.is_quic)
    extensions += encode_extension(57, "\1\4\x80\0\x75\x30\4\4\x80\xf0\0\0\x0f\0"sv);
  if (options.is_resumed) {
    const std::string identity =
        concatenate({encode_vector(2, random.generate_bytes(192)), random.generate_bytes(4)});
    const std::string binder = encode_vector(1, random.generate_bytes(32));
    extensions += encode_extension(41, encode_vector(2, identity) + encode_vector(2, binder));
  } else if (constexpr std::size_t kPaddedBytes = 399; extensions.size() < kPaddedBytes) {
    extensions += encode_extension(21, std::string(kPaddedBytes - extensions.size(), '\0'));
  }
  constexpr std::string_view kCipherSuites =
      "\x13\1\x13\2\x13\3\xc0\x2b\xc0\x2f\xc0\x2c\xc0\x30\xcc\xa9\xcc\xa8\xc0\x13\xc0\x14\0\x9c"
      "\0\x9d\0\x2f\0\x35"sv;
  return encode_handshake(
      1, concatenate({"\3\3", random.generate_bytes(32), encode_vector(1, options.session_id),
                      encode_vector(2, kCipherSuites), "\1\0"sv, encode_vector(2, extensions)}));
}

std::string make_server_hello(std::string_view session_id, bool is_version_13, Random& random) {
  const std::string extensions =
      is_version_13 ? encode_extension(43, "\3\4") + encode_extension(51, make_key_share(random))
                    : encode_extension(0xff01, "\0"sv) + encode_extension(11, "\1\0"sv) +
                          encode_extension(23, "");
  return encode_handshake(
      2,
      concatenate({"\3\3", random.generate_bytes(32), encode_vector(1, session_id),
                   is_version_13 ? "\x13\1\0"sv : "\xc0\x2f\0"sv, encode_vector(2, extensions)}));
}

// The size of the server's encrypted handshake messages.
std::size_t draw_encrypted_byte_count(const HelloOptions& options, Random& random) {
  return options.is_resumed ? 80 : random.generate_between(2400, 4400);
}

// RFC 9000 section 19.6. The numbers have the two-byte form.
std::string encode_crypto_frame(std::size_t offset, std::string_view bytes) {
  return concatenate(
      {"\6", encode_number(0x4000 + offset, 2), encode_number(0x4000 + bytes.size(), 2), bytes});
}

// RFC 9000 section 17.2.4, with empty connection IDs.
std::string make_quic_handshake_packet(std::size_t byte_count, Random& random) {
  constexpr std::size_t kHeaderBytes = 9;
  return concatenate({encode_number(0xe0 + random.generate_below(16), 1), "\0\0\0\1\0\0"sv,
                      encode_number(0x4000 + byte_count - kHeaderBytes, 2),
                      random.generate_bytes(byte_count - kHeaderBytes)});
}

}  // namespace

std::vector<Flight> make_tls_handshake(Random& random) {
  using enum Direction;
  const HelloOptions options(random, /*is_for_quic=*/false);
  const std::string change_cipher_spec = encode_record(20, "\1");
  const Flight hello{kOutbound, "\x16\3\1" + encode_vector(2, make_client_hello(options, random))};
  if (random.generate_fraction() >= 0.15) {
    return {
        hello,
        {kInbound,
         concatenate({encode_record(22, make_server_hello(options.session_id, true, random)),
                      change_cipher_spec,
                      make_tls_data_record(draw_encrypted_byte_count(options, random), random)})},
        {kOutbound, change_cipher_spec + make_tls_data_record(58, random)}};
  }
  const std::string certificates =
      concatenate({make_certificate(options.host_name, "Issuing CA 1", random),
                   make_certificate("Issuing CA 1", "Root CA", random)});
  const std::string server_messages = concatenate(
      {make_server_hello("", false, random), encode_handshake(11, encode_vector(3, certificates)),
       encode_handshake(12, concatenate({"\3\0\x1d\x20"sv, random.generate_bytes(32),
                                         encode_extension(0x0804, random.generate_bytes(256))})),
       encode_handshake(14, "")});
  const std::string key_exchange =
      encode_record(22, encode_handshake(16, encode_vector(1, random.generate_bytes(32))));
  return {
      hello,
      {kInbound, encode_record(22, server_messages)},
      {kOutbound, key_exchange + change_cipher_spec + encode_record(22, random.generate_bytes(40))},
      {kInbound, change_cipher_spec + encode_record(22, random.generate_bytes(40))}};
}

std::vector<Flight> make_quic_handshake(Random& random) {
  using enum Direction;
  const HelloOptions options(random, /*is_for_quic=*/true);
  const std::string connection_id = random.generate_bytes(8);
  const std::string hello = make_client_hello(options, random);
  std::vector<Flight> flights;
  for (std::size_t offset = 0; offset < hello.size(); offset += kMaxCryptoFrameBytes) {
    std::string frames = encode_crypto_frame(offset, hello.substr(offset, kMaxCryptoFrameBytes));
    frames.resize(kQuicDatagramBytes - kInitialOverheadBytes - connection_id.size());
    flights.push_back(
        {kOutbound, protect_initial_packet(connection_id, true, flights.size(), frames)});
  }
  std::string datagram = protect_initial_packet(
      connection_id, false, 0, encode_crypto_frame(0, make_server_hello("", true, random)));
  for (auto count = draw_encrypted_byte_count(options, random) / kQuicDatagramBytes + 1; count > 0;
       --count) {
    datagram += make_quic_handshake_packet(kQuicDatagramBytes - datagram.size(), random);
    flights.push_back({kInbound, std::exchange(datagram, {})});
  }
  flights.push_back({kOutbound, make_quic_handshake_packet(80, random)});
  return flights;
}

// RFC 1035 section 4.1: a query for an A record, and one answer.
std::vector<Flight> make_dns_exchange(Random& random) {
  const std::string identifier = random.generate_bytes(2);
  const std::string host_name = make_host_name(random) + '.';
  std::string question;
  for (std::string_view rest = host_name; !rest.empty(); rest.remove_prefix(rest.find('.') + 1)) {
    question += encode_vector(1, rest.substr(0, rest.find('.')));
  }
  question += "\0\0\1\0\1"sv;
  return {{Direction::kOutbound, concatenate({identifier, "\1\0\0\1\0\0\0\0\0\0"sv, question})},
          {Direction::kInbound,
           concatenate({identifier, "\x81\x80\0\1\0\1\0\0\0\0"sv, question,
                        "\xc0\x0c\0\1\0\1\0\0\1\x2c\0\4"sv, random.generate_bytes(4)})}};
}

std::string make_tls_data_record(std::size_t byte_count, Random& random) {
  return encode_record(23, random.generate_bytes(byte_count - 5));
}

}  // namespace chainkeeper::bench

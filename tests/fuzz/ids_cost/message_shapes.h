// The conversations that the search starts from: one for each loop of each parser.
#pragma once

#include <array>
#include <functional>
#include <string>
#include <vector>

#include "unit/ids/protocol_fixture.h"

namespace chainkeeper::ids_testing {

// `build` adds valid framing around two texts, each of which starts as repetitions of a seed.
struct MessageShape {
  std::string name;
  std::array<std::string, 2> seeds;
  std::function<Conversation(const std::string&, const std::string&)> build;
  std::uint16_t port = 80;
  bool is_udp = false;
};

inline void add_http_shapes(std::vector<MessageShape>& shapes) {
  using Text = const std::string&;
  const std::string get = "GET / HTTP/1.1\r\nHost: a\r\n\r\n";
  const std::string ok = "HTTP/1.1 200 a\r\n";
  const std::string multipart = "Content-Type: multipart/form-data; boundary=b\r\n";
  const std::string part = "--b\r\nContent-Disposition: a; filename=a\r\n\r\nMZ\r\n";
  const auto join = [](Text a, Text b) { return Conversation{a, b}; };
  shapes.push_back({"tcp", {"a", "<script>"}, join});
  shapes.push_back({"http_pipeline", {get, ok + "Content-Length: 1\r\n\r\na"}, join});
  shapes.push_back({"http_head", {"/../%u0061", "Cookie: a\r\n"}, [](Text a, Text b) {
                      return Conversation{"GET /" + a + " HTTP/1.1\r\n" + b + "\r\n"};
                    }});
  shapes.push_back({"http_chunks", {"a:b\r\n", "1\r\na\r\n"}, [=](Text a, Text b) {
                      return Conversation{get, ok + a + "Transfer-Encoding: chunked\r\n\r\n" + b};
                    }});
  shapes.push_back({"http_upload", {"a:b\r\n", part}, [=](Text a, Text b) {
                      return Conversation{
                          make_http_message("POST / HTTP/1.1\r\n" + multipart + a, b)};
                    }});
  shapes.push_back({"http_byteranges",
                    {"a:b\r\n", "--b\r\nContent-Range: bytes 1-1/9\r\n\r\na\r\n"},
                    [=](Text a, Text b) {
                      const std::string head =
                          "HTTP/1.1 206 a\r\nContent-Type: multipart/byteranges; boundary=b\r\n";
                      return Conversation{get, make_http_message(head + a, b)};
                    }});
  shapes.push_back(
      {"http_ranges",
       {get, make_http_message("HTTP/1.1 206 a\r\nContent-Range: bytes 0-0/9\r\n", "a")},
       join});
  for (const std::string coding : {"gzip", "deflate", "br", "zstd"}) {
    const std::string head = fmt::format("{}Content-Encoding: {}\r\n", ok, coding);
    shapes.push_back({"http_" + coding, {"a:b\r\n", "<script>var a="}, [=](Text a, Text b) {
                        const std::string body = compress_content(coding, b);
                        return Conversation{get, make_http_message(head + a, body)};
                      }});
    shapes.push_back({"http_raw_" + coding,
                      {"a:b\r\n", compress_content(coding, "aaaaaaaaaaaab")},
                      [=](Text a, Text b) {
                        return Conversation{get, fmt::format("{}{}\r\n{}", head, a, b)};
                      }});
  }
  const std::string request = make_http2_frame(1, 4, 1, "\x83" + make_hpack_field(":path", "/a"));
  const std::string response = make_http2_frame(4, 0, 0, "") + make_http2_frame(1, 4, 1, "\x88");
  shapes.push_back({"http2_frames",
                    {make_http2_frame(1, 5, 3, "\x82\xbe"), make_http2_frame(0, 0, 1, "a")},
                    [=](Text a, Text b) {
                      return Conversation{kHttp2ClientPreface + request + a, response + b};
                    }});
  shapes.push_back({"http2_fields",
                    {make_hpack_field("cookie", std::string(120, 'a')), "\xbe"},
                    [](Text a, Text b) {
                      return Conversation{kHttp2ClientPreface +
                                          make_http2_frame(1, 5, 1, "\x82\x84" + a + b)};
                    }});
}

inline void add_tls_shapes(std::vector<MessageShape>& shapes) {
  using Text = const std::string&;
  const auto make_hello = [](Text ciphers, Text extensions) {
    return "\1" + add_length(3, "\3\3" + std::string(33, '\0') + add_length(2, ciphers) + "\1\0"s +
                                    add_length(2, extensions));
  };
  const std::array<std::string, 2> seeds{"\x13\1", make_tls_extension(16, add_length(2, "\2h2"))};
  for (const std::size_t record_size : {1, 16384}) {
    shapes.push_back({fmt::format("tls_hello_{}", record_size), seeds, [=](Text a, Text b) {
                        return Conversation{make_tls_records(make_hello(a, b), record_size)};
                      }});
  }
  shapes.push_back(
      {"tls_records", {"\x16\3\1\0\0"s, "\x16\3\1\0\4\x0c\0\0\0"s}, [](Text a, Text b) {
         const std::string start = "\x16\3\1\0\1"s;
         return Conversation{start + "\1" + a, start + "\2" + b};
       }});
  shapes.push_back(
      {"tls_chain", {"\x0c\0\0\0"s, add_length(3, kEvilCertificate)}, [](Text a, Text b) {
         const std::string hello =
             "\2" + add_length(3, "\3\3" + std::string(33, '\0') + "\xc0\x2b\0\0\0"s);
         return Conversation{
             make_client_hello("a"),
             make_tls_records(hello + a + "\x0b" + add_length(3, add_length(3, b)))};
       }});
  shapes.push_back({"quic_hello", seeds,
                    [=](Text a, Text b) {
                      const std::string hello = make_hello(a, b);
                      Conversation datagrams;
                      for (std::size_t offset = 0; offset < std::min(hello.size(), 16'000UL);
                           offset += 1200) {
                        const std::string frame = make_crypto_frame(hello, offset, 1200);
                        datagrams.push_back(make_quic_initial(kQuicKeys[0], 0, frame));
                        datagrams.emplace_back();
                      }
                      return datagrams;
                    },
                    443, true});
  shapes.push_back({"quic_frames",
                    {"\6\x09\1a", make_quic_initial(kQuicKeys[0], 0, "\6\1\1a")},
                    [](Text a, Text b) {
                      return Conversation{make_quic_initial(kQuicKeys[0], 0, a.substr(0, 16'000)) +
                                          b};
                    },
                    443,
                    true});
}

inline std::vector<MessageShape> list_message_shapes() {
  using Text = const std::string&;
  std::vector<MessageShape> shapes;
  add_http_shapes(shapes);
  add_tls_shapes(shapes);
  const auto join = [](Text a, Text b) { return Conversation{a, b}; };
  const std::string attachment =
      "Content-Type: a; name=a\r\nContent-Transfer-Encoding: base64\r\n\r\nTVpl\r\n";
  shapes.push_back({"smtp_commands",
                    {"BDAT 1\r\na", "DATA\r\n" + attachment + ".\r\n"},
                    [](Text a, Text b) { return Conversation{"EHLO a\r\n" + a + b}; },
                    25});
  shapes.push_back({"smtp_parts",
                    {"a:b\r\n", "--b\r\n" + attachment},
                    [](Text a, Text b) {
                      return Conversation{
                          "EHLO a\r\nDATA\r\nContent-Type: multipart/mixed; boundary=b\r\n" + a +
                          "\r\n" + b + "--b--\r\n.\r\n"};
                    },
                    25});
  shapes.push_back({"ssh",
                    {"a", "a\r\n"},
                    [](Text a, Text b) {
                      return Conversation{"SSH-2.0-" + a, b + "SSH-2.0-a\r\n"};
                    },
                    22});
  std::string smb_write = "\xfeSMB" + std::string(116, '\0') + "MZMZMZMZ";
  smb_write[12] = 9;
  smb_write[66] = 120;
  smb_write[68] = 8;
  shapes.push_back({"smb", {add_length(4, smb_write), add_length(4, smb_write)}, join, 445});
  smb_write[20] = '\x80';  // The offset of the next command.
  shapes.push_back({"smb_compound",
                    {smb_write, "a"},
                    [](Text a, Text b) { return Conversation{add_length(4, a + b)}; },
                    445});
  const auto encode_words = [](const std::vector<std::uint32_t>& words) {
    return decode_hex(fmt::format("{:08x}", fmt::join(words, "")));
  };
  const std::string nfs_write =
      encode_words({9, 0, 2, 100003, 3, 7, 0, 0, 0, 0, 0, 0, 0, 4, 0, 4, 7});
  const std::string nfs_read = encode_words({9, 1, 0, 0, 0, 0, 0, 0, 4, 1, 4, 7});
  shapes.push_back(
      {"nfs", {"\x80" + add_length(3, nfs_write), "\x80" + add_length(3, nfs_read)}, join, 2049});
  const std::string compound = encode_words({9, 0, 2, 100003, 4, 1, 0, 0, 0, 0, 0, 1, 9999});
  const std::array<std::string, 2> operations{encode_words({22, 0}),
                                              encode_words({38, 0, 0, 0, 0, 0, 0, 0, 4, 7})};
  shapes.push_back(
      {"nfs_compound", operations,
       [=](Text a, Text b) { return Conversation{"\x80" + add_length(3, compound + a + b)}; },
       2049});
  shapes.push_back({"nfs_udp", operations,
                    [=](Text a, Text b) { return Conversation{compound + a + b}; }, 2049, true});
  const std::string dns_head = "id\1\0\xff\xff\0\0\0\0\0\0"s;
  const std::array<std::string, 2> questions{"\1a", "\xc0\x0c\0\1\0\1"s};
  const auto make_query = [=](Text a, Text b) { return dns_head + a + "\0\0\1\0\1"s + b; };
  shapes.push_back({"dns_udp", questions,
                    [=](Text a, Text b) { return Conversation{make_query(a, b)}; }, 53, true});
  shapes.push_back({"dns_tcp", questions,
                    [=](Text a, Text b) { return Conversation{add_length(2, make_query(a, b))}; },
                    53});
  const std::string query = add_length(2, "id\1\0\0\1\0\0\0\0\0\0\1a\0\0\1\0\1"s);
  shapes.push_back({"dns_pipeline", {query, query}, join, 53});
  shapes.push_back({"udp", {"a", "a"}, join, 5060, true});
  return shapes;
}

}  // namespace chainkeeper::ids_testing

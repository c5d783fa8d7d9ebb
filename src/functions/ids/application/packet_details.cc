#include "packet_details.h"

#include "alert_details.h"
#include "dns_parser.h"
#include "http_message.h"
#include "protocol_detection.h"
#include "tls_parser.h"

namespace chainkeeper::ids {
namespace {

void add_http_details(std::string_view bytes, bool is_request, std::string& details) {
  // The packet may end within a line, and a part of a value would mislead.
  const std::size_t end = bytes.find("\r\n\r\n");
  const std::string_view head =
      bytes.substr(0, end != std::string_view::npos ? end + 4 : bytes.rfind('\n') + 1);
  HttpMessage message;
  if (!head.empty() && bytes.find("HTTP/1.", head.size()) == std::string_view::npos &&
      message.parse_head(head, is_request)) {
    message.add_details(details);
  }
}

void add_tls_details(std::string_view records, bool is_client, std::string& details) {
  std::string bytes;
  join_handshake_fragments(records, bytes);
  TlsHandshake handshake(Application::kTls);
  const TlsHandshake::Layout layout = handshake.parse_messages(bytes, is_client);
  if (layout.is_malformed || layout.server_name_end == 0) return;
  handshake.set_progress(layout.certificate_end != 0 ? kCertificateProgress
                         : layout.hello_end != 0     ? kHelloProgress
                                                     : kServerNameProgress);
  handshake.add_details(details);
}

void add_dns_details(std::string_view bytes, bool is_stream, std::string& details) {
  if (is_stream) {
    if (!starts_with_dns_query(bytes) ||
        load_big_endian16(get_text_bytes(bytes).data()) + 2U < bytes.size()) {
      return;
    }
    bytes.remove_prefix(2);
  }
  if (std::string name; DnsQuestionReader(bytes).read_name(name)) {
    add_detail(details, Detail::kDnsName, name);
  }
}

}  // namespace

void add_packet_details(const Inspection& inspection, std::string& details) {
  const Packet& packet = inspection.packet;
  const std::string_view bytes = get_text(packet.payload);
  if (bytes.empty() || packet.is_icmp_error) return;
  const Application application = inspection.get_application();
  const bool is_to_server = inspection.is_to_server();
  if (application == Application::kDns) {
    return add_dns_details(bytes, packet.protocol == kTcp, details);
  }
  if (packet.protocol != kTcp ||
      detect_application({.bytes = bytes, .is_to_server = is_to_server, .is_midway = true}) !=
          application) {
    return;
  }
  if (application == Application::kHttp) add_http_details(bytes, is_to_server, details);
  if (application == Application::kTls) add_tls_details(bytes, is_to_server, details);
}

}  // namespace chainkeeper::ids

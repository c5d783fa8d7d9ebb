#include "name_inspector.h"

#include "name_parser.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMaxMessageBytes = 32 << 10;

}  // namespace

void NameInspector::inspect_datagram(const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  if (packet.protocol == kUdp && packet.get_destination_port() == kDnsPort) {
    inspect_dns_message(get_text(packet.payload));
  }
}

void NameInspector::inspect_stream(Inspection& inspection, std::string_view bytes) {
  const BufferOwner owner = inspection.get_owner();
  const bool is_dns = inspection.packet.get_destination_port() == kDnsPort;
  if (rules_.get_name_group(is_dns ? Buffer::kDnsQuery : Buffer::kTlsServerName).is_empty()) {
    return finish_stream(inspection);
  }
  if (owner.has_blob(BlobKind::kMessageBytes)) {
    buffers_.load(owner, BlobKind::kMessageBytes, message_bytes_);
    message_bytes_.insert(message_bytes_.end(), bytes.begin(), bytes.end());
    bytes = {message_bytes_.data(), message_bytes_.size()};
  }
  const auto rest = is_dns ? inspect_dns_stream(bytes) : inspect_tls_stream(bytes);
  if (!rest) return finish_stream(inspection);
  if (rest->size() > kMaxMessageBytes || !buffers_.store(owner, BlobKind::kMessageBytes, *rest)) {
    inspection.note_limit(&Counters::buffer_limit_hits);
    finish_stream(inspection);
  }
}

void NameInspector::finish_stream(const Inspection& inspection) {
  inspection.get_stream().has_finished_names = true;
  buffers_.erase(inspection.get_owner(), BlobKind::kMessageBytes);
}

// RFC 1035 section 4.2.2: each message follows its two-byte length.
std::optional<std::string_view> NameInspector::inspect_dns_stream(std::string_view bytes) {
  while (bytes.size() >= 2) {
    const std::size_t length = load_big_endian16(get_text_bytes(bytes).data());
    if (bytes.size() < 2 + length) break;
    inspect_dns_message(bytes.substr(2, length));
    bytes.remove_prefix(2 + length);
  }
  return bytes;
}

std::optional<std::string_view> NameInspector::inspect_tls_stream(std::string_view bytes) {
  const Outcome outcome = read_server_name(bytes, handshake_, name_);
  if (outcome == Outcome::kIncomplete) return bytes;
  if (outcome == Outcome::kMatch) matcher_.match_name(Buffer::kTlsServerName, name_, bytes);
  return std::nullopt;
}

void NameInspector::inspect_dns_message(std::string_view message) {
  if (rules_.get_name_group(Buffer::kDnsQuery).is_empty()) return;
  for (DnsQuestionReader reader(message); reader.read_name(name_);) {
    matcher_.match_name(Buffer::kDnsQuery, name_, message);
  }
}

}  // namespace chainkeeper::ids

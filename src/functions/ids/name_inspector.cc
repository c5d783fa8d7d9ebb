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
  const bool is_dns_port = inspection.packet.get_destination_port() == kDnsPort;
  const bool has_dns_rules = is_dns_port && !rules_.get_name_group(Buffer::kDnsQuery).is_empty();
  const bool has_tls_rules = !rules_.get_name_group(Buffer::kTlsServerName).is_empty();
  if (!has_dns_rules && !has_tls_rules) return finish_stream(inspection);
  std::size_t inspected_size = 0;
  if (owner.has_blob(BlobKind::kMessageBytes)) {
    buffers_.load(owner, BlobKind::kMessageBytes, message_bytes_);
    inspected_size = message_bytes_.size();
    message_bytes_.insert(message_bytes_.end(), bytes.begin(), bytes.end());
    bytes = {message_bytes_.data(), message_bytes_.size()};
  }
  // The start of a TLS record is also a valid length of a DNS message, so on the DNS port both
  // parsers run. Only the DNS parser removes bytes from the start of the buffer.
  const Position begin =
      inspection.get_stream().get_next_position() - static_cast<Position>(inspected_size);
  const bool may_be_tls = has_tls_rules && (!is_dns_port || begin == kOrigin);
  std::optional<std::string_view> rest;
  if (has_dns_rules) rest = inspect_dns_stream(bytes, inspected_size);
  if (may_be_tls && inspect_tls_stream(bytes, inspected_size)) rest = bytes;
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
std::string_view NameInspector::inspect_dns_stream(std::string_view bytes,
                                                   std::size_t inspected_size) {
  const std::size_t new_byte_count = bytes.size() - inspected_size;
  while (bytes.size() >= 2) {
    const std::size_t length = load_big_endian16(get_text_bytes(bytes).data());
    if (bytes.size() < 2 + length) break;
    const std::string_view message = bytes.substr(2, length);
    bytes.remove_prefix(2 + length);
    if (bytes.size() < new_byte_count) inspect_dns_message(message);
  }
  return bytes;
}

bool NameInspector::inspect_tls_stream(std::string_view bytes, std::size_t inspected_size) {
  const auto [outcome, end_offset] = read_server_name(bytes, handshake_, name_);
  if (outcome == Outcome::kMatch && end_offset > inspected_size) {
    // Which bytes after `end_offset` have arrived depends on the segment boundaries.
    matcher_.match_name(Buffer::kTlsServerName, name_, bytes.substr(0, end_offset));
  }
  return outcome == Outcome::kIncomplete;
}

void NameInspector::inspect_dns_message(std::string_view message) {
  if (rules_.get_name_group(Buffer::kDnsQuery).is_empty()) return;
  for (DnsQuestionReader reader(message); reader.read_name(name_);) {
    matcher_.match_name(Buffer::kDnsQuery, name_, message);
  }
}

}  // namespace chainkeeper::ids

#include "name_parser.h"

#include <algorithm>

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kDnsHeaderBytes = 12;
constexpr std::size_t kMaxDnsNameBytes = 255;
constexpr std::size_t kMaxDnsLabelBytes = 63;
constexpr std::size_t kDnsPointerBits = 0xc0;
constexpr std::size_t kTlsRecordHeaderBytes = 5;
constexpr std::size_t kTlsHandshakeHeaderBytes = 4;

// After a read past the end, every read returns zero or no bytes.
class FieldReader {
 public:
  explicit FieldReader(std::string_view bytes) : rest_(bytes) {}

  std::string_view read_bytes(std::size_t byte_count) {
    is_truncated_ |= byte_count > rest_.size();
    if (is_truncated_) return {};
    const std::string_view bytes = rest_.substr(0, byte_count);
    rest_.remove_prefix(byte_count);
    return bytes;
  }

  std::size_t read_number(std::size_t byte_count) {
    std::size_t value = 0;
    for (const unsigned char byte : read_bytes(byte_count)) value = (value << 8U) | byte;
    return value;
  }

  std::string_view read_vector(std::size_t length_byte_count) {
    return read_bytes(read_number(length_byte_count));
  }

  std::size_t get_remaining_size() const { return rest_.size(); }
  bool is_truncated() const { return is_truncated_; }

 private:
  std::string_view rest_;
  bool is_truncated_ = false;
};

std::size_t read_record_length(std::string_view record) {
  return FieldReader(record.substr(3)).read_number(2);
}

// Joins the fragments of the handshake records (RFC 8446 section 5.1). Returns whether more may
// follow.
bool join_handshake_records(std::string_view stream, std::string& handshake) {
  handshake.clear();
  while (stream.size() >= kTlsRecordHeaderBytes) {
    if (!starts_with_tls_record(stream)) return false;
    const std::size_t length = read_record_length(stream);
    handshake += stream.substr(kTlsRecordHeaderBytes, length);
    stream.remove_prefix(std::min(stream.size(), kTlsRecordHeaderBytes + length));
  }
  return stream.empty() || stream[0] == kTlsHandshakeRecord;
}

// Returns the offset in `stream` after the first `handshake_size` bytes of its joined records.
std::size_t find_stream_offset(std::string_view stream, std::size_t handshake_size) {
  std::size_t offset = 0;
  while (handshake_size > 0) {
    const std::size_t length = std::min(handshake_size, read_record_length(stream.substr(offset)));
    offset += kTlsRecordHeaderBytes + length;
    handshake_size -= length;
  }
  return offset;
}

// RFC 8446 section 4.1.2. The result's `end_offset` is an offset in `handshake`.
ServerNameResult read_client_hello(std::string_view handshake, std::string& name) {
  constexpr std::size_t kClientHello = 1;
  constexpr std::size_t kServerNameExtension = 0;
  constexpr std::size_t kHostName = 0;
  FieldReader header(handshake);
  if (header.read_number(1) != kClientHello && !header.is_truncated()) return {Outcome::kMismatch};
  const std::size_t length = header.read_number(3);
  if (header.is_truncated()) return {Outcome::kIncomplete};
  const std::string_view body = handshake.substr(kTlsHandshakeHeaderBytes, length);
  FieldReader hello(body);
  hello.read_bytes(2 + 32);  // legacy_version and random.
  hello.read_vector(1);      // legacy_session_id.
  hello.read_vector(2);      // cipher_suites.
  hello.read_vector(1);      // legacy_compression_methods.
  hello.read_number(2);      // The length of the extensions, which end with the message.
  while (true) {
    const std::size_t type = hello.read_number(2);
    FieldReader extension(hello.read_vector(2));
    if (hello.is_truncated())
      return {body.size() < length ? Outcome::kIncomplete : Outcome::kMismatch};
    if (type != kServerNameExtension) continue;
    extension.read_number(2);
    const bool is_host_name = extension.read_number(1) == kHostName;
    name = extension.read_vector(2);
    if (!is_host_name || name.empty()) return {Outcome::kMismatch};
    return {Outcome::kMatch, kTlsHandshakeHeaderBytes + body.size() - hello.get_remaining_size()};
  }
}

}  // namespace

DnsQuestionReader::DnsQuestionReader(std::string_view message)
    : message_(message), offset_(kDnsHeaderBytes) {
  constexpr std::size_t kResponseFlag = 0x8000;
  FieldReader header(message);
  header.read_number(2);
  if ((header.read_number(2) & kResponseFlag) == 0) remaining_count_ = header.read_number(2);
}

bool DnsQuestionReader::read_name(std::string& name) {
  if (remaining_count_ == 0) return false;
  --remaining_count_;
  name.clear();
  std::size_t offset = offset_;
  bool has_jumped = false;
  // The bound on the steps ends a loop of compression pointers (RFC 1035 section 4.1.4).
  for (std::size_t step = 0; step < kMaxDnsNameBytes && offset < message_.size(); ++step) {
    FieldReader reader(message_.substr(offset));
    const std::size_t length = reader.read_number(1);
    if (length >= kDnsPointerBits) {
      if (!has_jumped) offset_ = offset + 2;
      has_jumped = true;
      offset = ((length - kDnsPointerBits) << 8U) | reader.read_number(1);
    } else if (length == 0) {
      offset_ = (has_jumped ? offset_ : offset + 1) + 4;  // The type and the class follow.
      return true;
    } else {
      if (!name.empty()) name += '.';
      name += reader.read_bytes(length);
      offset += 1 + length;
      if (length > kMaxDnsLabelBytes || name.size() > kMaxDnsNameBytes) break;
    }
    if (reader.is_truncated()) break;
  }
  remaining_count_ = 0;
  return false;
}

bool starts_with_tls_record(std::string_view stream) {
  constexpr char kMajorVersion = 3;
  return stream.size() >= 2 && stream[0] == kTlsHandshakeRecord && stream[1] == kMajorVersion;
}

ServerNameResult read_server_name(std::string_view stream, std::string& scratch,
                                  std::string& name) {
  const bool may_continue = join_handshake_records(stream, scratch);
  const auto [outcome, end_offset] = read_client_hello(scratch, name);
  if (outcome == Outcome::kIncomplete && !may_continue) return {Outcome::kMismatch};
  return {outcome, find_stream_offset(stream, end_offset)};
}

}  // namespace chainkeeper::ids

#include "tls_handshake.h"

#include <algorithm>
#include <charconv>
#include <iterator>

#include <fmt/format.h>

#include "alert_details.h"
#include "digest.h"
#include "field_reader.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kClientHello = 1;
constexpr std::size_t kServerHello = 2;
constexpr std::size_t kCertificateMessage = 11;
constexpr std::size_t kServerHelloDone = 14;

constexpr std::uint16_t kServerNameExtension = 0;
constexpr std::uint16_t kGroupsExtension = 10;
constexpr std::uint16_t kPointFormatsExtension = 11;
constexpr std::uint16_t kAlpnExtension = 16;
constexpr std::uint16_t kVersionsExtension = 43;

constexpr std::uint16_t kSsl2 = 2;
constexpr std::uint16_t kSsl3 = 0x300;
constexpr std::uint16_t kTls13 = 0x304;

constexpr std::size_t kMaxJa3NumberBytes = 6;  // With its separator.

// RFC 8701 section 2.
bool is_grease(std::uint64_t value) { return (value & 0x0f0fU) == 0x0a0aU && value % 0x101 == 0; }

std::optional<std::string_view> find_version_name(std::uint16_t version) {
  if (version == kSsl2) return kTlsVersionNames.front();
  if (version >= kSsl3 && version <= kTls13) return kTlsVersionNames[version - kSsl3 + 1];
  // The drafts of TLS 1.3, and Facebook's variants of them.
  if (version >> 8U == 0x7f || version >> 8U == 0xfb) return kTlsVersionNames.back();
  return std::nullopt;
}

// Each of the two returns the end of what it has written at `text`.
char* write_ja3_number(std::uint16_t value, char* text) {
  if (is_grease(value)) return text;
  if (text[-1] != ',') *text++ = '-';
  return std::to_chars(text, text + kMaxJa3NumberBytes, value).ptr;
}

template <std::size_t kItemSize>
char* write_ja3_field(std::string_view list, char* text) {
  *text++ = ',';
  for (FieldReader reader(list); reader.has_bytes();) {
    text = write_ja3_number(reader.read_number(kItemSize), text);
  }
  return text;
}

}  // namespace

// RFC 8446 section 4.
TlsHandshake::Layout TlsHandshake::parse_messages(std::string_view bytes, bool is_client) {
  clear_values();
  is_client_ = is_client;
  is_ssl2_hello_ = false;
  extensions_ = certificate_list_ = {};
  certificate_.reset();
  Layout layout;
  for (FieldReader reader(bytes); !layout.has_ended;) {
    const std::size_t type = reader.read_number(1);
    const std::size_t length = reader.read_number(3);
    if (reader.is_truncated()) break;
    const std::string_view body = reader.read_bytes(std::min(length, reader.get_rest().size()));
    const std::size_t end = bytes.size() - reader.get_rest().size();
    const bool is_hello = layout.hello_end == 0;
    if (is_hello) {
      if (type != (is_client ? kClientHello : kServerHello)) return {.has_ended = true};
      if (!parse_hello(body) && body.size() == length) {
        return {.has_ended = true, .is_malformed = true};
      }
      const auto name = is_client ? find_extension(kServerNameExtension) : std::nullopt;
      if (name) layout.server_name_end = name->data() + name->size() - bytes.data();
    }
    if (body.size() < length) {
      if (layout.server_name_end != 0) layout.missing_size = length - body.size();
      break;
    }
    if (is_hello) {
      layout.hello_end = end;
      if (layout.server_name_end == 0) layout.server_name_end = end;
      layout.has_ended = !is_client && get_version() >= kTls13;
    } else if (type == kCertificateMessage) {
      certificate_list_ = FieldReader(body).read_vector(3);
      certificate_ = read_certificate_fields(FieldReader(certificate_list_).read_vector(3));
      layout.certificate_end = end;
      layout.is_malformed = !certificate_ && !certificate_list_.empty();
    }
    layout.has_ended |= type == kCertificateMessage || type >= kServerHelloDone;
  }
  return layout;
}

// RFC 5246 appendix E.2. A server's hello has two more bytes before its version.
TlsHandshake::Layout TlsHandshake::parse_ssl2_hello(std::string_view record, bool is_client) {
  constexpr std::size_t kSsl2ServerHello = 4;
  parse_messages({}, is_client);
  is_ssl2_hello_ = true;
  FieldReader reader(record);
  reader.read_number(2);  // The length.
  const std::size_t type = reader.read_number(1);
  reader.read_bytes(is_client ? 0 : 2);
  legacy_version_ = reader.read_number(2);
  if (reader.is_truncated()) return {};
  if (type != (is_client ? kClientHello : kSsl2ServerHello)) return {.has_ended = true};
  const std::size_t end = record.size() - reader.get_rest().size();
  return {.server_name_end = end, .hello_end = end, .has_ended = true};
}

// RFC 8446 sections 4.1.2 and 4.1.3. Returns whether `body` has all fields before the extensions.
bool TlsHandshake::parse_hello(std::string_view body) {
  constexpr std::size_t kRandomBytes = 32;
  FieldReader hello(body);
  legacy_version_ = hello.read_number(2);
  hello.read_bytes(kRandomBytes);
  hello.read_vector(1);  // The session ID.
  cipher_suites_ = is_client_ ? hello.read_vector(2) : hello.read_bytes(2);
  hello.read_bytes(is_client_ ? hello.read_number(1) : 1);  // The compression methods.
  if (hello.is_truncated()) return false;
  hello.read_number(2);  // The length of the extensions, which end with the message.
  extensions_ = hello.get_rest();
  return true;
}

void TlsHandshake::set_payload(std::string_view payload, std::string_view quic_version) {
  payload_ = payload;
  quic_version_ = quic_version;
  clear_values(Buffer::kPayload);
}

void TlsHandshake::add_details(std::string& details) {
  const auto add_buffer = [&](Detail detail, Buffer buffer) {
    if (get_progress(buffer) <= progress_) add_detail(details, detail, get_value(buffer));
  };
  const bool is_quic = get_application() == Application::kQuic;
  const Detail client_hash = is_quic ? Detail::kQuicJa3 : Detail::kTlsJa3;
  add_buffer(is_quic ? Detail::kQuicServerName : Detail::kTlsServerName, Buffer::kServerName);
  add_buffer(Detail::kTlsSubject, Buffer::kCertificateSubject);
  add_buffer(Detail::kTlsFingerprint, Buffer::kCertificateFingerprint);
  add_buffer(Detail::kTlsIssuer, Buffer::kCertificateIssuer);
  add_buffer(Detail::kTlsSerial, Buffer::kCertificateSerial);
  add_buffer(Detail::kTlsNotBefore, Buffer::kCertificateNotBefore);
  add_buffer(Detail::kTlsNotAfter, Buffer::kCertificateNotAfter);
  add_buffer(is_client_ ? client_hash : Detail::kTlsJa3s, Buffer::kJa3Hash);
}

std::optional<std::string_view> TlsHandshake::find_extension(std::uint16_t type) const {
  for (FieldReader reader(extensions_); reader.has_bytes();) {
    const bool is_found = reader.read_number(2) == type;
    const std::string_view data = reader.read_vector(2);
    if (is_found && !reader.is_truncated()) return data;
  }
  return std::nullopt;
}

// Returns the version that a server has selected, or that a client prefers.
std::uint16_t TlsHandshake::get_version() const {
  FieldReader versions(find_extension(kVersionsExtension).value_or(""));
  if (is_client_) versions.read_number(1);
  while (versions.has_bytes()) {
    const std::uint16_t version = versions.read_number(2);
    if (find_version_name(version)) return version;
  }
  return legacy_version_;
}

void TlsHandshake::compute_values(Buffer buffer, Values& values) {
  switch (buffer) {
    case Buffer::kPayload:
      return values.add_view(payload_);
    case Buffer::kQuicVersion:
      return values.add_view(quic_version_);
    case Buffer::kServerName: {
      // RFC 6066 section 3.
      FieldReader list(find_extension(kServerNameExtension).value_or(""));
      list.read_number(2);
      const bool is_host_name = list.read_number(1) == 0;
      const std::string_view name = list.read_vector(2);
      if (is_host_name && !name.empty()) values.add_view(name);
      return;
    }
    case Buffer::kTlsVersion:
      if (const auto name = find_version_name(get_version())) values.add_view(*name);
      return;
    case Buffer::kTlsAlpn: {
      FieldReader list(find_extension(kAlpnExtension).value_or(""));
      list.read_number(2);
      while (list.has_bytes()) values.add_view(list.read_vector(1));
      return;
    }
    case Buffer::kJa3String:
      if (is_ssl2_hello_) return;
      compute_ja3(values.text);
      return values.add_text();
    case Buffer::kJa3Hash:
      if (is_ssl2_hello_) return;
      append_md5_text(get_value(Buffer::kJa3String), values.text);
      return values.add_text();
    case Buffer::kCertificates:
      for (FieldReader list(certificate_list_); list.has_bytes();) {
        values.add_view(list.read_vector(3));
      }
      return;
    default:
      return compute_certificate_values(buffer, values);
  }
}

void TlsHandshake::compute_certificate_values(Buffer buffer, Values& values) {
  if (!certificate_) return;
  if (buffer == Buffer::kCertificateSubject) {
    append_distinguished_name(certificate_->subject, values.text);
  } else if (buffer == Buffer::kCertificateIssuer) {
    append_distinguished_name(certificate_->issuer, values.text);
  } else if (buffer == Buffer::kCertificateSerial) {
    fmt::format_to(std::back_inserter(values.text), "{:02X}",
                   fmt::join(get_text_bytes(certificate_->serial), ":"));
  } else if (buffer == Buffer::kCertificateFingerprint) {
    append_sha1_fingerprint(get_value(Buffer::kCertificates), values.text);
  } else {
    append_certificate_time(buffer == Buffer::kCertificateNotBefore ? certificate_->not_before
                                                                    : certificate_->not_after,
                            values.text);
  }
  values.add_text();
}

void TlsHandshake::compute_ja3(std::string& text) const {
  const auto read_list = [&](std::uint16_t type, std::size_t length_byte_count) {
    return is_client_
               ? FieldReader(find_extension(type).value_or("")).read_vector(length_byte_count)
               : "";
  };
  const std::string_view groups = read_list(kGroupsExtension, 2);
  const std::string_view point_formats = read_list(kPointFormatsExtension, 1);
  // Each of the five fields may also have a separator and a truncated item.
  text.resize(kMaxJa3NumberBytes * (10 + (cipher_suites_.size() + groups.size()) / 2 +
                                    extensions_.size() / 4 + point_formats.size()));
  char* end = text.data();
  if (!is_grease(legacy_version_))
    end = std::to_chars(end, end + kMaxJa3NumberBytes, legacy_version_).ptr;
  end = write_ja3_field<2>(cipher_suites_, end);
  *end++ = ',';
  for (FieldReader reader(extensions_); reader.has_bytes(); reader.read_vector(2)) {
    end = write_ja3_number(reader.read_number(2), end);
  }
  if (is_client_) end = write_ja3_field<1>(point_formats, write_ja3_field<2>(groups, end));
  text.resize(end - text.data());
}

}  // namespace chainkeeper::ids

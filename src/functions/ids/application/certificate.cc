#include "certificate.h"

#include <array>
#include <utility>

#include "field_reader.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kUtcTimeBytes = 13;

// Returns the content of the next element.
std::string_view read_der_element(FieldReader& reader) {
  constexpr std::size_t kLongLengthBit = 0x80;
  reader.read_number(1);
  const std::size_t length = reader.read_number(1);
  return length < kLongLengthBit ? reader.read_bytes(length)
                                 : reader.read_vector(length - kLongLengthBit);
}

// The abbreviations are those of Suricata 7.
std::string_view get_attribute_name(std::string_view object_id) {
  static constexpr auto kNames = std::to_array<std::pair<std::string_view, std::string_view>>({
      {"\x55\4\3", "CN"},
      {"\x55\4\4", "surname"},
      {"\x55\4\5", "serialNumber"},
      {"\x55\4\6", "C"},
      {"\x55\4\7", "L"},
      {"\x55\4\x08", "ST"},
      {"\x55\4\x09", "streetAddress"},
      {"\x55\4\x0a", "O"},
      {"\x55\4\x0b", "OU"},
      {"\x55\4\x0c", "title"},
      {"\x55\4\x0d", "description"},
      {"\x55\4\x0f", "businessCategory"},
      {"\x55\4\x11", "postalCode"},
      {"\x55\4\x29", "name"},
      {"\x55\4\x2a", "givenName"},
      {"\x2a\x86\x48\x86\xf7\x0d\1\x09\1", "Email"},
      {"\x09\x92\x26\x89\x93\xf2\x2c\x64\1\1", "uid"},
      {"\x09\x92\x26\x89\x93\xf2\x2c\x64\1\x19", "DC"},
  });
  for (const auto& [known_id, name] : kNames) {
    if (known_id == object_id) return name;
  }
  return "unknown";
}

}  // namespace

std::optional<CertificateFields> read_certificate_fields(std::string_view certificate) {
  constexpr char kVersionTag = '\xa0';
  FieldReader outer(certificate);
  FieldReader signed_certificate(read_der_element(outer));
  FieldReader reader(read_der_element(signed_certificate));
  if (reader.get_rest().starts_with(kVersionTag)) read_der_element(reader);
  CertificateFields fields{.serial = read_der_element(reader)};
  read_der_element(reader);  // The signature algorithm.
  fields.issuer = read_der_element(reader);
  FieldReader validity(read_der_element(reader));
  fields.not_before = read_der_element(validity);
  fields.not_after = read_der_element(validity);
  fields.subject = read_der_element(reader);
  if (reader.is_truncated()) return std::nullopt;
  return fields;
}

void append_distinguished_name(std::string_view name, std::string& text) {
  std::string_view separator;
  for (FieldReader sets(name); sets.has_bytes(); separator = ", ") {
    for (FieldReader set(read_der_element(sets)); set.has_bytes(); separator = " + ") {
      FieldReader attribute(read_der_element(set));
      text.append(separator).append(get_attribute_name(read_der_element(attribute)));
      text.append("=").append(read_der_element(attribute));
    }
  }
}

void append_certificate_time(std::string_view time, std::string& text) {
  // RFC 5280 section 4.1.2.5.1: a year of two digits is from 1950 to 2049.
  if (time.size() <= kUtcTimeBytes) {
    text += time < "50" ? "20" : "19";
  } else {
    text += take_bytes(time, 2);
  }
  for (const char* separator : {"-", "-", "T", ":", ":", ""}) {
    text.append(take_bytes(time, 2)).append(separator);
  }
}

}  // namespace chainkeeper::ids

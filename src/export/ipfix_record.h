// The IPFIX data record of an event.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace chainkeeper {

struct IpfixRecord {
  std::uint16_t template_id = 0;  // Equal IDs have equal `field_specifiers`.
  std::string field_specifiers;   // RFC 7011 section 3.2; 4 bytes each.
  std::string values;
};

// `line` is a `nat_block`, `session` or `alert` event. Throws std::exception if it lacks a field,
// as the event of a user's function with such a type can.
IpfixRecord make_ipfix_record(std::string_view line);

// Appends the low `byte_count` bytes of `value` in network byte order.
void append_big_endian(std::uint64_t value, std::size_t byte_count, std::string& bytes);

}  // namespace chainkeeper

#include "alert_details.h"

#include <array>
#include <charconv>
#include <iterator>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "field_reader.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMaxDetailBytes = 2048;
constexpr std::size_t kDetailHeaderBytes = 3;

// JSON pointers, by Detail.
constexpr std::array kDetailPaths{"",
                                  "/http/http_method",
                                  "/http/hostname",
                                  "/http/url",
                                  "/http/http_user_agent",
                                  "/http/http_refer",
                                  "/http/protocol",
                                  "/http/status",
                                  "/http/http_content_type",
                                  "/dns/query/0/rrname",
                                  "/tls/sni",
                                  "/tls/subject",
                                  "/tls/issuerdn",
                                  "/tls/serial",
                                  "/tls/fingerprint",
                                  "/tls/notbefore",
                                  "/tls/notafter",
                                  "/tls/ja3/hash",
                                  "/tls/ja3s/hash",
                                  "/quic/sni",
                                  "/quic/ja3/hash",
                                  "/ssh/client/software_version",
                                  "/ssh/server/software_version",
                                  "/files/0/filename"};
static_assert(kDetailPaths.size() == static_cast<std::size_t>(Detail::kFileName) + 1);

std::string escape_detail(std::string_view value) {
  std::string text;
  for (const char character : value) {
    if (character >= ' ' && character <= '~') {
      text += character;
    } else {
      fmt::format_to(std::back_inserter(text), "\\x{:02x}", static_cast<std::uint8_t>(character));
    }
  }
  return text;
}

}  // namespace

void add_detail(std::string& details, Detail detail, std::string_view value) {
  if (value.empty()) return;
  details += static_cast<char>(detail);
  append_vector(details, 2, value.substr(0, kMaxDetailBytes));
}

std::string_view find_detail(std::string_view details, Detail detail) {
  for (FieldReader reader(details); reader.has_bytes();) {
    const bool is_found = static_cast<Detail>(reader.read_number(1)) == detail;
    const std::string_view value = reader.read_vector(2);
    if (is_found) return value;
  }
  return {};
}

void truncate_details(std::string& details, std::size_t max_size) {
  if (details.size() <= max_size) return;
  std::size_t value_offset = 0;
  for (std::size_t end = 0; end <= max_size;) {
    value_offset = end + kDetailHeaderBytes;
    end = value_offset + load_big_endian16(get_text_bytes(details).data() + end + 1);
  }
  if (value_offset >= max_size) return details.resize(value_offset - kDetailHeaderBytes);
  store_big_endian16(reinterpret_cast<std::uint8_t*>(&details[value_offset - 2]),
                     max_size - value_offset);
  details.resize(max_size);
}

void describe_details(std::string_view details, Json& event) {
  FieldReader reader(details);
  while (const std::size_t index = reader.read_number(1)) {
    const std::string_view value = reader.read_vector(2);
    Json& field = event[Json::json_pointer(kDetailPaths.at(index))];
    if (static_cast<Detail>(index) == Detail::kHttpStatus) {
      int status = 0;
      std::from_chars(value.data(), value.data() + value.size(), status);
      field = status;
    } else {
      field = escape_detail(value);
    }
  }
}

}  // namespace chainkeeper::ids

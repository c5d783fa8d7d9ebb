#include "alert_details.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <iterator>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "chainkeeper/stored_identity.h"
#include "field_reader.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMaxDetailBytes = 1024;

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

std::string_view read_detail_value(FieldReader& reader) {
  const std::size_t size = reader.read_number(2);
  return reader.read_bytes(std::min(size, reader.get_rest().size()));
}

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

std::string prepend_path_detail(std::string_view path, std::string_view details) {
  std::string result(1, static_cast<char>(Detail::kHttpPath));
  append_vector(result, 2, path.substr(0, UINT16_MAX));
  return result.append(details);
}

std::string_view take_path_detail(std::string_view& details) {
  FieldReader reader(details);
  if (static_cast<Detail>(reader.read_number(1)) != Detail::kHttpPath) return {};
  read_detail_value(reader);
  return take_bytes(details, details.size() - reader.get_rest().size());
}

std::string_view find_detail(std::string_view details, Detail detail) {
  for (FieldReader reader(details); reader.has_bytes();) {
    const bool is_found = static_cast<Detail>(reader.read_number(1)) == detail;
    const std::string_view value = read_detail_value(reader);
    if (is_found) return value;
  }
  return {};
}

void describe_details(std::string_view details, Json& event) {
  FieldReader reader(details);
  while (const std::size_t index = reader.read_number(1)) {
    const std::string_view value = read_detail_value(reader);
    if (value.empty()) return;
    if (static_cast<Detail>(index) == Detail::kHttpUrlHash) continue;
    if (static_cast<Detail>(index) == Detail::kIdentity) {
      event["reported_identity"] =
          load_unaligned<StoredIdentity>(get_text_bytes(value).data()).to_json();
      continue;
    }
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

#include "mime_files.h"

#include <algorithm>
#include <optional>

#include "../transform.h"
#include "protocol_text.h"

namespace chainkeeper::ids {
namespace {

constexpr int kMaxMultipartDepth = 8;
constexpr int kMaxParameterSectionCount = 64;

// Replaces each `escape` and two hexadecimal digits by their byte.
void append_unescaped_text(std::string_view text, char escape, std::string& output) {
  while (!text.empty()) {
    if (text.size() >= 3 && text[0] == escape && get_digit_value(text[1]) < 16 &&
        get_digit_value(text[2]) < 16) {
      output += static_cast<char>(get_digit_value(text[1]) * 16 + get_digit_value(text[2]));
      text.remove_prefix(3);
    } else {
      output += take_bytes(text, 1);
    }
  }
}

// RFC 2045 section 6.7: a line that ends with "=" continues in the next.
void decode_quoted_printable(std::string_view text, std::string& output) {
  while (!text.empty()) {
    const std::string_view line = take_bytes(text, std::min(text.find('\n'), text.size()) + 1);
    const std::string_view content = line.substr(0, line.find_last_not_of(" \t\r\n") + 1);
    append_unescaped_text(content.ends_with('=') ? content.substr(0, content.size() - 1) : line,
                          '=', output);
  }
}

// RFC 2231: `name*` is encoded, and `name*0`, `name*1` and so on are sections, which a further "*"
// marks as encoded.
std::optional<std::string> find_extended_parameter(std::string_view value,
                                                   const std::string& name) {
  std::optional<std::string> text;
  const auto append_section = [&](const std::string& key, bool is_encoded) {
    auto section = find_header_parameter(value, is_encoded ? key + "*" : key);
    if (!section) return false;
    if (!text) {
      text.emplace();
      // A character set and a language come first.
      if (is_encoded && std::ranges::count(*section, '\'') >= 2) {
        take_until(*section, '\'');
        take_until(*section, '\'');
      }
    }
    is_encoded ? append_unescaped_text(*section, '%', *text) : void(*text += *section);
    return true;
  };
  if (append_section(name, /*is_encoded=*/false) || append_section(name, /*is_encoded=*/true)) {
    return text;
  }
  for (int index = 0; index < kMaxParameterSectionCount; ++index) {
    const std::string key = name + "*" + std::to_string(index);
    if (!append_section(key, /*is_encoded=*/false) && !append_section(key, /*is_encoded=*/true))
      break;
  }
  return text;
}

}  // namespace

std::string_view find_multipart_boundary(const HeaderList& headers) {
  const std::string_view type = headers.find_value("content-type").value_or("");
  if (!starts_ignoring_case(type, "multipart/")) return {};
  return find_header_parameter(type, "boundary").value_or("");
}

const std::vector<MimeFiles::File>& MimeFiles::extract_files(const HeaderList& headers,
                                                             std::string_view body) {
  files_.clear();
  decoded_files_.clear();
  reparse_budget_bytes_ = 2 * body.size();
  add_entity(headers, body, 0);
  return files_;
}

void MimeFiles::add_entity(const HeaderList& headers, std::string_view body, int depth) {
  if (const auto boundary = find_multipart_boundary(headers); !boundary.empty()) {
    if (depth < kMaxMultipartDepth) add_parts(std::string("--").append(boundary), body, depth + 1);
    return;
  }
  const auto get_header = [&](auto header) { return headers.find_value(header).value_or(""); };
  auto name = find_extended_parameter(get_header("content-disposition"), "filename");
  if (!name) name = find_extended_parameter(get_header("content-type"), "name");
  // RFC 2046 section 5.2.1: a forwarded mail, with its own attachments.
  const bool is_message = starts_ignoring_case(get_header("content-type"), "message/");
  if (!name && !is_message) return;
  const std::string_view encoding = get_header("content-transfer-encoding");
  const std::string_view raw_body = body;
  if (equals_ignoring_case(encoding, "base64")) {
    decode_base64(body, decoded_files_.emplace_back(), /*skips_other_characters=*/true);
    body = decoded_files_.back();
  } else if (equals_ignoring_case(encoding, "quoted-printable")) {
    decode_quoted_printable(body, decoded_files_.emplace_back());
    body = decoded_files_.back();
  }
  if (name) files_.push_back({*name, body});
  if (!is_message || depth >= kMaxMultipartDepth) return;
  add_entity(part_headers_, part_headers_.parse_fields(body), depth + 1);
  // That section allows a forwarded mail neither encoding, so some readers ignore a declared one.
  // Without a colon, `raw_body` has no header.
  if (raw_body.data() != body.data() && raw_body.size() <= reparse_budget_bytes_ &&
      raw_body.find(':') != std::string_view::npos) {
    reparse_budget_bytes_ -= raw_body.size();
    add_entity(part_headers_, part_headers_.parse_fields(raw_body), depth + 1);
  }
}

// The last part may lack its delimiter, since a limit may have cut `body` short.
void MimeFiles::add_parts(const std::string& delimiter, std::string_view body, int depth) {
  std::optional<std::string_view> part;
  const auto finish_part = [&] {
    if (part) add_entity(part_headers_, part_headers_.parse_fields(*part), depth);
  };
  while (!body.empty()) {
    const std::string_view line = take_line(body);
    if (line.starts_with(delimiter)) {
      const std::string_view suffix = trim_whitespace(line.substr(delimiter.size()));
      if (suffix.empty() || suffix == "--") {
        finish_part();
        if (!files_.empty()) files_.back().is_complete = true;
        part = body.substr(0, 0);
        continue;
      }
    }
    if (part) part = std::string_view(part->data(), line.data() + line.size());
  }
  finish_part();
}

}  // namespace chainkeeper::ids

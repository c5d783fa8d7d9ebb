#include "mime_files.h"

#include <optional>

#include "../transform.h"
#include "protocol_text.h"

namespace chainkeeper::ids {
namespace {

constexpr int kMaxMultipartDepth = 8;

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
  add_entity(headers, body, 0);
  return files_;
}

void MimeFiles::add_entity(const HeaderList& headers, std::string_view body, int depth) {
  if (const auto boundary = find_multipart_boundary(headers); !boundary.empty()) {
    if (depth < kMaxMultipartDepth) add_parts(std::string("--").append(boundary), body, depth + 1);
    return;
  }
  const auto get_header = [&](auto header) { return headers.find_value(header).value_or(""); };
  auto name = find_header_parameter(get_header("content-disposition"), "filename");
  if (!name) name = find_header_parameter(get_header("content-type"), "name");
  if (!name) return;
  if (equals_ignoring_case(get_header("content-transfer-encoding"), "base64")) {
    decode_base64(body, decoded_files_.emplace_back(), /*skips_other_characters=*/true);
    body = decoded_files_.back();
  }
  files_.push_back({std::string(*name), body});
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

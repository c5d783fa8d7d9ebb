#include "request_list.h"

#include <algorithm>

#include <xxhash.h>

#include "alert_details.h"
#include "chainkeeper/bytes.h"
#include "field_reader.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMaxRequestListBytes = 22 << 10;
constexpr std::size_t kLongRequestListBytes = 2048;
constexpr std::size_t kRequestSummaryBytes = 240;
constexpr std::size_t kShortRequestSummaryBytes = 11;
constexpr std::size_t kMaxListedPathBytes = 128 << 10;
// This value of an entry's length byte means that a length of kLongLengthBytes follows.
constexpr std::uint8_t kLongLengthMarker = 255;
constexpr std::size_t kLongLengthBytes = 3;

struct RequestEntry {
  std::uint32_t stream_id = 0;
  std::string_view details;
  std::string_view bytes;  // With the header.
};

RequestEntry take_request_entry(std::string_view& list) {
  FieldReader reader(list);
  const auto stream_id = load_unaligned<std::uint32_t>(
      get_text_bytes(reader.read_bytes(sizeof(std::uint32_t))).data());
  const std::size_t length = reader.read_number(1);
  const std::string_view details = length == kLongLengthMarker
                                       ? reader.read_vector(kLongLengthBytes)
                                       : reader.read_bytes(length);
  return {stream_id, details, take_bytes(list, list.size() - reader.get_rest().size())};
}

RequestEntry find_request_entry(std::string_view list, std::uint32_t stream_id) {
  while (!list.empty()) {
    if (const RequestEntry entry = take_request_entry(list); entry.stream_id == stream_id)
      return entry;
  }
  return {};
}

std::size_t count_path_bytes(std::string_view list) {
  std::size_t byte_count = 0;
  while (!list.empty()) {
    std::string_view details = take_request_entry(list).details;
    byte_count += take_path_detail(details).size();
  }
  return byte_count;
}

// Keeps the method, and the URL's hash if the response may be a range.
std::string shorten_details(std::string_view details) {
  std::string summary;
  if (find_detail(details, Detail::kHttpMethod) == "GET") {
    const std::uint64_t url_hash = hash_request_url(details);
    add_detail(summary, Detail::kHttpMethod, "GET");
    add_detail(summary, Detail::kHttpUrlHash, get_text(get_bytes(url_hash)));
  } else {
    summary = details.substr(0, kShortRequestSummaryBytes);
  }
  return summary;
}

}  // namespace

std::uint64_t hash_request_url(std::string_view details) {
  const std::string_view stored = find_detail(details, Detail::kHttpUrlHash);
  if (stored.size() == sizeof(std::uint64_t)) {
    return load_unaligned<std::uint64_t>(get_text_bytes(stored).data());
  }
  const std::string_view host = find_detail(details, Detail::kHttpHost);
  const std::string_view url = find_detail(details, Detail::kHttpUrl);
  if (url.empty()) return 0;
  return XXH3_64bits_withSeed(url.data(), url.size(), XXH3_64bits(host.data(), host.size()));
}

bool RequestList::add_request(std::uint32_t stream_id, std::string_view details) {
  std::string_view path = take_path_detail(details);
  const std::size_t path_byte_count = path.empty() ? 0 : count_path_bytes(bytes_);
  if (bytes_.size() - path_byte_count >= kMaxRequestListBytes) return false;
  if (details.empty()) return true;
  const bool is_long = bytes_.size() - path_byte_count >= kLongRequestListBytes;
  // `details` may come from another list, which has already cut or shortened it.
  if (!is_long && details.size() < kRequestSummaryBytes &&
      !find_detail(details, Detail::kHttpUrl).empty())
    path = {};
  const bool has_room = path_byte_count + path.size() <= kMaxListedPathBytes;
  if (!has_room) path = {};
  details = details.substr(0, kRequestSummaryBytes);
  const std::string short_details = is_long ? shorten_details(details) : "";
  if (is_long) details = short_details;
  bytes_ += get_text(get_bytes(stream_id));
  if (path.empty()) {
    append_vector(bytes_, 1, details);
  } else {
    bytes_ += static_cast<char>(kLongLengthMarker);
    append_vector(bytes_, kLongLengthBytes, std::string(path).append(details));
  }
  return has_room;
}

bool RequestList::has_one_request() const {
  return !bytes_.empty() && find_request_entry(bytes_, 0).bytes.size() == bytes_.size();
}

std::string_view RequestList::find_details(std::uint32_t stream_id) const {
  return find_request_entry(bytes_, stream_id).details;
}

std::uint32_t RequestList::find_max_stream_id() const {
  std::uint32_t max_id = 0;
  for (std::string_view list = bytes_; !list.empty();) {
    max_id = std::max(max_id, take_request_entry(list).stream_id);
  }
  return max_id;
}

void RequestList::erase_request(std::uint32_t stream_id) {
  const std::string_view entry = find_request_entry(bytes_, stream_id).bytes;
  if (!entry.empty()) bytes_.erase(entry.data() - bytes_.data(), entry.size());
}

}  // namespace chainkeeper::ids

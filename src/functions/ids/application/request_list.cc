#include "request_list.h"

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
constexpr std::size_t kRequestEntryHeaderBytes = sizeof(std::uint32_t) + 1;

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
  if (bytes_.size() >= kMaxRequestListBytes) return false;
  if (details.empty()) return true;
  const bool is_long = bytes_.size() >= kLongRequestListBytes;
  bytes_ += get_text(get_bytes(stream_id));
  details = details.substr(0, kRequestSummaryBytes);
  append_vector(bytes_, 1, is_long ? std::string_view(shorten_details(details)) : details);
  return true;
}

bool RequestList::has_one_request() const {
  return bytes_.size() == kRequestEntryHeaderBytes + find_details(0).size();
}

std::string_view RequestList::find_details(std::uint32_t stream_id) const {
  for (FieldReader reader(bytes_); reader.has_bytes();) {
    const bool is_found = reader.read_bytes(sizeof(stream_id)) == get_text(get_bytes(stream_id));
    const std::string_view details = reader.read_vector(1);
    if (is_found) return details;
  }
  return {};
}

std::uint32_t RequestList::find_max_stream_id() const {
  std::uint32_t max_id = 0;
  for (FieldReader reader(bytes_); reader.has_bytes(); reader.read_vector(1)) {
    const ByteView id_bytes = get_text_bytes(reader.read_bytes(sizeof(max_id)));
    max_id = std::max(max_id, load_unaligned<std::uint32_t>(id_bytes.data()));
  }
  return max_id;
}

void RequestList::erase_request(std::uint32_t stream_id) {
  const std::string_view details = find_details(stream_id);
  if (details.empty()) return;
  bytes_.erase(details.data() - bytes_.data() - kRequestEntryHeaderBytes,
               kRequestEntryHeaderBytes + details.size());
}

}  // namespace chainkeeper::ids

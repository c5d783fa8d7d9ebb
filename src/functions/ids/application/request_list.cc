#include "request_list.h"

#include "chainkeeper/bytes.h"
#include "field_reader.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMaxRequestListBytes = 16 << 10;
constexpr std::size_t kLongRequestListBytes = 2048;
constexpr std::size_t kRequestSummaryBytes = 240;
constexpr std::size_t kShortRequestSummaryBytes = 11;
constexpr std::size_t kRequestEntryHeaderBytes = sizeof(std::uint32_t) + 1;

}  // namespace

bool RequestList::add_request(std::uint32_t stream_id, std::string_view details) {
  if (bytes_.size() >= kMaxRequestListBytes) return false;
  if (details.empty()) return true;
  const bool is_long = bytes_.size() >= kLongRequestListBytes;
  bytes_ += get_text(get_bytes(stream_id));
  append_vector(bytes_, 1,
                details.substr(0, is_long ? kShortRequestSummaryBytes : kRequestSummaryBytes));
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

void RequestList::erase_request(std::uint32_t stream_id) {
  const std::string_view details = find_details(stream_id);
  if (details.empty()) return;
  bytes_.erase(details.data() - bytes_.data() - kRequestEntryHeaderBytes,
               kRequestEntryHeaderBytes + details.size());
}

}  // namespace chainkeeper::ids

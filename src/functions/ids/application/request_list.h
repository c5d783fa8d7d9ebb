// The HTTP requests whose responses have not ended, oldest first, in ParserStream::requests.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace chainkeeper::ids {

// `stream_id` is 0 in HTTP/1, so that each response finds the oldest request.
class RequestList {
 public:
  explicit RequestList(std::string& bytes) : bytes_(bytes) {}

  // A long list keeps little more than the method, and a full one returns false. A leading
  // Detail::kHttpPath is kept if the URL is not, and the result is false if it has no room.
  bool add_request(std::uint32_t stream_id, std::string_view details);

  bool has_one_request() const;  // In HTTP/1.

  // Returns the request's alert details, or no bytes.
  std::string_view find_details(std::uint32_t stream_id) const;

  void erase_request(std::uint32_t stream_id);

  // Returns 0 if the list is empty.
  std::uint32_t find_max_stream_id() const;

 private:
  std::string& bytes_;
};

// Returns a hash of the host and the URL in the `details` of a RequestList, or 0 without a URL.
std::uint64_t hash_request_url(std::string_view details);

}  // namespace chainkeeper::ids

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

  // A long list keeps little more than the method, and a full one ignores the request.
  void add_request(std::uint32_t stream_id, std::string_view details);

  // Returns the request's alert details, or no bytes.
  std::string_view find_details(std::uint32_t stream_id) const;

  void erase_request(std::uint32_t stream_id);

 private:
  std::string& bytes_;
};

}  // namespace chainkeeper::ids

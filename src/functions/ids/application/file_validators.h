// Tells from the validators of responses whether their file has changed (RFC 9110 section 8.8).
//
// Mirrors give one file differing ETags, so only those of one server address are compared.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "../buffer_store.h"
#include "http_message.h"

namespace chainkeeper::ids {

enum class VersionChange : std::uint8_t {
  kNone,
  kPossible,  // The ETag is new, and may be that of a mirror.
  kReplaced,  // A server has changed its ETag, and has not kept its Last-Modified.
};

// Returns 0 if `response` has no such header.
std::uint64_t hash_header_value(const HttpMessage& response, std::string_view name);

class FileValidators {
 public:
  explicit FileValidators(BufferStore& buffers) : buffers_(buffers) {}

  // Records the validators of `response` for the file of `owner`, if its quota has room.
  VersionChange add_response(const BufferOwner& owner, const IpAddress& server,
                             const HttpMessage& response);

 private:
  struct Validator {
    IpAddress server;
    std::uint64_t etag_hash = 0;
    std::uint64_t last_modified_hash = 0;  // 0 without that header.

    friend bool operator==(const Validator&, const Validator&) = default;
  };

  BufferStore& buffers_;
  std::vector<Validator> validators_;
};

}  // namespace chainkeeper::ids

#include "file_validators.h"

#include <algorithm>

#include <xxhash.h>

#include "partial_files.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMaxValidatorCount = 16;

}  // namespace

std::uint64_t hash_header_value(const HttpMessage& response, std::string_view name) {
  const std::optional<std::string_view> value = response.get_headers().find_value(name);
  return value ? XXH3_64bits(value->data(), value->size()) : 0;
}

VersionChange FileValidators::add_response(const BufferOwner& owner, const IpAddress& server,
                                           const HttpMessage& response) {
  const Validator added{server, hash_header_value(response, "etag"),
                        hash_header_value(response, "last-modified")};
  if (added.etag_hash == 0) return VersionChange::kNone;
  buffers_.load(owner, kFileValidatorsBlob, validators_);
  if (std::ranges::count(validators_, added) != 0) return VersionChange::kNone;
  const bool is_new_etag = !validators_.empty() && std::ranges::count(validators_, added.etag_hash,
                                                                      &Validator::etag_hash) == 0;
  const std::size_t replaced_count = std::erase_if(validators_, [&](const Validator& earlier) {
    return earlier.server == server && (added.last_modified_hash == 0 ||
                                        added.last_modified_hash != earlier.last_modified_hash);
  });
  if (validators_.size() == kMaxValidatorCount) validators_.erase(validators_.begin());
  validators_.push_back(added);
  buffers_.store(owner, kFileValidatorsBlob, validators_);
  if (!is_new_etag) return VersionChange::kNone;
  return replaced_count != 0 ? VersionChange::kReplaced : VersionChange::kPossible;
}

}  // namespace chainkeeper::ids

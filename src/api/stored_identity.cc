#include "chainkeeper/stored_identity.h"

#include <algorithm>
#include <string>

#include <nlohmann/json.hpp>

namespace chainkeeper {

StoredIdentity::StoredIdentity(const Json& identity) {
  std::size_t free_byte_count = bytes_.size() - kKeys.size();
  auto* position = bytes_.begin();
  for (const char* key : kKeys) {
    std::string value = identity.value(key, "");
    if (value.size() > free_byte_count) value.clear();
    free_byte_count -= value.size();
    *position++ = static_cast<char>(value.size());
    position = std::ranges::copy(value, position).out;
  }
}

Json StoredIdentity::to_json() const {
  Json identity = Json::object();
  const auto* position = bytes_.begin();
  for (const char* key : kKeys) {
    const std::size_t byte_count = static_cast<std::uint8_t>(*position++);
    if (byte_count != 0) identity[key] = std::string_view(position, byte_count);
    position += byte_count;
  }
  return identity;
}

}  // namespace chainkeeper

#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "chainkeeper/table.h"

namespace chainkeeper {

// The attributes of SessionReport::identity, in a form that a row can hold.
class StoredIdentity {
 public:
  static constexpr std::array kKeys{"imsi",     "calling_station_id",     "user_name",
                                    "imsi_hex", "calling_station_id_hex", "user_name_hex"};

  StoredIdentity() = default;
  // It omits each attribute that does not fit.
  explicit StoredIdentity(const Json& identity);

  Json to_json() const;
  // Returns no bytes if there is none.
  std::string_view get_imsi() const { return {&bytes_[1], static_cast<std::uint8_t>(bytes_[0])}; }

 private:
  std::array<char, 132> bytes_{};  // For each of kKeys, a length byte and the value.
};

}  // namespace chainkeeper

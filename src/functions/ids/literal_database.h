// Finds many literals in one pass, with Vectorscan in block mode.
#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "payload_check.h"

struct hs_database;

namespace chainkeeper::ids {

// Immutable, and safe to share between threads. It keeps nothing between scans, so its results do
// not depend on the instruction set that Vectorscan selects.
class LiteralDatabase {
 public:
  // Finds `literals[index]` for each of `indexes`, which is not empty.
  LiteralDatabase(const std::vector<Literal>& literals, const std::vector<std::uint32_t>& indexes);

  // Appends the indexes of the literals that occur in `bytes`, in any order and with repeats.
  void scan(std::string_view bytes, std::vector<std::uint32_t>& indexes) const;

 private:
  std::shared_ptr<hs_database> database_;
  std::size_t serial_number_;
};

}  // namespace chainkeeper::ids

#pragma once

#include <utility>

#include "base/protocol_version.h"

namespace chainkeeper {

// A field that protocol `Version` has added to a struct, at any depth of a message, a log entry, a
// snapshot or a value in etcd. Its default must mean the earlier behaviour, and it may have another
// value only once the cluster, or for replicated state the group, writes that version.
//
// It takes no bytes at its position. Unless all added fields of a value have their default, they
// follow its end. So a newer program writes exactly the older format until the upgrade is final,
// and no reader needs to be told the version.
template <ProtocolVersion Version, typename T>
class AddedField {
 public:
  static constexpr ProtocolVersion kAddedVersion = Version;
  using Value = T;

  AddedField() = default;
  explicit AddedField(T initial_value) : value(std::move(initial_value)) {}

  bool has_default() const { return value == T{}; }

  T value{};
};

}  // namespace chainkeeper

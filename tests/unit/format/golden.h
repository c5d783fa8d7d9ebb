// Describes formats as text, and compares that with the file of their version.
#pragma once

#include <vector>

#include <fmt/format.h>

#include "base/codec.h"

namespace chainkeeper {

// Mirrors base/codec.h. It has no names, because those are not part of an encoding.
template <typename T>
std::string describe_encoding(ProtocolVersion version) {
  using Type = std::remove_cv_t<T>;
  if constexpr (detail::Added<Type>) {
    if (Type::kAddedVersion > version) return "";
    return fmt::format("+{}:{}", Type::kAddedVersion,
                       describe_encoding<typename Type::Value>(version));
  } else if constexpr (std::is_same_v<Type, bool>) {
    return "bool";
  } else if constexpr (detail::Scalar<Type>) {
    return std::to_string(sizeof(Type));
  } else if constexpr (std::is_same_v<Type, ByteView> || std::is_same_v<Type, SharedBytes> ||
                       std::is_same_v<Type, std::string>) {
    return "bytes";
  } else if constexpr (detail::kIsInstanceOf<Type, std::optional>) {
    return describe_encoding<typename Type::value_type>(version) + "?";
  } else if constexpr (detail::kIsInstanceOf<Type, std::variant>) {
    return [&]<typename... Alternatives>(const std::variant<Alternatives...>&) {
      return fmt::format(
          "({})", fmt::join(std::vector{describe_encoding<Alternatives>(version)...}, " | "));
    }(Type{});
  } else if constexpr (detail::kIsInstanceOf<Type, std::pair>) {
    return fmt::format("{{{} {}}}", describe_encoding<typename Type::first_type>(version),
                       describe_encoding<typename Type::second_type>(version));
  } else if constexpr (detail::Derived<Type>) {
    return describe_encoding<typename Type::Source>(version);
  } else if constexpr (detail::Container<Type>) {
    return fmt::format("[{}]", describe_encoding<typename Type::value_type>(version));
  } else if constexpr (detail::Array<Type>) {
    return fmt::format("{}x{}", Type{}.size(),
                       describe_encoding<typename Type::value_type>(version));
  } else {
    std::vector<std::string> fields;
    boost::pfr::for_each_field(Type{}, [&]<typename Field>(const Field&) {
      fields.push_back(describe_encoding<Field>(version));
    });
    std::erase(fields, "");
    return fmt::format("{{{}}}", fmt::join(fields, " "));
  }
}

class FormatDescription {
 public:
  // Omits the fields that protocols after `version` have added.
  template <typename T>
  void add_encoding(std::string_view label, ProtocolVersion version = UINT8_MAX) {
    add_line(label, describe_encoding<T>(version));
  }

  void add_bytes(std::string_view label, ByteView bytes);
  void add_line(std::string_view label, std::string_view value);

  // Compares it with golden/NAME-VERSION.txt. With $CHAINKEEPER_WRITE_GOLDEN it first creates that
  // file, if there is none.
  void expect_golden(std::string_view name, std::uint32_t version) const;

 private:
  std::string text_;
};

}  // namespace chainkeeper

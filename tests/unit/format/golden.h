// Describes formats as text, and compares that with the file of their version.
#pragma once

#include <vector>

#include <fmt/format.h>

#include "base/codec.h"

namespace chainkeeper {

// Mirrors base/codec.h. It has no names, because those are not part of an encoding.
template <typename T>
std::string describe_encoding() {
  using Type = std::remove_cv_t<T>;
  if constexpr (detail::Added<Type>) {
    return fmt::format("+{}:{}", Type::kAddedVersion, describe_encoding<typename Type::Value>());
  } else if constexpr (std::is_same_v<Type, bool>) {
    return "bool";
  } else if constexpr (detail::Scalar<Type>) {
    return std::to_string(sizeof(Type));
  } else if constexpr (std::is_same_v<Type, ByteView> || std::is_same_v<Type, SharedBytes> ||
                       std::is_same_v<Type, std::string>) {
    return "bytes";
  } else if constexpr (detail::kIsInstanceOf<Type, std::optional>) {
    return describe_encoding<typename Type::value_type>() + "?";
  } else if constexpr (detail::kIsInstanceOf<Type, std::variant>) {
    return []<typename... Alternatives>(const std::variant<Alternatives...>&) {
      return fmt::format("({})",
                         fmt::join(std::vector{describe_encoding<Alternatives>()...}, " | "));
    }(Type{});
  } else if constexpr (detail::kIsInstanceOf<Type, std::pair>) {
    return fmt::format("{{{} {}}}", describe_encoding<typename Type::first_type>(),
                       describe_encoding<typename Type::second_type>());
  } else if constexpr (detail::Derived<Type>) {
    return describe_encoding<typename Type::Source>();
  } else if constexpr (detail::Container<Type>) {
    return fmt::format("[{}]", describe_encoding<typename Type::value_type>());
  } else if constexpr (detail::Array<Type>) {
    return fmt::format("{}x{}", Type{}.size(), describe_encoding<typename Type::value_type>());
  } else {
    std::vector<std::string> fields;
    boost::pfr::for_each_field(Type{}, [&]<typename Field>(const Field&) {
      fields.push_back(describe_encoding<Field>());
    });
    return fmt::format("{{{}}}", fmt::join(fields, " "));
  }
}

class FormatDescription {
 public:
  template <typename T>
  void add_encoding(std::string_view label) {
    add_line(label, describe_encoding<T>());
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

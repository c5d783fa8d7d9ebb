// The binary encoding of messages, log entries and snapshots.
//
// Scalars are little-endian. An aggregate is its fields in order. A byte range, string, sequence or
// map is a 32-bit count and its elements. An optional is a flag and its value; a variant is an
// 8-bit index and its alternative. added_field.h says how a later version extends a struct.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <type_traits>
#include <variant>

#include <boost/pfr/core.hpp>

#include "base/added_field.h"
#include "base/byte_reader.h"
#include "base/byte_writer.h"

namespace chainkeeper {
namespace detail {

static_assert(std::endian::native == std::endian::little);

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstanceOf = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstanceOf<Template<Arguments...>, Template> = true;

template <typename T>
concept Scalar =
    (std::is_integral_v<T> && !std::is_same_v<T, bool>) || std::is_enum_v<T> ||
    kIsInstanceOf<T, std::chrono::duration> || kIsInstanceOf<T, std::chrono::time_point>;

template <typename T>
concept Container = requires(T& container) { container.clear(), container.begin(); };

template <typename T>
concept Array = requires(T& array) { array.fill(array[0]); };

// A class that derives its members from one value, and converts to and from it.
template <typename T>
concept Derived = requires { typename T::Source; };

template <typename T>
concept Added = requires { T::kAddedVersion; };

// Returns the highest version of the added fields in `T`, at any depth, or 0.
template <typename T>
consteval ProtocolVersion find_added_version();

template <template <typename...> typename Template, typename... Parts>
consteval ProtocolVersion find_added_version_of_parts(const Template<Parts...>* /*type*/) {
  return std::max({ProtocolVersion{}, find_added_version<std::remove_cvref_t<Parts>>()...});
}

template <typename T>
consteval ProtocolVersion find_added_version() {
  if constexpr (Added<T>) {
    return std::max(T::kAddedVersion, find_added_version<typename T::Value>());
  } else if constexpr (!std::is_class_v<T> || Scalar<T> || Derived<T> ||
                       std::is_same_v<T, ByteView> || std::is_same_v<T, SharedBytes>) {
    return 0;
  } else if constexpr (kIsInstanceOf<T, std::variant> || kIsInstanceOf<T, std::pair>) {
    return find_added_version_of_parts(static_cast<T*>(nullptr));
  } else if constexpr (kIsInstanceOf<T, std::optional> || Container<T> || Array<T>) {
    return find_added_version<typename T::value_type>();
  } else {
    using Fields = decltype(boost::pfr::structure_tie(std::declval<T&>()));
    return find_added_version_of_parts(static_cast<Fields*>(nullptr));
  }
}

template <typename T>
inline constexpr ProtocolVersion kAddedVersion = find_added_version<std::remove_const_t<T>>();

// Calls `visit` for each field that `version` has added, in the order of the encoding.
template <typename T, typename Visitor>
void visit_added_fields(T& value, ProtocolVersion version, const Visitor& visit) {
  using Type = std::remove_const_t<T>;
  const auto visit_part = [&](auto& part) { visit_added_fields(part, version, visit); };
  if constexpr (kAddedVersion<T> == 0) {
    return;
  } else if constexpr (Added<Type>) {
    Type::kAddedVersion == version ? visit(value) : visit_part(value.value);
  } else if constexpr (kIsInstanceOf<Type, std::optional>) {
    if (value) visit_part(*value);
  } else if constexpr (kIsInstanceOf<Type, std::variant>) {
    std::visit(visit_part, value);
  } else if constexpr (kIsInstanceOf<Type, std::pair>) {
    visit_part(value.first);
    visit_part(value.second);
  } else if constexpr (Container<Type> || Array<Type>) {
    for (auto& element : value) visit_part(element);
  } else {
    boost::pfr::for_each_field(value, visit_part);
  }
}

}  // namespace detail

// `Writer` is ByteWriter, or a type that also has write_shared_bytes and keeps references.
template <typename Writer, typename T>
void encode(Writer& writer, const T& value) {
  if constexpr (detail::Added<T>) {
    return;
  } else if constexpr (std::is_same_v<T, bool>) {
    writer.write(static_cast<std::uint8_t>(value));
  } else if constexpr (detail::Scalar<T>) {
    writer.write(value);
  } else if constexpr (std::is_same_v<T, ByteView>) {
    writer.write(static_cast<std::uint32_t>(value.size()));
    writer.write_bytes(value);
  } else if constexpr (std::is_same_v<T, std::string>) {
    encode(writer, get_text_bytes(value));
  } else if constexpr (std::is_same_v<T, SharedBytes>) {
    if constexpr (requires { writer.write_shared_bytes(value); }) {
      writer.write(static_cast<std::uint32_t>(value.size()));
      writer.write_shared_bytes(value);
    } else {
      encode(writer, value.get_view());
    }
  } else if constexpr (detail::kIsInstanceOf<T, std::optional>) {
    encode(writer, value.has_value());
    if (value) encode(writer, *value);
  } else if constexpr (detail::kIsInstanceOf<T, std::variant>) {
    writer.write(static_cast<std::uint8_t>(value.index()));
    std::visit([&](const auto& alternative) { encode(writer, alternative); }, value);
  } else if constexpr (detail::kIsInstanceOf<T, std::pair>) {
    encode(writer, value.first);
    encode(writer, value.second);
  } else if constexpr (detail::Derived<T>) {
    encode(writer, static_cast<const typename T::Source&>(value));
  } else if constexpr (detail::Container<T> || detail::Array<T>) {
    if constexpr (detail::Container<T>) writer.write(static_cast<std::uint32_t>(value.size()));
    for (const auto& element : value) encode(writer, element);
  } else {
    boost::pfr::for_each_field(value, [&](const auto& field) { encode(writer, field); });
  }
}

// Throws DecodeError. A ByteView field points into the reader's input.
template <typename T>
void decode_into(ByteReader& reader, T& value) {
  if constexpr (detail::Added<T>) {
    return;
  } else if constexpr (std::is_same_v<T, bool>) {
    value = reader.read<std::uint8_t>() != 0;
  } else if constexpr (detail::Scalar<T>) {
    value = reader.read<T>();
  } else if constexpr (std::is_same_v<T, ByteView>) {
    value = reader.read_bytes(reader.read<std::uint32_t>());
  } else if constexpr (std::is_same_v<T, std::string>) {
    value = get_text(reader.read_bytes(reader.read<std::uint32_t>()));
  } else if constexpr (std::is_same_v<T, SharedBytes>) {
    value = reader.read_shared_bytes(reader.read<std::uint32_t>());
  } else if constexpr (detail::kIsInstanceOf<T, std::optional>) {
    value.reset();
    if (reader.read<std::uint8_t>() != 0) decode_into(reader, value.emplace());
  } else if constexpr (detail::kIsInstanceOf<T, std::variant>) {
    const std::size_t index = reader.read<std::uint8_t>();
    const bool is_known = [&]<std::size_t... Index>(std::index_sequence<Index...>) {
      return ((index == Index && (decode_into(reader, value.template emplace<Index>()), true)) ||
              ...);
    }(std::make_index_sequence<std::variant_size_v<T>>());
    if (!is_known) throw DecodeError(fmt::format("variant index {} is unknown", index));
  } else if constexpr (detail::kIsInstanceOf<T, std::pair>) {
    decode_into(reader, value.first);
    decode_into(reader, value.second);
  } else if constexpr (detail::Derived<T>) {
    typename T::Source source;
    decode_into(reader, source);
    value = std::move(source);
  } else if constexpr (detail::Container<T>) {
    value.clear();
    // Each element has at least one byte, so a false count ends at the end of the input.
    for (auto count = reader.read<std::uint32_t>(); count > 0; --count) {
      if constexpr (requires { typename T::mapped_type; }) {
        typename T::key_type key{};
        decode_into(reader, key);
        decode_into(reader, value[key]);
      } else {
        typename T::value_type element{};
        decode_into(reader, element);
        value.insert(value.end(), std::move(element));
      }
    }
  } else if constexpr (detail::Array<T>) {
    for (auto& element : value) decode_into(reader, element);
  } else {
    boost::pfr::for_each_field(value, [&](auto& field) { decode_into(reader, field); });
  }
}

template <typename T>
T decode(ByteReader& reader) {
  static_assert(detail::kAddedVersion<T> == 0, "added fields need decode_whole, or a new type");
  T value{};
  decode_into(reader, value);
  return value;
}

// Returns the highest version for which `value` has an added field without its default, or else
// kBaseProtocolVersion.
template <typename T>
ProtocolVersion get_needed_version(const T& value) {
  ProtocolVersion needed = kBaseProtocolVersion;
  for (ProtocolVersion version = needed + 1; version <= detail::kAddedVersion<T>; ++version) {
    detail::visit_added_fields(value, version, [&](const auto& field) {
      if (!field.has_default()) needed = version;
    });
  }
  return needed;
}

// These two are for a value that ends its buffer. The added fields follow it by version.
template <typename Writer, typename T>
void encode_whole(Writer& writer, const T& value) {
  encode(writer, value);
  if constexpr (detail::kAddedVersion<T> != 0) {
    const ProtocolVersion needed = get_needed_version(value);
    for (ProtocolVersion version = kBaseProtocolVersion + 1; version <= needed; ++version) {
      detail::visit_added_fields(value, version,
                                 [&](const auto& field) { encode(writer, field.value); });
    }
  }
}

template <typename T>
T decode_whole(ByteReader& reader) {
  T value{};
  decode_into(reader, value);
  if constexpr (detail::kAddedVersion<T> != 0) {
    for (ProtocolVersion version = kBaseProtocolVersion + 1;
         version <= detail::kAddedVersion<T> && !reader.is_at_end(); ++version) {
      detail::visit_added_fields(value, version,
                                 [&](auto& field) { decode_into(reader, field.value); });
    }
  }
  return value;
}

// SharedBytes fields of the result are slices of `bytes`.
template <typename T>
T decode_from_bytes(const SharedBytes& bytes) {
  ByteReader reader(bytes);
  return decode_whole<T>(reader);
}

template <typename T>
SharedBytes encode_to_bytes(const T& value, std::size_t expected_byte_count = 0) {
  ByteWriter writer;
  writer.reserve(expected_byte_count);
  encode_whole(writer, value);
  return writer.release();
}

}  // namespace chainkeeper

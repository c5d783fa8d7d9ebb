// The binary encoding of messages, log entries and snapshots.
//
// Scalars are little-endian. An aggregate is its fields in order. A byte range, string, sequence or
// map is a 32-bit count and its elements. An optional is a flag and its value; a variant is an
// 8-bit index and its alternative.
#pragma once

#include <array>
#include <bit>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <type_traits>
#include <variant>

#include <boost/pfr/core.hpp>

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

}  // namespace detail

// `Writer` is ByteWriter, or a type that also has write_shared_bytes and keeps references.
template <typename Writer, typename T>
void encode(Writer& writer, const T& value) {
  if constexpr (std::is_same_v<T, bool>) {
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
  if constexpr (std::is_same_v<T, bool>) {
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
  T value{};
  decode_into(reader, value);
  return value;
}

// SharedBytes fields of the result are slices of `bytes`.
template <typename T>
T decode_from_bytes(const SharedBytes& bytes) {
  ByteReader reader(bytes);
  return decode<T>(reader);
}

template <typename T>
SharedBytes encode_to_bytes(const T& value, std::size_t expected_byte_count = 0) {
  ByteWriter writer;
  writer.reserve(expected_byte_count);
  encode(writer, value);
  return writer.release();
}

}  // namespace chainkeeper

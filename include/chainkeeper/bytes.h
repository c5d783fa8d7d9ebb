// Byte views, unaligned access and hashing.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <type_traits>

namespace chainkeeper {

using ByteView = std::span<const std::uint8_t>;
using MutableByteView = std::span<std::uint8_t>;

// A type whose bytes are its value: trivially copyable, with no padding and no floating point.
// Replicas compare and copy such values as bytes. Fill gaps with explicit `reserved` fields.
template <typename T>
concept PlainData = std::has_unique_object_representations_v<T> && !std::is_pointer_v<T>;

template <PlainData T>
ByteView get_bytes(const T& value) {
  return {reinterpret_cast<const std::uint8_t*>(&value), sizeof(T)};
}

inline ByteView get_text_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

inline std::string_view get_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

template <PlainData T>
T load_unaligned(const std::uint8_t* source) {
  T value;
  std::memcpy(&value, source, sizeof(T));
  return value;
}

template <PlainData T>
void store_unaligned(std::uint8_t* destination, const T& value) {
  std::memcpy(destination, &value, sizeof(T));
}

inline std::uint16_t load_big_endian16(const std::uint8_t* source) {
  return __builtin_bswap16(load_unaligned<std::uint16_t>(source));
}

inline std::uint32_t load_big_endian32(const std::uint8_t* source) {
  return __builtin_bswap32(load_unaligned<std::uint32_t>(source));
}

inline void store_big_endian16(std::uint8_t* destination, std::uint16_t value) {
  store_unaligned(destination, __builtin_bswap16(value));
}

inline void store_big_endian32(std::uint8_t* destination, std::uint32_t value) {
  store_unaligned(destination, __builtin_bswap32(value));
}

// Mixes `word` into the hash `state`. Equal on every machine; not cryptographic.
constexpr std::uint64_t mix_hash(std::uint64_t state, std::uint64_t word) {
  const __uint128_t product =
      static_cast<__uint128_t>(state ^ word ^ 0x2d358dccaa6c78a5U) * 0x9e3779b97f4a7c15U;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64U);
}

// Hashes a short byte string. Equal on every machine; not cryptographic.
inline std::uint64_t hash_bytes(ByteView bytes, std::uint64_t seed = 0) {
  std::size_t offset = 0;
  for (; offset + 8 <= bytes.size(); offset += 8) {
    seed = mix_hash(seed, load_unaligned<std::uint64_t>(bytes.data() + offset));
  }
  std::uint64_t remainder = 0;
  if (offset < bytes.size()) std::memcpy(&remainder, bytes.data() + offset, bytes.size() - offset);
  return mix_hash(seed, remainder);
}

template <PlainData T>
std::uint64_t hash_value(const T& value, std::uint64_t seed = 0) {
  return hash_bytes(get_bytes(value), seed);
}

}  // namespace chainkeeper

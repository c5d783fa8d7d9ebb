#include "number_field.h"

#include <algorithm>
#include <bit>
#include <charconv>
#include <string>

#include "rule_syntax.h"

namespace chainkeeper::ids {
namespace {

// Has the grammar of strtoull(3), which Suricata uses, but does not depend on the locale.
std::optional<FieldValue> read_text_number(std::string_view text, int base) {
  std::string_view digits(std::ranges::find_if_not(text, is_whitespace), text.end());
  const bool is_negative = digits.starts_with('-');
  if (is_negative || digits.starts_with('+')) digits.remove_prefix(1);
  if ((base == 0 || base == 16) && digits.size() > 2 && digits[0] == '0' &&
      to_lower(digits[1]) == 'x' && get_digit_value(digits[2]) < 16) {
    digits.remove_prefix(2);
    base = 16;
  }
  if (base == 0) base = digits.starts_with('0') ? 8 : 10;
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value, base);
  if (error != std::errc{}) return std::nullopt;
  return FieldValue{is_negative ? -value : value, static_cast<std::size_t>(end - text.data())};
}

FieldValue read_binary_number(std::string_view bytes, bool is_little_endian) {
  std::uint64_t value = 0;
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    const char byte = bytes[is_little_endian ? bytes.size() - 1 - index : index];
    value = (value << 8U) | static_cast<std::uint8_t>(byte);
  }
  return {value, bytes.size()};
}

std::uint64_t apply_bitmask(std::uint64_t value, std::uint32_t bitmask) {
  return bitmask == 0 ? value : (value & bitmask) >> std::countr_zero(bitmask);
}

}  // namespace

std::optional<FieldValue> read_number(std::string_view bytes, const NumberField& field) {
  auto number = field.is_text ? read_text_number(bytes, field.text_base)
                              : read_binary_number(bytes, field.is_little_endian);
  if (!number) return std::nullopt;
  number->value = apply_bitmask(number->value, field.bitmask) * field.multiplier;
  if (field.alignment > 1) {
    number->value = (number->value + field.alignment - 1) / field.alignment * field.alignment;
  }
  return number;
}

bool can_extend_number(std::string_view text, const NumberField& field) {
  const auto number = read_text_number(std::string(text) + '0', field.text_base);
  return number && number->byte_count > text.size();
}

std::optional<std::uint64_t> apply_arithmetic(const Arithmetic& arithmetic, std::uint64_t left,
                                              std::uint64_t right) {
  using enum Arithmetic::Operator;
  switch (arithmetic.operation) {
    case kAdd:
      left += right;
      break;
    case kSubtract:
      left -= right;
      break;
    case kMultiply:
      left *= right;
      break;
    case kDivide:
      if (right == 0) return std::nullopt;
      left /= right;
      break;
    case kShiftLeft:
      left = right < 64 ? left << right : 0;
      break;
    case kShiftRight:
      left = right < 64 ? left >> right : 0;
      break;
  }
  return apply_bitmask(left, arithmetic.bitmask);
}

}  // namespace chainkeeper::ids

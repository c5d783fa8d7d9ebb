#include "config/units.h"

#include <algorithm>
#include <array>
#include <span>
#include <utility>
#include <vector>

#include <absl/time/time.h>
#include <fmt/format.h>

#include "chainkeeper/config.h"

namespace chainkeeper {
namespace {

struct Unit {
  std::string_view symbol;
  std::uint64_t factor;
};

struct Quantity {
  std::string_view name;
  std::span<const Unit> units;
  std::uint64_t maximum;
  std::string_view maximum_text;
  std::string_view base_unit_name;
};

constexpr std::uint64_t kKilo = 1000;
constexpr std::uint64_t kMega = kKilo * kKilo;
constexpr std::uint64_t kGiga = kKilo * kMega;
constexpr std::uint64_t kTera = kKilo * kGiga;
constexpr std::uint64_t kDay = 86400 * kGiga;

constexpr auto kDurationUnits = std::to_array<Unit>({{"ns", 1},
                                                     {"us", kKilo},
                                                     {"ms", kMega},
                                                     {"s", kGiga},
                                                     {"m", 60 * kGiga},
                                                     {"h", 3600 * kGiga},
                                                     {"d", kDay}});
constexpr auto kByteUnits = std::to_array<Unit>({{"", 1},
                                                 {"B", 1},
                                                 {"kB", kKilo},
                                                 {"MB", kMega},
                                                 {"GB", kGiga},
                                                 {"TB", kTera},
                                                 {"KiB", 1ULL << 10U},
                                                 {"MiB", 1ULL << 20U},
                                                 {"GiB", 1ULL << 30U},
                                                 {"TiB", 1ULL << 40U}});
constexpr auto kRateUnits = std::to_array<Unit>(
    {{"bit/s", 1}, {"kbit/s", kKilo}, {"Mbit/s", kMega}, {"Gbit/s", kGiga}, {"Tbit/s", kTera}});

// Other common spellings. None confuses bits with bytes, or milli with mega.
constexpr auto kUnitAliases = std::to_array<std::pair<std::string_view, std::string_view>>(
    {{"\u00b5s", "us"},  {"\u03bcs", "us"},  {"msec", "ms"},       {"sec", "s"},
     {"second", "s"},    {"seconds", "s"},   {"min", "m"},         {"minute", "m"},
     {"minutes", "m"},   {"hr", "h"},        {"hour", "h"},        {"hours", "h"},
     {"day", "d"},       {"days", "d"},      {"bytes", "B"},       {"KB", "kB"},
     {"bps", "bit/s"},   {"b/s", "bit/s"},   {"kbps", "kbit/s"},   {"Kbps", "kbit/s"},
     {"kb/s", "kbit/s"}, {"Kb/s", "kbit/s"}, {"Kbit/s", "kbit/s"}, {"kbit", "kbit/s"},
     {"Mbps", "Mbit/s"}, {"Mb/s", "Mbit/s"}, {"Mbit", "Mbit/s"},   {"Gbps", "Gbit/s"},
     {"Gb/s", "Gbit/s"}, {"Gbit", "Gbit/s"}, {"Tbps", "Tbit/s"},   {"Tb/s", "Tbit/s"}});

[[noreturn]] void reject_syntax(std::string_view text, const Quantity& quantity) {
  std::vector<std::string_view> symbols;
  for (const Unit& unit : quantity.units) {
    if (!unit.symbol.empty()) symbols.push_back(unit.symbol);
  }
  throw InputError(
      fmt::format("\"{}\" is not a {}, expected a non-negative number and one of the units {}",
                  text, quantity.name, fmt::join(symbols, ", ")));
}

// Uses integer arithmetic, so that "0.1s" is exact and equal on every machine.
std::uint64_t parse_quantity(std::string_view text, const Quantity& quantity) {
  constexpr std::size_t kMaxNumberLength = 21;  // Times any factor, this fits in 128 bits.
  const std::string_view number = text.substr(0, text.find_first_not_of("0123456789."));
  std::string_view symbol = text.substr(number.size());
  if (symbol.starts_with(' ')) symbol.remove_prefix(1);
  for (const auto& [alias, standard_symbol] : kUnitAliases) {
    if (symbol == alias) symbol = standard_symbol;
  }
  const auto unit = std::ranges::find(quantity.units, symbol, &Unit::symbol);
  if (number.empty() || number.size() > kMaxNumberLength || number.starts_with('.') ||
      number.ends_with('.') || std::ranges::count(number, '.') > 1 ||
      unit == quantity.units.end()) {
    reject_syntax(text, quantity);
  }
  __uint128_t value = 0;
  __uint128_t divisor = 1;
  for (std::size_t index = 0; index < number.size(); ++index) {
    if (number[index] != '.') value = value * 10 + (number[index] - '0');
    if (index > number.find('.')) divisor *= 10;
  }
  value *= unit->factor;
  if (value / divisor > quantity.maximum) {
    throw InputError(fmt::format("\"{}\" exceeds the maximum of {}", text, quantity.maximum_text));
  }
  if (value != 0 && value < divisor) {
    throw InputError(fmt::format("\"{}\" is less than one {}", text, quantity.base_unit_name));
  }
  return static_cast<std::uint64_t>(value / divisor);
}

}  // namespace

Duration parse_duration(std::string_view text) {
  return Duration(
      parse_quantity(text, {"duration", kDurationUnits, 365 * kDay, "365d", "nanosecond"}));
}

std::uint64_t parse_byte_count(std::string_view text) {
  return parse_quantity(text, {"byte count", kByteUnits, kMaxByteCount, "1024TiB", "byte"});
}

std::uint64_t parse_bits_per_second(std::string_view text) {
  return parse_quantity(text, {"rate", kRateUnits, 1000 * kTera, "1000Tbit/s", "bit/s"});
}

Time parse_time(std::string_view text) {
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, std::string(text), &time, nullptr) ||
      time < absl::UnixEpoch() || absl::ToUnixNanos(time) >= kNever.time_since_epoch().count()) {
    throw InputError(fmt::format(
        "\"{}\" is not a time with a zone, such as 2027-01-07T11:04:57Z or ...57.25+01:00", text));
  }
  return Time(Duration(absl::ToUnixNanos(time)));
}

}  // namespace chainkeeper

#include "value_keywords.h"

#include <algorithm>
#include <charconv>
#include <chrono>
#include <map>
#include <string>
#include <vector>

#include <fmt/chrono.h>

#include "../condition_options.h"
#include "../rule_conditions.h"
#include "http_message.h"
#include "protocol_text.h"
#include "tls_handshake.h"

namespace chainkeeper::ids {
namespace {

constexpr BufferChoice make_tls_choice(Buffer buffer, std::optional<bool> is_to_server = {}) {
  return {buffer, make_application_set(Application::kTls), is_to_server};
}

ValueCondition parse_uri_length(std::string_view value) {
  const std::vector tests{parse_number_test(trim_spaces(take_until(value, ',')))};
  value = trim_spaces(value);
  if (!value.empty() && value != "raw" && value != "norm") throw_unexpected("raw or norm", value);
  return {
      *find_sticky_buffer(value == "raw" ? "http.uri.raw" : "http.uri"),
      [tests](std::string_view uri, Time /*now*/) { return passes_tests(tests, std::ssize(uri)); }};
}

// `is_found(buffer, text)` tests a buffer with the quoted text of `value`, which `!` may precede.
template <typename Predicate>
ValueCondition parse_text_test(std::string_view buffer_keyword, std::string_view value,
                               Predicate is_found) {
  const bool is_negated = consume_prefix(value, "!");
  const std::string text =
      value.starts_with('"') ? decode_string(value, /*allows_hex=*/true) : std::string(value);
  if (text.empty()) throw_unexpected("at least one byte", value);
  return {*find_sticky_buffer(buffer_keyword), [=](std::string_view buffer, Time /*now*/) {
            return is_found(buffer, text) != is_negated;
          }};
}

bool contains_exact_text(std::string_view buffer, std::string_view text) {
  return buffer.find(text) != std::string_view::npos;
}

bool has_file_extension(std::string_view name, std::string_view extension) {
  return name.size() > extension.size() && name[name.size() - extension.size() - 1] == '.' &&
         equals_ignoring_case(name.substr(name.size() - extension.size()), extension);
}

ValueCondition parse_file_size(std::string_view value) {
  return {{Buffer::kFileSize, kHttpVersions},
          [tests = std::vector{parse_number_test(value)}](std::string_view digits, Time /*now*/) {
            std::int64_t size = INT64_MAX;
            std::from_chars(digits.data(), digits.data() + digits.size(), size);
            return passes_tests(tests, size);
          }};
}

// No file is stored, so the keyword only requires that the message has one.
ValueCondition parse_file_store(std::string_view /*value*/) {
  return {*find_sticky_buffer("file.data"),
          [](std::string_view /*data*/, Time /*now*/) { return true; }};
}

ValueCondition parse_application_event(std::string_view value) {
  const auto* const name = std::ranges::find(kHttpEventNames, value);
  if (name == kHttpEventNames.end()) throw_unsupported_argument("app-layer-event", value);
  return {{Buffer::kHttpEvent, kHttpVersions},
          [name](std::string_view event, Time /*now*/) { return event == *name; }};
}

// A list of names of kTlsVersionNames. A leading `!` negates the whole list, and any other only
// excludes its name.
ValueCondition parse_version_list(std::string_view value) {
  const std::vector<std::string_view> items = split_items(value, ",");
  if (items.empty()) throw_unexpected("a version", value);
  const bool is_negated = items.front().starts_with('!');
  std::vector<std::string_view> names;
  for (std::string_view item : items) {
    const bool is_excluded = consume_prefix(item, "!");
    const auto* const name = std::ranges::find(kTlsVersionNames, to_lowercase(item));
    if (name == kTlsVersionNames.end()) throw_unexpected("a version from SSL 2 to TLS 1.3", item);
    if (is_negated || !is_excluded) names.push_back(*name);
  }
  return {make_tls_choice(Buffer::kTlsVersion), [=](std::string_view version, Time /*now*/) {
            return (std::ranges::count(names, version) != 0) != is_negated;
          }};
}

// Completes "2015", "2015-10" and so on to the form of Buffer::kCertificateNotBefore.
std::string parse_certificate_time(std::string_view text) {
  std::string time = "0000-01-01T00:00:00";
  text = trim_spaces(text);
  const auto is_digit = [](char character) { return get_digit_value(character) < 10; };
  if (text.size() < 4 || text.size() % 3 != 1 ||
      !std::ranges::equal(text, std::string_view(time).substr(0, text.size()), {}, is_digit,
                          is_digit)) {
    throw_unexpected("a time such as 2015-10-22T23:59:59, or its first fields", text);
  }
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (is_digit(text[index])) time[index] = text[index];
  }
  return time;
}

template <Buffer kBuffer>
ValueCondition parse_time_test(std::string_view value) {
  constexpr BufferChoice kChoice = make_tls_choice(kBuffer, /*is_to_server=*/false);
  if (const std::size_t middle = value.find("<>"); middle != std::string_view::npos) {
    return {kChoice,
            [first = parse_certificate_time(value.substr(0, middle)),
             last = parse_certificate_time(value.substr(middle + 2))](
                std::string_view time, Time /*now*/) { return time >= first && time <= last; }};
  }
  // As in Suricata, both bounds are inclusive.
  const bool allows_earlier = consume_prefix(value, "<");
  const bool allows_later = !allows_earlier && consume_prefix(value, ">");
  return {kChoice, [=, bound = parse_certificate_time(value)](std::string_view time, Time /*now*/) {
            return time == bound || (time < bound ? allows_earlier : allows_later);
          }};
}

template <bool kIsExpired>
ValueCondition parse_expiry_test(std::string_view value) {
  if (!value.empty()) throw_unexpected("no value", value);
  return {make_tls_choice(Buffer::kCertificateNotAfter, /*is_to_server=*/false),
          [](std::string_view time, Time now) {
            const auto seconds = std::chrono::floor<std::chrono::seconds>(now.time_since_epoch());
            return (time < fmt::format("{:%FT%T}", fmt::gmtime(seconds.count()))) == kIsExpired;
          }};
}

}  // namespace

ValueParser find_value_parser(std::string_view keyword) {
  static const std::map<std::string_view, ValueParser> parsers{
      {"urilen", parse_uri_length},
      {"app-layer-event", parse_application_event},
      {"filesize", parse_file_size},
      {"filestore", parse_file_store},
      {"filemagic",
       [](std::string_view value) {
         return parse_text_test("file.magic", value, contains_ignoring_case);
       }},
      {"filename",
       [](std::string_view value) {
         return parse_text_test("file.name", value, contains_ignoring_case);
       }},
      {"fileext",
       [](std::string_view value) {
         return parse_text_test("file.name", value, has_file_extension);
       }},
      {"tls.subject",
       [](std::string_view value) {
         return parse_text_test("tls.cert_subject", value, contains_exact_text);
       }},
      {"tls.issuerdn",
       [](std::string_view value) {
         return parse_text_test("tls.cert_issuer", value, contains_exact_text);
       }},
      {"tls.fingerprint",
       [](std::string_view value) {
         return parse_text_test("tls.cert_fingerprint", value, contains_ignoring_case);
       }},
      {"tls.version",
       [](std::string_view value) {
         return parse_version_list(
             fmt::format("tls{}", value.starts_with('"') ? remove_quotes(value) : value));
       }},
      {"ssl_version", parse_version_list},
      {"tls_cert_notbefore", parse_time_test<Buffer::kCertificateNotBefore>},
      {"tls_cert_notafter", parse_time_test<Buffer::kCertificateNotAfter>},
      {"tls_cert_expired", parse_expiry_test<true>},
      {"tls_cert_valid", parse_expiry_test<false>},
  };
  const auto found = parsers.find(keyword);
  return found == parsers.end() ? nullptr : found->second;
}

}  // namespace chainkeeper::ids

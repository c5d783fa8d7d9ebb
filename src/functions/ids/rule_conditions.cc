#include "rule_conditions.h"

#include <algorithm>

#include "stage_search.h"

namespace chainkeeper::ids {
namespace {

bool passes_test(const NumberTest& test, std::int64_t value) {
  return compare_numbers(value, test.comparison, test.value) && value < test.upper_bound;
}

bool passes_flags_test(const FlagsTest& test, const Packet& packet) {
  const std::uint8_t flags = packet.tcp_flags & ~test.ignored_flags;
  switch (test.mode) {
    case FlagsTest::Mode::kExactly:
      return flags == test.flags;
    case FlagsTest::Mode::kAll:
      return (flags & test.flags) == test.flags;
    case FlagsTest::Mode::kAny:
      return (flags & test.flags) != 0;
    case FlagsTest::Mode::kNotAll:
      return (flags & test.flags) != test.flags;
  }
  return false;
}

// Counts sequence numbers, as Suricata does, so the SYN counts as one.
Position get_stream_size(const Inspection& inspection, Direction direction) {
  const Stream& stream = inspection.flow.get_stream(direction);
  if (!stream.has_origin) return 0;
  Position end = std::max(stream.get_next_position(), kOrigin);
  if (const Packet& packet = inspection.packet; direction == packet.direction) {
    end = std::max(end, stream.get_position(get_payload_sequence(packet) + packet.payload.size()));
  }
  return end - kOrigin + 1;
}

bool passes_stream_size_test(const StreamSizeTest& test, const Inspection& inspection) {
  const Direction client_direction = inspection.flow.client_direction;
  const bool has_client_size =
      passes_test(test.test, get_stream_size(inspection, client_direction));
  const bool has_server_size =
      passes_test(test.test, get_stream_size(inspection, reverse_direction(client_direction)));
  switch (test.streams) {
    case StreamSizeTest::Streams::kClient:
      return has_client_size;
    case StreamSizeTest::Streams::kServer:
      return has_server_size;
    case StreamSizeTest::Streams::kBoth:
      return has_client_size && has_server_size;
    case StreamSizeTest::Streams::kEither:
      return has_client_size || has_server_size;
  }
  return false;
}

bool matches_application(ApplicationSet applications, const Inspection& inspection) {
  if (!inspection.is_dns()) return has_application(applications, inspection.flow.application);
  return has_application(applications, Application::kDns) ||
         has_application(applications, inspection.get_application());
}

}  // namespace

bool passes_tests(const std::vector<NumberTest>& tests, std::int64_t value) {
  return std::ranges::all_of(tests,
                             [&](const NumberTest& test) { return passes_test(test, value); });
}

bool matches_conditions(const Rule& rule, const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  return rule.is_to_server != !inspection.is_to_server() &&
         rule.is_established != !inspection.flow.is_established &&
         matches_application(rule.applications, inspection) &&
         passes_tests(rule.payload_size_tests, packet.payload.size()) &&
         passes_tests(rule.icmp_type_tests, packet.icmp_type) &&
         passes_tests(rule.icmp_code_tests, packet.icmp_code) &&
         std::ranges::all_of(rule.flags_tests,
                             [&](const auto& test) { return passes_flags_test(test, packet); }) &&
         std::ranges::all_of(rule.stream_size_tests, [&](const auto& test) {
           return passes_stream_size_test(test, inspection);
         });
}

}  // namespace chainkeeper::ids

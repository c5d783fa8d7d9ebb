// A parsed rule.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "application/buffers.h"
#include "application/protocols.h"
#include "buffer_pattern.h"
#include "chainkeeper/time.h"
#include "endpoint_set.h"

namespace chainkeeper::ids {

enum class Action : std::uint8_t { kAlert, kDrop, kPass };
enum class RuleProtocol : std::uint8_t { kTcp, kUdp, kIcmp, kIp };

struct FlagsTest {
  enum class Mode : std::uint8_t { kExactly, kAll, kAny, kNotAll };
  Mode mode = Mode::kExactly;
  std::uint8_t flags = 0;
  std::uint8_t ignored_flags = 0;
};

struct StreamSizeTest {
  enum class Streams : std::uint8_t { kClient, kServer, kBoth, kEither };
  Streams streams = Streams::kClient;
  NumberTest test;
};

struct Flowbit {
  enum class Operation : std::uint8_t { kIsSet, kIsNotSet, kSet, kUnset, kToggle };
  Operation operation = Operation::kIsSet;
  // Hashes, so that a flow's bits survive a reload. A test with several names passes if any does.
  std::vector<std::uint64_t> name_hashes;

  bool is_test() const { return operation <= Operation::kIsNotSet; }
};

struct Threshold {
  enum class Type : std::uint8_t { kLimit, kThreshold, kBoth, kDetectionFilter };
  enum class Track : std::uint8_t { kBySource, kByDestination, kByRule, kByBoth, kByFlow };
  Type type = Type::kLimit;
  Track track = Track::kBySource;
  std::uint32_t count = 0;
  std::uint32_t seconds = 0;
};

using ValueTest = std::function<bool(std::string_view value, Time now)>;

// What a rule requires of some value of one buffer.
struct BufferSection {
  Buffer buffer = Buffer::kPayload;
  BufferPattern pattern;
  ValueTest test_value;  // If set, it replaces `pattern`.
};

// What an alert says about its rule.
struct Signature {
  std::uint32_t generator_id = 1;
  std::uint32_t id = 0;
  std::uint32_t revision = 0;
  std::uint32_t severity = 3;
  std::string message;
  std::string category;

  std::uint64_t get_key() const { return (std::uint64_t{generator_id} << 32U) | id; }
};

struct Rule {
  std::uint64_t text_hash = 0;  // Names the rule in partial matches, which outlive a reload.
  Action action = Action::kAlert;
  RuleProtocol protocol = RuleProtocol::kIp;
  ApplicationSet applications = kAllApplications;
  EndpointSet source;
  EndpointSet destination;
  bool is_bidirectional = false;
  bool is_transactional = false;  // "=>": the source is the client, and either side may be tested.

  std::optional<bool> is_to_server;
  std::optional<bool> is_established;
  bool sees_only_packets = false;
  bool sees_only_stream = false;
  std::vector<NumberTest> payload_size_tests;
  std::vector<NumberTest> icmp_type_tests;
  std::vector<NumberTest> icmp_code_tests;
  std::vector<FlagsTest> flags_tests;
  std::vector<StreamSizeTest> stream_size_tests;

  MatchPlan payload_plan;  // Empty in a rule with sections.
  // A rule with sections is matched once for each application message, when that reaches
  // `progress`.
  std::vector<BufferSection> sections;
  Progress progress = Progress::kStart;

  std::vector<Flowbit> flowbits;
  std::optional<Threshold> threshold;
  bool is_silent = false;
  Signature signature;

  bool matches_streams() const {
    return (protocol == RuleProtocol::kTcp || protocol == RuleProtocol::kIp) &&
           !sees_only_packets && payload_plan.has_positive_chain();
  }

  // `set_bits` holds the name hashes of the flow's flowbits.
  bool test_flowbits(const std::vector<std::uint64_t>& set_bits) const {
    return std::ranges::all_of(flowbits, [&](const Flowbit& flowbit) {
      return !flowbit.is_test() ||
             std::ranges::any_of(flowbit.name_hashes, [&](std::uint64_t name_hash) {
               return (std::ranges::count(set_bits, name_hash) > 0) ==
                      (flowbit.operation == Flowbit::Operation::kIsSet);
             });
    });
  }

  bool changes_flowbits() const {
    return std::ranges::any_of(flowbits, [](const Flowbit& bit) { return !bit.is_test(); });
  }
};

}  // namespace chainkeeper::ids

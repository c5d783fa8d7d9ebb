// The options of a rule that concern a packet's headers, its flow, its hosts, or a rate.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "endpoint_set.h"
#include "payload_check.h"

namespace chainkeeper::ids {

struct FlagsTest {
  enum class Mode : std::uint8_t { kExactly, kAll, kAny, kNotAll };
  Mode mode = Mode::kExactly;
  std::uint8_t flags = 0;
  std::uint8_t ignored_flags = 0;
};

enum class HeaderField : std::uint8_t {
  kIpVersion,
  kProtocol,
  kTimeToLive,
  kTypeOfService,
  kIpId,
  kIpOption,  // The type of any option.
  kHasEqualAddresses,
  kIsReassembled,
  kFragmentOffset,
  kTcpSequence,
  kTcpAcknowledgement,
  kTcpWindow,
  kTcpMaxSegmentSize,
  kIcmpId,
  kIcmpSequence,
};

// Fails for a packet that lacks the field.
struct HeaderTest {
  HeaderField field = HeaderField::kIpVersion;
  NumberTest test;
  bool is_option = true;  // False if it stands for the protocol in the rule's header.
};

struct StreamSizeTest {
  enum class Streams : std::uint8_t { kClient, kServer, kBoth, kEither };
  Streams streams = Streams::kClient;
  NumberTest test;
};

enum class BitOperation : std::uint8_t { kIsSet, kIsNotSet, kSet, kUnset, kToggle };

struct Flowbit {
  using Operation = BitOperation;
  Operation operation = Operation::kIsSet;
  // Hashes, so that a flow's bits survive a reload. A test with several names passes if any does.
  std::vector<std::uint64_t> name_hashes;

  bool is_test() const { return operation <= Operation::kIsNotSet; }
};

// A `flowint` option.
struct FlowInteger {
  enum class Operation : std::uint8_t { kIsSet, kIsNotSet, kCompare, kAssign, kAdd, kSubtract };
  Operation operation = Operation::kIsSet;
  Comparison comparison = Comparison::kEqual;
  bool is_operand_variable = false;  // `operand` is then a name hash.
  std::uint32_t name_hash = 0;
  std::uint32_t operand = 0;

  bool is_test() const { return operation <= Operation::kCompare; }
};

inline constexpr std::size_t kMaxHostBitCount = 4;  // In one rule.

// An `xbits` or `hostbits` option. It is plain data, so a shared operation can carry it.
struct HostBit {
  enum class Track : std::uint8_t { kBySource, kByDestination, kByBoth };
  std::uint64_t name_hash = 0;
  std::uint32_t lifetime_seconds = 0;
  BitOperation operation = BitOperation::kIsSet;
  Track track = Track::kBySource;
  std::uint16_t reserved = 0;

  bool is_test() const { return operation <= BitOperation::kIsNotSet; }
};

// Plain data too.
struct Threshold {
  enum class Type : std::uint8_t { kLimit, kThreshold, kBoth, kBackoff, kDetectionFilter };
  enum class Track : std::uint8_t { kBySource, kByDestination, kByBoth, kByRule, kByFlow };
  Type type = Type::kLimit;
  Track track = Track::kBySource;
  std::uint16_t reserved = 0;
  std::uint32_t count = 0;
  std::uint32_t seconds = 0;     // 0 for kBackoff, which counts for as long as the flow lasts.
  std::uint32_t multiplier = 0;  // Only for kBackoff.
};

// Silences the alerts of packets with one of `addresses`.
struct Suppression {
  enum class Track : std::uint8_t { kBySource, kByDestination, kByEither };
  Track track = Track::kBySource;
  std::shared_ptr<const NumberSet> addresses;
};

}  // namespace chainkeeper::ids

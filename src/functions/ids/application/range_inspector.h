// Matches body rules against a file that several HTTP responses deliver (RFC 9110 section 14).
//
// Each response is also a body of its own. The file is a further body, which grows whenever the
// bytes from offset 0 do, in whichever connection they arrive.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "body_inspector.h"
#include "partial_files.h"

namespace chainkeeper::ids {

class RangeInspector {
 public:
  RangeInspector(TableSetup& setup, const Settings& settings, const RuleSet& rules,
                 QuotaTable& quotas, BufferStore& buffers, Matcher& matcher,
                 ProtocolCounters& counters);

  void inspect_part(const RangePart& part);
  void release_subscriber(const IpAddress& subscriber) { files_.release_subscriber(subscriber); }

 private:
  using Row = PartialFiles::Row;

  void join_part(Inspection& inspection, RangePart part);
  Position get_prefix_size() const;
  void load_bytes(const BufferOwner& owner, Range range);
  bool store_part(const Row& file, const BufferOwner& owner, const RangePart& part);
  bool inspect_prefix(const Row& file, const BufferOwner& owner, const RangePart& part,
                      Position end);
  void record_matches(PartialFile& file, const RangePart& part, std::size_t first_index);
  void replay_matches(const RangePart& part);
  void remove_repeated_matches(const RangePart& part, std::size_t first_index);

  const Settings& settings_;
  const RuleSet& rules_;
  BufferStore& buffers_;
  Matcher& matcher_;
  PartialFiles files_;
  TransactionMatcher transactions_;
  ParserStream stream_;
  BodyInspector bodies_;
  HttpMessage message_;

  // These describe the current file.
  RangeSet held_;
  std::vector<std::uint64_t> reported_rule_hashes_;
  std::vector<char> head_;
  std::string bytes_;
};

}  // namespace chainkeeper::ids

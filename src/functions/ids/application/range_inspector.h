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
#include "file_matches.h"
#include "file_sources.h"
#include "file_validators.h"
#include "open_responses.h"
#include "partial_files.h"

namespace chainkeeper::ids {

class RangeInspector : public RangeHandler {
 public:
  RangeInspector(TableSetup& setup, const Settings& settings, const RuleSet& rules,
                 QuotaTable& quotas, BufferStore& buffers, FlowTable& flows, Matcher& matcher,
                 ProtocolCounters& counters);

  void record_open_response(std::uint64_t url_hash) override;
  ResponseFilter join_open_responses(std::uint64_t url_hash, Position offset) override;
  void inspect_part(const RangePart& part) override;
  void release_subscriber(const IpAddress& subscriber) { files_.release_subscriber(subscriber); }

 private:
  using Row = PartialFiles::Row;

  Row find_file(std::uint64_t url_hash);
  void join_part(Inspection& inspection, RangePart part);
  void add_part(const Row& file, const BufferOwner& owner, const RangePart& part, Position limit);
  void record_final_matches(std::uint64_t url_hash, const RangePart& part);
  Position get_prefix_size() const;
  bool update_version(PartialFile& file, const BufferOwner& owner, const RangePart& part);
  bool discard_stale_bytes(PartialFile& file, const BufferOwner& owner, const RangePart& part);
  bool store_part(const Row& file, const BufferOwner& owner, const RangePart& part);
  bool match_file(const Row& file, const BufferOwner& owner, const RangePart& part,
                  Position old_size);
  bool inspect_prefix(const Row& file, const BufferOwner& owner, const RangePart& part,
                      Position end);

  const Settings& settings_;
  BufferStore& buffers_;
  Matcher& matcher_;
  PartialFiles files_;
  TransactionMatcher transactions_;
  ParserStream stream_;
  BodyInspector bodies_;
  HttpMessage message_;
  OpenResponses open_responses_;
  FileValidators validators_;

  // These describe the current file.
  RangeSet held_;
  RangeSet stale_;  // The held bytes that may be of an earlier version.
  FileMatches matches_;
  FileSources sources_;
  std::vector<char> head_;
  std::string bytes_;
};

}  // namespace chainkeeper::ids

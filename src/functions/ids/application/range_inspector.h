// Matches body rules against a file that several 206 responses deliver (RFC 9110 section 14).
//
// A file is identified by its subscriber, host, port, URL, length and ETag, and its result depends
// only on the parts with that key. Each response is also a body of its own.
//
// Most 200 responses complete, so the bytes of one join their file only once it has ended early, or
// the file has a range. One without a length joins the files of any length.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "../flow_table.h"
#include "body_inspector.h"
#include "partial_files.h"

namespace chainkeeper::ids {

// Rejects buffer limits under which the rules could see no joined file of `body_depth` bytes.
void check_file_quota(const ConfigReader& config, const Settings& settings, const RuleSet& rules);

class RangeInspector : public RangeHandler {
 public:
  RangeInspector(TableSetup& setup, const Settings& settings, const RuleSet& rules,
                 QuotaTable& quotas, BufferStore& buffers, FlowTable& flows, Matcher& matcher,
                 ProtocolCounters& counters);

  std::uint64_t hash_whole_response(const HttpMessage& response) override;
  bool has_ranges(std::uint64_t file_hash) override;
  void inspect_part(ParserStream& stream, const BodyState& body, RangePart part) override;
  void join_ended_response(ParserStream& stream, const BodyState& body,
                           const BodyPart& part) override;
  void release_subscriber(const HostRange& hosts) { files_.release_subscriber(hosts); }

 private:
  using Row = PartialFiles::Row;

  // A match that has taken effect in one of the file's parts.
  struct PartMatch {
    std::uint64_t rule_hash = 0;
    std::uint64_t flow_id = 0;
  };

  bool is_effective(const Match& match);
  const Rule* find_dropping_rule(std::size_t first_match_index);
  FileId identify_file(const HttpMessage& response, Position file_size) const;
  void mark_file(const FileId& id, const Rule& rule, bool has_ranges);
  bool repeat_drop(std::uint64_t file_hash, const RangePart& part);
  void join_part(const FileId& id, RangePart part);
  void join_whole_part(const FileId& id, ParserStream& stream, const BodyState& body,
                       RangePart part);
  void join_earlier_responses(const FileId& id, const RangePart& part);
  void join_unsized_file(const FileId& id, const RangePart& part);
  void join_open_responses(const FileId& id, const RangePart& part);
  Position load_prefix_size(const Row& file);
  std::optional<ContentRange> load_incomplete_response(ParserStream& stream, const BodyState& body);
  bool load_stored_bytes(ParserStream& stream, const BodyState& body, Position max_size);
  void join_prefix(const FileId& id, HttpMessage& response, Range stream_range, bool is_resumed);
  bool may_end_unsized_file(const RangePart& part, Position prefix_size) const;
  bool store_part(const Row& file, const BufferOwner& owner, const RangePart& part);
  void match_file(const RangePart& part);

  const Settings& settings_;
  const RuleSet& rules_;
  BufferStore& buffers_;
  FlowTable& flows_;
  Matcher& matcher_;
  PartialFiles files_;
  TransactionMatcher transactions_;
  ParserStream stream_;  // Is never stored.
  BodyInspector bodies_;
  HttpMessage message_;

  // These describe an incomplete 200 response.
  ParserStream other_stream_;  // Of another flow. Is never stored.
  std::string response_head_;
  HttpMessage response_;
  std::string response_bytes_;
  std::vector<PartMatch> response_matches_;  // Empty except while it joins.

  // These describe the current file.
  RangeSet held_;
  Position old_prefix_size_ = 0;  // Before the current part.
  std::vector<PartMatch> part_matches_;
  std::string bytes_;
  std::vector<std::uint64_t> joined_rule_hashes_;  // Of the matches that only the file has had.
};

}  // namespace chainkeeper::ids

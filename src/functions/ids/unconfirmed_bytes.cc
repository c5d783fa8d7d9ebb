#include "unconfirmed_bytes.h"

#include <algorithm>

namespace chainkeeper::ids {
namespace {

constexpr Position kMaxUnconfirmedBytes = 64 << 10;
constexpr std::size_t kMaxUnconfirmedMatchCount = 1024;

}  // namespace

void UnconfirmedBytes::add_segment(Inspection& inspection, bool has_bad_checksum,
                                   const std::vector<std::uint64_t>& rule_hashes) {
  Stream& stream = inspection.get_stream();
  const std::string_view payload = get_text(inspection.packet.payload);
  if (!stream.has_origin || (inspection.packet.tcp_flags & kTcpRst) != 0) return;
  load(inspection);
  const Position known_byte_count = stream.get_next_position() + std::ssize(bytes_) -
                                    stream.get_position(get_payload_sequence(inspection.packet));
  if (known_byte_count < 0 || known_byte_count >= std::ssize(payload) ||
      std::ssize(bytes_) >= kMaxUnconfirmedBytes ||
      (!bytes_.empty() && stream.has_unconfirmed_checksums != has_bad_checksum)) {
    return;
  }
  stream.has_unconfirmed_checksums = has_bad_checksum;
  inspection.flow.has_rare_blobs = true;
  begin_ = {stream.get_next_position()};
  bytes_.insert(bytes_.end(), payload.begin() + known_byte_count, payload.end());
  rule_hashes_.insert(rule_hashes_.end(), rule_hashes.begin(), rule_hashes.end());
  rule_hashes_.resize(std::min(rule_hashes_.size(), kMaxUnconfirmedMatchCount));
  const BufferOwner owner = inspection.get_owner();
  if (!buffers_.store(owner, RareBlobKind::kUnconfirmedBytes, bytes_) ||
      !buffers_.store(owner, RareBlobKind::kUnconfirmedMatches, rule_hashes_) ||
      !buffers_.store(owner, RareBlobKind::kUnconfirmedBegin, begin_)) {
    ++inspection.counters.buffer_limit_hits;
  }
}

std::string_view UnconfirmedBytes::take_bytes(const Inspection& inspection) {
  using enum RareBlobKind;
  load(inspection);
  for (const RareBlobKind kind : {kUnconfirmedBegin, kUnconfirmedBytes, kUnconfirmedMatches}) {
    buffers_.erase(inspection.get_owner(), kind);
  }
  Stream& stream = inspection.get_stream();
  if (!bytes_.empty()) stream.has_offloaded_checksums |= stream.has_unconfirmed_checksums;
  return {bytes_.data(), bytes_.size()};
}

void UnconfirmedBytes::mark_reported_matches(Matcher& matcher) {
  std::erase_if(matcher.get_matches(),
                [](const Match& match) { return match.source == MatchSource::kPacket; });
  for (Match& match : matcher.get_matches()) {
    const auto found = std::ranges::find(rule_hashes_, matcher.get_rule(match).text_hash);
    if (found == rule_hashes_.end()) continue;
    rule_hashes_.erase(found);
    match.repetition = Repetition::kReported;
  }
}

void UnconfirmedBytes::load(const Inspection& inspection) {
  const BufferOwner owner = inspection.get_owner();
  bytes_.clear();
  rule_hashes_.clear();
  buffers_.load(owner, RareBlobKind::kUnconfirmedBegin, begin_);
  if (begin_.empty() || begin_[0] != inspection.get_stream().get_next_position()) return;
  buffers_.load(owner, RareBlobKind::kUnconfirmedBytes, bytes_);
  buffers_.load(owner, RareBlobKind::kUnconfirmedMatches, rule_hashes_);
}

}  // namespace chainkeeper::ids

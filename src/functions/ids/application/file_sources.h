// The responses that have delivered the bytes of a partial file.
//
// A response keeps the version that its server had when it started. So the order of their starts,
// not that of their bytes, tells which of two versions is the newer one.
#pragma once

#include <cstdint>
#include <vector>

#include "body_inspector.h"

namespace chainkeeper::ids {

class FileSources {
 public:
  explicit FileSources(BufferStore& buffers) : buffers_(buffers) {}

  // The other methods are for the time after this call.
  void load_sources(const BufferOwner& owner);

  // Returns 0 if no response is recorded.
  std::uint64_t get_max_ordinal() const;

  // Marks the earlier of two responses as outdated wherever `part` differs from the `held` bytes of
  // the other. Returns the offsets of `part` without each such range of a later response.
  RangeSet resolve_conflicts(const BufferOwner& owner, const RangeSet& held, const RangePart& part);

  bool is_outdated(std::uint64_t ordinal) const;

  // For a part whose ETag has replaced another. Marks its response as outdated if a later one is
  // recorded with another ETag.
  void compare_etags(const RangePart& part);

  // Returns the offsets from the responses that follow that of `part`, or have its ETag.
  RangeSet find_retained_offsets(const RangePart& part) const;

  // Shortens each source to the offsets before its first one in `discarded`.
  void discard_offsets(const RangeSet& discarded);

  void add_part(const RangePart& part);

  // Returns false if the quota has no room.
  bool store_sources(const BufferOwner& owner);

 private:
  struct Source {
    std::uint64_t ordinal = 0;    // See ResponseStart.
    std::uint64_t etag_hash = 0;  // 0 without that header, or if two versions have had it.
    Range offsets;
    std::uint64_t is_outdated = 0;
  };

  void mark_outdated(std::uint64_t ordinal);
  void mark_part_outdated(const RangePart& part);
  void forget_etag(std::uint64_t etag_hash);

  BufferStore& buffers_;
  std::vector<Source> sources_;
};

}  // namespace chainkeeper::ids

#include "file_sources.h"

#include <algorithm>

#include "file_validators.h"
#include "partial_files.h"

namespace chainkeeper::ids {
namespace {

// Beyond this count, the bytes of the first source count as older than any response.
constexpr std::size_t kMaxFileSourceCount = 256;

}  // namespace

void FileSources::load_sources(const BufferOwner& owner) {
  buffers_.load(owner, kFileSourcesBlob, sources_);
}

bool FileSources::store_sources(const BufferOwner& owner) {
  while (sources_.size() > kMaxFileSourceCount) sources_.erase(sources_.begin());
  return buffers_.store(owner, kFileSourcesBlob, sources_);
}

std::uint64_t FileSources::get_max_ordinal() const {
  return sources_.empty() ? 0 : std::ranges::max(sources_, {}, &Source::ordinal).ordinal;
}

RangeSet FileSources::resolve_conflicts(const BufferOwner& owner, const RangeSet& held,
                                        const RangePart& part) {
  RangeSet offsets{{part.get_range()}};
  if (!buffers_.conflicts_with_held(owner, held, part.offset, part.bytes)) return offsets;
  const std::uint64_t etag_hash = hash_header_value(part.response, "etag");
  for (const Source& source : sources_) {
    const Range overlap = source.offsets.intersect(part.get_range());
    if (overlap.is_empty() ||
        !buffers_.conflicts_with_held(
            owner, held, overlap.begin,
            part.bytes.substr(overlap.begin - part.offset, overlap.get_size()))) {
      continue;
    }
    if (source.etag_hash == etag_hash) forget_etag(etag_hash);
    if (source.ordinal > part.ordinal) {
      offsets.remove(overlap);
    } else if (source.ordinal < part.ordinal) {
      mark_outdated(source.ordinal);
    }
  }
  if (offsets.count_values() < std::ssize(part.bytes)) mark_part_outdated(part);
  return offsets;
}

void FileSources::compare_etags(const RangePart& part) {
  const std::uint64_t etag_hash = hash_header_value(part.response, "etag");
  if (std::ranges::any_of(sources_, [&](const Source& source) {
        return source.ordinal > part.ordinal && source.etag_hash != etag_hash;
      })) {
    mark_part_outdated(part);
  }
}

void FileSources::mark_part_outdated(const RangePart& part) {
  if (std::ranges::count(sources_, part.ordinal, &Source::ordinal) == 0) {
    sources_.push_back({.ordinal = part.ordinal});
  }
  mark_outdated(part.ordinal);
}

void FileSources::mark_outdated(std::uint64_t ordinal) {
  for (Source& source : sources_) {
    if (source.ordinal == ordinal) source.is_outdated = 1;
  }
}

bool FileSources::is_outdated(std::uint64_t ordinal) const {
  return std::ranges::any_of(sources_, [&](const Source& source) {
    return source.ordinal == ordinal && source.is_outdated != 0;
  });
}

void FileSources::forget_etag(std::uint64_t etag_hash) {
  for (Source& source : sources_) {
    if (source.etag_hash == etag_hash) source.etag_hash = 0;
  }
}

RangeSet FileSources::find_retained_offsets(const RangePart& part) const {
  const std::uint64_t etag_hash = hash_header_value(part.response, "etag");
  RangeSet offsets;
  for (const Source& source : sources_) {
    if (source.ordinal > part.ordinal || (etag_hash != 0 && source.etag_hash == etag_hash)) {
      offsets.add(source.offsets);
    }
  }
  return offsets;
}

void FileSources::discard_offsets(const RangeSet& discarded) {
  for (Source& source : sources_) {
    const auto range = std::ranges::partition_point(
        discarded.intervals, [&](const Range& item) { return item.end <= source.offsets.begin; });
    if (range != discarded.intervals.end())
      source.offsets.end = std::min(source.offsets.end, range->begin);
  }
  std::erase_if(sources_, [](const Source& source) {
    return source.offsets.is_empty() && source.is_outdated == 0;
  });
}

void FileSources::add_part(const RangePart& part) {
  const auto previous = std::ranges::find_if(sources_, [&](const Source& source) {
    return source.ordinal == part.ordinal && source.offsets.end == part.offset &&
           !source.offsets.is_empty();
  });
  if (previous != sources_.end()) {
    previous->offsets.end = part.get_range().end;
  } else {
    sources_.push_back({part.ordinal, hash_header_value(part.response, "etag"), part.get_range(),
                        is_outdated(part.ordinal) ? 1U : 0U});
  }
}

}  // namespace chainkeeper::ids

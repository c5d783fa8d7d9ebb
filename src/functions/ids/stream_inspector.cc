#include "stream_inspector.h"

#include <algorithm>
#include <cstring>

#include <xxhash.h>
#ifdef __x86_64__
// Redirects XXH3_64bits to the widest vector instructions of this CPU. The hash is the same.
#include <immintrin.h>
#include <xxh_x86dispatch.h>
#endif

namespace chainkeeper::ids {
namespace {

#ifdef __x86_64__
[[gnu::target("avx")]] void clear_upper_vector_halves() { _mm256_zeroupper(); }
#endif

std::uint16_t hash_segment(std::string_view bytes) {
  const std::uint16_t hash = XXH3_64bits(bytes.data(), bytes.size());
#ifdef __x86_64__
  // xxHash 0.8.1 omits this. On Intel's CPUs, the next SSE and AVX instructions would each stall.
  if (__builtin_cpu_supports("avx")) clear_upper_vector_halves();
#endif
  return hash;
}

}  // namespace

void StreamInspector::deliver(Inspection& inspection, std::string_view bytes, bool is_payload) {
  Stream& stream = inspection.get_stream();
  const Position position = stream.get_next_position();
  const Window window = load_window(inspection, bytes);
  applications_.inspect_stream(inspection, bytes);

  stream.awaits_message_end = false;
  const bool has_stream_rules = matcher_.select_rules(window) || stream.needs_polling;
  Position resume_position = has_stream_rules ? match_stream(inspection, window) : kUnbounded;
  const bool must_end_message = has_stream_rules && matcher_.drops_at_message_end();
  const bool is_payload_undecided =
      is_payload && matcher_.match_payload({.bytes = bytes, .begin = position, .is_open = true},
                                           {position, window.get_end()},
                                           position == kOrigin && window.begin == kOrigin);
  if (is_payload_undecided) {
    if (!has_stream_rules) load_partial_matches(inspection);
    resume_position = std::min(resume_position, position);
  }
  stream.is_last_segment_undecided = is_payload_undecided;
  if (has_stream_rules || is_payload_undecided) retain_bytes(inspection, window, resume_position);

  const std::size_t tail_size = std::min(kTailBytes, window.bytes.size());
  stream.tail_size = tail_size;
  // A copy of constant size needs no call.
  tail_size == kTailBytes
      ? std::memcpy(stream.tail.data(), window.bytes.end() - kTailBytes, kTailBytes)
      : std::memcpy(stream.tail.data(), window.bytes.data(), tail_size);
  stream.last_segment_size = std::min<std::size_t>(bytes.size(), UINT16_MAX);
  stream.last_segment_hash = hash_segment(bytes.substr(bytes.size() - stream.last_segment_size));
  stream.set_next_position(window.get_end());
  // A drop rule cannot wait for the reply: the receiver would have the whole message by then.
  if (must_end_message) finish_message(inspection);
}

void StreamInspector::finish_message(Inspection& inspection) {
  Stream& stream = inspection.get_stream();
  Window window = load_window(inspection, {});
  window.is_open = false;
  matcher_.select_rules(window);
  const Position resume_position = match_stream(inspection, window);
  const Range last_segment{window.get_end() - stream.last_segment_size, window.get_end()};
  if (stream.is_last_segment_undecided && last_segment.begin >= window.begin) {
    matcher_.match_final_payload(
        {.bytes = window.get_bytes(last_segment), .begin = last_segment.begin});
  }
  // A negated content hides no occurrence in a later message.
  for (PartialMatch& item : partial_matches_) {
    if (item.stage_index == 0 && item.position > window.get_end() &&
        matcher_.has_negated_chain(item)) {
      item.position = window.get_end();
    }
  }
  retain_bytes(inspection, window, resume_position);
  stream.awaits_message_end = false;
  stream.is_last_segment_undecided = false;
}

void StreamInspector::skip_to(Inspection& inspection, Position position) {
  Stream& stream = inspection.get_stream();
  buffers_.erase(inspection.get_owner(), BlobKind::kRetainedBytes);
  buffers_.erase(inspection.get_owner(), BlobKind::kPartialMatches);
  applications_.interrupt_stream(inspection);
  stream.needs_polling = false;
  stream.awaits_message_end = false;
  stream.tail_size = 0;
  stream.last_segment_size = 0;
  stream.set_next_position(position);
}

bool StreamInspector::conflicts_with_delivered(const Inspection& inspection, Position begin,
                                               std::string_view bytes) {
  const Stream& stream = inspection.get_stream();
  const Position next = stream.get_next_position();
  const Window segment{.bytes = bytes, .begin = begin};
  const Range range{begin, segment.get_end()};
  const Range last_segment{next - stream.last_segment_size, next};
  if (!last_segment.is_empty() && last_segment.intersect(range) == last_segment &&
      hash_segment(segment.get_bytes(last_segment)) != stream.last_segment_hash) {
    return true;
  }
  const Window context = load_window(inspection, {});
  const Range overlap = range.intersect({context.begin, next});
  return !overlap.is_empty() && context.get_bytes(overlap) != segment.get_bytes(overlap);
}

void StreamInspector::fork_stream(const Inspection& inspection, StreamFork& fork) {
  const Window context = load_window(inspection, {});
  load_partial_matches(inspection);
  fork = {context.get_end(), {context.bytes.begin(), context.bytes.end()}, partial_matches_};
}

void StreamInspector::deliver_to_fork(StreamFork& fork, std::string_view bytes) {
  std::ranges::copy(fork.retained_bytes, reserve_window(fork.retained_bytes.size()));
  const Window window = complete_window(fork.end, fork.retained_bytes.size(), bytes);
  matcher_.select_rules(window);
  const Position retained_begin =
      get_retained_begin(window, matcher_.match_stream(window, fork.partial_matches));
  matcher_.prune_partial_matches(fork.partial_matches, retained_begin);
  matcher_.remove_obsolete_matches(fork.partial_matches);
  fork.end = window.get_end();
  const std::string_view retained = window.get_bytes({retained_begin, fork.end});
  fork.retained_bytes.assign(retained.begin(), retained.end());
}

Position StreamInspector::get_retained_begin(const Window& window, Position resume_position) const {
  const Position end = window.get_end();
  const Position needed_begin = std::max(resume_position, end - settings_.match_span);
  return std::max(window.begin, std::min(needed_begin, end - static_cast<Position>(kTailBytes)));
}

inline char* StreamInspector::reserve_window(std::size_t byte_count) {
  if (window_bytes_.size() < byte_count) [[unlikely]] {
    window_bytes_.resize(byte_count);
  }
  return window_bytes_.data();
}

// Returns the known bytes before the next position, followed by `bytes`.
[[gnu::always_inline]] inline Window StreamInspector::load_window(const Inspection& inspection,
                                                                  std::string_view bytes) {
  const Stream& stream = inspection.get_stream();
  std::size_t context_size = stream.tail_size;
  if (inspection.get_owner().has_blob(BlobKind::kRetainedBytes)) {
    buffers_.load(inspection.get_owner(), BlobKind::kRetainedBytes, retained_bytes_);
    context_size = retained_bytes_.size();
    std::copy_n(retained_bytes_.data(), context_size, reserve_window(context_size));
  } else {
    std::memcpy(reserve_window(kTailBytes), stream.tail.data(), kTailBytes);
  }
  return complete_window(stream.get_next_position(), context_size, bytes);
}

// Appends `bytes` to the first `context_size` of window_bytes_, which end at `position`.
[[gnu::always_inline]] inline Window StreamInspector::complete_window(Position position,
                                                                      std::size_t context_size,
                                                                      std::string_view bytes) {
  const std::size_t size = context_size + bytes.size();
  bytes.copy(reserve_window(size) + context_size, bytes.size());
  const Position begin = position - static_cast<Position>(context_size);
  return {.bytes = {window_bytes_.data(), size},
          .begin = begin,
          .origin = kOrigin,
          .is_continuation = context_size >= kTailBytes && begin != kOrigin,
          .is_open = true,
          .match_span = settings_.match_span};
}

void StreamInspector::load_partial_matches(const Inspection& inspection) {
  buffers_.load(inspection.get_owner(), BlobKind::kPartialMatches, stored_partial_matches_);
  partial_matches_ = stored_partial_matches_;
}

// Returns the first position that the next window needs.
Position StreamInspector::match_stream(const Inspection& inspection, const Window& window) {
  load_partial_matches(inspection);
  return matcher_.match_stream(window, partial_matches_);
}

// Stores partial_matches_, and the bytes of `window` from `resume_position` on.
void StreamInspector::retain_bytes(Inspection& inspection, const Window& window,
                                   Position resume_position) {
  const BufferOwner owner = inspection.get_owner();
  const Position end = window.get_end();
  const Position retained_begin = get_retained_begin(window, resume_position);
  const std::string_view retained = end - retained_begin > static_cast<Position>(kTailBytes)
                                        ? window.get_bytes({retained_begin, end})
                                        : "";
  const bool is_polled = matcher_.prune_partial_matches(partial_matches_, retained_begin);
  inspection.get_stream().needs_polling = is_polled || !retained.empty();
  inspection.get_stream().awaits_message_end |=
      std::ranges::any_of(partial_matches_, [&](const PartialMatch& item) {
        return item.stage_index == 0 && item.position > end && matcher_.has_negated_chain(item);
      });
  const bool has_changed = partial_matches_.size() != stored_partial_matches_.size() ||
                           (!partial_matches_.empty() &&
                            std::memcmp(partial_matches_.data(), stored_partial_matches_.data(),
                                        partial_matches_.size() * sizeof(PartialMatch)) != 0);
  if (has_changed) matcher_.remove_obsolete_matches(partial_matches_);
  if ((has_changed && !buffers_.store(owner, BlobKind::kPartialMatches, partial_matches_)) ||
      !buffers_.store(owner, BlobKind::kRetainedBytes, retained)) {
    inspection.record_limit(&Counters::buffer_limit_hits);
    buffers_.erase(owner, BlobKind::kRetainedBytes);
    buffers_.erase(owner, BlobKind::kPartialMatches);
  }
}

}  // namespace chainkeeper::ids

#include "probe_list.h"

#include <algorithm>
#include <cstring>
#include <span>
#include <utility>

#include "chainkeeper/bytes.h"

namespace chainkeeper::ids {
namespace {

constexpr std::uint8_t kCaseMask = 0xdf;
constexpr std::size_t kGuardBytes = sizeof(Probe::guard);
constexpr std::uint64_t kSecondByteBits = 0x700;

// Some bytes of a window, and a mask of those that exist.
struct GuardBytes {
  std::uint64_t bytes = 0;
  std::uint64_t mask = 0;
};

GuardBytes load_guard_bytes(std::string_view bytes, std::size_t index) {
  if (index >= bytes.size()) return {};
  const std::size_t size = bytes.size() - index;
  if (size >= kGuardBytes) [[likely]] {
    return {load_unaligned<std::uint64_t>(get_text_bytes(bytes).data() + index), ~std::uint64_t{0}};
  }
  GuardBytes result{.mask = (std::uint64_t{1} << (8 * size)) - 1};
  std::memcpy(&result.bytes, bytes.data() + index, size);
  return result;
}

}  // namespace

void Probe::set_guard(const Chain& chain) {
  const PayloadCheck& lead = chain.stages.front().checks.front();
  const auto* content = lead.get_if<Content>();
  if (lead.is_negated || content == nullptr || !content->depth ||
      std::cmp_not_equal(content->depth->constant, content->literal.bytes.size()) ||
      !std::in_range<std::uint16_t>(lead.offset.constant)) {
    return;
  }
  guard_offset = lead.offset.constant;
  const auto [bytes, mask] = load_guard_bytes(content->literal.bytes, 0);
  guard_mask = mask & (content->literal.ignores_case ? kCaseMask * 0x0101010101010101U : mask);
  guard = bytes & guard_mask;
}

Probe make_probe(const MatchPlan& plan, std::uint32_t rule_index) {
  Probe probe{.rule_index = rule_index};
  for (const Chain& chain : plan.chains) {
    if (chain.is_negated) continue;
    if (probe.guard_mask == 0) probe.set_guard(chain);
    probe.size_limit = std::min(probe.size_limit, chain.stages.front().size_limit);
  }
  return probe;
}

void ProbeList::add_probe(const Probe& probe) {
  start_limit_ = std::max(start_limit_, probe.start_limit);
  // A probe that also applies after the first byte cannot be found by that byte.
  if (!probe.tests_first_byte() || probe.start_limit > 1) return other_probes_.push_back(probe);
  const std::uint8_t first_byte = probe.guard & kCaseMask;
  first_byte_offsets_.resize(kCaseMask + 2);
  first_byte_probes_.insert(first_byte_probes_.begin() + first_byte_offsets_[first_byte + 1],
                            probe);
  for (std::uint32_t& offset : std::span(first_byte_offsets_).subspan(first_byte + 1)) ++offset;
  for (std::uint64_t bits = 0; bits <= kSecondByteBits; bits += 0x100) {
    if (((bits ^ probe.guard) & probe.guard_mask & kSecondByteBits) == 0) {
      first_words_.set(bits | first_byte);
    }
  }
}

void ProbeList::test_probes(const Window& window, RuleIndexes& rule_indexes) const {
  const Position window_offset = window.begin - window.origin;
  const auto select_from = [&](std::span<const Probe> probes) {
    for (const Probe& probe : probes) {
      const auto [bytes, mask] = load_guard_bytes(window.bytes, probe.guard_offset - window_offset);
      if (((bytes ^ probe.guard) & probe.guard_mask & mask) == 0 &&
          window_offset < probe.start_limit &&
          window.get_end() - window.origin < probe.size_limit) {
        rule_indexes.push_back(probe.rule_index);
      }
    }
  };
  select_from(other_probes_);
  if (first_byte_probes_.empty() || window_offset > 0 || window.get_end() <= window.origin) return;
  const auto [bytes, mask] = load_guard_bytes(window.bytes, -window_offset);
  if ((mask & kSecondByteBits) != 0 && !first_words_[bytes & (kSecondByteBits | kCaseMask)]) return;
  const std::uint8_t first_byte = bytes & kCaseMask;
  select_from({first_byte_probes_.begin() + first_byte_offsets_[first_byte],
               first_byte_probes_.begin() + first_byte_offsets_[first_byte + 1]});
}

}  // namespace chainkeeper::ids

#include "proposed_syns.h"

#include <algorithm>
#include <utility>

#include "stage_search.h"

namespace chainkeeper::ids {
namespace {

constexpr std::size_t kMaxProposedBytes = 16 << 10;

struct ProposedSynHeader {
  std::uint32_t sequence = 0;  // Of the first byte of data.
  std::uint32_t byte_count = 0;
};

template <typename Visit>
void visit_proposed_syns(const std::vector<char>& records, Visit visit) {
  for (std::string_view rest(records.data(), records.size()); !rest.empty();) {
    const auto header = load_unaligned<ProposedSynHeader>(get_text_bytes(rest).data());
    visit(ProposedSyn{header.sequence, rest.substr(sizeof(header), header.byte_count)});
    rest.remove_prefix(sizeof(header) + header.byte_count);
  }
}

}  // namespace

void ProposedSyns::load_syns(const Inspection& inspection, Direction client_direction) {
  client_direction_ = client_direction;
  records_.clear();
  if (inspection.flow.has_rare_blobs) load_syns(inspection.get_owner(client_direction));
}

void ProposedSyns::load_syns(const BufferOwner& client) {
  client_direction_ = client.direction;
  buffers_.load(client, RareBlobKind::kProposedSyns, records_);
}

bool ProposedSyns::contains_syn(const ProposedSyn& syn) const {
  bool is_known = false;
  visit_proposed_syns(records_, [&](const ProposedSyn& earlier) {
    is_known |=
        earlier.origin_sequence == syn.origin_sequence && earlier.payload.starts_with(syn.payload);
  });
  return is_known;
}

bool ProposedSyns::add_syn(const ProposedSyn& syn) {
  bool has_conflict = false;
  visit_proposed_syns(records_, [&](const ProposedSyn& earlier) {
    const Position begin = static_cast<std::int32_t>(earlier.origin_sequence - syn.origin_sequence);
    if (begin == 0) {
      has_conflict |=
          !earlier.payload.starts_with(syn.payload) && !syn.payload.starts_with(earlier.payload);
    } else if (!earlier.payload.empty() && !syn.payload.empty()) {
      has_conflict |=
          Range{begin, begin + std::ssize(earlier.payload)}.overlaps({0, std::ssize(syn.payload)});
    }
  });
  if (has_conflict) return false;
  if (contains_syn(syn)) return true;
  if (records_.size() >= kMaxProposedBytes) return false;
  const ProposedSynHeader header{syn.origin_sequence,
                                 static_cast<std::uint32_t>(syn.payload.size())};
  std::ranges::copy(get_text(get_bytes(header)), std::back_inserter(records_));
  std::ranges::copy(syn.payload, std::back_inserter(records_));
  return true;
}

std::optional<ProposedSyn> ProposedSyns::find_answered_syn(std::uint32_t acknowledgement) const {
  std::optional<ProposedSyn> answered;
  visit_proposed_syns(records_, [&](const ProposedSyn& syn) {
    if (syn.is_answered_by(acknowledgement) &&
        (!answered || syn.payload.size() > answered->payload.size())) {
      answered = syn;
    }
  });
  return answered;
}

std::optional<ProposedSyn> ProposedSyns::find_latest_syn(std::uint32_t excluded_origin) const {
  std::optional<ProposedSyn> latest;
  visit_proposed_syns(records_, [&](const ProposedSyn& syn) {
    if (syn.origin_sequence != excluded_origin) latest = syn;
  });
  return latest;
}

void ProposedSyns::remove_accepted_syns(std::uint32_t origin_sequence) {
  visit_proposed_syns(std::exchange(records_, {}), [&](const ProposedSyn& syn) {
    if (syn.origin_sequence != origin_sequence) add_syn(syn);
  });
  if (records_.size() > kMaxProposedBytes / 4) records_.clear();
}

bool ProposedSyns::store_syns(const Inspection& inspection) {
  inspection.flow.has_rare_blobs |= !records_.empty();
  return !inspection.flow.has_rare_blobs || buffers_.store(inspection.get_owner(client_direction_),
                                                           RareBlobKind::kProposedSyns, records_);
}

}  // namespace chainkeeper::ids

#include "identification_allocator.h"

#include <chrono>

namespace chainkeeper::ids {
namespace {

std::uint16_t read_ipv4_id(ByteView header) { return load_big_endian16(&header[4]); }

}  // namespace

// Pairs of addresses share a bounded number of sequences. A pair is as its receiver sees it.
IdentificationAllocator::Assignment IdentificationAllocator::allocate_id(const Packet& fragment,
                                                                         Context& context) {
  constexpr std::uint32_t kSequenceCount = 1U << 16U;
  constexpr std::uint32_t kBlockSize = kFirstIpv4Id / kBlockCount;
  const IpAddress local_address = fragment.is_translated && fragment.is_outbound()
                                      ? IpAddress::from_ipv4(fragment.public_address)
                                      : fragment.flow.local_address;
  const std::uint64_t hash = hash_value(std::array{local_address, fragment.flow.remote_address},
                                        static_cast<std::uint64_t>(fragment.direction));
  const auto sequence =
      sequences_.find_or_insert(hash % kSequenceCount + (fragment.is_ipv4() ? 0 : kSequenceCount));
  if (sequence->count == 0) sequence->offset = context.generate_random();
  // The reassembly lasts one timeout here, and at most another at the receiver.
  const Time reuse_time = fragment.time + 2 * settings_.fragment_timeout;
  sequence.set_deadline(reuse_time);
  if (!fragment.is_ipv4()) return {sequence->offset + sequence->count++};

  Time& block_reuse_time = sequence->reuse_times[sequence->count / kBlockSize % kBlockCount];
  const Assignment assignment{
      kFirstIpv4Id + (sequence->offset + sequence->count) % kFirstIpv4Id,
      /*is_reused_early=*/sequence->count % kBlockSize == 0 && fragment.time < block_reuse_time};
  if (assignment.is_reused_early && settings_.drops_at_limit) return assignment;
  block_reuse_time = reuse_time;
  ++sequence->count;
  if (!fragment.is_nat64()) record_original_id(fragment, assignment.ip_id);
  return assignment;
}

// The latest error reports a reassembly timeout. A crowded table serves only a round trip.
void IdentificationAllocator::record_original_id(const Packet& fragment,
                                                 std::uint16_t assigned_id) {
  const Time deadline =
      fragment.time +
      std::chrono::seconds{originals_.get_row_count() < kMaxOriginalCount / 2 ? 64 : 2};
  const auto row = originals_.find_or_insert({fragment.flow.local_address.to_ipv4(),
                                              fragment.flow.remote_address.to_ipv4(), assigned_id,
                                              fragment.is_outbound()});
  if (!row) return;
  *row = read_ipv4_id(fragment.bytes);
  row.set_deadline(deadline);
}

void IdentificationAllocator::restore_quoted_id(const Packet& error, Context& context) const {
  if (!error.flow.local_address.is_ipv4() ||
      (error.has_quoted_dont_fragment && !error.is_quote_fragment)) {
    return;
  }
  // A NAT may have changed Packet::quoted_ip_id.
  if (const std::uint16_t* original =
          originals_.peek({error.flow.local_address.to_ipv4(), error.flow.remote_address.to_ipv4(),
                           read_ipv4_id(error.payload), !error.is_outbound()})) {
    context.set_quoted_ip_id(*original);
  }
}

}  // namespace chainkeeper::ids

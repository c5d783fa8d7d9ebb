#include "identification_allocator.h"

namespace chainkeeper::ids {

std::uint32_t IdentificationSequence::get_sequence_index(const Packet& packet) {
  const IpAddress local_address = packet.is_translated && packet.is_outbound()
                                      ? IpAddress::from_ipv4(packet.public_address)
                                      : packet.flow.local_address;
  const std::uint64_t hash = hash_value(std::array{local_address, packet.flow.remote_address},
                                        static_cast<std::uint64_t>(packet.direction));
  return hash % kSequenceCount + (packet.is_ipv4() ? 0 : kSequenceCount);
}

IdentificationAllocator::Assignment IdentificationAllocator::allocate_id(const Packet& fragment,
                                                                         Context& context) {
  const auto sequence =
      sequences_.find_or_insert(IdentificationSequence::get_sequence_index(fragment));
  if (sequence->count == 0) sequence->offset = context.generate_random();
  // The reassembly lasts one timeout here, and at most another at the receiver.
  const Time reuse_time = fragment.time + 2 * settings_.fragment_timeout;
  sequence.set_deadline(reuse_time);
  if (!fragment.is_ipv4()) return {sequence->offset + sequence->count++};

  const Assignment assignment{kFirstIpv4Id + sequence->get_next_id(),
                              sequence->is_reused_early(fragment.time)};
  if (assignment.is_reused_early && settings_.drops_at_limit) return assignment;
  sequence->spend_id(reuse_time);
  if (!fragment.is_nat64()) record_original_id(fragment, assignment.ip_id);
  return assignment;
}

void IdentificationAllocator::record_original_id(const Packet& fragment,
                                                 std::uint16_t assigned_id) {
  const Time deadline =
      fragment.time + get_original_id_timeout(originals_.get_row_count(), kMaxOriginalCount);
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

// A client's SYNs that the server may still accept: those that propose a new connection on the
// ports of an open one, those that a later packet has displaced, and those with data (RFC 7413).
// The SYN-ACK then selects the new stream's start.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "flow.h"

namespace chainkeeper::ids {

struct ProposedSyn {
  std::uint32_t origin_sequence = 0;
  std::string_view payload;

  bool is_answered_by(std::uint32_t acknowledgement) const {
    return acknowledgement - origin_sequence <= payload.size();
  }
};

// The other methods use the SYNs of the latest call of load_syns.
class ProposedSyns {
 public:
  explicit ProposedSyns(BufferStore& buffers) : buffers_(buffers) {}

  void load_syns(const Inspection& inspection, Direction client_direction);
  void load_syns(const BufferOwner& client);

  // Returns false if there is no room, or if an earlier SYN has proposed other bytes for the same
  // sequence numbers.
  bool add_syn(const ProposedSyn& syn);

  // Returns whether an earlier SYN has proposed all bytes of `syn`.
  bool contains_syn(const ProposedSyn& syn) const;

  // Returns the longest SYN that `acknowledgement` can answer. It is valid until the next change.
  std::optional<ProposedSyn> find_answered_syn(std::uint32_t acknowledgement) const;

  // Returns the last added SYN whose origin is not `excluded_origin`. It is valid until the next
  // change.
  std::optional<ProposedSyn> find_latest_syn(std::uint32_t excluded_origin) const;

  // For the end of a handshake. The other SYNs stay, unless they are many, since the whole
  // handshake may have consisted of late segments.
  void remove_accepted_syns(std::uint32_t origin_sequence);

  // Returns false if the quota has no room.
  bool store_syns(const Inspection& inspection);

 private:
  BufferStore& buffers_;
  Direction client_direction_ = Direction::kOutbound;
  std::vector<char> records_;  // Each is a header and a payload.
};

}  // namespace chainkeeper::ids

#include "edge/fragment_orderer.h"

#include <algorithm>

#include "packet/parser.h"

namespace chainkeeper {
namespace {

// Upper estimates of the memory for list nodes, map slots and allocator headers.
constexpr std::ptrdiff_t kDatagramOverheadBytes = 384;
constexpr std::ptrdiff_t kFragmentOverheadBytes = 96;

}  // namespace

FragmentOrderer::FragmentOrderer(Sink sink, FragmentLimits limits)
    : sink_(std::move(sink)), limits_(limits) {}

void FragmentOrderer::submit_packet(ByteView bytes, Direction direction, std::uint64_t tag,
                                    Duration now) {
  advance_time(now);
  Packet packet;
  if (parse_packet(bytes, direction, packet) == ParseError::kNone && packet.is_fragment()) {
    submit_fragment(packet, bytes, tag);
  } else {
    sink_(bytes, direction, tag);
  }
}

void FragmentOrderer::advance_time(Duration now) {
  now_ = std::max(now_, now);
  while (!datagrams_.empty() && datagrams_.front().deadline <= now_) {
    remove_datagram(datagrams_.begin(), counters_.timeout_count);
  }
}

void FragmentOrderer::release_all_fragments() {
  while (!datagrams_.empty()) remove_datagram(datagrams_.begin(), counters_.timeout_count);
}

std::size_t FragmentOrderer::count_held_fragments() const {
  std::size_t count = 0;
  for (const Datagram& datagram : datagrams_) count += datagram.held_fragments.size();
  return count;
}

FragmentOrderer::SubscriberKey FragmentOrderer::get_subscriber_key(const DatagramKey& key) {
  return {get_host_key(key.local_address), key.direction};
}

void FragmentOrderer::submit_fragment(const Packet& fragment, ByteView bytes, std::uint64_t tag) {
  const DatagramKey key{fragment.flow.local_address, fragment.flow.remote_address, fragment.ip_id,
                        fragment.is_ipv4() ? fragment.protocol : std::uint8_t{0},
                        fragment.direction};
  Datagram& datagram = find_or_add_datagram(key);
  if (fragment.fragment_offset == 0 || datagram.has_first_fragment) {
    datagram.has_first_fragment = true;
    refresh_deadline(datagram);
    sink_(bytes, key.direction, tag);
    release_fragments(datagram, counters_.reordered_count);
  } else if (datagram.held_fragments.size() >= limits_.max_fragments_per_datagram) {
    ++counters_.datagram_limit_count;
    sink_(bytes, key.direction, tag);
  } else {
    datagram.held_fragments.push_back({{bytes.begin(), bytes.end()}, tag});
    add_bytes(key, std::ssize(bytes) + kFragmentOverheadBytes);
  }
  enforce_byte_limits(get_subscriber_key(key));
}

FragmentOrderer::Datagram& FragmentOrderer::find_or_add_datagram(const DatagramKey& key) {
  const auto [entry, is_new] = datagram_index_.try_emplace(key);
  if (is_new) {
    entry->second = datagrams_.insert(datagrams_.end(), {key, now_ + limits_.hold_timeout});
    AgeList& subscriber_datagrams = subscribers_[get_subscriber_key(key)].datagrams;
    entry->second->subscriber_entry =
        subscriber_datagrams.insert(subscriber_datagrams.end(), entry->second);
    add_bytes(key, kDatagramOverheadBytes);
  }
  return *entry->second;
}

void FragmentOrderer::refresh_deadline(Datagram& datagram) {
  datagram.deadline = now_ + limits_.hold_timeout;
  datagrams_.splice(datagrams_.end(), datagrams_, *datagram.subscriber_entry);
  AgeList& subscriber_datagrams = subscribers_.at(get_subscriber_key(datagram.key)).datagrams;
  subscriber_datagrams.splice(subscriber_datagrams.end(), subscriber_datagrams,
                              datagram.subscriber_entry);
}

void FragmentOrderer::add_bytes(const DatagramKey& key, std::ptrdiff_t byte_count) {
  subscribers_.at(get_subscriber_key(key)).byte_count += byte_count;
  byte_count_ += byte_count;
}

void FragmentOrderer::enforce_byte_limits(const SubscriberKey& key) {
  for (auto entry = subscribers_.find(key);
       entry != subscribers_.end() && entry->second.byte_count > limits_.max_subscriber_byte_count;
       entry = subscribers_.find(key)) {
    remove_datagram(entry->second.datagrams.front(), counters_.subscriber_limit_count);
  }
  while (byte_count_ > limits_.max_total_byte_count) {
    remove_datagram(datagrams_.begin(), counters_.total_limit_count);
  }
}

void FragmentOrderer::release_fragments(Datagram& datagram, std::uint64_t& counter) {
  for (const HeldFragment& fragment : std::exchange(datagram.held_fragments, {})) {
    ++counter;
    add_bytes(datagram.key, -std::ssize(fragment.bytes) - kFragmentOverheadBytes);
    sink_(fragment.bytes, datagram.key.direction, fragment.tag);
  }
}

void FragmentOrderer::remove_datagram(DatagramList::iterator datagram, std::uint64_t& counter) {
  release_fragments(*datagram, counter);
  add_bytes(datagram->key, -kDatagramOverheadBytes);
  const auto subscriber = subscribers_.find(get_subscriber_key(datagram->key));
  subscriber->second.datagrams.erase(datagram->subscriber_entry);
  if (subscriber->second.datagrams.empty()) subscribers_.erase(subscriber);
  datagram_index_.erase(datagram->key);
  datagrams_.erase(datagram);
}

}  // namespace chainkeeper

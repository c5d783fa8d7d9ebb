// What a function can do while it handles a packet, a timer or a command.
#pragma once

#include <array>
#include <cstdint>
#include <stdexcept>
#include <string_view>

#include "chainkeeper/host_id.h"
#include "chainkeeper/packet.h"
#include "chainkeeper/progress.h"
#include "chainkeeper/session.h"
#include "chainkeeper/shared.h"
#include "chainkeeper/table.h"
#include "chainkeeper/tcp_edit.h"
#include "chainkeeper/time.h"

namespace chainkeeper {

// Port `p` of a range that starts at a multiple of kPortBitmapBits is bit `p % 64` of word
// `p % kPortBitmapBits / 64`.
inline constexpr std::size_t kPortBitmapBits = 512;
using PortBitmap = std::array<std::uint64_t, kPortBitmapBits / 64>;

// Nothing that a function does is visible outside the cluster until its state changes are on a
// majority of replicas. A method that is called where it is not allowed throws std::logic_error.
class Context {
 public:
  // The stamp's time. In a timer callback it is the deadline, unless the timer was deferred.
  Time get_time() const { return time_; }

  // Returns the next value of a keyed hash of the stamp. A replay gets the same values.
  virtual std::uint64_t generate_random() = 0;

  // Publishes an event exactly once, unless that would stop traffic: in a flood, or when too many
  // events are uncollected, it is counted instead. `fields` is an object; the runtime adds
  // `event_type`, `timestamp`, `partition` and `sequence`.
  virtual void emit_event(std::string_view event_type, const Json& fields) = 0;

  // Like emit_event, for an event that must never be lost. The partition stops instead, when 64 MiB
  // of its records are uncollected.
  virtual void emit_record(std::string_view event_type, const Json& fields) = 0;

  // With FunctionType::names_dependent_hosts: the packets of `hosts`, from this batch on, leave
  // only once the durable changes and the records so far are on disk. A packet's host is its source
  // if it is outbound, and otherwise its destination before or after any translation.
  virtual void add_dependent_hosts(const HostRange& /*hosts*/) {}

  // Executes `operation` exactly once and passes the result to complete_packet or complete_timer.
  // Allowed only in the process phase.
  template <SharedOperation Operation>
  void call(const Operation& operation) {
    issue_operation(Operation::kCode, operation.get_shard_key(), get_bytes(operation),
                    Delivery::kCall);
  }

  // Executes `operation` exactly once and discards the result.
  template <SharedOperation Operation>
  void post(const Operation& operation) {
    issue_operation(Operation::kCode, operation.get_shard_key(), get_bytes(operation),
                    Delivery::kPost);
  }

  // Passes `operation` to complete_packet or complete_timer as `call` does, but no shard executes
  // it and it has no result. Allowed only in the process phase.
  template <SharedOperation Operation>
  void defer_operation(const Operation& operation) {
    issue_operation(Operation::kCode, /*shard_key=*/0, get_bytes(operation), Delivery::kDefer);
  }

  // An operation goes to the shard whose index is its shard key modulo this count.
  virtual std::uint32_t get_shard_count() const = 0;

  // Returns whether stamp times follow the wall clock. Exact timers can then run during a fault,
  // before the packets that wait at an edge get their stamps.
  bool has_live_clock() const { return has_live_clock_; }

  // Returns the latest progress record, or zeros before the first. In capture time nothing waits
  // and nothing is lost, so `complete_until` is get_time().
  Progress get_progress() const { return has_live_clock_ ? progress_ : Progress{time_}; }
  SteadyClock get_steady_clock() const {
    return has_live_clock_ ? steady_clock_ : SteadyClock{.complete_until = time_};
  }

  // The remaining methods apply to the current packet. A packet is forwarded unless it is dropped.

  // Requests complete_packet for a packet that calls no operation.
  virtual void defer() = 0;

  // `reason` is an enumerator whose value indexes FunctionType::drop_reasons. Only the first drop
  // of a packet counts.
  template <typename Reason>
  void drop(Reason reason, DropState state = DropState::kRefused) {
    drop_packet(static_cast<std::uint8_t>(reason), state);
  }

  // Replaces the local IPv4 address and port (host byte order): the source of an outbound packet,
  // or the destination of an inbound one. It covers the quote of an ICMP error and all checksums.
  // `port` is ignored if the packet has no ports.
  virtual void translate(std::uint32_t address, std::uint16_t port) = 0;

  // The next two are for the chain's first function (RFC 7915). The edge drops a packet that has no
  // translation, with the reason "untranslatable". The other methods treat the packet as IPv4.

  // Makes an outbound IPv6 packet IPv4, to the address that its destination has after
  // `prefix_length` bits. Call it first, and then `translate` or `drop`.
  virtual void translate_to_ipv4(std::uint8_t prefix_length) = 0;

  // Makes an inbound IPv4 packet IPv6, from its source within `prefix` to `address` and `port`.
  virtual void translate_to_ipv6(const IpAddress& address, std::uint16_t port,
                                 const Prefix& prefix) = 0;

  // Lowers the Maximum Segment Size option of an unfragmented TCP SYN to at most `byte_count`.
  virtual void clamp_tcp_mss(std::uint16_t byte_count) = 0;

  // Replaces the identification of an IPv6 fragment, or that of an IPv4 packet by the low 16 bits.
  // Later functions see the new one in Packet::ip_id.
  virtual void set_ip_id(std::uint32_t ip_id) = 0;

  // Replaces the identification in the quote of an IPv4 ICMP error.
  virtual void set_quoted_ip_id(std::uint16_t ip_id) = 0;

  // Changes an unfragmented TCP segment, with its lengths and checksums. Calls add up. Later
  // functions see the result in each field of Packet but `bytes`.
  virtual void edit_tcp_segment(TcpEdit edit) = 0;

  // Likewise removes the first `byte_count` payload bytes of a segment without SYN, and advances
  // its sequence number. It acts as TcpEdit::kRemoveData at a gateway of version 0.2.0, and if a
  // later function refuses an omitted payload.
  virtual void remove_tcp_prefix(std::uint16_t byte_count) = 0;

  // Sends the sender of this IPv4 packet an ICMP error from `source_address` that quotes it.
  virtual void send_icmp_error(std::uint8_t type, std::uint8_t code,
                               std::uint32_t source_address) = 0;

  // Releases a new IP packet together with this one, as if it travelled in `direction`. It does not
  // pass through the chain. The packets emitted for one packet may total 1,500 bytes. For a NAT64
  // flow, an inbound IPv4 packet is translated to the subscriber's IPv6 address, and keeps its
  // port.
  virtual void emit_packet(Direction direction, ByteView ip_packet) = 0;

  // Declares that the function needs no payload of this packet's flow and direction for `lifetime`
  // (at most 1 hour); with TCP, from this segment on. Once every function with `needs_payload` has
  // done so for one packet, the edge may omit the payload; see Function::accepts_omitted_payload.
  // Call it for each such packet, since any waiver can be lost. A zero `lifetime` withdraws it.
  virtual void waive_payload(Duration lifetime) = 0;

  // Declares that this packet took about `cost` of CPU time, if that is far more than usual. Under
  // overload, the subscribers with the highest cost are shed first. Compute it from counts of work,
  // never from a clock. Calls add up, to at most 1 s. It has no effect in capture time. The cost of
  // a deferred timer counts towards kMaxWorkPerProgress instead.
  virtual void report_cost(Duration /*cost*/) {}

  // For the chain's first function, and an inbound IPv4 packet: declares that it now drops each
  // packet with this protocol and local address whose local port is in the same range, and not in
  // `open_ports`. Under overload the edge then discards such packets itself. Only the first call
  // counts. It has no effect in capture time.
  virtual void report_open_ports(const PortBitmap& /*open_ports*/) {}

 protected:
  enum class Delivery : std::uint8_t { kCall, kPost, kDefer };

  explicit Context(bool has_live_clock = false) : has_live_clock_(has_live_clock) {}
  ~Context() = default;

  void set_time(Time time) { time_ = time; }
  void set_progress(const Progress& progress, const SteadyClock& clock) {
    progress_ = progress;
    steady_clock_ = clock;
  }
  void apply_progress(const Progress& progress) {
    progress_ = progress;
    steady_clock_.apply_progress(progress);
  }
  virtual void issue_operation(std::uint8_t code, std::uint64_t shard_key, ByteView operation,
                               Delivery delivery) = 0;
  virtual void drop_packet(std::uint8_t reason, DropState state) = 0;

 private:
  Time time_;
  Progress progress_;
  SteadyClock steady_clock_;
  bool has_live_clock_;
};

}  // namespace chainkeeper

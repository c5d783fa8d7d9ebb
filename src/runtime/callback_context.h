#pragma once

#include <cstdint>
#include <functional>

#include "base/append.h"
#include "chainkeeper/context.h"
#include "runtime/batch.h"
#include "runtime/event.h"
#include "runtime/function_output.h"
#include "runtime/record.h"
#include "runtime/result_limiter.h"

namespace chainkeeper {

// Identifies one function in one partition.
struct FunctionPosition {
  std::uint32_t partition = 0;
  std::uint32_t function_id = 0;
  std::uint32_t shard_count = 0;
  std::uint64_t random_seed = 0;  // The cluster's key for Context::generate_random.
  bool has_live_clock = false;
  // If set, it runs after every few callbacks and events, and for each costly packet. It must not
  // affect any result.
  std::function<void()> report_progress;
  bool owns_leases = false;  // FunctionExecutor takes it from FunctionType::owns_public_prefixes.
};

// The Context of one phase of one batch. It collects what the callbacks do in a FunctionOutput.
class CallbackContext final : public Context {
 public:
  CallbackContext(const FunctionPosition& position, Phase phase, ResultLimiter& limiter,
                  FunctionOutput& output)
      : Context(position.has_live_clock),
        position_(position),
        phase_(phase),
        limiter_(limiter),
        output_(output) {
    limiter.begin_batch(output);
  }

  // Starts a callback at or before the record `record_index`. `packet` is null unless it is a
  // packet callback. `salt` distinguishes the random values of callbacks with the same stamp.
  [[gnu::always_inline]] void begin_callback(std::size_t record_index, std::uint64_t sequence,
                                             Time time, const Packet* packet,
                                             std::uint64_t salt = 0) {
    count_step();
    set_time(std::max(get_time(), time));
    record_index_ = record_index;
    sequence_ = sequence;
    packet_ = packet;
    callback_ = {.random_state = salt};
  }

  // Ends a callback of the process phase, and records whether it needs the complete phase.
  [[gnu::always_inline]] void end_callback(bool is_timer) {
    if (!callback_.is_deferred) return;
    append_fields(output_.completions, static_cast<std::uint32_t>(record_index_),
                  callback_.call_count, get_time(), is_timer, callback_.is_dropped);
  }

  using Context::apply_progress;
  using Context::set_progress;

  // The next callbacks are deferred timers with this deadline, until it is kNever.
  void set_timer_deadline(Time deadline) {
    timer_deadline_ = deadline;
    timer_cost_ = {};
  }
  // Returns what the callbacks since then have passed to report_cost.
  Duration get_timer_cost() const { return timer_cost_; }

  void mark_deferred() { callback_.is_deferred = true; }
  void mark_dropped() { callback_.is_dropped = true; }

  // An operator waits for the events of a command, so they are records.
  // `record` is that of the next callbacks, or null.
  void set_control_record(const ParsedRecord* record);

  // Returns whether the function may have the current packet. Otherwise the result is full, and the
  // packet is dropped, as is each later one of `batch`.
  bool admit_packet(const ParsedBatch& batch) {
    if (!limiter_.refuses_packet(sequence_)) [[likely]]
      return true;
    refuse_packet(batch.get_next_sequence());
    return false;
  }

  // Call it after the last callback.
  void report_discarded_events();

  // Drops the current packet, if there is one, and reports the exception in an event.
  void handle_exception(const std::exception& exception);

  // Drops the current packet, whose omitted payload the function needs, and withdraws its waiver.
  void refuse_omission();

  // Tells the sender of the current command that its function is in the chain.
  void accept_command() { add_action(ActionKind::kAcceptCommand, 0, 0, 0); }

  // Makes the outcome of the current command or release tell its sender that the callback threw.
  void reject_record() { add_action(ActionKind::kDrop, kExceptionReason, 0, 0); }

  // Tells the later functions and the sender that the current session record has only `effect`.
  void limit_session(SessionEffect effect) {
    add_action(ActionKind::kLimitSession, static_cast<std::uint8_t>(effect), 0, 0);
  }

  std::uint64_t generate_random() override;
  void emit_event(std::string_view event_type, const Json& fields) override;
  std::uint32_t get_shard_count() const override { return position_.shard_count; }
  void emit_record(std::string_view event_type, const Json& fields) override;
  void add_dependent_hosts(const HostRange& hosts) override {
    std::vector<HostRange>& ranges = output_.dependent_hosts;
    if (ranges.empty() || ranges.back() != hosts) ranges.push_back(hosts);
  }
  // These two are for the runtime's own events, whose types are reserved.
  void add_event(std::string_view event_type, const Json& fields);
  void add_record(std::string_view event_type, const Json& fields);
  void defer() override;
  void translate(std::uint32_t address, std::uint16_t port) override;
  void translate_to_ipv4(std::uint8_t prefix_length) override;
  void translate_to_ipv6(const IpAddress& address, std::uint16_t port,
                         const Prefix& prefix) override;
  void clamp_tcp_mss(std::uint16_t byte_count) override;
  void set_ip_id(std::uint32_t ip_id) override;
  void set_quoted_ip_id(std::uint16_t ip_id) override;
  void edit_tcp_segment(TcpEdit edit) override;
  void remove_tcp_prefix(std::uint16_t byte_count) override;
  void send_icmp_error(std::uint8_t type, std::uint8_t code, std::uint32_t source_address) override;
  void emit_packet(Direction direction, ByteView ip_packet) override;
  void waive_payload(Duration lifetime) override;
  void report_cost(Duration cost) override;
  void report_open_ports(const PortBitmap& open_ports) override;

 private:
  // What the current callback has done. It is small, since each callback clears it.
  struct CallbackState {
    std::uint64_t random_state = 0;
    std::size_t emitted_byte_count = 0;
    std::uint32_t generated_packet_count = 0;
    std::uint32_t call_count = 0;
    std::uint32_t action_kind_mask = 0;
    bool is_deferred = false;
    bool is_dropped = false;  // By this function, in either phase.
    std::uint16_t reserved = 0;
  };

  void count_step() {
    constexpr std::uint32_t kStepsPerReport = 32;
    if (++step_count_ % kStepsPerReport == 0 && position_.report_progress) [[unlikely]] {
      position_.report_progress();
    }
  }

  void issue_operation(std::uint8_t code, std::uint64_t shard_key, ByteView operation,
                       Delivery delivery) override;
  void drop_packet(std::uint8_t reason, DropState state) override;

  void add_call(std::uint32_t shard, const ByteWriter& operations);
  void refuse_packet(std::uint64_t end_sequence);
  void write_event(std::string json, EventKind kind, std::uint64_t count = 0);
  std::string format_json(std::string_view event_type, const Json& fields) const;
  void require_packet(const char* method) const;
  void require_ipv4_packet(const char* method);
  void require_first_translation(const char* method, Direction direction);
  // Returns the current callback's action of `kind`, or null.
  Action* find_action(ActionKind kind);
  // Replaces that action, or adds it.
  void set_action(ActionKind kind, std::uint32_t address, std::uint16_t port);
  // Throws beyond kMaxGeneratedPacketCount.
  void add_generated_packet(ActionKind kind, std::uint8_t code, std::uint32_t address,
                            std::uint16_t port);
  void add_action(ActionKind kind, std::uint8_t code, std::uint32_t address, std::uint16_t port);

  const FunctionPosition& position_;
  Phase phase_;
  std::uint32_t step_count_ = UINT32_MAX;  // The first step reports, since batches may be short.
  ResultLimiter& limiter_;
  FunctionOutput& output_;
  std::uint64_t discarded_event_count_ = 0;
  Time timer_deadline_ = kNever;
  Duration timer_cost_{};
  bool is_refusing_ = false;
  bool is_in_command_ = false;
  bool returns_events_ = false;  // See CommandTexts::audit.

  std::size_t record_index_ = 0;
  std::uint64_t sequence_ = 0;
  const Packet* packet_ = nullptr;
  CallbackState callback_;
};

}  // namespace chainkeeper

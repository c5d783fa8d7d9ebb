#include "runtime/shard_executor.h"

#include <stdexcept>

#include "state/guarded_call.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kOperationGroupSize = 32;

// The context of an expiry handler in a shard, where only the time is available.
class ShardTimerContext final : public Context {
 public:
  explicit ShardTimerContext(Time time) { set_time(time); }

  std::uint64_t generate_random() override { refuse(); }
  void emit_record(std::string_view, const Json&) override { refuse(); }
  void emit_event(std::string_view, const Json&) override { refuse(); }
  std::uint32_t get_shard_count() const override { refuse(); }
  void defer() override { refuse(); }
  void translate(std::uint32_t, std::uint16_t) override { refuse(); }
  void translate_to_ipv4(std::uint8_t) override { refuse(); }
  void translate_to_ipv6(const IpAddress&, std::uint16_t, const Prefix&) override { refuse(); }
  void clamp_tcp_mss(std::uint16_t) override { refuse(); }
  void set_ip_id(std::uint32_t) override { refuse(); }
  void set_quoted_ip_id(std::uint16_t) override { refuse(); }
  void edit_tcp_segment(TcpEdit) override { refuse(); }
  void remove_tcp_prefix(std::uint16_t) override { refuse(); }
  void send_icmp_error(std::uint8_t, std::uint8_t, std::uint32_t) override { refuse(); }
  void emit_packet(Direction, ByteView) override { refuse(); }
  void waive_payload(Duration) override { refuse(); }

 private:
  void issue_operation(std::uint8_t, std::uint64_t, ByteView, Delivery) override { refuse(); }
  void drop_packet(std::uint8_t, DropState) override { refuse(); }

  [[noreturn]] static void refuse() {
    throw std::logic_error("the expiry handler of a shared table may use only Context::get_time");
  }
};

}  // namespace

ShardExecutor::ShardExecutor(const FunctionType& type) { state_ = type.create_shared_state(*this); }

template <typename Callback>
void ShardExecutor::run_handler(Callback callback) {
  call_guarded(callback, [&](const std::exception& error) {
    if (errors_.count++ == 0) errors_.first_message = get_error_message(error);
  });
}

void ShardExecutor::execute_operations(ByteView operations, std::optional<Time> logged_time,
                                       ByteWriter& results) {
  std::array<EncodedOperation, kOperationGroupSize> group;
  for (ByteReader reader(operations); !reader.is_at_end();) {
    std::size_t count = 0;
    for (; count < group.size() && !reader.is_at_end(); ++count) {
      group[count] = read_operation(reader);
      const Handler* handler = find_handler(group[count]);
      if (handler == nullptr || !handler->prefetch) continue;
      call_prefetcher([&] { handler->prefetch(group[count].bytes.data()); });
    }
    tables_.prefetch_found_rows();
    for (const EncodedOperation& operation : std::span(group).first(count)) {
      advance_time(logged_time.value_or(operation.time));
      tables_.expire_deferred_rows(
          Phase::kProcess, time_, {kMaxTimersPerOperation},
          [&](std::size_t table_index, detail::RawRow row) { expire_row(table_index, row); });
      execute_operation(operation, results);
    }
  }
}

void ShardExecutor::advance_time(Time time) {
  time = std::clamp(time, time_, kNever - Duration{1});
  if (tables_.has_due_rows(Phase::kProcess, time)) {
    tables_.expire_rows(Phase::kProcess, time, [&](std::size_t table_index, detail::RawRow row) {
      expire_row(table_index, row);
    });
  }
  time_ = time;
}

void ShardExecutor::expire_row(std::size_t table_index, detail::RawRow row) {
  time_ = std::max(time_, detail::get_row_deadline(row.data));
  const ExpiryHandler& handler = declarations_[table_index].expiry_handler;
  if (!handler) return;
  ShardTimerContext context(time_);
  // After an exception the row expires as if it had no handler.
  run_handler([&] { handler(row, context); });
}

void ShardExecutor::process_recovery() {
  run_handler([&] { state_->process_recovery(time_); });
}

void ShardExecutor::process_clock_step(Duration step) {
  if (step != Duration::zero()) run_handler([&] { state_->process_clock_step(step); });
}

void ShardExecutor::describe_rows(const RowVisitor& visit, std::string_view table_name) const {
  tables_.describe_rows(declarations_, time_, visit, table_name);
}

std::map<std::size_t, std::string> ShardExecutor::describe_operations() const {
  std::map<std::size_t, std::string> descriptions;
  for (std::size_t code = 0; code < handlers_.size(); ++code) {
    const Handler& handler = handlers_[code];
    if (!handler.execute) continue;
    descriptions[code] = fmt::format("{} bytes and a {}-byte result", handler.operation_byte_count,
                                     handler.result_byte_count);
  }
  return descriptions;
}

void ShardExecutor::execute_operation(const EncodedOperation& operation, ByteWriter& results) {
  const std::size_t offset = results.size();
  std::uint8_t* output = results.extend(1 + kMaxOperationBytes);
  output[0] = 0;
  if (const Handler* handler = find_handler(operation)) {
    // After an exception the caller sees an empty result.
    run_handler([&] { output[0] = handler->execute(operation.bytes.data(), time_, output + 1); });
  } else if (errors_.count++ == 0) {
    errors_.first_message =
        fmt::format("the store node has no handler for operation {} with {} bytes", operation.code,
                    operation.bytes.size());
  }
  results.truncate(operation.needs_result ? offset + 1 + output[0] : offset);
}

const ShardExecutor::Handler* ShardExecutor::find_handler(const EncodedOperation& operation) const {
  if (operation.code >= handlers_.size()) return nullptr;
  const Handler& handler = handlers_[operation.code];
  return handler.execute && handler.operation_byte_count == operation.bytes.size() ? &handler
                                                                                   : nullptr;
}

TableSetup::Declaration& ShardExecutor::declare_table(std::string_view name,
                                                      std::size_t key_byte_count,
                                                      std::size_t value_byte_count, Phase) {
  return tables_.declare_table(declarations_, name, key_byte_count, value_byte_count,
                               Phase::kProcess);
}

void ShardExecutor::add_raw_operation(std::uint8_t code, std::size_t operation_byte_count,
                                      std::size_t result_byte_count, RawHandler handler) {
  Handler& entry = get_or_add_handler(code);
  if (entry.execute) throw std::logic_error(fmt::format("two operations have the code {}", code));
  entry.operation_byte_count = operation_byte_count;
  entry.result_byte_count = result_byte_count;
  entry.execute = std::move(handler);
}

void ShardExecutor::add_raw_prefetcher(std::uint8_t code, RawPrefetcher prefetcher) {
  get_or_add_handler(code).prefetch = std::move(prefetcher);
}

ShardExecutor::Handler& ShardExecutor::get_or_add_handler(std::uint8_t code) {
  if (code >= handlers_.size()) handlers_.resize(code + 1);
  return handlers_[code];
}

}  // namespace chainkeeper

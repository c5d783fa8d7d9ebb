// The program of defective_function_test.py and event_flood_test.py. A packet's remote port selects
// the function's defect.
#include <unistd.h>

#include <array>
#include <csignal>
#include <string>

#include <nlohmann/json.hpp>

#include "chainkeeper/program.h"

namespace chainkeeper {
namespace {

constexpr std::uint16_t kCrashPort = 9;
constexpr std::uint16_t kNondeterministicPort = 13;
constexpr std::uint16_t kHangPort = 17;
constexpr std::uint16_t kPausePort = 18;
constexpr std::uint16_t kEventFloodPort = 19;
constexpr std::uint16_t kRecordFloodPort = 20;
constexpr std::uint16_t kRowFloodPort = 21;
constexpr std::uint16_t kOversizedResultPort = 22;
constexpr std::uint16_t kTimerFloodPort = 23;  // Sets as many timers as its source port.
constexpr int kFloodEventCount = 10;           // Per packet, as is the next.
constexpr std::uint64_t kFloodRowCount = 1000;
constexpr std::size_t kFloodEventBytes = 10'000;

struct EchoProcessId {
  static constexpr std::uint8_t kCode = 1;
  using Result = pid_t;
  pid_t process_id = 0;

  std::uint64_t get_shard_key() const { return 0; }
};

class DefectiveFunction : public Function {
 public:
  explicit DefectiveFunction(TableSetup& setup) : rows_(setup, "rows"), timers_(setup, "timers") {
    timers_.set_expiry_handler(
        [](const auto& /*row*/, Context& context) { emit_flood(context, &Context::emit_record); });
  }

  void process_packet(const Packet& packet, Context& context) override {
    if (packet.flow.remote_port == kEventFloodPort) emit_flood(context, &Context::emit_event);
    if (packet.flow.remote_port == kRecordFloodPort) emit_flood(context, &Context::emit_record);
    if (packet.flow.remote_port == kOversizedResultPort) {
      for (int count = 0; count < 2700; ++count) emit_flood(context, &Context::emit_record);
    }
    if (packet.flow.remote_port == kTimerFloodPort) {
      for (std::uint16_t key = 0; key < packet.flow.local_port; ++key)
        timers_.insert(key, packet.time + Duration{1});
    }
    if (packet.flow.remote_port == kRowFloodPort) insert_rows(packet.sequence * kFloodRowCount);
    if (packet.flow.remote_port == kCrashPort) std::raise(SIGKILL);
    while (packet.flow.remote_port == kHangPort) pause();
    if (packet.flow.remote_port == kPausePort) std::raise(SIGSTOP);
    if (packet.flow.remote_port == kNondeterministicPort) context.call(EchoProcessId{getpid()});
  }

  // The first instance dies before the commit, so the next repeats the operation with its own ID.
  void complete_packet(const Packet& /*packet*/, std::span<const OperationResult> results,
                       Context& /*context*/) override {
    if (results.front().get_result<EchoProcessId>() == getpid()) std::raise(SIGKILL);
  }

 private:
  static void emit_flood(Context& context, decltype(&Context::emit_event) emit) {
    const Json fields{{"text", std::string(kFloodEventBytes, 'x')}};
    for (int index = 0; index < kFloodEventCount; ++index) (context.*emit)("flood", fields);
  }

  void insert_rows(std::uint64_t first_key) {
    for (std::uint64_t index = 0; index < kFloodRowCount; ++index) {
      rows_.insert(first_key + index)->fill(1);
    }
  }

  Table<std::uint64_t, std::array<std::uint64_t, 30>> rows_;
  Table<std::uint16_t, bool> timers_;
};

FunctionFactory load_function(ConfigReader& /*config*/, const AddressPlan& /*plan*/) {
  return
      [](TableSetup& setup, std::uint32_t) { return std::make_unique<DefectiveFunction>(setup); };
}

std::unique_ptr<SharedState> create_shared_state(SharedSetup& setup) {
  setup.add_operation<EchoProcessId>(
      [](const EchoProcessId& operation, Time) { return operation.process_id; });
  return std::make_unique<SharedState>();
}

}  // namespace
}  // namespace chainkeeper

int main(int argc, char** argv) {
  chainkeeper::FunctionRegistry registry = chainkeeper::get_builtin_functions();
  registry.push_back({.name = "defective",
                      .load = chainkeeper::load_function,
                      .create_shared_state = chainkeeper::create_shared_state});
  return chainkeeper::run_cli(argc, argv, registry);
}

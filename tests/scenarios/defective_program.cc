// The program of defective_function_test.py. A packet's remote port selects the function's defect.
#include <unistd.h>

#include <csignal>

#include "chainkeeper/program.h"

namespace chainkeeper {
namespace {

constexpr std::uint16_t kCrashPort = 9;
constexpr std::uint16_t kNondeterministicPort = 13;
constexpr std::uint16_t kHangPort = 17;

struct EchoProcessId {
  static constexpr std::uint8_t kCode = 1;
  using Result = pid_t;
  pid_t process_id = 0;

  std::uint64_t get_shard_key() const { return 0; }
};

class DefectiveFunction : public Function {
 public:
  void process_packet(const Packet& packet, Context& context) override {
    if (packet.flow.remote_port == kCrashPort) std::raise(SIGKILL);
    if (packet.flow.remote_port == kHangPort) std::raise(SIGSTOP);
    if (packet.flow.remote_port == kNondeterministicPort) context.call(EchoProcessId{getpid()});
  }

  // The first instance dies before the commit, so the next repeats the operation with its own ID.
  void complete_packet(const Packet& /*packet*/, std::span<const OperationResult> results,
                       Context& /*context*/) override {
    if (results.front().get_result<EchoProcessId>() == getpid()) std::raise(SIGKILL);
  }
};

FunctionFactory load_function(ConfigReader& /*config*/, const AddressPlan& /*plan*/) {
  return [](TableSetup&, std::uint32_t) { return std::make_unique<DefectiveFunction>(); };
}

std::unique_ptr<SharedState> create_shared_state(SharedSetup& setup) {
  setup.add_operation<EchoProcessId>(
      [](const EchoProcessId& operation, Time) { return operation.process_id; });
  return std::make_unique<SharedState>();
}

}  // namespace
}  // namespace chainkeeper

int main(int argc, char** argv) {
  return chainkeeper::run_cli(argc, argv,
                              {{.name = "defective",
                                .load = chainkeeper::load_function,
                                .create_shared_state = chainkeeper::create_shared_state}});
}

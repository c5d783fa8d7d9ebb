// Nothing that a function throws or asks for ends a node.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"
#include "store/store_node.h"

namespace chainkeeper::simulation {
namespace {

// The remote port of a packet selects its defect.
enum Defect : std::uint16_t {
  kOwnType = 1,
  kPrefetch,
  kCompletionPrefetch,
  kExpiryPrefetch,
  kSharedPrefetch,
  kSharedHandler,
  kSharedOwnType,
  kSharedExpiry,
  kManyCosts,
  kManyRewrites,
  kManyIcmpErrors,
};

struct NoStandardException {};

void throw_if(std::uint64_t port, Defect defect) {
  if (port != defect) return;
  if (defect == kOwnType || defect == kSharedOwnType) throw NoStandardException{};
  throw std::out_of_range(fmt::format("defect {}", port));
}

struct CountPort {
  static constexpr std::uint8_t kCode = 1;
  using Result = std::uint64_t;
  std::uint64_t port = 0;

  std::uint64_t get_shard_key() const { return 0; }
};

class PortCounts final : public SharedState {
 public:
  explicit PortCounts(SharedSetup& setup) : counts_(setup, "counts") {
    setup.add_prefetcher<CountPort>(
        [](const CountPort& count) { throw_if(count.port, kSharedPrefetch); });
    setup.add_operation<CountPort>([this](const CountPort& count, Time now) {
      throw_if(count.port, kSharedHandler);
      throw_if(count.port, kSharedOwnType);
      return ++*counts_.find_or_insert(count.port, now + 50ms);
    });
    counts_.set_expiry_handler([](auto row, Context&) { throw_if(row.get_key(), kSharedExpiry); });
  }

 private:
  Table<std::uint64_t, std::uint64_t> counts_;
};

class DefectByPort final : public Function {
 public:
  explicit DefectByPort(TableSetup& setup) : ports_(setup, "ports") {
    ports_.set_expiry_prefetcher(
        [](std::uint64_t port, std::uint64_t) { throw_if(port, kExpiryPrefetch); });
  }

  bool prefetch_rows(const Packet& packet, int /*round*/) override {
    throw_if(packet.flow.remote_port, kPrefetch);
    return false;
  }

  void prefetch_completion_rows(const Packet& packet) override {
    throw_if(packet.flow.remote_port, kCompletionPrefetch);
  }

  void process_packet(const Packet& packet, Context& context) override {
    const std::uint16_t port = packet.flow.remote_port;
    throw_if(port, kOwnType);
    for (int count = 0; port >= kManyCosts && port <= kManyIcmpErrors && count < 12'000; ++count) {
      if (port == kManyCosts) context.report_cost(Duration{10});
      if (port == kManyIcmpErrors) context.send_icmp_error(3, 1, count);
      if (port != kManyRewrites) continue;
      context.set_ip_id(count);
      context.translate(count, count);
      context.waive_payload(0s);
    }
    ports_.find_or_insert(port, packet.time + 50ms);
    context.call(CountPort{port});
  }

 private:
  Table<std::uint64_t, std::uint64_t> ports_;
};

struct DefectCase {
  Defect defect = kOwnType;
  Verdict verdict = Verdict::kForward;
  std::string message;  // Of the only function_error; empty if there is none.
};

class FunctionErrorTest : public Scenario, public testing::WithParamInterface<DefectCase> {};

TEST_P(FunctionErrorTest, CostsAtMostItsPacketAndIsReported) {
  settings.registry.push_back(
      {.name = "defect_by_port",
       .load = [](ConfigReader&, const AddressPlan&) -> FunctionFactory {
         return
             [](TableSetup& setup, std::uint32_t) { return std::make_unique<DefectByPort>(setup); };
       },
       .create_shared_state =
           [](SharedSetup& setup) { return std::make_unique<PortCounts>(setup); }});
  settings.function_types = {"defect_by_port"};
  settings.partition_count = 1;
  Cluster& cluster = start_cluster();
  cluster.set_sending(false);
  cluster.run_for(100ms);
  std::vector<Verdict> verdicts;
  cluster.get_edge(0).set_outcome_observer(
      [&](std::uint32_t, const Outcome& outcome) { verdicts.push_back(outcome.verdict); });
  for (const std::uint16_t port : {std::uint16_t{GetParam().defect}, std::uint16_t{53}}) {
    submit_packet(cluster, kUdp, port);
    cluster.run_for(500ms);
  }
  cluster.get_edge(0).set_outcome_observer({});
  EXPECT_THAT(verdicts, testing::ElementsAre(GetParam().verdict, Verdict::kForward));

  const std::vector<std::string> messages = list_function_errors();
  if (GetParam().message.empty()) {
    EXPECT_THAT(messages, testing::IsEmpty());
  } else {
    EXPECT_THAT(messages, testing::ElementsAre(testing::HasSubstr(GetParam().message)));
  }
  cluster.finish();
}

INSTANTIATE_TEST_SUITE_P(
    Defects, FunctionErrorTest,
    testing::Values(DefectCase{kOwnType, Verdict::kDrop, "no std::exception"},
                    DefectCase{kPrefetch}, DefectCase{kCompletionPrefetch},
                    DefectCase{kExpiryPrefetch}, DefectCase{kSharedPrefetch},
                    DefectCase{kSharedHandler, Verdict::kForward, "defect 6"},
                    DefectCase{kSharedOwnType, Verdict::kForward, "no std::exception"},
                    DefectCase{kSharedExpiry, Verdict::kForward, "defect 8"},
                    DefectCase{kManyCosts}, DefectCase{kManyRewrites},
                    DefectCase{kManyIcmpErrors, Verdict::kDrop, "over 128 packets"}),
    [](const auto& test) { return std::to_string(test.param.defect); });

}  // namespace
}  // namespace chainkeeper::simulation

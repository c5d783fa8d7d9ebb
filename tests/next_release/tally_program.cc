// Two releases of one program, for tests/network/upgrade.py. Its function counts each subscriber's
// packets, and adds 2 for each packet to a sum in a shard.
//
// The next release adds that in two operations, so neither build can repeat the other's batches.
// Its state version 1 has wider rows, and another operation with its own table.
#include <nlohmann/json.hpp>

#include "chainkeeper/program.h"

namespace chainkeeper {
namespace {

#ifdef CHAINKEEPER_NEXT_RELEASE
constexpr bool kIsNextRelease = true;
#else
constexpr bool kIsNextRelease = false;
#endif

template <std::uint8_t Code>
struct AddToSum {
  static constexpr std::uint8_t kCode = Code;
  using Result = std::uint64_t;
  std::uint64_t amount = 0;

  std::uint64_t get_shard_key() const { return 0; }
};

class TallySharedState : public SharedState {
 public:
  explicit TallySharedState(SharedSetup& setup) {
    add_sum<AddToSum<1>>(setup, "sum");
    if (kIsNextRelease) add_sum<AddToSum<2>>(setup, "next_sum");
  }

 private:
  template <typename Operation>
  void add_sum(SharedSetup& setup, std::string_view name) {
    auto table = std::make_shared<Table<std::uint64_t, std::uint64_t>>(setup, name);
    table->set_describer([](std::uint64_t, std::uint64_t sum, Time, Json& key, Json& value) {
      key = "sum";
      value = sum;
    });
    setup.add_operation<Operation>([table](const Operation& operation, Time) {
      return *table->find_or_insert(0) += operation.amount;
    });
  }
};

struct WideCount {
  std::uint64_t last_sequence = 0;
  std::uint64_t packet_count = 0;
};

class Tally : public Function {
 public:
  explicit Tally(TableSetup& setup)
      : uses_wide_rows_(kIsNextRelease && !setup.has_previous_state_version()),
        counts_(setup, "counts") {
    counts_.set_describer(
        [](const IpAddress& address, std::uint32_t count, Time, Json& key, Json& value) {
          key = to_string(address);
          value = count;
        });
    if (!kIsNextRelease) return;
    wide_counts_.emplace(setup, "wide_counts")
        .set_describer(
            [](const IpAddress& address, const WideCount& count, Time, Json& key, Json& value) {
              key = to_string(address);
              value = count.packet_count;
            });
  }

  void process_packet(const Packet& packet, Context& context) override {
    const IpAddress& subscriber = packet.flow.local_address;
    if (!uses_wide_rows_) {
      ++*counts_.find_or_insert(subscriber);
      if (kIsNextRelease) context.post(AddToSum<1>{1});
      return context.post(AddToSum<1>{kIsNextRelease ? 1U : 2U});
    }
    WideCount& count = *wide_counts_->find_or_insert(subscriber);
    if (const auto narrow = counts_.find(subscriber)) {
      count.packet_count = *narrow;
      narrow.erase();
    }
    count = {packet.sequence, count.packet_count + 1};
    context.post(AddToSum<2>{2});
  }

 private:
  bool uses_wide_rows_;
  Table<IpAddress, std::uint32_t> counts_;
  std::optional<Table<IpAddress, WideCount>> wide_counts_;
};

FunctionType make_tally_type() {
  return {.name = "tally",
          .load = [](ConfigReader&, const AddressPlan&) -> FunctionFactory {
            return [](TableSetup& setup, std::uint32_t) { return std::make_unique<Tally>(setup); };
          },
          .create_shared_state =
              [](SharedSetup& setup) { return std::make_unique<TallySharedState>(setup); },
          .state_version = kIsNextRelease ? 1 : 0,
          .runs_previous_state_version = kIsNextRelease};
}

}  // namespace
}  // namespace chainkeeper

int main(int argc, char** argv) {
  chainkeeper::FunctionRegistry registry = chainkeeper::get_builtin_functions();
  registry.push_back(chainkeeper::make_tally_type());
  return chainkeeper::run_cli(argc, argv, registry);
}

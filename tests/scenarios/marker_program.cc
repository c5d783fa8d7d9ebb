// Builds of one program, for upgrade_test.py and scripts/upgrade-demo. Its function writes
// MARKER_BUILD in the IPv4 identification, and adds it to a sum in the partition and one in a
// shard. Build 3 declares a new table before each. The file $MARKER_LIBRARY_PATH has its library's
// version.
#include <cstdlib>
#include <fstream>

#include <nlohmann/json.hpp>

#include "chainkeeper/program.h"

namespace chainkeeper {
namespace {

constexpr bool kAppendsTables = MARKER_BUILD == 3;

struct AddMark {
  static constexpr std::uint8_t kCode = 1;
  using Result = std::uint64_t;
  std::uint64_t mark = 0;

  std::uint64_t get_shard_key() const { return 0; }
};

class SumTable : public Table<std::uint64_t, std::uint64_t> {
 public:
  SumTable(TableSetup& setup, std::string_view name) : Table(setup, name) {
    set_describer([](std::uint64_t, std::uint64_t sum, Time, Json& key, Json& value) {
      key = "sum";
      value = sum;
    });
  }

  std::uint64_t add_mark(std::uint64_t mark) { return *find_or_insert(0) += mark; }
};

std::optional<SumTable> declare_new_table(TableSetup& setup, std::string_view name) {
  if (!kAppendsTables) return std::nullopt;
  return SumTable(setup, name);
}

class MarkerSharedState : public SharedState {
 public:
  explicit MarkerSharedState(SharedSetup& setup)
      : appended_(declare_new_table(setup, "shared_appended")), sum_(setup, "shared_sum") {
    setup.add_operation<AddMark>(
        [this](const AddMark& operation, Time) { return sum_.add_mark(operation.mark); });
  }

 private:
  std::optional<SumTable> appended_;
  SumTable sum_;
};

class Marker : public Function {
 public:
  explicit Marker(TableSetup& setup)
      : appended_(declare_new_table(setup, "partition_appended")), sum_(setup, "partition_sum") {}

  void process_packet(const Packet& packet, Context& context) override {
    if (packet.is_ipv4() && !packet.is_fragment()) context.set_ip_id(MARKER_BUILD);
    sum_.add_mark(MARKER_BUILD);
    context.post(AddMark{MARKER_BUILD});
  }

 private:
  std::optional<SumTable> appended_;
  SumTable sum_;
};

FunctionFactory load_marker(ConfigReader& /*config*/, const AddressPlan& /*plan*/) {
  return [](TableSetup& setup, std::uint32_t) { return std::make_unique<Marker>(setup); };
}

std::unique_ptr<SharedState> create_marker_state(SharedSetup& setup) {
  return std::make_unique<MarkerSharedState>(setup);
}

std::string read_library_version() {
  std::string version;
  if (const char* path = std::getenv("MARKER_LIBRARY_PATH")) std::ifstream(path) >> version;
  return version;
}

}  // namespace
}  // namespace chainkeeper

int main(int argc, char** argv) {
  chainkeeper::FunctionRegistry registry = chainkeeper::get_builtin_functions();
  registry.push_back({.name = "marker",
                      .load = chainkeeper::load_marker,
                      .create_shared_state = chainkeeper::create_marker_state,
                      .describe_libraries = chainkeeper::read_library_version});
  return chainkeeper::run_cli(argc, argv, registry);
}

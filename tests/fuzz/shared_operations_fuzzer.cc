// Executes any bytes as operations on the shared state of each built-in function, and on the common
// operations. Two replicas must agree, and every row must be printable.
#include <fuzzer/FuzzedDataProvider.h>

#include <array>

#include <nlohmann/json.hpp>

#include "base/invariant.h"
#include "chainkeeper/common_operations.h"
#include "chainkeeper/program.h"
#include "runtime/shard_executor.h"

namespace chainkeeper {
namespace {

struct CommonState final : SharedState {
  explicit CommonState(SharedSetup& setup)
      : counters(setup, "counters", 4), buckets(setup, "buckets", 4) {}

  SharedCounters<std::uint64_t> counters;
  SharedTokenBuckets<std::uint64_t> buckets;
};

// Finds the code and size of each operation of a type, so that most inputs reach a handler.
class OperationCatalog final : public SharedSetup {
 public:
  explicit OperationCatalog(const FunctionType& type) { type.create_shared_state(*this); }

  std::vector<std::pair<std::uint8_t, std::size_t>> operations;

 private:
  Declaration& declare_table(std::string_view name, std::size_t key_byte_count,
                             std::size_t value_byte_count, Phase phase) override {
    return tables_.declare_table(declarations_, name, key_byte_count, value_byte_count, phase);
  }
  void add_raw_operation(std::uint8_t code, std::size_t byte_count, std::size_t,
                         RawHandler) override {
    operations.emplace_back(code, byte_count);
  }
  void add_raw_prefetcher(std::uint8_t, RawPrefetcher) override {}

  TableSet tables_{/*tracks_changes=*/false};
  TableDeclarations declarations_;
};

FunctionRegistry get_types_with_shared_state() {
  FunctionRegistry types = get_builtin_functions();
  std::erase_if(types, [](const FunctionType& type) { return !type.create_shared_state; });
  types.push_back({.create_shared_state = [](SharedSetup& setup) {
    return std::make_unique<CommonState>(setup);
  }});
  return types;
}

// Each operation changes a few bytes of the previous one with its code, so keys repeat.
ByteWriter read_operations(FuzzedDataProvider& input, const FunctionType& type) {
  const OperationCatalog catalog(type);
  std::vector<std::array<std::uint8_t, kMaxOperationBytes>> bodies(catalog.operations.size());
  Time time;
  ByteWriter writer;
  while (input.remaining_bytes() > 0) {
    const auto index = input.ConsumeIntegralInRange<std::size_t>(0, bodies.size() - 1);
    const auto [code, byte_count] = catalog.operations[index];
    const auto offset = input.ConsumeIntegralInRange<std::size_t>(0, byte_count);
    input.ConsumeData(bodies[index].data() + offset,
                      input.ConsumeIntegralInRange<std::size_t>(0, byte_count - offset));
    const std::int64_t step = (std::int64_t{1} << input.ConsumeIntegralInRange(0, 62)) - 1;
    time = std::min(time + Duration{step}, kNever);
    write_operation(writer, {time, code, true, ByteView(bodies[index]).first(byte_count)});
  }
  return writer;
}

// Returns a hash of the results and of the final rows.
std::uint64_t run_replica(const FunctionType& type, ByteView operations) {
  ShardExecutor shard(type);
  ByteWriter results;
  shard.execute_operations(operations, std::nullopt, results);
  shard.describe_rows([&](std::string_view, const Json& key, const Json& value) {
    results.write_bytes(get_text_bytes(key.dump() + value.dump()));
  });
  return hash_bytes(results.get_view(), shard.get_tables().compute_digest());
}

}  // namespace
}  // namespace chainkeeper

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace chainkeeper;
  static const FunctionRegistry types = get_types_with_shared_state();
  FuzzedDataProvider input(data, size);
  const FunctionType& type = types[input.ConsumeIntegralInRange<std::size_t>(0, types.size() - 1)];
  const ByteWriter operations = read_operations(input, type);
  const std::uint64_t first_digest = run_replica(type, operations.get_view());
  const std::uint64_t second_digest = run_replica(type, operations.get_view());
  CHECK_INVARIANT(first_digest == second_digest, "replicas of {} have the digests {} and {}",
                  type.name, first_digest, second_digest);
  return 0;
}

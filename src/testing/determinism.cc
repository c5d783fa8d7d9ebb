#include "chainkeeper/determinism.h"

#include <algorithm>
#include <thread>

#include <fmt/format.h>

#include "config/chain_config.h"
#include "packet/parser.h"

namespace chainkeeper {
namespace {

// A failover copies all tables, so a long input gets one only after every few packets.
constexpr std::size_t kMaxFailoverCount = 256;

struct Variation {
  std::string_view description;
  std::size_t max_batch_size = 1;
  bool has_failovers = false;
};

struct Trace {
  std::vector<std::string> outcomes;  // Parallel to the inputs.
  std::vector<std::string> events;    // Sorted, because batches interleave the functions' events.
  std::uint64_t state_digest = 0;
};

std::string format_outcome(const HarnessResult& result) {
  std::string text =
      result.is_forwarded
          ? fmt::format("forwarded as {:02x}", fmt::join(result.bytes, ""))
          : fmt::format("dropped by {} ({})", result.drop_function, result.drop_reason);
  for (const GeneratedPacket& packet : result.generated_packets) {
    text += fmt::format(", generating {} {:02x}",
                        packet.direction == Direction::kOutbound ? "outbound" : "inbound",
                        fmt::join(packet.bytes, ""));
  }
  return text;
}

// A batch holds consecutive packets of one partition, so shared operations keep their order.
std::vector<HarnessInput> get_first_batch(const AddressPlan& plan,
                                          std::span<const TimedInput> inputs,
                                          std::size_t max_batch_size) {
  const auto get_partition = [&](const HarnessInput& packet) {
    return steer_packet(plan, packet.bytes, packet.direction);
  };
  std::vector<HarnessInput> batch{inputs.front().packet};
  for (const TimedInput& input : inputs.subspan(1)) {
    if (batch.size() == max_batch_size || input.delay > Duration::zero() ||
        get_partition(input.packet) != get_partition(batch.front())) {
      break;
    }
    batch.push_back(input.packet);
  }
  return batch;
}

Trace record_trace(Harness harness, const AddressPlan& plan, std::span<const TimedInput> inputs,
                   const Variation& variation) {
  const std::size_t failover_interval = inputs.size() / kMaxFailoverCount + 1;
  Trace trace;
  for (std::size_t index = 0; index < inputs.size(); index = trace.outcomes.size()) {
    if (variation.has_failovers && index % failover_interval == 0) harness.fail_over();
    if (inputs[index].delay > Duration::zero()) harness.advance_time(inputs[index].delay);
    const auto batch = get_first_batch(plan, inputs.subspan(index), variation.max_batch_size);
    for (const HarnessResult& result : harness.send_batch(batch)) {
      trace.outcomes.push_back(format_outcome(result));
    }
  }
  for (const Json& event : harness.take_events()) trace.events.push_back(event.dump());
  std::ranges::sort(trace.events);
  trace.state_digest = harness.compute_state_digest();
  return trace;
}

std::optional<std::string> find_difference(const Trace& expected, const Trace& actual) {
  const auto outcome = std::ranges::mismatch(expected.outcomes, actual.outcomes);
  if (outcome.in1 != expected.outcomes.end()) {
    return fmt::format("packet {} was {}, but in the first run it was {}",
                       outcome.in1 - expected.outcomes.begin(), *outcome.in2, *outcome.in1);
  }
  std::vector<std::string> unmatched_events;
  std::ranges::set_symmetric_difference(expected.events, actual.events,
                                        std::back_inserter(unmatched_events));
  if (!unmatched_events.empty()) {
    return fmt::format("only one of the runs has the event {}", unmatched_events.front());
  }
  if (expected.state_digest != actual.state_digest) {
    return "the final tables differ from those of the first run";
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_nondeterminism(const FunctionRegistry& registry,
                                               std::string_view config,
                                               const std::vector<TimedInput>& inputs,
                                               const DeterminismOptions& options) {
  const AddressPlan plan =
      load_chain({"chain.toml", std::string(config), options.files}, registry).config.plan;
  const auto run_variation = [&](const Variation& variation) {
    return record_trace(Harness(registry, config, options.files), plan, inputs, variation);
  };
  const Trace expected = run_variation({});
  std::this_thread::sleep_for(options.rerun_delay);

  std::vector<Variation> variations{
      {"in a second run (look for a clock, a random number generator or a global variable)"},
      {"with failovers (look for state outside the tables)", 1, /*has_failovers=*/true}};
  if (options.varies_batches) {
    constexpr std::string_view kDescription =
        "in batches (look for data that passes between the process and complete phases)";
    variations.insert(variations.end(), {{kDescription, 3}, {kDescription, inputs.size()}});
  }
  for (const Variation& variation : variations) {
    if (const auto difference = find_difference(expected, run_variation(variation))) {
      return fmt::format("{}: {}", variation.description, *difference);
    }
  }
  return std::nullopt;
}

}  // namespace chainkeeper

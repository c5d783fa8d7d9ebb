#include "unit/verify/model_cluster.h"

#include <deque>
#include <random>

#include <nlohmann/json.hpp>

#include "chainkeeper/common_operations.h"
#include "chainkeeper/program.h"
#include "runtime/shard_executor.h"
#include "verify/chain_executors.h"
#include "verify/distributed_verifier.h"
#include "verify/recorded_source.h"

namespace chainkeeper {
namespace {

using Counters = SharedCounters<std::uint64_t>;

// Uses every feature whose result depends on the shared order: calls from packets and timers, and
// posts and events from the complete phase.
class TicketFunction final : public Function {
 public:
  TicketFunction(TableSetup& setup, std::int64_t modulus)
      : ports_(setup, "ports"),
        totals_(setup, "totals", {.phase = Phase::kComplete}),
        modulus_(modulus) {
    ports_.set_expiry_handler([](auto row, Context& context) {
      context.call(Counters::Add{row.get_key() % 3, *row});
    });
  }

  void process_packet(const Packet& packet, Context& context) override {
    ++*ports_.find_or_insert(packet.flow.remote_port, context.get_time() + 1s);
    if (packet.sequence % 3 != 0) context.call(Counters::Add{packet.flow.remote_port % 5U, 1});
  }

  void complete_packet(const Packet&, std::span<const OperationResult> results,
                       Context& context) override {
    const std::int64_t ticket = *results[0].get_result<Counters::Add>();
    *totals_.find_or_insert(0) += ticket;
    if (ticket % modulus_ != 0) return;
    context.drop(0);
    context.send_icmp_error(3, 13, 0x0a000001);
    context.emit_event("ticket", {{"ticket", ticket}});
    context.post(Counters::Add{static_cast<std::uint64_t>(ticket % 4), 7});
  }

  void complete_timer(std::span<const OperationResult> results, Context& context) override {
    context.post(Counters::Add{4, *results[0].get_result<Counters::Add>() % 5});
  }

 private:
  Table<std::uint64_t, std::int64_t> ports_;
  Table<std::uint64_t, std::int64_t> totals_;
  std::int64_t modulus_;
};

LoadedChain load_model_chain(int modulus) {
  FunctionRegistry registry = get_builtin_functions();
  registry.push_back({
      .name = "ticket",
      .drop_reasons = {"ticket"},
      .load = [](ConfigReader& config, const AddressPlan&) -> FunctionFactory {
        return [value = config.get_integer("modulus", 9, 1, 99)](TableSetup& setup, std::uint32_t) {
          return std::make_unique<TicketFunction>(setup, value);
        };
      },
      .create_shared_state =
          [](SharedSetup& setup) { return std::make_unique<Counters>(setup, "tickets"); },
  });
  return load_chain({"chain.toml", fmt::format(R"(
    cluster = {{partitions = 3}}
    network = {{subscriber_prefixes = ["100.64.0.0/10"]}}
    function = [{{type = "nat", public_prefixes = ["198.18.0.0/28"]}},
                {{type = "ticket", name = "first", shards = 2, modulus = {}}},
                {{type = "ticket", name = "second"}}])",
                                               modulus)},
                    registry);
}

class ModelCluster {
 public:
  explicit ModelCluster(const ModelOptions& options) : options_(options), random_(options.seed) {
    history_.chains = {load_model_chain(9), load_model_chain(5)};
    chains_ = {&history_.chains[0], &history_.chains[1]};
    const LoadedChain& chain = history_.chains[0];
    history_.layout = make_cluster_layout(chain.config, chain.version, ClockMode::kCapture, 1, 7);
    history_.entries.resize(history_.layout.partition_count);
    history_.logs.resize(history_.layout.partition_count);
    history_.store.partitions.resize(history_.layout.partition_count);
    partitions_.resize(history_.layout.partition_count);
    for (const GroupId& group : history_.layout.list_groups()) {
      if (!group.is_partition()) {
        shards_[group].executor = std::make_unique<ShardExecutor>(chain.types[group.function_id]);
        continue;
      }
      for (std::size_t function = 0; function < chain.types.size(); ++function) {
        partitions_[group.index].functions.emplace_back().executor =
            make_function_executor(chains_, chain.version, group.index, function, 7);
      }
    }
  }

  ModelHistory run() && {
    add_traffic();
    run_ticks(300ms);
    for (std::size_t index = 0; index < partitions_.size(); ++index) snapshot_partition(index);
    if (options_.ticks_after_snapshots) run_ticks(200ms);
    for (const auto& [group, shard] : shards_) {
      Snapshot& snapshot = history_.store.final_snapshots[group];
      snapshot = {
          {.bytes = encode_to_bytes(ShardSummary{shard.position, 0, shard.executor->get_time()})}};
      append_tables(snapshot, group.function_id, shard.executor->get_tables());
    }
    if (options_.ticks_after_snapshots) run_ticks(200ms);
    for (std::size_t index = 0; index < partitions_.size(); ++index) write_outputs(index);
    return std::move(history_);
  }

 private:
  struct Batch {
    ByteWriter records;
    std::uint64_t first_sequence = 0;
    ParsedBatch parsed;
    std::array<FunctionOutput, 3> outputs;
    std::array<std::array<ByteWriter, 2>, 3> results;  // By function and shard.
  };

  struct FunctionState {
    std::unique_ptr<FunctionExecutor> executor;
    std::size_t processed_count = 0;
    std::size_t completed_count = 0;
    std::array<std::array<std::size_t, 2>, kPhaseCount> executed_counts{};  // By phase and shard.
  };

  struct Partition {
    std::deque<Batch> batches;
    std::deque<FunctionState> functions;
    ByteWriter open_records;
    std::uint64_t next_sequence = 0;
  };

  struct Shard {
    std::unique_ptr<ShardExecutor> executor;
    std::uint64_t position = 0;
  };

  void add_traffic() {
    for (std::size_t index = 0; index < options_.packet_count; ++index) {
      time_ += std::chrono::milliseconds(random_() % 20);
      const PacketBytes packet =
          build_packet({.source = {IpAddress::from_ipv4(0x64400001 + random_() % 40), 5000},
                        .destination = make_endpoint("203.0.113.1", 1 + random_() % 60),
                        .payload = "payload"});
      const std::uint32_t partition =
          steer_packet(chains_[0]->config.plan, packet, Direction::kOutbound);
      ByteWriter& records = partitions_[partition].open_records;
      write_record(records, {RecordKind::kOutboundPacket, time_, packet});
      if (index == options_.packet_count / 2) {
        write_record(records, {RecordKind::kReload, time_, get_bytes(chains_[1]->version)});
        reloaded_partition_ = partition;
      }
      if (random_() % 6 == 0) close_batch(partitions_[random_() % partitions_.size()]);
    }
  }

  void close_batch(Partition& partition) {
    Batch& batch = partition.batches.emplace_back();
    batch.records = std::move(partition.open_records);
    batch.first_sequence = partition.next_sequence;
    batch.parsed.parse_records(batch.records.get_view(), batch.first_sequence, time_);
    partition.next_sequence = batch.parsed.get_next_sequence();
  }

  void run_ticks(Duration duration) {
    time_ += duration;
    for (Partition& partition : partitions_) close_batch(partition);
    if (options_.delays_last_function) run_until_idle(/*skips_last_function=*/true);
    run_until_idle(/*skips_last_function=*/false);
  }

  void run_until_idle(bool skips_last_function) {
    std::vector<std::array<std::size_t, 3>> steps;
    for (std::size_t partition = 0; partition < partitions_.size(); ++partition) {
      for (std::size_t function = 0; function < 3; ++function) {
        if (skips_last_function && partition == 0 && function == 2) continue;
        for (std::size_t kind = 0; kind < 6; ++kind) steps.push_back({partition, function, kind});
      }
    }
    do {
      std::ranges::shuffle(steps, random_);
    } while (std::ranges::any_of(steps, [&](const auto& step) {
      const auto [partition, function, kind] = step;
      if (kind == 4) return process_batch(partitions_[partition], function);
      if (kind == 5) return complete_batch(partitions_[partition], function);
      return execute_request(partition, function, kPhases[kind / 2], kind % 2);
    }));
  }

  static bool process_batch(Partition& partition, std::size_t function) {
    FunctionState& function_state = partition.functions[function];
    const std::size_t ready_count = function == 0
                                        ? partition.batches.size()
                                        : partition.functions[function - 1].completed_count;
    if (function_state.processed_count == ready_count) return false;
    Batch& batch = partition.batches[function_state.processed_count++];
    function_state.executor->process_batch(batch.parsed, batch.outputs[function]);
    return true;
  }

  static bool complete_batch(Partition& partition, std::size_t function) {
    FunctionState& function_state = partition.functions[function];
    if (function_state.completed_count == std::ranges::min(function_state.executed_counts[0]))
      return false;
    Batch& batch = partition.batches[function_state.completed_count++];
    const std::array results{batch.results[function][0].get_view(),
                             batch.results[function][1].get_view()};
    function_state.executor->complete_batch(batch.parsed, results, batch.outputs[function]);
    batch.parsed.apply_actions(batch.outputs[function].get_action_list());
    return true;
  }

  bool execute_request(std::size_t partition, std::size_t function, Phase phase,
                       std::size_t index) {
    FunctionState& function_state = partitions_[partition].functions[function];
    std::size_t& executed_count = function_state.executed_counts[to_index(phase)][index];
    if (executed_count == (phase == Phase::kProcess ? function_state.processed_count
                                                    : function_state.completed_count)) {
      return false;
    }
    Batch& batch = partitions_[partition].batches[executed_count++];
    const auto& operations = batch.outputs[function].operations[to_index(phase)];
    if (index >= operations.size() || operations[index].count == 0) return true;
    Shard& shard = shards_.at(GroupId::for_shard(function, index));
    shard.executor->execute_operations(operations[index].bytes.get_view(), std::nullopt,
                                       batch.results[function][index]);
    history_.logs[partition].emplace_back(
        SharedOrder{static_cast<std::uint8_t>(function), phase, static_cast<std::uint16_t>(index),
                    operations[index].count, shard.position, std::nullopt,
                    batch.parsed.get_next_sequence(), batch.parsed.get_end_time()});
    shard.position += operations[index].count;
    return true;
  }

  static void append_tables(Snapshot& snapshot, std::size_t function, TableSet& tables) {
    for (std::size_t table = 0; table < tables.get_entries().size(); ++table) {
      append_pages(snapshot, function, table, tables.get_entries()[table].table->share_pages());
    }
  }

  void snapshot_partition(std::size_t index) {
    Partition& partition = partitions_[index];
    Snapshot& snapshot = history_.store.final_snapshots[GroupId::for_partition(index)];
    snapshot = {{.bytes = encode_to_bytes(
                     PartitionSummary{partition.batches.size(), partition.next_sequence, time_,
                                      chains_[index == reloaded_partition_ ? 1 : 0]->version})}};
    for (std::size_t function = 0; function < partition.functions.size(); ++function) {
      append_tables(snapshot, function, partition.functions[function].executor->get_tables());
    }
  }

  void write_outputs(std::size_t index) {
    history_.store.partitions[index].end_time = time_;
    for (const Batch& batch : partitions_[index].batches) {
      std::vector<ActionList> stages(1);
      for (const FunctionOutput& output : batch.outputs) {
        stages.push_back(output.get_action_list());
        visit_logged_events(output.events.get_view(), [&](LoggedEvent&& event) {
          history_.logs[index].push_back(std::move(event));
        });
      }
      std::uint64_t sequence = batch.first_sequence;
      ByteReader records(batch.records.get_view());
      ByteWriter rewritten_records;
      rewritten_records.write_bytes(batch.records.get_view());
      visit_outcomes(rewritten_records, stages, sequence, [&](const Outcome& outcome) {
        const Record record = read_record(records);
        history_.entries[index].push_back({record.kind,
                                           record.time,
                                           {record.body.begin(), record.body.end()},
                                           outcome,
                                           {outcome.packet.begin(), outcome.packet.end()},
                                           {outcome.generated.begin(), outcome.generated.end()}});
      });
    }
  }

  ModelOptions options_;
  std::mt19937_64 random_;
  ModelHistory history_;
  std::array<const LoadedChain*, 2> chains_{};
  std::deque<Partition> partitions_;
  std::map<GroupId, Shard> shards_;
  std::size_t reloaded_partition_ = SIZE_MAX;
  Time time_{1'700'000'000s};
};

struct VerifierInput {
  explicit VerifierInput(const ModelHistory& model) : history(model.store) {
    for (const std::vector<ModelEntry>& partition_entries : model.entries) {
      ByteWriter& chunk = chunks.emplace_back();
      for (const ModelEntry& entry : partition_entries) {
        write_history_entry(chunk, {entry.kind, entry.time, entry.body}, entry.get_outcome());
      }
      sources.push_back(&recorded_sources.emplace_back(chunk.get_view()));
    }
    for (const LoadedChain& chain : model.chains) chains.push_back(&chain);
    for (std::size_t partition = 0; partition < model.logs.size(); ++partition) {
      for (const LoggedEvent& event : model.logs[partition]) {
        history.partitions[partition].add_event(event);
      }
    }
  }

  std::deque<ByteWriter> chunks;
  std::deque<RecordedSource> recorded_sources;
  std::vector<PartitionSource*> sources;
  std::vector<const LoadedChain*> chains;
  StoreHistory history;
};

template <typename T>
T copy_through_codec(const T& value) {
  return decode_from_bytes<T>(encode_to_bytes(value));
}

}  // namespace

VerificationResult ModelHistory::verify(std::size_t thread_count) const {
  const VerifierInput input(*this);
  return verify_history(layout, input.chains, input.sources, input.history, {thread_count});
}

VerificationResult ModelHistory::verify_with_workers(std::size_t worker_count) const {
  const VerifierInput input(*this);
  std::deque<VerifierWorker> workers;
  for (std::size_t worker = 0; worker < worker_count; ++worker) {
    std::vector<PartitionSource*> sources(input.sources.size());
    for (std::size_t partition = worker; partition < sources.size(); partition += worker_count) {
      sources[partition] = input.sources[partition];
    }
    workers.emplace_back(layout, input.chains, sources, input.history,
                         /*pipeline_record_count=*/2048);
  }
  const auto run_round = [&](const std::vector<RoundInput>& inputs) {
    std::vector<RoundOutput> outputs(worker_count);
    for (std::size_t worker = 0; worker < worker_count; ++worker) {
      outputs[worker] =
          copy_through_codec(workers[worker].run_round(copy_through_codec(inputs[worker])));
    }
    return outputs;
  };
  return coordinate_verification(layout, input.chains, input.history, worker_count, run_round,
                                 [](std::uint64_t) {});
}

ModelHistory run_model_cluster(const ModelOptions& options) { return ModelCluster(options).run(); }

}  // namespace chainkeeper

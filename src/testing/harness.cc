#include "chainkeeper/harness.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "runtime/event.h"
#include "runtime/function_executor.h"
#include "runtime/loss_ledger.h"
#include "runtime/outcome.h"
#include "runtime/shard_executor.h"
#include "runtime/waiver_table.h"
#include "state/durable_tables.h"
#include "state/replicated_tables.h"

namespace chainkeeper {
namespace {

constexpr Time kStartTime{std::chrono::seconds{1'700'000'000}};
constexpr int kMaxProgressCount = 100;
constexpr std::uint64_t kRandomSeed = 1;
constexpr std::size_t kMaxWaiverEntryCount = 65'536;

}  // namespace

class Harness::Implementation {
 public:
  struct FunctionState {
    std::unique_ptr<FunctionExecutor> executor;
    ReplicatedTables replica;
    FunctionOutput output;
  };

  struct Partition {
    std::vector<FunctionState> functions;
    std::uint64_t next_sequence = 0;
    std::uint64_t next_record_number = 0;  // Also counts ticks.
    WaiverTable waivers{kMaxWaiverEntryCount};
  };

  Implementation(FunctionRegistry function_registry, std::string_view text, const Files& files)
      : registry(std::move(function_registry)), chain(load(text, files)) {
    add_factories(chain);
    const std::size_t function_count = chain.config.functions.size();
    shards.resize(function_count);
    partitions.resize(chain.config.cluster.partition_count);
    for (std::size_t function = 0; function < function_count; ++function) {
      for (std::size_t shard = 0; shard < chain.config.functions[function].shard_count; ++shard) {
        shards[function].push_back(make_shard(function));
      }
      for (std::size_t partition = 0; partition < partitions.size(); ++partition) {
        partitions[partition].functions.emplace_back().executor =
            make_executor(partition, function);
      }
    }
  }

  LoadedChain load(std::string_view text, const Files& files) const {
    return load_chain({"chain.toml", std::string(text), files}, registry);
  }

  void add_factories(const LoadedChain& loaded) {
    for (std::size_t function = 0; function < loaded.factories.size(); ++function) {
      factories[{loaded.version, function}] =
          std::make_shared<FunctionFactory>(loaded.factories[function]);
    }
  }

  const FunctionType& get_type(std::size_t function) const {
    return get_function_type(registry, chain.config.functions[function].type);
  }

  std::size_t find_function(std::string_view name) const {
    const auto& functions = chain.config.functions;
    const auto found = std::ranges::find(functions, name, &FunctionConfig::name);
    if (found == functions.end()) {
      throw std::invalid_argument(fmt::format("the chain has no function '{}'", name));
    }
    return found - functions.begin();
  }

  std::unique_ptr<FunctionExecutor> make_executor(std::uint32_t partition, std::uint32_t function) {
    return std::make_unique<FunctionExecutor>(
        get_type(function),
        FunctionPosition{partition, function, chain.config.functions[function].shard_count,
                         kRandomSeed, has_live_clock},
        [this, function](ConfigVersion version) {
          return factories.at({version, function});
        },
        chain.version, /*tracks_changes=*/true);
  }

  std::unique_ptr<ShardExecutor> make_shard(std::size_t function) const {
    auto shard = std::make_unique<ShardExecutor>(get_type(function));
    if (has_live_clock) shard->get_tables().enable_deferred_expiry();
    return shard;
  }

  // Passes one batch through every function, and returns the outcome of each record.
  std::vector<HarnessResult> run_batch(std::size_t partition_index, ByteWriter& records) {
    Partition& partition = partitions[partition_index];
    const std::uint64_t first_record_number = partition.next_record_number;
    partition.next_record_number += count_records(records.get_view());
    OmissionCounters omissions;
    const SharedBytes stamped_records = partition.waivers.omit_payloads(
        SharedBytes::copy_from(records.get_view()),
        /*prefix_byte_count=*/0, partition.next_record_number, time, omissions);
    full_batch_.parse_records(stamped_records.get_view(), partition.next_sequence, time);
    ByteWriter descriptors;
    full_batch_.write_descriptors(descriptors);
    header_batch_.parse_descriptors(descriptors.get_view(), partition.next_sequence, time);
    ByteWriter parser_actions;
    full_batch_.write_parser_actions(parser_actions);

    const std::uint64_t start_work_count = count_work(partition);
    std::vector<ActionList> actions{{parser_actions.get_view(), {}}};
    for (std::size_t function = 0; function < partition.functions.size(); ++function) {
      FunctionState& function_state = partition.functions[function];
      run_function(partition_index, function, function_state,
                   get_type(function).needs_payload ? full_batch_ : header_batch_);
      actions.push_back(function_state.output.get_action_list());
      full_batch_.apply_actions(actions.back());
      header_batch_.apply_actions(actions.back());
    }

    max_work_count = std::max(max_work_count, count_work(partition) - start_work_count);

    std::vector<HarnessResult> results;
    visit_outcomes(records, actions, partition.next_sequence, [&](const Outcome& outcome) {
      const std::size_t index = results.size();
      results.push_back(make_result(outcome));
      results[index].was_payload_omitted =
          full_batch_.get_records()[index].packet.is_payload_omitted;
      if (outcome.waiver == nullptr) return;
      partition.waivers.apply_waiver(*outcome.waiver, first_record_number + index, time,
                                     get_payload_stage_mask(chain.config.functions));
    });
    return results;
  }

  HarnessResult run_control_record(std::size_t partition, RecordKind kind, ByteView body) {
    ByteWriter records;
    write_record(records, {kind, time, body});
    return std::move(run_batch(partition, records).front());
  }

  void log_progress() {
    progress.loss_start_time = progress.complete_until;
    progress.complete_until = std::max(progress.complete_until, std::min(time, progress_limit));
    const auto has_due_timer = [&](const FunctionState& function) {
      return function.output.deferred_deadline <= progress.complete_until;
    };
    for (std::size_t partition = 0; partition < partitions.size(); ++partition) {
      do {
        run_control_record(partition, RecordKind::kProgress, get_bytes(progress));
      } while (std::ranges::any_of(partitions[partition].functions, has_due_timer));
    }
  }

  SessionEffect run_session_record(const SessionReport& report) {
    run_control_record(chain.config.plan.get_partition(report.subscriber), RecordKind::kSession,
                       encode_to_bytes(report).get_view());
    return full_batch_.get_records()[0].session_effect;
  }

  void run_recovery(RecoveryScope scope) {
    for (std::size_t partition = 0; partition < partitions.size(); ++partition) {
      run_control_record(partition, RecordKind::kRecovery, get_bytes(scope));
    }
  }

  // Calls `visit(function_index, TableSet&)` for every partition and shard.
  template <typename Visitor>
  void visit_table_sets(Visitor visit) {
    for (std::size_t function = 0; function < shards.size(); ++function) {
      for (Partition& partition : partitions) {
        visit(function, partition.functions[function].executor->get_tables());
      }
      for (const auto& shard : shards[function]) visit(function, shard->get_tables());
    }
  }

  FunctionRegistry registry;
  LoadedChain chain;
  std::map<std::pair<ConfigVersion, std::size_t>, std::shared_ptr<const FunctionFactory>> factories;
  std::vector<Partition> partitions;
  std::vector<std::vector<std::unique_ptr<ShardExecutor>>> shards;  // By function.
  std::vector<Json> events;
  Time time = kStartTime;
  bool has_live_clock = false;
  Progress progress;
  Time progress_limit = kNever;
  std::size_t delta_byte_count = 0;
  std::uint64_t max_work_count = 0;

 private:
  std::uint64_t count_work(const Partition& partition) const {
    std::uint64_t count = 0;
    for (std::size_t function = 0; function < shards.size(); ++function) {
      count += partition.functions[function].executor->get_tables().count_work();
      for (const auto& shard : shards[function]) count += shard->get_tables().count_work();
    }
    return count;
  }

  void run_function(std::uint32_t partition, std::size_t function, FunctionState& function_state,
                    const ParsedBatch& batch) {
    std::vector<ByteWriter> results(shards[function].size());
    std::vector<ByteView> result_views(results.size());
    const auto execute_operations = [&](Phase phase) {
      for (std::size_t shard = 0; shard < results.size(); ++shard) {
        shards[function][shard]->execute_operations(
            function_state.output.operations[to_index(phase)][shard].bytes.get_view(), std::nullopt,
            results[shard]);
        result_views[shard] = results[shard].get_view();
        const ShardErrors errors = std::exchange(shards[function][shard]->get_errors(), {});
        if (errors.count == 0) continue;
        events.push_back(Json::parse(format_shard_errors(
            errors, function, shard, batch.get_end_time(), partition, batch.get_next_sequence())));
      }
    };
    function_state.executor->process_batch(batch, function_state.output);
    execute_operations(Phase::kProcess);
    function_state.executor->complete_batch(batch, result_views, function_state.output);
    execute_operations(Phase::kComplete);
    for (const ByteWriter& delta : function_state.output.deltas) {
      function_state.replica.apply_delta(delta.get_view());
      delta_byte_count += delta.size();
    }
    visit_logged_events(function_state.output.events.get_view(), [&](const LoggedEvent& event) {
      events.push_back(Json::parse(std::get<FunctionEvent>(event).json));
    });
  }

  HarnessResult make_result(const Outcome& outcome) const {
    HarnessResult result{.is_forwarded = outcome.verdict == Verdict::kForward,
                         .bytes = {outcome.packet.begin(), outcome.packet.end()},
                         .reported_cost = outcome.reported_cost};
    if (outcome.open_ports != nullptr)
      result.open_ports = load_unaligned<PortBitmap>(outcome.open_ports);
    if (!result.is_forwarded) {
      result.drop_function = get_stage_name(chain.config, outcome.drop_stage);
      result.drop_reason = get_drop_reason_name(
          outcome.drop_stage == kParserStage ? nullptr : &get_type(outcome.drop_stage - 1),
          outcome.drop_reason);
    }
    visit_generated_packets(outcome, [&](Direction direction, ByteView bytes) {
      result.generated_packets.push_back({direction, {bytes.begin(), bytes.end()}});
    });
    return result;
  }

  ParsedBatch full_batch_;
  ParsedBatch header_batch_;
};

Harness::Harness(FunctionRegistry registry, std::string_view config, const Files& files)
    : implementation_(std::make_unique<Implementation>(std::move(registry), config, files)) {}

Harness::Harness(Harness&&) noexcept = default;
Harness::~Harness() = default;

HarnessResult Harness::send_packet(Direction direction, ByteView ip_packet) {
  return send_batch({{direction, {ip_packet.begin(), ip_packet.end()}}}).front();
}

std::vector<HarnessResult> Harness::send_batch(const std::vector<HarnessInput>& packets) {
  std::map<std::uint32_t, std::vector<std::size_t>> indexes_by_partition;
  for (std::size_t index = 0; index < packets.size(); ++index) {
    const HarnessInput& input = packets[index];
    if (input.bytes.size() > kMaxPacketBytes) {
      throw std::invalid_argument(fmt::format("packet {} has {} bytes, the limit is {}", index,
                                              input.bytes.size(), kMaxPacketBytes));
    }
    indexes_by_partition[steer_packet(implementation_->chain.config.plan, input.bytes,
                                      input.direction)]
        .push_back(index);
  }
  std::vector<HarnessResult> results(packets.size());
  for (const auto& [partition, indexes] : indexes_by_partition) {
    for (std::size_t first = 0; first < indexes.size(); first += kMaxBatchRecordCount) {
      const auto batch =
          std::span(indexes).subspan(first, std::min(kMaxBatchRecordCount, indexes.size() - first));
      ByteWriter records;
      for (const std::size_t index : batch) {
        const HarnessInput& input = packets[index];
        const RecordKind kind =
            input.is_hairpin ? RecordKind::kHairpinPacket : get_record_kind(input.direction);
        Record record{.kind = kind,
                      .time = get_time(),
                      .body = input.bytes,
                      .is_replayed = input.is_replayed};
        if (implementation_->has_live_clock) {
          record.wait = get_wait_code(
              get_time(),
              std::max(get_time() - input.wait, implementation_->progress.complete_until));
        }
        write_record(records, record);
      }
      auto index = batch.begin();
      for (HarnessResult& result : implementation_->run_batch(partition, records)) {
        results[*index++] = std::move(result);
      }
    }
  }
  return results;
}

void Harness::advance_time(Duration duration) {
  const Time end_time = get_time() + std::max(duration, Duration::zero());
  const Duration step = std::max(kProgressInterval, duration / kMaxProgressCount);
  while (implementation_->has_live_clock && get_time() + step < end_time) {
    implementation_->time += step;
    implementation_->log_progress();
  }
  implementation_->time = end_time;
  if (implementation_->has_live_clock) implementation_->log_progress();
  for (std::size_t partition = 0; partition < implementation_->partitions.size(); ++partition) {
    implementation_->run_control_record(partition, RecordKind::kTick, {});
  }
  for (const auto& function_shards : implementation_->shards) {
    for (const auto& shard : function_shards) shard->advance_time(get_time());
  }
}

Time Harness::get_time() const { return implementation_->time; }

void Harness::use_live_clock() {
  if (std::exchange(implementation_->has_live_clock, true)) return;
  fail_over();  // An executor's clock is fixed at its construction.
  for (const auto& function_shards : implementation_->shards) {
    for (const auto& shard : function_shards) shard->get_tables().enable_deferred_expiry();
  }
}

void Harness::hold_progress(Time time) { implementation_->progress_limit = time; }

void Harness::report_loss(bool is_hairpin) {
  Progress& progress = implementation_->progress;
  (is_hairpin ? progress.last_hairpin_loss_time : progress.last_loss_time) = get_time();
}

void Harness::shed_packets(const std::vector<HarnessInput>& packets) {
  const AddressPlan& plan = implementation_->chain.config.plan;
  LossLedger ledger;
  for (const HarnessInput& input : packets) {
    const RecordKind kind =
        input.is_hairpin ? RecordKind::kHairpinPacket : get_record_kind(input.direction);
    ledger.add_packet(plan, steer_packet(plan, input.bytes, input.direction),
                      {kind, {}, input.bytes}, {});
  }
  while (ledger.get_report_count() != 0) {
    ledger.submit_reports([this](std::uint32_t partition, ByteView body, MonotonicTime) {
      implementation_->run_control_record(partition, RecordKind::kLoss, body);
      return true;
    });
  }
}

void Harness::set_payload_bypass(bool is_enabled) {
  for (auto& partition : implementation_->partitions) {
    partition.waivers = WaiverTable(is_enabled ? kMaxWaiverEntryCount : 0);
  }
}

void Harness::send_command(std::string_view function_name, const Json& command,
                           std::uint32_t partition) {
  const std::uint32_t partition_count = implementation_->chain.config.cluster.partition_count;
  if (partition >= partition_count) {
    throw std::invalid_argument(
        fmt::format("partition is {}, expected less than {}", partition, partition_count));
  }
  implementation_->run_control_record(
      partition, RecordKind::kCommand,
      make_command_body(implementation_->find_function(function_name), command.dump()));
}

void Harness::release_subscriber(const IpAddress& address) {
  const IpAddress subscriber = implementation_->chain.config.plan.get_subscriber_key(address);
  implementation_->run_control_record(implementation_->chain.config.plan.get_partition(subscriber),
                                      RecordKind::kRelease, get_bytes(subscriber));
}

SessionEffect Harness::report_session(const SessionReport& report) {
  return implementation_->run_session_record(report);
}

void Harness::finish_capture() {
  for (std::size_t partition = 0; partition < implementation_->partitions.size(); ++partition) {
    implementation_->run_control_record(partition, RecordKind::kCaptureEnd, {});
  }
}

void Harness::reload(std::string_view config, const Files& files) {
  LoadedChain next = implementation_->load(config, files);
  check_same_functions(implementation_->chain.config.get_chain(), next.config.get_chain());
  check_reload(implementation_->chain.config, next.config);
  implementation_->add_factories(next);
  implementation_->chain = std::move(next);
  for (std::size_t partition = 0; partition < implementation_->partitions.size(); ++partition) {
    implementation_->run_control_record(partition, RecordKind::kReload,
                                        get_bytes(implementation_->chain.version));
  }
}

void Harness::fail_over() {
  for (std::size_t partition = 0; partition < implementation_->partitions.size(); ++partition) {
    auto& functions = implementation_->partitions[partition].functions;
    for (std::size_t function = 0; function < functions.size(); ++function) {
      functions[function].executor = implementation_->make_executor(partition, function);
      std::vector<RowStore>& tables = functions[function].replica.get_tables();
      for (std::size_t table = 0; table < tables.size(); ++table) {
        for (const SharedBytes& page : tables[table].share_pages()) {
          functions[function].executor->get_tables().append_page(table, page);
        }
      }
    }
  }
}

void Harness::cut_power(Duration outage) {
  const auto copy_durable_pages = [](const TableSet& source, auto& target) {
    for (const DurableTable& table : list_durable_tables(source).tables) {
      for (const SharedBytes& page : source.get_entries()[table.index].table->share_pages())
        target.append_page(table.index, page);
    }
  };
  for (std::size_t function = 0; function < implementation_->shards.size(); ++function) {
    for (auto& partition : implementation_->partitions) {
      auto& state = partition.functions[function];
      state.replica = {};
      copy_durable_pages(state.executor->get_tables(), state.replica);
    }
    for (std::unique_ptr<ShardExecutor>& shard : implementation_->shards[function]) {
      const auto lost = std::exchange(shard, implementation_->make_shard(function));
      shard->advance_time(lost->get_time());
      copy_durable_pages(lost->get_tables(), shard->get_tables());
      shard->process_recovery();
    }
  }
  fail_over();
  implementation_->time += std::max(outage, Duration::zero());
  implementation_->run_recovery(RecoveryScope::kDurableTables);
  advance_time(std::chrono::milliseconds{1});
}

void Harness::recover_from_survivor() { implementation_->run_recovery(RecoveryScope::kAllTables); }

std::vector<Json> Harness::take_events() { return std::exchange(implementation_->events, {}); }

std::vector<Json> Harness::get_state() {
  std::vector<Json> rows;
  for (std::size_t function = 0; function < implementation_->shards.size(); ++function) {
    const RowVisitor add_row = [&](std::string_view table, const Json& key, const Json& value) {
      rows.push_back({{"function", implementation_->chain.config.functions[function].name},
                      {"table", table},
                      {"key", key},
                      {"value", value}});
    };
    for (const auto& partition : implementation_->partitions) {
      partition.functions[function].executor->describe_rows(get_time(), add_row);
    }
    for (const auto& shard : implementation_->shards[function]) shard->describe_rows(add_row);
  }
  return rows;
}

std::size_t Harness::count_rows(std::string_view function_name, std::string_view table_name) const {
  const std::size_t expected_function = implementation_->find_function(function_name);
  std::optional<std::size_t> row_count;
  implementation_->visit_table_sets([&](std::size_t function, const TableSet& tables) {
    for (const TableSet::Entry& entry : tables.get_entries()) {
      if (function == expected_function && entry.name == table_name) {
        row_count = row_count.value_or(0) + entry.table->get_row_count();
      }
    }
  });
  if (!row_count) {
    throw std::invalid_argument(fmt::format("'{}' has no table '{}'", function_name, table_name));
  }
  return *row_count;
}

std::size_t Harness::count_state_bytes() const {
  std::size_t byte_count = 0;
  implementation_->visit_table_sets([&](std::size_t, const TableSet& tables) {
    for (const TableSet::Entry& entry : tables.get_entries()) {
      byte_count += entry.table->get_row_count() * entry.table->get_row_byte_count();
    }
  });
  return byte_count;
}

std::size_t Harness::count_delta_bytes() const { return implementation_->delta_byte_count; }

std::uint64_t Harness::take_max_work_count() {
  return std::exchange(implementation_->max_work_count, 0);
}

std::uint64_t Harness::compute_state_digest() const {
  std::uint64_t digest = 0;
  implementation_->visit_table_sets([&](std::size_t, const TableSet& tables) {
    digest = hash_value(std::array{digest, tables.compute_digest()});
  });
  return digest;
}

const std::vector<std::string>& Harness::get_warnings() const {
  return implementation_->chain.warnings;
}

}  // namespace chainkeeper

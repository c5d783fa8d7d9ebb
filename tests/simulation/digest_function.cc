#include "simulation/digest_function.h"

#include <nlohmann/json.hpp>

#include "base/monotonic_time.h"
#include "chainkeeper/packet_builder.h"

namespace chainkeeper::simulation {
namespace {

constexpr std::uint64_t kSharedKeyCount = 7;

enum class DropReason : std::uint8_t { kFlowLimit, kProcessDigest, kCompleteDigest };

struct DigestSettings {
  std::uint64_t salt = 0;
  Duration timeout{};
  std::uint32_t max_flow_count = 0;
  std::string name;
  DigestBuild build;
};

struct Digest {
  std::uint64_t value = 0;
  std::uint64_t update_count = 0;

  std::uint64_t update(std::uint64_t word) {
    ++update_count;
    return value = mix_hash(value, word);
  }
};

struct UpdateDigest {
  static constexpr std::uint8_t kCode = 1;
  using Result = std::uint64_t;

  std::uint64_t word = 0;
  std::int64_t timeout_ns = 0;

  std::uint64_t get_shard_key() const { return word % kSharedKeyCount; }
};

std::uint64_t get_nanoseconds(Time time) { return time.time_since_epoch().count(); }

class DigestTable : public Table<std::uint64_t, Digest> {
 public:
  DigestTable(TableSetup& setup, std::string_view name, TableOptions options = {})
      : Table(setup, name, options) {
    set_describer([](std::uint64_t key, const Digest& digest, Time, Json& key_json, Json& value) {
      key_json = std::to_string(key);
      value = {{"digest", digest.value}, {"updates", digest.update_count}};
    });
  }
};

class DigestSharedState final : public SharedState {
 public:
  explicit DigestSharedState(SharedSetup& setup)
      : totals_(setup, "totals"), recent_digests_(setup, "recent_digests") {
    setup.add_operation<UpdateDigest>([this](const UpdateDigest& operation, Time now) {
      const std::uint64_t key = operation.get_shard_key();
      const auto recent = recent_digests_.find_or_insert(key, now + Duration(operation.timeout_ns));
      const std::uint64_t word = recent->update(operation.word ^ get_nanoseconds(now));
      return totals_.find_or_insert(key)->update(word);
    });
  }

 private:
  DigestTable totals_;
  DigestTable recent_digests_;
};

class DigestFunction final : public Function {
 public:
  DigestFunction(TableSetup& setup, const DigestSettings& settings, std::uint32_t partition)
      : settings_(settings),
        partition_(partition),
        process_total_(setup, "process_total"),
        flows_(setup, "flows", {.max_row_count = settings.max_flow_count}),
        complete_total_(setup, "complete_total", {.phase = Phase::kComplete}),
        subscribers_(setup, "subscribers", {.phase = Phase::kComplete}) {
    flows_.set_expiry_handler([this](DigestTable::Row row, Context& context) {
      const std::uint64_t digest = update_total(process_total_, row->value, context);
      if (digest % 2 == 0) context.call(make_operation(digest));
      if (digest % 5 == 0) row.set_deadline(context.get_time() + settings_.timeout);
    });
    subscribers_.set_expiry_handler([this](DigestTable::Row row, Context& context) {
      const std::uint64_t digest = update_total(complete_total_, row->value, context);
      if (digest % 2 == 0) context.post(make_operation(digest));
    });
  }

  void process_packet(const Packet& packet, Context& context) override {
    std::uint64_t word = mix_hash(hash_bytes(packet.payload, packet.sequence), packet.ip_id);
    if (settings_.build.get_build) {
      const std::uint64_t build =
          settings_.build.get_build(settings_.name, partition_, packet.sequence);
      context.emit_event("build", {{"value", build}});
      if (settings_.build.changes_operations) word ^= build;
    }
    const std::uint64_t digest = update_total(process_total_, word, context);
    const auto flow = flows_.find_or_insert(hash_value(packet.flow));
    if (!flow) return context.drop(DropReason::kFlowLimit);
    flow.set_deadline(context.get_time() + settings_.timeout);
    const std::uint64_t choice = flow->update(digest) % 32;
    if (choice == 0) throw std::runtime_error("the digest selects an exception");
    if (choice == 1) context.drop(DropReason::kProcessDigest);
    if (choice == 2) flow.erase();
    if (choice == 3) context.defer();
    if (choice == 4) context.emit_event("digest", {{"value", digest}});
    if (choice >= 16) context.call(make_operation(digest));
    if (choice >= 28) context.call(make_operation(digest + 1));
    if (choice % 8 == 5) context.post(make_operation(digest + 2));
  }

  void complete_packet(const Packet& packet, std::span<const OperationResult> results,
                       Context& context) override {
    const std::uint64_t digest = fold_results(results, context);
    subscribers_
        .find_or_insert(hash_value(packet.flow.local_address),
                        context.get_time() + settings_.timeout)
        ->update(digest);
    if (packet.is_ipv4() && !packet.is_fragment()) context.set_ip_id(digest >> 32U);
    if (digest % 16 == 0) context.drop(DropReason::kCompleteDigest);
    if (digest % 16 == 1) {
      context.emit_packet(Direction::kInbound,
                          build_packet({.source = {packet.flow.remote_address, 7},
                                        .destination = {packet.flow.local_address, 7},
                                        .payload = std::to_string(digest)}));
    }
  }

  void complete_timer(std::span<const OperationResult> results, Context& context) override {
    fold_results(results, context);
  }

  void process_command(const Json& command, Context& context) override {
    const std::uint64_t word = hash_bytes(get_text_bytes(command.dump()));
    context.call(make_operation(update_total(process_total_, word, context)));
  }

  void process_reload(Context& context) override {
    context.call(make_operation(update_total(process_total_, 0, context)));
  }

 private:
  UpdateDigest make_operation(std::uint64_t word) const {
    return {word, settings_.timeout.count()};
  }

  std::uint64_t update_total(DigestTable& total, std::uint64_t word, Context& context) const {
    word = mix_hash(word ^ settings_.salt, get_nanoseconds(context.get_time()));
    return total.find_or_insert(0)->update(word ^ context.generate_random());
  }

  std::uint64_t fold_results(std::span<const OperationResult> results, Context& context) {
    std::uint64_t word = 0;
    for (const OperationResult& result : results) word = hash_bytes(result.result_bytes, word);
    const std::uint64_t digest = update_total(complete_total_, word, context);
    if (digest % 4 == 2) context.post(make_operation(digest));
    if (digest % 16 == 3) context.emit_event("digest", {{"value", digest}});
    return digest;
  }

  DigestSettings settings_;
  std::uint32_t partition_;
  DigestTable process_total_;
  DigestTable flows_;
  DigestTable complete_total_;
  DigestTable subscribers_;
};

FunctionFactory load_digest(const DigestBuild& build, ConfigReader& config,
                            const AddressPlan& /*plan*/) {
  const DigestSettings settings{
      .salt = static_cast<std::uint64_t>(config.get_integer("salt", 0, 0, 1'000'000)),
      .timeout = config.get_duration("timeout", 50ms),
      .max_flow_count = static_cast<std::uint32_t>(config.get_integer("max_flows", 64, 1, 1024)),
      .name = config.get_string("name", "digest"),
      .build = build};
  return [settings](TableSetup& setup, std::uint32_t partition) {
    return std::make_unique<DigestFunction>(setup, settings, partition);
  };
}

}  // namespace

FunctionType make_digest_type(const DigestBuild& build) {
  return {.name = "digest",
          .drop_reasons = {"flow_limit", "process_digest", "complete_digest"},
          .needs_payload = true,
          .load = std::bind_front(load_digest, build),
          .create_shared_state = [](SharedSetup& setup) {
            return std::make_unique<DigestSharedState>(setup);
          }};
}

}  // namespace chainkeeper::simulation

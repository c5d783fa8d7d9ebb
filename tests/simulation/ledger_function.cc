#include "simulation/ledger_function.h"

#include <nlohmann/json.hpp>

namespace chainkeeper::simulation {
namespace {

using LedgerTable = Table<std::uint64_t, std::array<std::uint8_t, kLedgerRowBytes - 16>>;

struct SetLedgerEntry {
  static constexpr std::uint8_t kCode = 1;
  using Result = std::uint8_t;
  std::uint64_t id = 0;
  std::uint64_t is_present = 0;
  std::uint64_t get_shard_key() const { return id; }

  void apply_to(LedgerTable& entries) const {
    const LedgerTable::Row row = entries.find_or_insert(id);
    if (is_present == 0) row.erase();
  }
};

class SharedLedger final : public SharedState {
 public:
  explicit SharedLedger(SharedSetup& setup) : entries_(setup, kLedgerTable, {.is_durable = true}) {
    setup.add_operation<SetLedgerEntry>([this](const SetLedgerEntry& operation, Time) {
      operation.apply_to(entries_);
      return std::uint8_t{};
    });
  }

 private:
  LedgerTable entries_;
};

class Ledger final : public Function {
 public:
  explicit Ledger(TableSetup& setup)
      : packet_counts_(setup, "packet_counts"),
        entries_(setup, kLedgerTable, {.is_durable = true}) {}

  void process_packet(const Packet& packet, Context& /*context*/) override {
    ++*packet_counts_.find_or_insert(packet.flow.local_port % 16U);
  }

  void process_command(const Json& command, Context& context) override {
    const SetLedgerEntry operation{command.at("id"),
                                   command.at("is_present").get<bool>() ? 1U : 0U};
    operation.apply_to(entries_);
    context.post(operation);
    if (operation.is_present != 0) context.emit_record(kLedgerRecord, {{"id", operation.id}});
  }

  void process_recovery(RecoveryScope scope, Context& context) override {
    if (scope == RecoveryScope::kDurableTables && packet_counts_.get_row_count() != 0) {
      throw std::logic_error("a packet or a volatile row precedes process_recovery");
    }
    context.emit_record("ledger_recovery",
                        {{"has_all_tables", scope == RecoveryScope::kAllTables}});
  }

 private:
  Table<std::uint64_t, std::uint64_t> packet_counts_;
  LedgerTable entries_;
};

}  // namespace

FunctionType make_ledger_type() {
  FunctionType type;
  type.name = "ledger";
  type.load = [](ConfigReader&, const AddressPlan&) -> FunctionFactory {
    return [](TableSetup& setup, std::uint32_t) { return std::make_unique<Ledger>(setup); };
  };
  type.create_shared_state = [](SharedSetup& setup) {
    return std::make_unique<SharedLedger>(setup);
  };
  return type;
}

}  // namespace chainkeeper::simulation

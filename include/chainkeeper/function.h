// A network function: sequential, deterministic code with no locks, sockets, clocks or recovery.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "chainkeeper/address.h"
#include "chainkeeper/config.h"
#include "chainkeeper/context.h"
#include "chainkeeper/loss_report.h"
#include "chainkeeper/migration.h"
#include "chainkeeper/packet.h"
#include "chainkeeper/recovery.h"
#include "chainkeeper/session.h"
#include "chainkeeper/shared.h"
#include "chainkeeper/subscriber_scan.h"
#include "chainkeeper/table.h"

namespace chainkeeper {

// How much of a resource, such as "flows", a function uses in one partition.
struct ResourceUsage {
  std::string resource;
  std::uint64_t count = 0;
  std::optional<std::uint64_t> limit;
};

// Handles the packets of one partition. Its results must depend only on its configuration, its
// tables and the arguments of its callbacks: the runtime may replace the object between any two
// packets, and runs the process phase ahead of the complete phase. An exception from a packet
// callback drops the packet with the reason "exception"; earlier table changes remain.
class Function {
 public:
  virtual ~Function() = default;

  // Process phase. Runs for each packet in stamp order.
  virtual void process_packet(const Packet& packet, Context& context) = 0;

  // Process phase. Runs before process_packet if `packet.is_payload_omitted`, and changes no table.
  // Returns true only if the packet has exactly the effect that it would have with its payload.
  // Otherwise it is dropped with the reason "payload_omitted", and the waiver is withdrawn.
  virtual bool accepts_omitted_payload(const Packet& /*packet*/) const { return false; }

  // Complete phase. Runs in stamp order for each packet that called an operation or was deferred.
  // `results` is in call order.
  virtual void complete_packet(const Packet& /*packet*/,
                               std::span<const OperationResult> /*results*/, Context& /*context*/) {
  }

  // Complete phase. Runs for each timer, command or reload callback that called an operation.
  virtual void complete_timer(std::span<const OperationResult> /*results*/, Context& /*context*/) {}

  // Process phase. Runs for each progress record, before its deferred timers, and so only with a
  // live clock. Context::get_progress returns the record. Its operations complete like a timer's.
  virtual void process_progress(Context& /*context*/) {}

  // Process phase. Runs for the packets that a gateway has shed, if the type sets
  // `reads_loss_reports`. Its operations complete like a timer's.
  virtual void process_loss(const ShedPackets& /*report*/, Context& /*context*/) {}

  // Process phase. Runs for an operator's command, at one stamp. To refuse it, throw, or emit an
  // event with the text field `error`.
  virtual void process_command(const Json& /*command*/, Context& /*context*/) {
    throw InputError("this function takes no commands");
  }

  // Process phase. Runs, at the same stamp, for a command to another function of the chain. That
  // function may refuse the command. This one must call no operation.
  virtual void observe_command(const Json& /*command*/, Context& /*context*/) {}

  // Process phase. Runs before the partition's first record, like a timer. So it does not run for a
  // function that is added later, and that sees open flows from their middle.
  virtual void process_partition_start(Context& /*context*/) {}

  // Process phase. Runs at the stamp of a reload, on the object that has the new configuration and
  // the existing tables.
  virtual void process_reload(Context& /*context*/) {}

  // Process phase. Runs when the partition has restarted after the loss of a majority of its
  // replicas, before any new packet. The last batches may be undone, although their packets have
  // left and their shared operations have counted. Overdue timers run before this, so those of
  // durable tables must work without the other tables.
  virtual void process_recovery(RecoveryScope /*scope*/, Context& /*context*/) {}

  // Process phase. Runs when `subscriber`, an AddressPlan::get_subscriber_key, changes hands. The
  // function ends its state of that address, so that the next holder inherits nothing.
  // Table::visit_group and FlowKeyTable::visit_subscriber_rows find the rows.
  virtual void process_release(const IpAddress& /*subscriber*/, Context& /*context*/) {}

  // Complete phase. Runs for every release, with the results of the operations that it called.
  virtual void complete_release(const IpAddress& /*subscriber*/,
                                std::span<const OperationResult> /*results*/,
                                Context& /*context*/) {}

  // Process phase. Limits the effect of a RADIUS request, for this function and all later ones. The
  // NAT does that, because it knows the sessions; other functions keep the default.
  virtual SessionEffect admit_session(const SessionReport& /*report*/, Context& /*context*/) {
    return SessionEffect::kHandover;
  }

  // Process phase. Runs for a RADIUS request that has an effect. If the address changes hands,
  // process_release precedes it at the same stamp. An Interim-Update can arrive twice.
  virtual void process_session(const SessionReport& /*report*/, Context& /*context*/) {}

  // Process phase. Runs in `chainkeeper run` after the capture's last packet. No later timer will
  // run, so the function reports what it still awaits.
  virtual void process_capture_end(Context& /*context*/) {}

  // Runs between batches, for the instance's metrics. It must be quick, and must not throw.
  virtual std::vector<ResourceUsage> get_usage() const { return {}; }

  // The next three run between batches, for the API and `top`. They may read the tables of both
  // phases, and the instance's packets wait meanwhile.

  // Sets the fields of one subscriber, an AddressPlan::get_subscriber_key. The list `drop_reasons`
  // names why its packets were dropped recently.
  virtual void inspect_subscriber(const IpAddress& /*subscriber*/, Time /*now*/,
                                  Json& /*fields*/) const {}

  // Appends an object with a `name` for each plan that `subscriber set-plan` accepts.
  virtual void inspect_plans(Json& /*plans*/) const {}

  // Appends the counts above 0 in the slots of `scan`, and returns the result of Table::scan_slots.
  // Returns nothing for a subject that the function does not have.
  virtual std::optional<std::uint32_t> scan_subscribers(
      const SubscriberScan& /*scan*/, Time /*now*/,
      std::vector<SubscriberCount>& /*counts*/) const {
    return std::nullopt;
  }

  // The last two may call Table::prefetch and Table::peek, and affect only speed.

  // Runs shortly before process_packet, for a group of packets, with `round` 0. If it returns true,
  // it runs again in the next round, when the rows that it asked for are loading, so that it can
  // prefetch the rows whose keys they store. There are at most three rounds. It does not run for a
  // packet that repeats the flow and the TCP flags of the previous one in its direction.
  virtual bool prefetch_rows(const Packet& /*packet*/, int /*round*/) { return false; }

  // Runs shortly before complete_packet, for a packet that called an operation.
  virtual void prefetch_completion_rows(const Packet& /*packet*/) {}
};

// Creates the Function of a partition. It is called from several threads, and outlives the
// functions that it creates, so it owns immutable data such as compiled rules.
using FunctionFactory =
    std::function<std::unique_ptr<Function>(TableSetup& setup, std::uint32_t partition)>;

// Describes a value of `type` in the chain configuration.
struct FunctionType {
  std::string name;
  std::vector<std::string> drop_reasons;  // At most 200.
  bool needs_payload = false;
  bool sees_dropped_packets = false;
  // The function must come first, and its `public_prefixes` key sets AddressPlan::public_prefixes.
  // Likewise `nat64_prefixes` and `min_ipv6_mtu`.
  bool owns_public_prefixes = false;
  // The function handles a flow with an IPv6 local and an IPv4 remote address; see
  // Packet::is_nat64. A chain with `nat64_prefixes` requires that of each function.
  bool accepts_nat64_flows = false;
  // Its process_release ends the state of every /64 of a larger subscriber; see
  // Table::visit_groups. A chain with a [[network.range]] requires that of each function.
  bool accepts_subscriber_ranges = false;

  // Validates the configuration and does the expensive preparation. Throws InputError.
  std::function<FunctionFactory(ConfigReader& config, const AddressPlan& plan)> load;

  // Empty if the function has no shared state.
  std::function<std::unique_ptr<SharedState>(SharedSetup& setup)> create_shared_state;

  // Increase it when the meaning of a row's bytes changes, so that older saved state is refused.
  // A missing table, or another row size, is detected without it.
  std::uint32_t state_version = 0;

  // If set, a restore passes it the state of any lower version, instead of refusing that.
  std::function<void(const SavedFunctionState& state)> migrate_state;

  // If set, a restore calls it, after migrate_state, for a set that a cluster has run past. It
  // erases the rows that would be harmful if they are no longer true.
  std::function<void(const SavedFunctionState& state)> discard_outdated_state;

  // A restore into another number of partitions calls it, and then runs process_recovery with
  // RecoveryScope::kDurableTables. It moves the rows of the durable tables from the partitions of
  // `saved` to those of `next`, which are empty. Without it, any such row prevents that restore.
  std::function<void(const SavedFunctionState& saved, const SavedFunctionState& next)>
      repartition_state;

  // The names of earlier builds' tables, in partitions or shards. A restore discards them, after
  // migrate_state has seen them. A name that is still declared, with other sizes, is retired only
  // from a version that is migrated.
  std::vector<std::string> retired_tables;

  // If set, returns the versions of this host's libraries and databases on which results depend. A
  // node whose text differs from the running cluster's is refused. Saved state may have any.
  std::function<std::string()> describe_libraries;

  // Allows an upgrade under traffic from `state_version - 1`. The function declares the tables of
  // both versions. While TableSetup::has_previous_state_version, it leaves the new tables empty and
  // issues no new shared operation. `upgrade --finalize` ends that like a reload; the function then
  // moves rows as it uses them. No table or operation may change its meaning.
  bool runs_previous_state_version = false;

  // If set, returns the names of the function's plans, for ConfigReader::get_chain_plans.
  std::function<std::vector<std::string>(ConfigReader& config)> list_plans;

  // Function::process_loss gets the packets that a gateway can name, and the loss times of Progress
  // cover only the others. Without it, each report arrives as a progress record with a loss.
  bool reads_loss_reports = false;

  // The function calls Context::add_dependent_hosts with each durable change or record that a
  // packet may depend on. Without it, all later packets of the partition wait for the disks. They
  // do so after a reload or a recovery in any case, and events and answers to commands always wait.
  bool names_dependent_hosts = false;
};

// The function types that a program offers.
using FunctionRegistry = std::vector<FunctionType>;

}  // namespace chainkeeper

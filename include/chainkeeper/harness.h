// Runs a chain in one thread with no cluster, for the tests of a function.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json.hpp>

#include "chainkeeper/function.h"

namespace chainkeeper {

struct GeneratedPacket {
  Direction direction = Direction::kOutbound;
  std::vector<std::uint8_t> bytes;
};

struct HarnessResult {
  bool is_forwarded = false;
  std::string drop_function;
  std::string drop_reason;
  std::vector<std::uint8_t> bytes;  // The rewritten packet if is_forwarded.
  std::vector<GeneratedPacket> generated_packets;
  bool was_payload_omitted = false;      // After Context::waive_payload in an earlier batch.
  std::optional<PortBitmap> open_ports;  // From Context::report_open_ports.
  Duration reported_cost{};              // From Context::report_cost, with a live clock.
};

struct HarnessInput {
  Direction direction = Direction::kOutbound;
  std::vector<std::uint8_t> bytes;
  bool is_hairpin = false;  // Only for an inbound packet.
  // Packet::arrival_time is this much before the current time, rounded up to a whole millisecond,
  // but not before Progress::complete_until. It needs use_live_clock and hold_progress.
  Duration wait{};
  bool is_replayed = false;  // As in Packet.
};

class Harness {
 public:
  using Files = std::map<std::string, std::string>;

  // `config` is a chain configuration in TOML, and `files` has the content of each file that it
  // names. Throws InputError.
  Harness(FunctionRegistry registry, std::string_view config, const Files& files = {});
  Harness(Harness&&) noexcept;
  ~Harness();

  // Passes one IP packet through the chain at the current time.
  HarnessResult send_packet(Direction direction, ByteView ip_packet);

  // Passes the packets as one batch per partition, so that each function's process phase runs
  // ahead of its complete phase, as it does under load.
  std::vector<HarnessResult> send_batch(const std::vector<HarnessInput>& packets);

  // Advances the time of every partition and runs the timers that are due.
  void advance_time(Duration duration);
  Time get_time() const;

  // From now on the functions see a live clock instead of capture time. advance_time then logs a
  // progress record every kProgressInterval, or 100 in all if that is fewer, and further ones while
  // deferred timers are due. Their `complete_until` is their own time.
  void use_live_clock();
  // Keeps Progress::complete_until at or before `time`, as a stalled gateway does. kNever ends
  // that.
  void hold_progress(Time time);
  // Sets Progress::last_loss_time, or last_hairpin_loss_time, of the next records to the present.
  void report_loss(bool is_hairpin = false);
  // Reports `packets` as a gateway that has just shed them does. It needs use_live_clock.
  void shed_packets(const std::vector<HarnessInput>& packets);

  // With false, the functions get every payload, also those that they have waived.
  void set_payload_bypass(bool is_enabled);

  void send_command(std::string_view function_name, const Json& command,
                    std::uint32_t partition = 0);

  // Ends the state of the subscriber that has `address` in every function.
  void release_subscriber(const IpAddress& address);

  // Passes `report` through the chain, as the RADIUS listener does.
  SessionEffect report_session(const SessionReport& report);

  // Runs process_capture_end in every partition.
  void finish_capture();

  // Activates a new configuration of the same chain. Throws InputError and then changes nothing.
  void reload(std::string_view config, const Files& files = {});

  // Replaces every function object by one whose tables are rebuilt from the replicated changes.
  // A function that keeps state outside its tables behaves differently afterwards.
  void fail_over();

  // Empties every table that is not durable, lets `outage` pass, runs process_recovery, and lets
  // another millisecond pass.
  void cut_power(Duration outage = {});
  // Runs process_recovery with RecoveryScope::kAllTables.
  void recover_from_survivor();

  // Returns the events since the previous call.
  std::vector<Json> take_events();

  // Returns the listed rows: objects with `function`, `table`, `key` and `value`.
  std::vector<Json> get_state();

  // Returns the number of rows, listed or not, of one table in all partitions or shards.
  std::size_t count_rows(std::string_view function_name, std::string_view table_name) const;

  // Returns the size of all rows, and of all replicated changes so far.
  std::size_t count_state_bytes() const;
  std::size_t count_delta_bytes() const;

  // Returns the most table accesses that one batch, with its timers and shared operations, has made
  // since the previous call. It should not grow with the tables.
  std::uint64_t take_max_work_count();

  // Returns a hash of all rows of all tables, listed or not.
  std::uint64_t compute_state_digest() const;

  const std::vector<std::string>& get_warnings() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace chainkeeper

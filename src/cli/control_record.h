// Sends an operator's command or release to the functions of a running cluster.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "cli/cluster_session.h"
#include "runtime/record.h"

namespace chainkeeper {

struct ControlResult {
  Json stamp;  // `partition`, `sequence` and `timestamp`.
  // Those of the stamp. Absent if the collector has taken some from the partition first.
  std::optional<std::vector<Json>> events;
};

// Takes records to the partitions of a cluster.
class RecordSender {
 public:
  struct Result {
    Outcome outcome;                          // Without its views.
    std::optional<std::vector<Json>> events;  // As in ControlResult.
  };

  explicit RecordSender(Duration timeout) : timeout_(timeout) {}
  virtual ~RecordSender() = default;

  virtual const RunningCluster& get_cluster() const = 0;
  Duration get_timeout() const { return timeout_; }

  // Returns once `record` has an outcome. Throws std::runtime_error at the timeout.
  virtual Result send_record(std::uint32_t partition, const Record& record) = 0;

 private:
  Duration timeout_;
};

// For a command's process. It reads the events from the partition's log.
class SessionSender final : public RecordSender {
 public:
  SessionSender(const EtcdEndpoints& etcd, Duration timeout)
      : RecordSender(timeout), session_(etcd) {}

  const RunningCluster& get_cluster() const override { return session_.cluster; }
  Result send_record(std::uint32_t partition, const Record& record) override;

 private:
  ClusterSession session_;
};

// Returns once `record` is committed. Throws InputError if a function's callback threw, and
// std::runtime_error if the result is unknown.
ControlResult execute_control_record(RecordSender& sender, std::uint32_t partition,
                                     const Record& record);

// The same for a command to the function with `function_id`, in the partition of `address`. Unless
// `audit` is null, an `audit` record with these fields commits together with it.
ControlResult execute_function_command(RecordSender& sender, const IpAddress& address,
                                       FunctionId function_id, const Json& command,
                                       const Json& audit = {});

// Returns once an `audit` record with `fields` is on the disks of a quorum.
void write_audit_record(RecordSender& sender, std::uint32_t partition, const Json& fields);

// Accepts one IP address or one IPv6 /64. Throws InputError.
IpAddress parse_host_address(const std::string& text);

// Throws InputError.
Json parse_user_json(std::string_view text);

// Returns the ID of the only function that has `type` and `name`. An empty one matches all.
// Throws InputError.
FunctionId select_function(const Chain& chain, std::string_view type, std::string_view name);

}  // namespace chainkeeper

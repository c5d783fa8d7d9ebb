#pragma once

#include <deque>
#include <map>
#include <string>
#include <utility>

#include "control/controller_watcher.h"
#include "control/task_queue.h"
#include "edge/delay_summary.h"
#include "gateway/gateway.h"
#include "protocol/control_messages.h"
#include "protocol/report_schedule.h"

namespace chainkeeper {

// Registers a gateway with the controller of one cluster, and reports its counters and delays.
class GatewayReporter {
 public:
  // `gateway` and `registry` outlive the reporter. An empty `name` selects "gateway@HOST".
  GatewayReporter(Gateway& gateway, const FunctionRegistry& registry, const EtcdEndpoints& etcd,
                  const ClusterAccess& access, std::string name);

  void run_for(Duration duration);

 private:
  NodeReport make_report();

  Gateway& gateway_;
  const FunctionRegistry& registry_;
  std::string name_;
  std::map<SocketAddress, MonotonicTime> store_contact_times_;
  ReportSchedule reports_{NodeOptions().report_interval};
  std::deque<std::pair<MonotonicTime, DelaySummary>> recent_delays_;
  SocketTransport transport_;
  TaskQueue tasks_{transport_};
  ControllerWatcher watcher_;
};

}  // namespace chainkeeper

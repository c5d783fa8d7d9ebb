#include "control/process_survey.h"

#include <sys/socket.h>

#include <map>

#include "control/controller_client.h"

namespace chainkeeper {
namespace {

// The survey ends once it has learned nothing for this long.
constexpr Duration kSurveyIdleTimeout = 3s;
constexpr Duration kSurveyRetryDelay = 100ms;

// A connection of the transport also fails for a wrong key, which is no proof of an exit.
class PortCheck {
 public:
  explicit PortCheck(const SocketAddress& address)
      : socket_(start_connection(address)), error_(socket_.is_open() ? 0 : errno) {}

  bool is_port_closed() const {
    socklen_t size = sizeof(error_);
    if (error_ == 0) getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error_, &size);
    return error_ == ECONNREFUSED;
  }

 private:
  FileDescriptor socket_;
  mutable int error_;  // Reading it from the socket clears it there.
};

class Surveyor final : public Node {
 public:
  explicit Surveyor(const std::set<SocketAddress>& seeds)
      : transport_(find_source_address(*seeds.begin())),
        known_addresses_(make_process_report(nullptr, {}).addresses) {
    add_addresses(seeds);
  }

  ProcessSurvey run_survey() {
    while (!queries_.empty() && get_monotonic_time() < progress_time_ + kSurveyIdleTimeout) {
      transport_.run_once(*this, 5ms);
    }
    ProcessSurvey survey;
    for (auto& [id, report] : reports_) survey.processes.push_back(std::move(report));
    std::ranges::sort(survey.processes, {}, &ProcessReport::addresses);
    for (const auto& [address, query] : queries_) survey.silent_addresses.insert(address);
    return survey;
  }

  void handle_message(const NodeId& from, ByteView message, MonotonicTime now) override {
    dispatch(message, [&](ProcessReport report) {
      progress_time_ = now;
      add_addresses(report.peers);
      // An older process could not decode the request for its build, so that is the second one.
      const auto query = queries_.find(from.address);
      if (query != queries_.end() && report.protocols.newest >= 8 &&
          !std::exchange(query->second.request.includes_build.value, true)) {
        query->second.send_time = now;
        return;
      }
      if (report.build.has_default() && reports_.contains(report.process_id)) {
        report.build = reports_.at(report.process_id).build;
      }
      for (const SocketAddress& address : report.addresses) answered_addresses_.insert(address);
      reports_.insert_or_assign(report.process_id, std::move(report));
    });
  }

  void handle_datagram(const SocketAddress& /*from*/, ByteView /*datagram*/,
                       MonotonicTime /*now*/) override {}

  void handle_disconnect(const NodeId& peer, MonotonicTime now) override {
    const auto found = queries_.find(peer.address);
    if (found == queries_.end()) return;
    found->second.port_check.emplace(peer.address);
    found->second.send_time = now + kSurveyRetryDelay;
  }

  MonotonicTime poll(MonotonicTime now) override {
    for (auto& [address, query] : queries_) {
      if (now < query.send_time) continue;
      query.send_time = MonotonicTime::max();
      transport_.send_message(NodeId{kAnyIncarnation, address}, query.request);
    }
    std::erase_if(queries_, [&](auto& entry) {
      auto& [address, query] = entry;
      return answered_addresses_.contains(address) ||
             (query.port_check && query.port_check->is_port_closed());
    });
    return queries_.empty() ? now : MonotonicTime::max();
  }

 private:
  struct Query {
    MonotonicTime send_time;
    std::optional<PortCheck> port_check;
    RequestProcessReport request;
  };

  void add_addresses(const std::set<SocketAddress>& addresses) {
    for (const SocketAddress& address : addresses) {
      if (known_addresses_.insert(address).second) queries_.try_emplace(address);
    }
  }

  SocketTransport transport_;
  std::set<SocketAddress> known_addresses_;
  std::set<SocketAddress> answered_addresses_;
  std::map<SocketAddress, Query> queries_;
  std::map<std::uint64_t, ProcessReport> reports_;  // By process ID.
  MonotonicTime progress_time_ = get_monotonic_time();
};

}  // namespace

ProcessSurvey survey_processes(const std::set<SocketAddress>& seeds) {
  return Surveyor(seeds).run_survey();
}

}  // namespace chainkeeper

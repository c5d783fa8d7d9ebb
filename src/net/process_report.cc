#include "net/process_report.h"

#include <unistd.h>

#include <fstream>
#include <mutex>

#include "net/process_keys.h"

namespace chainkeeper {
namespace {

struct ReportedAddresses {
  std::mutex mutex;
  std::set<SocketAddress> addresses;
  std::optional<SocketAddress> metrics_address;
  std::uint64_t build = 0;
};

// Other threads may still use their transports while the process exits.
ReportedAddresses& get_reported_addresses() {
  static auto* const reported = new ReportedAddresses;
  return *reported;
}

std::string read_first_argument() {
  std::ifstream arguments("/proc/self/cmdline");
  std::string argument;
  std::getline(std::getline(arguments, argument, '\0'), argument, '\0');
  return argument;
}

}  // namespace

ReportedAddress::ReportedAddress(const SocketAddress& address) : address_(address) {
  const std::scoped_lock lock(get_reported_addresses().mutex);
  get_reported_addresses().addresses.insert(address_);
}

ReportedAddress::~ReportedAddress() {
  const std::scoped_lock lock(get_reported_addresses().mutex);
  get_reported_addresses().addresses.erase(address_);
}

void set_reported_metrics_address(const SocketAddress& address) {
  const std::scoped_lock lock(get_reported_addresses().mutex);
  get_reported_addresses().metrics_address = address;
}

void set_reported_build(std::uint64_t build) {
  const std::scoped_lock lock(get_reported_addresses().mutex);
  get_reported_addresses().build = build;
}

ProcessReport make_process_report(const KeyRing* keys, std::set<SocketAddress> peers,
                                  const RequestProcessReport& request) {
  static const std::uint64_t process_id = generate_random_id();
  ProcessReport report{.process_id = process_id,
                       .command = read_first_argument(),
                       .pid = static_cast<std::uint32_t>(getpid()),
                       .key_file_id = get_key_file_location().id,
                       .peers = std::move(peers)};
  if (keys != nullptr) {
    report.active_key = keys->active.get_fingerprint();
    report.has_previous_key = keys->previous.has_value();
    for (const ClusterKey& key : keys->list_keys()) {
      report.accepted_keys.insert(key.get_fingerprint());
    }
  }
  const std::scoped_lock lock(get_reported_addresses().mutex);
  report.addresses = get_reported_addresses().addresses;
  report.metrics_address = get_reported_addresses().metrics_address;
  if (request.includes_build.value) report.build.value = get_reported_addresses().build;
  return report;
}

}  // namespace chainkeeper

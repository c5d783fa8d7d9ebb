#include "cli/key_step_lock.h"

#include <algorithm>
#include <thread>

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "chainkeeper/config.h"
#include "control/etcd_schema.h"
#include "net/socket_transport.h"

namespace chainkeeper {
namespace {

// Far above the time in which the processes read a changed key file.
constexpr std::chrono::seconds kKeyStepLeaseDuration{20};
constexpr Duration kMaxKeyStepRetryDelay = 500ms;

}  // namespace

// Each command writes its key before it lists the others, so of two at least one sees both.
KeyStepLock::KeyStepLock(const EtcdEndpoints& endpoints, const std::string& step_name,
                         Duration timeout)
    : etcd_(endpoints) {
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  const std::string step_prefix = fmt::format("{}{}/", kKeyStepPrefix, step_name);
  const auto is_same_step = [&](const std::string& key) { return key.starts_with(step_prefix); };
  while (true) {
    const std::vector<std::string> keys = read_from_any_endpoint(etcd_, [&] {
      lease_ = etcd_.grant_lease(kKeyStepLeaseDuration);
      etcd_.commit_transaction({.puts = {{step_prefix + std::to_string(lease_), "", lease_}}});
      return etcd_.list_keys(std::string(kKeyStepPrefix));
    });
    if (std::ranges::all_of(keys, is_same_step)) return;
    etcd_.revoke_lease(lease_);
    if (get_monotonic_time() >= deadline)
      throw InputError("another step of a key rotation is running; see `key status` afterwards");
    std::this_thread::sleep_for(Duration(generate_random_id() % kMaxKeyStepRetryDelay.count()));
  }
}

KeyStepLock::~KeyStepLock() {
  try {
    etcd_.revoke_lease(lease_);
  } catch (const EtcdError& error) {
    spdlog::warn("the next step can start in {} s: {}", kKeyStepLeaseDuration.count(),
                 error.what());
  }
}

bool KeyStepLock::renew_lease() {
  return read_from_any_endpoint(etcd_, [&] { return etcd_.renew_lease(lease_); });
}

}  // namespace chainkeeper

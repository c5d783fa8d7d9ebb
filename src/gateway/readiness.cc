#include "gateway/readiness.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <csignal>

#include <fmt/core.h>
#include <linux/if_tun.h>
#include <spdlog/spdlog.h>

#include "gateway/host_network.h"

namespace chainkeeper {
namespace {

constexpr const char* kPartialDevice = "ck-partial";
constexpr const char* kFullDevice = "ck-full";
constexpr int kWatchdogSeconds = 3;
constexpr std::uint32_t kPoolRoutingTable = 25451;  // packaging/bird/pool.conf reads it.

void change_pool_routes(void (*change_route)(const DeviceRoute&), const Prefix& prefix) {
  change_route({kPoolRoutingTable, prefix, kFullDevice, /*metric=*/1});
  change_route({kPoolRoutingTable, prefix, kPartialDevice, /*metric=*/2});
}

FileDescriptor create_readiness_device(const std::string& name) {
  FileDescriptor device(
      check_system_call(open("/dev/net/tun", O_RDWR | O_CLOEXEC), "cannot open /dev/net/tun"));
  ifreq request = make_device_request(name);
  request.ifr_flags = static_cast<std::int16_t>(IFF_TUN | IFF_NO_PI | IFF_TUN_EXCL);
  check_system_call(ioctl(device.get(), TUNSETIFF, &request),
                    fmt::format("cannot create the device {}; --announce needs CAP_NET_ADMIN, and "
                                "only one gateway of a host can use it",
                                name));
  return device;
}

}  // namespace

ReadinessDevices::ReadinessDevices()
    : partial_device_(create_readiness_device(kPartialDevice)),
      full_device_(create_readiness_device(kFullDevice)) {
  sigevent event{.sigev_signo = SIGKILL, .sigev_notify = SIGEV_SIGNAL};
  check_system_call(timer_create(CLOCK_MONOTONIC, &event, &watchdog_), "timer_create");
}

ReadinessDevices::~ReadinessDevices() { timer_delete(watchdog_); }

void ReadinessDevices::set_readiness(Readiness readiness) {
  const itimerspec timeout{.it_value = {readiness == Readiness::kNone ? 0 : kWatchdogSeconds}};
  check_system_call(timer_settime(watchdog_, 0, &timeout, nullptr), "timer_settime");
  if (std::exchange(readiness_, readiness) == readiness) return;
  set_device_up(kPartialDevice, readiness >= Readiness::kPartial);
  set_device_up(kFullDevice, readiness == Readiness::kFull);
  for (const Prefix& prefix : public_prefixes_) change_pool_routes(add_device_route, prefix);
  if (readiness == Readiness::kFull) {
    spdlog::info("the gateway announces its routes");
  } else if (readiness == Readiness::kPartial) {
    spdlog::warn("the gateway lowers the preference of its routes: a partition does not answer");
  } else {
    spdlog::warn("the gateway withdraws its routes");
  }
}

void ReadinessDevices::set_public_prefixes(const std::vector<Prefix>& prefixes) {
  if (prefixes == public_prefixes_) return;
  for (const Prefix& prefix : prefixes) change_pool_routes(add_device_route, prefix);
  for (const Prefix& prefix : std::exchange(public_prefixes_, prefixes)) {
    if (std::ranges::count(prefixes, prefix) == 0) change_pool_routes(delete_device_route, prefix);
  }
}

}  // namespace chainkeeper

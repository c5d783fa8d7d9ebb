#include "unit/radius/access_model.h"

#include <algorithm>
#include <cmath>
#include <random>
#include <set>

namespace chainkeeper {
namespace {

constexpr int kDeviceCount = 3;
constexpr int kAddressCount = 4;
constexpr int kUserCount = 5;
constexpr int kSessionsPerDevice = 6;
constexpr int kTransmissionCount = 4;
constexpr double kRetryInterval = 3;
// The look-up assumes that no session moves to an address that its ID and person have just had.
constexpr double kMinReturnInterval = 60;

class AccessModel {
 public:
  AccessModel(const ClientProfile& profile, std::uint64_t seed) : profile_(profile), random_(seed) {
    history_.duration = kSessionsPerDevice * (profile.mean_duration + profile.mean_gap);
    step_time_ = draw_uniform(history_.duration);
    for (double& start : outage_starts_) start = draw_uniform(history_.duration);
    if (profile.has_anomalies) restart_time_ = draw_uniform(2 * history_.duration);
  }

  AccessHistory generate_history() {
    for (Device& device : devices_) device.next_time = 10 + draw_exponential(profile_.mean_gap);
    while (true) {
      Device& device = *std::ranges::min_element(devices_, {}, &Device::next_time);
      if (device.next_time == INFINITY) break;
      now_ = std::min(device.next_time, restart_time_);
      if (now_ == restart_time_) {
        restart_gateway();
      } else if (device.bearers.empty()) {
        attach_device(device);
      } else if (now_ < device.end_time) {
        update_device(device);
      } else {
        detach_device(device, /*sends_stops=*/true);
      }
    }
    history_.duration = history_.inputs.empty() ? 0 : history_.inputs.rbegin()->first;
    return std::move(history_);
  }

 private:
  struct Bearer {
    std::string id;
    double start = 0;
  };

  struct Device {
    double next_time = 0;
    double end_time = 0;
    std::vector<Bearer> bearers;  // The first is the default bearer.
    std::size_t holding = 0;
  };

  double draw_uniform(double maximum) { return std::ldexp(random_() >> 11U, -53) * maximum; }
  double draw_exponential(double mean) { return -mean * std::log1p(-draw_uniform(1)); }
  bool draw_event(double probability) { return draw_uniform(1) < probability; }

  bool is_held(const auto& matches) const {
    return std::ranges::any_of(history_.holdings, [&](const TrueHolding& holding) {
      return holding.end > now_ && matches(holding);
    });
  }

  // The lowest free address comes first, so that addresses change hands quickly.
  std::optional<int> find_free_address(const auto& is_allowed) const {
    for (int address = 1; address <= kAddressCount; ++address) {
      if (is_allowed(address) && !is_held([&](auto& held) { return held.address == address; }))
        return address;
    }
    return std::nullopt;
  }

  void attach_device(Device& device) {
    if (now_ > history_.duration) {
      device.next_time = INFINITY;
      return;
    }
    std::string user;
    while (user.empty() || is_held([&](auto& held) { return held.user == user; }))
      user = "00101" + std::to_string(random_() % kUserCount);
    device.holding = history_.holdings.size();
    history_.holdings.push_back(
        {user, *find_free_address([](int) { return true; }), draw_event(0.5), now_, INFINITY});
    device.end_time = now_ + 0.01 + draw_exponential(profile_.mean_duration);
    start_bearer(device);
    schedule_update(device);
  }

  void start_bearer(Device& device) {
    const std::size_t number = profile_.reuses_ids ? device.bearers.size() : ++session_count_;
    device.bearers.push_back({std::to_string(number), now_});
    send_request(device, device.bearers.back(), StatusType::kStart);
  }

  void schedule_update(Device& device) {
    const double interval = profile_.interim_interval > 0 ? profile_.interim_interval : INFINITY;
    device.next_time = std::min(now_ + interval, device.end_time);
  }

  void update_device(Device& device) {
    if (draw_event(profile_.move_share)) move_device(device);
    for (const Bearer& bearer : device.bearers) send_request(device, bearer, StatusType::kInterim);
    if (device.bearers.size() < 3 && draw_event(profile_.bearer_share)) {
      start_bearer(device);
    } else if (device.bearers.size() > 1 && draw_event(0.5)) {
      send_request(device, device.bearers.back(), StatusType::kStop);
      device.bearers.pop_back();
    }
    schedule_update(device);
  }

  void move_device(Device& device) {
    const TrueHolding previous = history_.holdings[device.holding];
    const std::optional<int> address = find_free_address([&](int candidate) {
      return profile_.allows_returns ||
             std::ranges::none_of(history_.holdings, [&](const TrueHolding& holding) {
               return holding.user == previous.user && holding.address == candidate &&
                      holding.end > device.bearers.front().start - kMinReturnInterval;
             });
    });
    if (!address) return;
    end_holding(device.holding);
    device.holding = history_.holdings.size();
    history_.holdings.push_back({previous.user, *address, previous.is_dual_stack, now_, INFINITY});
  }

  void detach_device(Device& device, bool sends_stops) {
    for (; !device.bearers.empty(); device.bearers.pop_back()) {
      if (sends_stops) send_request(device, device.bearers.back(), StatusType::kStop);
    }
    end_holding(device.holding);
    if (profile_.has_anomalies && draw_event(0.1)) {
      history_.inputs.emplace(now_ + draw_uniform(2),
                              ReleaseCommand{history_.holdings[device.holding].address});
    }
    device.next_time = now_ + 0.001 + draw_exponential(profile_.mean_gap);
  }

  void restart_gateway() {
    restart_time_ = INFINITY;
    for (Device& device : devices_) {
      if (!device.bearers.empty()) detach_device(device, /*sends_stops=*/false);
    }
    transmit_request({{.status = StatusType::kAccountingOn, .address = std::nullopt}}, now_);
  }

  // The packets are evenly spread, as the times that the police ask for.
  void end_holding(std::size_t index) {
    TrueHolding& holding = history_.holdings[index];
    holding.end = now_;
    const double interval = profile_.mean_duration / 20;
    for (double time = holding.start + draw_exponential(interval); time < now_;
         time += draw_exponential(interval)) {
      history_.inputs.emplace(time, PacketArrival{index});
    }
  }

  void send_request(const Device& device, const Bearer& bearer, StatusType status) {
    const TrueHolding& holding = history_.holdings[device.holding];
    RequestArrival request{{.status = status,
                            .user = holding.user,
                            .session_id = bearer.id,
                            .address = holding.address}};
    RequestFields& fields = request.fields;
    if (holding.is_dual_stack) fields.prefix = holding.address;
    if (profile_.has_session_time && status != StatusType::kStart)
      fields.session_time = static_cast<int>(now_) - static_cast<int>(bearer.start);
    fields.is_last_bearer = status == StatusType::kStop && device.bearers.size() == 1;
    if (fields.is_last_bearer) request.stopped_holding = device.holding;
    if (fields.is_last_bearer && profile_.has_anomalies && draw_event(0.1)) {
      RequestFields update = fields;
      update.status = StatusType::kInterim;
      update.is_last_bearer = false;
      // Without its Stop, such an update would be a false statement that nothing contradicts.
      if (transmit_request(request, now_, /*is_reliable=*/true))
        transmit_request({update}, now_ + 1);
      return;
    }
    if (status == StatusType::kStop && profile_.has_anomalies && draw_event(0.1))
      fields.address = fields.prefix = std::nullopt;
    transmit_request(request, now_);
  }

  // Returns whether the first transmission has arrived.
  bool transmit_request(RequestArrival request, double event_time, bool is_reliable = false) {
    if (profile_.has_timestamp) {
      request.fields.timestamp =
          static_cast<int>(std::floor(event_time + profile_.clock_offset +
                                      (event_time > step_time_ ? profile_.clock_step : 0)));
    }
    bool is_prompt = false;
    for (int attempt = 0; attempt < kTransmissionCount; ++attempt) {
      const double time = event_time + attempt * kRetryInterval;
      const auto is_in_outage = [&](double start) {
        return time >= start && time < start + history_.duration * profile_.outage_share / 2;
      };
      if ((!is_reliable && draw_event(profile_.loss)) ||
          std::ranges::any_of(outage_starts_, is_in_outage)) {
        continue;
      }
      if (profile_.updates_delay)
        request.fields.delay = static_cast<int>(time) - static_cast<int>(event_time);
      // Without loss, the network also keeps the order.
      history_.inputs.emplace(time + (profile_.loss > 0 ? draw_uniform(0.02) : 0), request);
      is_prompt |= attempt == 0;
      if (!draw_event(profile_.loss)) break;
    }
    return is_prompt;
  }

  const ClientProfile& profile_;
  std::mt19937_64 random_;
  AccessHistory history_;
  std::array<Device, kDeviceCount> devices_;
  std::array<double, 2> outage_starts_{};
  double now_ = 0;
  double step_time_ = 0;
  double restart_time_ = INFINITY;
  std::size_t session_count_ = 0;
};

}  // namespace

AccessHistory generate_access_history(const ClientProfile& profile, std::uint64_t seed) {
  return AccessModel(profile, seed).generate_history();
}

}  // namespace chainkeeper

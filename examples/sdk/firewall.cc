// A stateful firewall: the outside reaches a subscriber only on flows that the subscriber opened.
#include <chainkeeper/host_id.h>
#include <nlohmann/json.hpp>

#include "functions.h"

using namespace chainkeeper;
using namespace std::chrono_literals;

namespace {

enum class DropReason : std::uint8_t { kUnsolicited, kTableFull };

struct Settings {
  Duration idle_timeout{};
  std::uint32_t max_flow_count = 0;     // Per partition.
  std::vector<Prefix> exempt_prefixes;  // Inside hosts that anyone may reach.
};

class Firewall : public Function {
 public:
  Firewall(TableSetup& setup, const Settings& settings)
      : settings_(settings), flows_(setup, "flows", {.max_row_count = settings.max_flow_count}) {
    flows_.set_group_function([](const FlowKey& key) { return get_host_id(key.local_address); });
  }

  bool prefetch_rows(const Packet& packet, int /*round*/) override {
    flows_.prefetch(packet.flow);
    return false;
  }

  void process_packet(const Packet& packet, Context& context) override {
    const auto is_local = [&](const Prefix& prefix) {
      return prefix.contains(packet.flow.local_address);
    };
    if (std::ranges::any_of(settings_.exempt_prefixes, is_local)) return;
    // An ICMP error has the flow that it quotes, so it passes exactly when that flow is open.
    if (!packet.is_outbound() || packet.is_icmp_error) {
      if (flows_.peek(packet.flow) == nullptr) context.drop(DropReason::kUnsolicited);
      return;
    }
    // Rounding makes a busy flow change its row, which is then replicated, once per second.
    const Time deadline =
        std::chrono::ceil<std::chrono::seconds>(packet.time + settings_.idle_timeout);
    const auto flow = flows_.find_or_insert(packet.flow, deadline);
    if (!flow) return context.drop(DropReason::kTableFull);
    flow.set_deadline(deadline);
  }

  void process_release(const IpAddress& subscriber, Context& /*context*/) override {
    flows_.visit_group(get_host_id(subscriber), [](auto flow) { flow.erase(); });
  }

  void process_command(const Json& command, Context& context) override {
    process_release(parse_address(command.at("close").get<std::string>()).value(), context);
    context.emit_event("firewall_close", {{"subscriber_ip", command.at("close")}});
  }

 private:
  Settings settings_;
  Table<FlowKey, std::uint8_t> flows_;  // Only the presence of a row matters.
};

FunctionFactory load_firewall(ConfigReader& config, const AddressPlan& /*plan*/) {
  const Settings settings{
      config.get_duration("idle_timeout", 5min),
      static_cast<std::uint32_t>(config.get_integer("max_flows", 1'000'000, 1, 100'000'000)),
      config.get_prefixes("exempt_prefixes")};
  return [settings](TableSetup& setup, std::uint32_t /*partition*/) {
    return std::make_unique<Firewall>(setup, settings);
  };
}

}  // namespace

FunctionType make_firewall_type() {
  return {.name = "firewall", .drop_reasons = {"unsolicited", "table_full"}, .load = load_firewall};
}

// A least-connections TCP load balancer for servers on the inside.
//
// A client's packets reach the partition of the virtual address, and a server's replies reach the
// partition of that server. The two meet in shared state, which holds the connections and loads.
#include <nlohmann/json.hpp>

#include "functions.h"

using namespace chainkeeper;
using namespace std::chrono_literals;

namespace {

constexpr std::size_t kMaxServerCount = 16;
constexpr std::uint32_t kMaxConnectionCount = 1'000'000;
constexpr Duration kIdleTimeout = 5min;
constexpr Duration kClosingTimeout = 10s;  // For the last acknowledgements and retransmissions.

enum class DropReason : std::uint8_t { kNoConnection, kBypass };

// Addresses are IPv4 in host byte order. Unused elements are 0.
using ServerList = std::array<std::uint32_t, kMaxServerCount>;

struct Client {
  std::uint32_t address = 0;
  std::uint32_t port = 0;
};

// Returns the server of the client's connection, which a SYN opens. Has no result if there is no
// such connection.
struct RoutePacket {
  static constexpr std::uint8_t kCode = 1;
  using Result = std::uint32_t;
  Client client;
  std::uint32_t replying_server = 0;  // 0 for a packet from the client.
  std::uint32_t tcp_flags = 0;
  ServerList servers{};  // The store has no configuration.

  // Finding the least load needs all loads in one shard.
  std::uint64_t get_shard_key() const { return 0; }
};

class Connections : public SharedState {
 public:
  explicit Connections(SharedSetup& setup)
      : connections_(setup, "connections", {.max_row_count = kMaxConnectionCount}),
        loads_(setup, "loads") {
    setup.add_operation<RoutePacket>(
        [this](const RoutePacket& operation, Time now) { return route_packet(operation, now); });
    connections_.set_expiry_handler([this](auto row, Context&) { mark_closed(*row, kBothSides); });
    loads_.set_describer(
        [](std::uint32_t server, std::uint32_t load, Time, Json& key, Json& value) {
          key = {{"server", to_string(IpAddress::from_ipv4(server))}};
          value = {{"connections", load}};
        });
  }

 private:
  static constexpr std::uint32_t kClientSide = 1;
  static constexpr std::uint32_t kServerSide = 2;
  static constexpr std::uint32_t kBothSides = kClientSide | kServerSide;

  struct Connection {
    std::uint32_t server = 0;
    std::uint32_t closed_sides = kBothSides;  // It counts as load until both have closed.
  };

  std::optional<std::uint32_t> route_packet(const RoutePacket& operation, Time now) {
    const bool is_reply = operation.replying_server != 0;
    const bool is_opening = !is_reply && (operation.tcp_flags & (kTcpSyn | kTcpAck)) == kTcpSyn;
    const auto row = is_opening ? connections_.find_or_insert(operation.client)
                                : connections_.find(operation.client);
    if (!row || (is_reply && row->server != operation.replying_server)) return std::nullopt;
    if (is_opening && row->closed_sides == kBothSides) {
      *row = {find_least_loaded(operation.servers), 0};
      ++*loads_.find_or_insert(row->server);
    }
    if ((operation.tcp_flags & kTcpRst) != 0) mark_closed(*row, kBothSides);
    if ((operation.tcp_flags & kTcpFin) != 0)
      mark_closed(*row, is_reply ? kServerSide : kClientSide);
    row.set_deadline(now + (row->closed_sides == kBothSides ? kClosingTimeout : kIdleTimeout));
    return row->server;
  }

  std::uint32_t find_least_loaded(const ServerList& servers) const {
    return std::ranges::min(servers, {}, [this](std::uint32_t server) {
      if (server == 0) return std::numeric_limits<std::uint32_t>::max();
      const std::uint32_t* load = loads_.peek(server);
      return load == nullptr ? 0 : *load;
    });
  }

  void mark_closed(Connection& connection, std::uint32_t sides) {
    if (connection.closed_sides == kBothSides) return;
    connection.closed_sides |= sides;
    if (connection.closed_sides != kBothSides) return;
    const auto load = loads_.find(connection.server);
    if (--*load == 0) load.erase();
  }

  Table<Client, Connection> connections_;
  Table<std::uint32_t, std::uint32_t> loads_;  // By server.
};

struct Settings {
  std::uint32_t virtual_address = 0;
  std::uint16_t port = 0;
  ServerList servers{};
};

class LoadBalancer : public Function {
 public:
  explicit LoadBalancer(const Settings& settings) : settings_(settings) {}

  void process_packet(const Packet& packet, Context& context) override {
    const FlowKey& flow = packet.flow;
    if (!packet.is_ipv4() || flow.protocol != kTcp || flow.local_port != settings_.port) return;
    const std::uint32_t local_address = flow.local_address.to_ipv4();
    const bool is_server = std::ranges::count(settings_.servers, local_address) > 0;
    if (!is_server && local_address != settings_.virtual_address) return;
    // Clients send only to the virtual address, and only servers reply.
    if (is_server != packet.is_outbound()) return context.drop(DropReason::kBypass);
    context.call(RoutePacket{.client = {flow.remote_address.to_ipv4(), flow.remote_port},
                             .replying_server = is_server ? local_address : 0,
                             .tcp_flags = packet.is_icmp_error ? 0U : packet.tcp_flags,
                             .servers = settings_.servers});
  }

  void complete_packet(const Packet& packet, std::span<const OperationResult> results,
                       Context& context) override {
    const std::optional<std::uint32_t> server = results.front().get_result<RoutePacket>();
    if (!server) return context.drop(DropReason::kNoConnection);
    context.translate(packet.is_outbound() ? settings_.virtual_address : *server, settings_.port);
  }

 private:
  Settings settings_;
};

std::uint32_t parse_inside_address(const ConfigReader& config, const AddressPlan& plan,
                                   std::string_view key, const std::string& text) {
  const std::optional<IpAddress> address = parse_address(text);
  if (!address || !address->is_ipv4() || !plan.is_subscriber(*address)) {
    config.reject(key, "\"" + text + "\" is not an IPv4 address in subscriber_prefixes");
  }
  return address->to_ipv4();
}

FunctionFactory load_load_balancer(ConfigReader& config, const AddressPlan& plan) {
  Settings settings{parse_inside_address(config, plan, "address", config.get_string("address", "")),
                    static_cast<std::uint16_t>(config.get_integer("port", 80, 1, 65535))};
  const std::vector<std::string> servers = config.get_strings("servers");
  if (servers.empty() || servers.size() > kMaxServerCount) {
    config.reject("servers", "expected 1 to " + std::to_string(kMaxServerCount) + " addresses");
  }
  std::ranges::transform(servers, settings.servers.begin(), [&](const std::string& text) {
    return parse_inside_address(config, plan, "servers", text);
  });
  return
      [settings](TableSetup&, std::uint32_t) { return std::make_unique<LoadBalancer>(settings); };
}

}  // namespace

FunctionType make_load_balancer_type() {
  return {.name = "load_balancer",
          .drop_reasons = {"no_connection", "bypass"},
          .load = load_load_balancer,
          .create_shared_state = [](SharedSetup& setup) {
            return std::make_unique<Connections>(setup);
          }};
}

#include "cli/interface_options.h"

#include <fmt/core.h>

#include "gateway/tun_interfaces.h"
#include "gateway/vxlan_interfaces.h"
#include "gateway/xdp_interfaces.h"
#include "runtime/record.h"

namespace chainkeeper {
namespace {

std::string format_flag(Side side, std::string_view name) {
  return fmt::format("--{}-{}", get_name(side), name);
}

void reject_if_set(bool is_set, std::string_view flag, std::string_view mode) {
  if (is_set) throw InputError(fmt::format("{} needs --mode {}", flag, mode));
}

void reject_flags_of_other_modes(const InterfaceOptions& options) {
  const bool is_tun = options.mode == "tun";
  const auto reject_unless_vxlan = [&](bool is_set, std::string_view flag) {
    reject_if_set(is_set && !options.mode.ends_with("vxlan"), flag, "vxlan or xdp-vxlan");
  };
  reject_unless_vxlan(options.listen_address.has_value(), "--listen");
  reject_unless_vxlan(options.has_fixed_source_port, "--fixed-source-port");
  for (const Side side : kSides) {
    const SideOptions& flags = options.sides[side];
    reject_if_set(flags.device && !is_tun, format_flag(side, "device"), "tun");
    reject_if_set(flags.network_namespace && !is_tun, format_flag(side, "netns"), "tun");
    reject_if_set(flags.peer && is_tun, format_flag(side, "peer"),
                  "vxlan, xdp-vxlan or xdp-ethernet");
    reject_unless_vxlan(flags.peer_mac.has_value(), format_flag(side, "peer-mac"));
    reject_unless_vxlan(flags.vni.has_value(), format_flag(side, "vni"));
  }
}

const std::string& require_flag(const std::optional<std::string>& value, std::string_view flag,
                                std::string_view mode) {
  if (!value) throw InputError(fmt::format("--mode {} needs {}", mode, flag));
  return *value;
}

SocketAddress parse_endpoint_flag(const std::optional<std::string>& value, std::string_view flag,
                                  std::string_view mode) {
  const std::string& text = require_flag(value, flag, mode);
  const auto address = resolve_socket_address(
      text.find(':') != std::string::npos ? text : fmt::format("{}:{}", text, kVxlanPort));
  if (!address || address->port == 0) {
    throw InputError(fmt::format("{}: \"{}\" is not HOST[:PORT] with an IPv4 host", flag, text));
  }
  return *address;
}

std::size_t check_mtu(Side side, const SideOptions& options) {
  if (options.mtu && (*options.mtu < kMinMtu || *options.mtu > kMaxPacketBytes)) {
    throw InputError(fmt::format("{} is {}, expected {} to {}", format_flag(side, "mtu"),
                                 *options.mtu, kMinMtu, kMaxPacketBytes));
  }
  return options.mtu.value_or(0);
}

TunOptions make_tun_options(Side side, const InterfaceOptions& options) {
  const SideOptions& flags = options.sides[side];
  return {flags.device.value_or(fmt::format("ck-{}", get_name(side))),
          flags.network_namespace.value_or(""), check_mtu(side, flags)};
}

VxlanOptions make_vxlan_options(Side side, const InterfaceOptions& options) {
  const SideOptions& flags = options.sides[side];
  const SocketAddress peer =
      parse_endpoint_flag(flags.peer, format_flag(side, "peer"), options.mode);
  const std::string mac_flag = format_flag(side, "peer-mac");
  const std::string& mac_text = require_flag(flags.peer_mac, mac_flag, options.mode);
  const auto peer_mac = parse_mac_address(mac_text);
  if (!peer_mac) {
    throw InputError(fmt::format("{}: \"{}\" is not a MAC address such as 02:00:00:00:00:01",
                                 mac_flag, mac_text));
  }
  const std::uint32_t vni = flags.vni.value_or(side == Side::kInside ? 1 : 2);
  if (vni > kMaxVni) {
    throw InputError(
        fmt::format("{} is {}, expected at most {}", format_flag(side, "vni"), vni, kMaxVni));
  }
  return {peer, *peer_mac, vni, check_mtu(side, flags), options.has_fixed_source_port};
}

EthernetOptions make_ethernet_options(Side side, const InterfaceOptions& options) {
  const SideOptions& flags = options.sides[side];
  const std::string flag = format_flag(side, "peer");
  reject_if_set(flags.peer && flags.peer->find(':') != std::string::npos, "a port in " + flag,
                "vxlan or xdp-vxlan");
  return {parse_endpoint_flag(flags.peer, flag, options.mode).ip, check_mtu(side, flags)};
}

void add_side_options(Command& command, Side side, SideOptions& options) {
  command.add_option(format_flag(side, "mtu BYTES"), options.mtu,
                     "The largest IP packet (default: the device's MTU, or the route's less 50)");
  command.add_option(format_flag(side, "device NAME"), options.device,
                     fmt::format("tun: the device (default ck-{})", get_name(side)));
  command.add_option(format_flag(side, "netns NAME"), options.network_namespace,
                     "tun: the network namespace of the device (default: this one)");
  command.add_option(
      format_flag(side, "peer HOST[:PORT]"), options.peer,
      "The router: its tunnel endpoint, or for xdp-ethernet its address on the link");
  command.add_option(format_flag(side, "peer-mac MAC"), options.peer_mac,
                     "VXLAN: the address of the router's VXLAN device");
  command.add_option(format_flag(side, "vni VNI"), options.vni,
                     fmt::format("VXLAN: the segment (default {})", side == Side::kInside ? 1 : 2));
}

}  // namespace

void add_interface_options(Command& command, InterfaceOptions& options) {
  command.add_option("--mode MODE", options.mode,
                     "tun (default), vxlan, xdp-vxlan or xdp-ethernet");
  command.add_option("--listen HOST[:PORT]", options.listen_address,
                     "VXLAN: the local tunnel endpoint (default port 4789)");
  // It saves about 15% in the socket mode, and is off because routers spread tunnels by their
  // source port. Turn it on if the peers do not (journal/gateway-threads-and-xdp.md).
  command.add_flag("--fixed-source-port", options.has_fixed_source_port,
                   "VXLAN: send from the listening port, instead of one that depends on the flow");
  for (const Side side : kSides) add_side_options(command, side, options.sides[side]);
}

InterfaceOpener make_interface_opener(const InterfaceOptions& options) {
  const std::string& mode = options.mode;
  if (mode != "tun" && mode != "vxlan" && mode != "xdp-vxlan" && mode != "xdp-ethernet") {
    throw InputError(
        fmt::format("--mode is \"{}\", expected tun, vxlan, xdp-vxlan or xdp-ethernet", mode));
  }
  reject_flags_of_other_modes(options);
  const auto make_sides = [&](auto make) {
    return BySide<decltype(make(Side::kInside, options))>{make(Side::kInside, options),
                                                          make(Side::kOutside, options)};
  };
  if (mode == "tun") return std::bind_front(open_tun_interface_set, make_sides(make_tun_options));
  if (mode == "xdp-ethernet") {
    return std::bind_front(open_xdp_ethernet_interfaces, make_sides(make_ethernet_options));
  }
  const SocketAddress address = parse_endpoint_flag(options.listen_address, "--listen", mode);
  const BySide<VxlanOptions> segments = make_sides(make_vxlan_options);
  if (mode == "xdp-vxlan") return std::bind_front(open_xdp_vxlan_interfaces, address, segments);
  return std::bind_front(open_vxlan_interface_set, address, segments);
}

}  // namespace chainkeeper

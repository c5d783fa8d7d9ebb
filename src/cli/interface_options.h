// The flags that describe the two interfaces of a gateway.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "cli/command.h"
#include "gateway/interfaces.h"

namespace chainkeeper {

struct SideOptions {
  std::optional<std::uint32_t> mtu;
  std::optional<std::string> device;
  std::optional<std::string> network_namespace;
  std::optional<std::string> peer;
  std::optional<std::string> peer_mac;
  std::optional<std::uint32_t> vni;
};

struct InterfaceOptions {
  std::string mode = "tun";
  std::optional<std::string> listen_address;
  bool has_fixed_source_port = false;
  BySide<SideOptions> sides;
};

void add_interface_options(Command& command, InterfaceOptions& options);

using InterfaceOpener = std::function<std::unique_ptr<InterfaceSet>()>;

// Validates the flags at once. The interfaces open later, because an open one attracts traffic.
// Throws InputError.
InterfaceOpener make_interface_opener(const InterfaceOptions& options);

}  // namespace chainkeeper

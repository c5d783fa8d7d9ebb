#include <algorithm>
#include <array>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/output.h"
#include "net/packet_authentication.h"
#include "net/process_keys.h"

namespace chainkeeper {
namespace {

// These reach no cluster, so they work before the key file exists.
constexpr std::array kKeylessCommands{"check", "events", "generate", "keygen", "verify"};

}  // namespace

void add_key_option(Command& program) {
  auto& path = program.create_options<std::filesystem::path>();
  program.add_common_option(
      "--key-file FILE", path,
      fmt::format("Cluster key, required on any address but loopback; default ${}",
                  kKeyFileVariable));
  program.set_action([&path, &program] {
    if (std::ranges::count(kKeylessCommands, program.get_selected_name()) != 0) return kExitSuccess;
    get_packet_authentication();  // Refuses a bad value before any child process starts.
    load_inheritable_keys(path);
    return kExitSuccess;
  });
}

void add_keygen_command(Command& program) {
  Command& command = program.add_subcommand("keygen", "Write a new cluster key to a new file");
  auto& path = command.create_options<std::filesystem::path>();
  command.add_required_option("FILE", path, "Copy it to every host, readable only by its owner");
  bool& prints_json = command.create_options<bool>();
  command.add_flag("--json", prints_json, "Print the result as JSON");
  command.set_action([&path, &prints_json] {
    generate_key_file(path);
    if (prints_json) print_json({{"path", path.string()}});
    return kExitSuccess;
  });
}

}  // namespace chainkeeper

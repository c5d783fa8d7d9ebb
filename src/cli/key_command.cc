#include <algorithm>
#include <array>
#include <cstdlib>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/output.h"
#include "net/cluster_key.h"
#include "net/packet_authentication.h"

namespace chainkeeper {
namespace {

// Holds the path, never the key. Child processes get the key file through it.
constexpr const char* kKeyFileVariable = "CHAINKEEPER_KEY_FILE";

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
    if (!path.empty()) setenv(kKeyFileVariable, std::filesystem::absolute(path).c_str(), 1);
    const char* selected_path = std::getenv(kKeyFileVariable);
    if (selected_path != nullptr && *selected_path != '\0') {
      set_process_key(ClusterKey::read_file(selected_path));
      // Child processes need this key, whatever happens to the file.
      setenv(kKeyFileVariable, get_process_key()->create_inherited_file().c_str(), 1);
    }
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
    ClusterKey::generate_file(path);
    if (prints_json) print_json({{"path", path.string()}});
    return kExitSuccess;
  });
}

}  // namespace chainkeeper

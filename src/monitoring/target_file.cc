#include "monitoring/target_file.h"

#include <cstdlib>

#include <absl/strings/str_replace.h>
#include <nlohmann/json.hpp>

#include "base/json_text.h"
#include "net/atomic_file.h"

namespace chainkeeper {
namespace {

std::filesystem::path get_target_path(const std::filesystem::path& directory,
                                      const std::string& node_name) {
  return directory / (absl::StrReplaceAll(node_name, {{"/", "_"}}) + ".json");
}

}  // namespace

// Prometheus must never read half of a file.
void write_target_file(const std::filesystem::path& directory, const std::string& node_name,
                       const SocketAddress& address) {
  const nlohmann::json target{{"targets", {to_string(address)}},
                              {"labels", {{"instance", node_name}}}};
  std::filesystem::create_directories(directory);
  write_file_atomically(get_target_path(directory, node_name),
                        format_json_line(nlohmann::json::array({target})) + '\n');
}

void remove_inherited_target_file(const std::string& node_name) {
  const char* directory = std::getenv(kTargetDirectoryVariable);
  if (directory == nullptr || *directory == '\0') return;
  std::error_code ignored;
  std::filesystem::remove(get_target_path(directory, node_name), ignored);
}

}  // namespace chainkeeper

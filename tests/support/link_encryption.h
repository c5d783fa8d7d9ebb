#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/node_id.h"
#include "net/cluster_key.h"
#include "net/message_buffer.h"

namespace chainkeeper {

inline ClusterKey create_random_key() {
  const std::filesystem::path path =
      std::filesystem::temp_directory_path() / ("key-" + std::to_string(generate_random_id()));
  ClusterKey::generate_file(path);
  const ClusterKey key = ClusterKey::read_file(path);
  std::filesystem::remove(path);
  return key;
}

inline std::vector<std::uint8_t> flatten_message(const MessageBuffer& message) {
  std::vector<std::uint8_t> bytes;
  message.visit_parts([&](ByteView part) { bytes.insert(bytes.end(), part.begin(), part.end()); });
  return bytes;
}

}  // namespace chainkeeper

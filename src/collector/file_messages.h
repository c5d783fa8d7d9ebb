// Messages between the file servers of two collectors. No other node gets them, so their types are
// no MessageType.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/added_field.h"
#include "collector/closed_files.h"

namespace chainkeeper {

struct ListMissingFiles {
  static constexpr std::uint8_t kType = 1;
  std::uint64_t request_id = 0;
  CollectedRanges known;
  AddedField<8, CollectorId> collector_id;  // Of the sender.
};

struct MissingFileList {
  static constexpr std::uint8_t kType = 2;
  std::uint64_t request_id = 0;
  std::vector<SealedFileName> names;
  bool is_complete = false;  // Otherwise a file that is not yet sealed may be missing too.
};

struct FetchFilePart {
  static constexpr std::uint8_t kType = 3;
  std::uint64_t request_id = 0;
  SealedFileName name;
  std::uint64_t offset = 0;
};

struct FilePart {
  static constexpr std::uint8_t kType = 4;
  std::uint64_t request_id = 0;
  std::string bytes;  // Empty at the end, and for a file that cannot be read.
};

// Each collector sends it to the others periodically. It has no reply.
struct ExportReportMessage {
  static constexpr std::uint8_t kType = 5;
  std::string report;  // See Exporter.
};

}  // namespace chainkeeper

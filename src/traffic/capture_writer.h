#pragma once

#include <filesystem>

#include "chainkeeper/bytes.h"
#include "chainkeeper/time.h"
#include "traffic/output_file.h"

namespace chainkeeper {

// Writes a pcap file of raw IP packets.
class CaptureWriter {
 public:
  // Replaces the file at `path`. Throws InputError if it cannot be created.
  CaptureWriter(const std::filesystem::path& path, bool has_nanosecond_times);

  void write_packet(Time time, ByteView packet);

  // Throws std::system_error if any write has failed.
  void flush() { file_.flush(); }

 private:
  OutputFile file_;
  bool has_nanosecond_times_;
};

}  // namespace chainkeeper

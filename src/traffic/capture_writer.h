#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "chainkeeper/bytes.h"
#include "chainkeeper/time.h"

struct pcap_dumper;

namespace chainkeeper {

// Writes a pcap file of raw IP packets.
class CaptureWriter {
 public:
  // Replaces the file at `path`. Throws InputError if it cannot be created.
  CaptureWriter(const std::filesystem::path& path, bool has_nanosecond_times);

  void write_packet(Time time, ByteView packet);

  // Throws std::system_error if any write has failed.
  void flush();

 private:
  std::filesystem::path path_;
  bool has_nanosecond_times_;
  std::vector<char> buffer_;
  std::unique_ptr<pcap_dumper, void (*)(pcap_dumper*)> dumper_;
};

}  // namespace chainkeeper

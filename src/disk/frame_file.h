// A frame file is a header and a sequence of checksummed frames. The header says how many bytes
// were flushed, so a reader can tell the torn end that a power cut leaves from damage.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "disk/file_system.h"

namespace chainkeeper::disk {

// Covers the framing, and the content of the frames in image_format.h.
inline constexpr std::uint32_t kFormatVersion = 1;

// Returns the frames before the first incomplete one, as slices of `file`. Throws DecodeError if
// that omits a flushed byte, or if the file has another format.
std::vector<SharedBytes> read_frames(const SharedBytes& file);

enum class WriteKind : std::uint8_t {
  kReplace,  // Whenever the power fails, the file has its old or its new frames in full.
  kAppend,
  kFlushedAppend,
  kRemove,
  kProbe,  // Fails unless a kReplace of `probe_byte_count` bytes fits. It changes no file.
};

struct WriteRequest {
  std::string file_name;
  WriteKind kind = WriteKind::kAppend;
  std::vector<SharedBytes> frames;  // No other object may refer to their buffers.
  std::uint64_t probe_byte_count = 0;
};

struct WriteResult {
  std::string error;  // Empty after a success.
};

class FrameWriter {
 public:
  explicit FrameWriter(FileSystem& files) : files_(files) {}

  // Blocks until all `requests` are done, and returns their results in order. Appends to one file
  // share one flush, and the files are flushed together. An append fails unless this writer has
  // replaced the file, and no request for it has failed since.
  std::vector<WriteResult> execute_requests(std::span<const WriteRequest> requests);

 private:
  void execute_request(const WriteRequest& request);
  void replace_file(const WriteRequest& request);
  void write_probe(std::uint64_t byte_count);
  std::uint64_t get_file_size(const std::string& name) const;
  // Returns the offset after the frames.
  std::uint64_t write_frames(const std::string& name, std::uint64_t offset,
                             std::span<const SharedBytes> frames);

  FileSystem& files_;
  std::map<std::string, std::uint64_t> file_sizes_;  // Of the files that accept appends.
};

}  // namespace chainkeeper::disk

#include "disk/frame_file.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <optional>
#include <random>
#include <system_error>

#include "base/byte_reader.h"
#include "base/byte_writer.h"

namespace chainkeeper::disk {
namespace {

constexpr std::array<char, 12> kMagic{'c', 'h', 'a', 'i', 'n', 'k', 'e', 'e', 'p', 'e', 'r', '\n'};

// All files share one partial name, so failures leave at most one partial file.
constexpr const char* kPartialName = "partial";
constexpr std::size_t kProbeChunkBytes = std::size_t{1} << 20U;

struct FileHeader {
  std::array<char, 12> magic = kMagic;
  std::uint32_t format_version = kFormatVersion;
  std::uint64_t flushed_byte_count = 0;
  std::uint64_t checksum = 0;  // Of the other fields.

  std::uint64_t compute_checksum() const {
    return XXH3_64bits(this, offsetof(FileHeader, checksum));
  }
};

static_assert(sizeof(FileHeader) <= FileSystem::kSectorBytes);

struct FrameHeader {
  std::uint64_t byte_count = 0;
  std::uint64_t checksum = 0;  // Of the content, with the frame's offset as the seed.
};

FileHeader make_file_header(std::uint64_t flushed_byte_count) {
  FileHeader header{.flushed_byte_count = flushed_byte_count};
  header.checksum = header.compute_checksum();
  return header;
}

std::optional<ByteView> find_frame(ByteView file, std::uint64_t offset) {
  if (file.size() - offset < sizeof(FrameHeader)) return std::nullopt;
  const auto header = load_unaligned<FrameHeader>(&file[offset]);
  const ByteView rest = file.subspan(offset + sizeof(FrameHeader));
  if (header.byte_count > rest.size() ||
      header.checksum != XXH3_64bits_withSeed(rest.data(), header.byte_count, offset)) {
    return std::nullopt;
  }
  return rest.first(header.byte_count);
}

}  // namespace

std::vector<SharedBytes> read_frames(const SharedBytes& file) {
  const auto header = ByteReader(file).read<FileHeader>();
  if (header.magic != kMagic || header.checksum != header.compute_checksum()) {
    throw DecodeError("its header is damaged");
  }
  if (header.format_version != kFormatVersion) {
    throw DecodeError(
        fmt::format("it has format {}, expected {}", header.format_version, kFormatVersion));
  }
  std::vector<SharedBytes> frames;
  std::uint64_t offset = sizeof(FileHeader);
  while (const std::optional<ByteView> frame = find_frame(file.get_view(), offset)) {
    frames.push_back(file.slice(*frame));
    offset += sizeof(FrameHeader) + frame->size();
  }
  if (offset < header.flushed_byte_count) {
    throw DecodeError(fmt::format("it is damaged at offset {}, and {} bytes were flushed", offset,
                                  header.flushed_byte_count));
  }
  return frames;
}

std::vector<WriteResult> FrameWriter::execute_requests(std::span<const WriteRequest> requests) {
  std::map<std::string, std::string> errors;  // By file. One fails all its requests of this call.
  const auto run_guarded = [&](const std::string& name, const auto& step) {
    try {
      if (!errors.contains(name)) step();
    } catch (const std::system_error& error) {
      errors[name] = error.what();
    }
  };
  std::map<std::string, bool> needs_flush;
  for (const WriteRequest& request : requests) {
    run_guarded(request.file_name, [&] { execute_request(request); });
    if (request.kind != WriteKind::kAppend) {
      needs_flush[request.file_name] = request.kind == WriteKind::kFlushedAppend;
    }
  }
  // Invariant: the header on the disk covers every frame whose flush has been reported, and no
  // frame that a power cut can tear. So it needs a flush of its own, after that of the frames.
  std::vector<std::string> names;
  for (const auto& [name, is_needed] : needs_flush) {
    if (is_needed) names.push_back(name);
  }
  const auto flush_files = [&] {
    std::erase_if(names, [&](const std::string& name) { return errors.contains(name); });
    errors.merge(files_.flush_files(names));
  };
  flush_files();
  for (const std::string& name : names) {
    run_guarded(name, [&] {
      files_.write_file(name, 0, get_bytes(make_file_header(get_file_size(name))));
    });
  }
  flush_files();
  for (const auto& [name, error] : errors) file_sizes_.erase(name);
  std::vector<WriteResult> results;
  results.reserve(requests.size());
  for (const WriteRequest& request : requests) results.push_back({errors[request.file_name]});
  return results;
}

void FrameWriter::execute_request(const WriteRequest& request) {
  const std::string& name = request.file_name;
  if (request.kind == WriteKind::kReplace) return replace_file(request);
  if (request.kind == WriteKind::kProbe) return write_probe(request.probe_byte_count);
  if (request.kind == WriteKind::kRemove) {
    file_sizes_.erase(name);
    return files_.remove_file(name);
  }
  const std::uint64_t end_offset = write_frames(name, get_file_size(name), request.frames);
  file_sizes_[name] = end_offset;
}

void FrameWriter::replace_file(const WriteRequest& request) {
  files_.create_file(kPartialName);
  const std::uint64_t byte_count = write_frames(kPartialName, sizeof(FileHeader), request.frames);
  files_.write_file(kPartialName, 0, get_bytes(make_file_header(byte_count)));
  files_.flush_file(kPartialName);
  files_.rename_file(kPartialName, request.file_name);
  files_.flush_directory();
  file_sizes_[request.file_name] = byte_count;
}

void FrameWriter::write_probe(std::uint64_t byte_count) {
  // A file system that compresses would store equal bytes in no space.
  std::vector<std::uint64_t> words(std::min<std::uint64_t>(byte_count, kProbeChunkBytes) / 8 + 1);
  std::ranges::generate(words, std::mt19937_64(byte_count));
  const ByteView chunk(reinterpret_cast<const std::uint8_t*>(words.data()), 8 * words.size());
  files_.create_file(kPartialName);
  for (std::uint64_t offset = 0; offset <= byte_count; offset += chunk.size())
    files_.write_file(kPartialName, offset, chunk);
  files_.flush_file(kPartialName);
  files_.remove_file(kPartialName);
}

std::uint64_t FrameWriter::get_file_size(const std::string& name) const {
  const auto found = file_sizes_.find(name);
  if (found != file_sizes_.end()) return found->second;
  throw std::system_error(std::make_error_code(std::errc::io_error),
                          fmt::format("an earlier write to {}/{} failed", files_.get_path(), name));
}

std::uint64_t FrameWriter::write_frames(const std::string& name, std::uint64_t offset,
                                        std::span<const SharedBytes> frames) {
  ByteWriter bytes;
  for (const SharedBytes& frame : frames) {
    bytes.write(FrameHeader{
        frame.size(), XXH3_64bits_withSeed(frame.data(), frame.size(), offset + bytes.size())});
    bytes.write_bytes(frame.get_view());
  }
  files_.write_file(name, offset, bytes.get_view());
  return offset + bytes.size();
}

}  // namespace chainkeeper::disk

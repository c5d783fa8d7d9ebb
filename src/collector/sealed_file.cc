#include "collector/sealed_file.h"

#include <fcntl.h>
#include <zstd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>
#include <set>

#include <fmt/core.h>

#include "base/codec.h"
#include "chainkeeper/config.h"
#include "collector/event_files.h"
#include "collector/line_hash.h"

namespace chainkeeper {
namespace {

// Bounds the memory that a damaged size takes. It exceeds the longest line.
constexpr std::uint64_t kMaxFrameContentBytes = std::uint64_t{256} << 20U;

using Decompressor = std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)>;

Decompressor make_decompressor() { return {ZSTD_createDCtx(), ZSTD_freeDCtx}; }

InputError make_damage_error(const std::filesystem::path& path, std::string_view cause) {
  return InputError(fmt::format("{}: the file is damaged: {}", path.string(), cause));
}

template <typename Value>
Value decode_text(const std::string& bytes) {
  ByteReader reader(get_text_bytes(bytes));
  return decode<Value>(reader);
}

class DecompressingStream final : private std::streambuf, public std::istream {
 public:
  explicit DecompressingStream(const std::filesystem::path& path)
      : std::istream(this),
        path_(path),
        file_(path, std::ios::binary),
        remaining_byte_count_(SealedFile(path).get_summary().coverage.byte_count) {
    check_system_call(file_ ? 0 : -1, "cannot read " + path.string());
    exceptions(badbit);
  }

 private:
  std::streambuf::int_type underflow() override {
    ZSTD_outBuffer output{output_bytes_.data(), output_bytes_.size(), 0};
    // The end of a frame has its checksum.
    while (output.pos == 0 && (remaining_byte_count_ > 0 || is_within_frame_)) {
      if (input_.pos == input_.size) read_input();
      const std::size_t result = ZSTD_decompressStream(decompressor_.get(), &output, &input_);
      if (ZSTD_isError(result) != 0) throw make_damage_error(path_, ZSTD_getErrorName(result));
      is_within_frame_ = result != 0;
    }
    if (output.pos > remaining_byte_count_) throw make_damage_error(path_, "it is too long");
    if (output.pos == 0) return std::streambuf::traits_type::eof();
    remaining_byte_count_ -= output.pos;
    setg(output_bytes_.data(), output_bytes_.data(), output_bytes_.data() + output.pos);
    return std::streambuf::traits_type::to_int_type(output_bytes_[0]);
  }

  // The index follows the lines, so the input does not end before them.
  void read_input() {
    const auto count = file_.read(input_bytes_.data(), std::ssize(input_bytes_)).gcount();
    check_system_call(file_.bad() ? -1 : 0, "cannot read " + path_.string());
    if (count == 0) throw make_damage_error(path_, "lines are missing");
    input_ = {input_bytes_.data(), static_cast<std::size_t>(count), 0};
  }

  std::filesystem::path path_;
  std::ifstream file_;
  std::uint64_t remaining_byte_count_;
  bool is_within_frame_ = false;
  Decompressor decompressor_ = make_decompressor();
  std::vector<char> input_bytes_ = std::vector<char>(std::size_t{32} << 10U);
  std::vector<char> output_bytes_ = std::vector<char>(ZSTD_DStreamOutSize());
  ZSTD_inBuffer input_{};
};

}  // namespace

SealedFile::SealedFile(std::filesystem::path path) : path_(std::move(path)) {
  const std::string description = "cannot read " + path_.string();
  descriptor_ =
      FileDescriptor(check_system_call(open(path_.c_str(), O_RDONLY | O_CLOEXEC), description));
  byte_count_ = check_system_call(lseek(descriptor_.get(), 0, SEEK_END), description);
  posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_RANDOM);
  const std::uint64_t summary_end = byte_count_ - sizeof(SealedTrailer);
  report_damage([&] {
    const auto trailer = decode_text<SealedTrailer>(read_bytes(summary_end, sizeof(SealedTrailer)));
    if (trailer.format_version != kSealedFormatVersion) {
      throw DecodeError(fmt::format("it is truncated, or has format version {} instead of {}",
                                    trailer.format_version, kSealedFormatVersion));
    }
    summary_ = decode_text<SealedSummary>(
        read_frame(trailer.summary_offset, summary_end - trailer.summary_offset));
  });
}

bool SealedFile::has_events(const TimeInterval& range, std::string_view type) const {
  const std::string escaped_type = escape_key_value(type);
  return std::ranges::any_of(summary_.type_intervals, [&](const auto& entry) {
    return (type.empty() || entry.first == escaped_type) && entry.second.overlaps(range);
  });
}

void SealedFile::find_entries(const EventKey& key, std::vector<IndexEntry>& entries) const {
  find_hashed_entries({hash_event_key(key.field, escape_key_value(key.value))}, entries);
}

void SealedFile::find_hashed_entries(std::vector<std::uint32_t> hashes,
                                     std::vector<IndexEntry>& entries) const {
  std::ranges::sort(hashes);
  std::set<std::uint32_t> bucket_indexes;
  for (const std::uint32_t hash : hashes)
    bucket_indexes.insert(get_bucket_index(hash, summary_.bucket_count));
  for (const std::uint32_t index : bucket_indexes) {
    std::ranges::copy_if(read_bucket(index), std::back_inserter(entries),
                         [&](const IndexEntry& entry) {
                           return std::ranges::binary_search(hashes, entry.key_hash);
                         });
  }
}

void SealedFile::visit_frame_lines(std::vector<IndexEntry> entries,
                                   const std::function<void(std::string_view)>& visit) const {
  std::ranges::sort(entries, {}, &IndexEntry::frame_offset);
  entries.erase(std::ranges::unique(entries, {}, &IndexEntry::frame_offset).begin(), entries.end());
  report_damage([&] {
    for (const IndexEntry& entry : entries) {
      std::string lines = read_frame(entry.frame_offset, entry.frame_byte_count);
      for (std::size_t start = 0, end = 0; start < lines.size(); start = end + 1) {
        end = std::min(lines.find('\n', start), lines.size());
        const std::span<char> line(&lines[start], end - start);
        if (!has_line_hash({line.data(), line.size()})) throw DecodeError("a line has no hash");
        visit(remove_line_hash(line));
      }
    }
  });
}

void SealedFile::check_integrity() const {
  open_event_stream(path_)->ignore(std::numeric_limits<std::streamsize>::max());
  for (std::uint32_t index = 0; index < summary_.bucket_count; ++index) read_bucket(index);
}

std::string SealedFile::read_bytes(std::uint64_t offset, std::uint64_t byte_count) const {
  if (offset > byte_count_ || byte_count > byte_count_ - offset) {
    throw DecodeError(fmt::format("it has no {} bytes at offset {}", byte_count, offset));
  }
  std::string bytes(byte_count, '\0');
  const ssize_t count = pread(descriptor_.get(), bytes.data(), byte_count, offset);
  if (count < 0) check_system_call(count, "cannot read " + path_.string());
  if (count != std::ssize(bytes)) throw DecodeError("it has become shorter");
  return bytes;
}

std::string SealedFile::read_frame(std::uint64_t offset, std::uint64_t byte_count) const {
  thread_local const Decompressor decompressor = make_decompressor();
  const std::string frame = read_bytes(offset, byte_count);
  // The values for an invalid frame are the largest ones.
  const std::uint64_t content_byte_count = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (content_byte_count == 0 || content_byte_count > kMaxFrameContentBytes) {
    throw DecodeError(fmt::format("offset {} has no valid frame", offset));
  }
  std::string content(content_byte_count, '\0');
  const std::size_t result = ZSTD_decompressDCtx(decompressor.get(), content.data(), content.size(),
                                                 frame.data(), frame.size());
  if (ZSTD_isError(result) != 0) {
    throw DecodeError(fmt::format("the frame at offset {}: {}", offset, ZSTD_getErrorName(result)));
  }
  return content;
}

std::vector<IndexEntry> SealedFile::read_bucket(std::uint32_t index) const {
  IndexBucket bucket;
  report_damage([&] {
    using Offsets = std::pair<std::uint32_t, std::uint32_t>;
    const auto [start, end] = decode_text<Offsets>(read_bytes(
        summary_.bucket_offsets_offset + (sizeof(std::uint32_t) * index), sizeof(Offsets)));
    bucket = decode_text<IndexBucket>(read_frame(start, end - start));
    if (bucket.index != index) throw DecodeError(fmt::format("bucket {} is missing", index));
  });
  std::vector<IndexEntry> entries(bucket.transposed_entries.size() / sizeof(IndexEntry));
  const std::span<std::byte> bytes = std::as_writable_bytes(std::span(entries));
  for (std::size_t column = 0, position = 0; column < sizeof(IndexEntry); ++column) {
    for (std::size_t offset = column; offset < bytes.size(); offset += sizeof(IndexEntry)) {
      bytes[offset] = static_cast<std::byte>(bucket.transposed_entries[position++]);
    }
  }
  return entries;
}

void SealedFile::report_damage(const std::function<void()>& read) const {
  try {
    read();
  } catch (const std::system_error&) {
    throw;
  } catch (const std::exception& error) {
    throw make_damage_error(path_, error.what());
  }
}

std::unique_ptr<std::istream> open_event_stream(const std::filesystem::path& path) {
  if (is_sealed_path(path)) return std::make_unique<DecompressingStream>(path);
  auto file = std::make_unique<std::ifstream>(path);
  check_system_call(*file ? 0 : -1, "cannot read " + path.string());
  return file;
}

}  // namespace chainkeeper

#include "collector/file_sealer.h"

#include <fcntl.h>
#include <zstd.h>

#include <algorithm>
#include <charconv>
#include <memory>

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include "base/codec.h"
#include "chainkeeper/config.h"
#include "collector/event_files.h"
#include "collector/event_key.h"
#include "collector/event_line.h"
#include "collector/file_fingerprint.h"
#include "collector/line_hash.h"
#include "collector/sealed_file.h"
#include "net/durable_file.h"

namespace chainkeeper {
namespace {

// A look-up decompresses one frame for each line that it needs, and one bucket of each file.
constexpr std::size_t kLineFrameBytes = std::size_t{32} << 10U;
constexpr std::size_t kEntriesPerBucket = 256;

// Returns `fallback` unless `line` has `key` and then a port.
std::uint16_t peek_port(std::string_view line, std::string_view key, std::uint16_t fallback) {
  if (const std::size_t start = line.find(key); start != line.npos) {
    std::from_chars(line.data() + start + key.size(), line.data() + line.size(), fallback);
  }
  return fallback;
}

class SealedFileBuilder {
 public:
  explicit SealedFileBuilder(Coverage coverage) : summary_{.coverage = std::move(coverage)} {
    ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_checksumFlag, 1);
  }

  // `line` has its hash, and no newline.
  void add_line(std::string& line) {
    if (!is_line_hash_valid(line, plain_byte_count_)) {
      throw InputError("the file is damaged: the line does not match its line_hash");
    }
    frame_lines_.append(line).push_back('\n');
    const bool is_header =
        std::exchange(plain_byte_count_, plain_byte_count_ + line.size() + 1) == 0;
    const std::string_view event = remove_line_hash(line);
    if (is_header) {
      summary_.header = event;
    } else {
      index_event(event);
    }
    if (frame_lines_.size() >= kLineFrameBytes) finish_frame();
  }

  bool has_covered_lines() const { return plain_byte_count_ >= summary_.coverage.byte_count; }

  ByteView finish_file() {
    if (plain_byte_count_ != summary_.coverage.byte_count) {
      throw InputError("the file does not end where its coverage does");
    }
    finish_frame();
    content_.write<std::uint32_t>(ZSTD_MAGIC_SKIPPABLE_START);
    content_.write<std::uint32_t>(0);
    const std::uint32_t skipped_offset = get_offset();
    append_index();
    summary_.type_intervals = intervals_.get_intervals();
    const SealedTrailer trailer{get_offset()};
    append_frame(encode_to_bytes(summary_).get_view());
    encode(content_, trailer);
    store_unaligned<std::uint32_t>(content_.data() + skipped_offset - sizeof(std::uint32_t),
                                   get_offset() - skipped_offset);
    return content_.get_view();
  }

 private:
  void index_event(std::string_view line) {
    const std::optional<EventPrefix> prefix = peek_prefix(line);
    if (!prefix) throw InputError("the line is not an event");
    intervals_.add_event(line, *prefix);
    if (is_late_session_end(*prefix)) {
      entries_.push_back({hash_event_key(KeyField::kEventType, kLateSessionEndType)});
    }
    visit_line_keys(line, [&](KeyField field, std::string_view value) {
      IndexEntry& entry = entries_.emplace_back(IndexEntry{hash_event_key(field, value)});
      if (field != KeyField::kPublicIp || !prefix->event_type.ends_with(kBlockEvent)) return;
      entry.first_port = peek_port(line, R"("first_port":)", entry.first_port);
      entry.last_port = peek_port(line, R"("last_port":)", entry.last_port);
    });
  }

  void finish_frame() {
    if (frame_lines_.empty()) return;
    const std::uint32_t offset = get_offset();
    append_frame(get_text_bytes(frame_lines_));
    frame_lines_.clear();
    const auto first = entries_.begin() + finished_entry_count_;
    std::sort(first, entries_.end());
    entries_.erase(std::unique(first, entries_.end()), entries_.end());
    for (; finished_entry_count_ < std::ssize(entries_); ++finished_entry_count_) {
      entries_[finished_entry_count_].frame_offset = offset;
      entries_[finished_entry_count_].frame_byte_count = get_offset() - offset;
    }
  }

  void append_index() {
    std::ranges::sort(entries_);
    summary_.bucket_count = (entries_.size() / kEntriesPerBucket) + 1;
    std::vector<std::uint32_t> offsets{get_offset()};
    auto first = entries_.begin();
    for (std::uint32_t index = 0; index < summary_.bucket_count; ++index) {
      const auto end = std::find_if(first, entries_.end(), [&](const IndexEntry& entry) {
        return get_bucket_index(entry.key_hash, summary_.bucket_count) > index;
      });
      const auto bytes = std::as_bytes(std::span(std::exchange(first, end), end));
      IndexBucket bucket{index};
      for (std::size_t column = 0; column < sizeof(IndexEntry); ++column) {
        for (std::size_t offset = column; offset < bytes.size(); offset += sizeof(IndexEntry)) {
          bucket.transposed_entries.push_back(static_cast<char>(bytes[offset]));
        }
      }
      append_frame(encode_to_bytes(bucket).get_view());
      offsets.push_back(get_offset());
    }
    summary_.bucket_offsets_offset = get_offset();
    for (const std::uint32_t offset : offsets) content_.write(offset);
  }

  void append_frame(ByteView bytes) {
    frame_.resize(ZSTD_compressBound(bytes.size()));
    const std::size_t result =
        ZSTD_compress2(compressor_.get(), frame_.data(), frame_.size(), bytes.data(), bytes.size());
    if (ZSTD_isError(result) != 0) throw std::runtime_error(ZSTD_getErrorName(result));
    content_.write_bytes({frame_.data(), result});
  }

  std::uint32_t get_offset() const {
    if (content_.size() > UINT32_MAX) throw InputError("the sealed file would exceed 4 GiB");
    return content_.size();
  }

  SealedSummary summary_;
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> compressor_{ZSTD_createCCtx(),
                                                                   ZSTD_freeCCtx};
  TypeIntervalBuilder intervals_;
  std::uint64_t plain_byte_count_ = 0;
  std::string frame_lines_;
  std::vector<IndexEntry> entries_;
  std::ptrdiff_t finished_entry_count_ = 0;  // The others are those of `frame_lines_`.
  std::vector<std::uint8_t> frame_;
  ByteWriter content_;
};

}  // namespace

void write_sealed_file(const std::filesystem::path& plain_path, Coverage coverage,
                       const std::filesystem::path& sealed_path) {
  SealedFileBuilder builder(std::move(coverage));
  const std::unique_ptr<std::istream> stream = open_event_stream(plain_path);
  std::size_t line_number = 1;
  ByteView content;
  try {
    for (std::string line; !builder.has_covered_lines() && std::getline(*stream, line);
         ++line_number) {
      builder.add_line(line);
    }
    content = builder.finish_file();
  } catch (const std::exception& error) {
    throw InputError(fmt::format("{}:{}: {}", plain_path.string(), line_number, error.what()));
  }
  const std::filesystem::path partial_path = sealed_path.string() + ".partial";
  const absl::Cleanup free_space = [&] {
    std::error_code ignored;
    remove(partial_path, ignored);
  };
  write_durably(partial_path, O_TRUNC, 0, content);
  permissions(partial_path, status(plain_path).permissions());
  last_write_time(partial_path, last_write_time(plain_path));
  rename(partial_path, sealed_path);
  sync_directory(absolute(sealed_path).parent_path());
}

std::optional<Coverage> find_sealable_coverage(const std::filesystem::path& plain_path) {
  const std::filesystem::path coverage_path = get_coverage_path(plain_path);
  if (!exists(coverage_path) || !is_hashed_file(plain_path)) return std::nullopt;
  Coverage coverage = read_coverage(coverage_path);
  if (coverage.byte_count > file_size(plain_path) ||
      coverage.first_line_hash != hash_first_line(plain_path) ||
      coverage.tail_hash != hash_file_tail(plain_path, coverage.byte_count)) {
    return std::nullopt;
  }
  return coverage;
}

void seal_file(const std::filesystem::path& plain_path, Coverage coverage) {
  if (coverage.byte_count != file_size(plain_path)) {
    throw InputError(plain_path.string() + ": the file does not end where its coverage does");
  }
  write_sealed_file(plain_path, std::move(coverage), get_sealed_path(plain_path));
  remove(plain_path);
  remove(get_coverage_path(plain_path));
}

}  // namespace chainkeeper

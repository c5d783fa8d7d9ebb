#include "traffic/record_directory.h"

#include <deque>

#include "verify/recorded_source.h"

namespace chainkeeper {
namespace {

constexpr std::string_view kPacketsFileName = "packets.bin";
constexpr std::string_view kStoreFileName = "store.bin";
constexpr std::string_view kMagic = "chainkeeper record\n";
// Raise it when the encoding, or a table or a result of a built-in function, changes.
constexpr std::uint32_t kFormatVersion = 1;
constexpr std::size_t kChunkBytes = std::size_t{64} << 10U;

struct ChunkHeader {
  std::uint32_t partition = 0;
  std::uint32_t byte_count = 0;
};

OutputFile create_record_file(const std::filesystem::path& directory, std::string_view name) {
  create_output_directory(directory);
  OutputFile file(directory / name);
  file.write(kMagic);
  file.write(get_text(get_bytes(kFormatVersion)));
  return file;
}

// Calls `parse(ByteReader&)` for the content after the header, and returns the mapping.
template <typename Parser>
MappedFile read_record_file(const std::filesystem::path& path, Parser parse) {
  MappedFile file(path);
  if (!get_text(file.get_view()).starts_with(kMagic)) {
    throw InputError(fmt::format("{}: the file is not part of a record", path.string()));
  }
  try {
    ByteReader reader(file.get_view().subspan(kMagic.size()));
    if (const auto version = reader.read<std::uint32_t>(); version != kFormatVersion) {
      throw InputError(fmt::format("{}: the format version is {}, and this program reads {}",
                                   path.string(), version, kFormatVersion));
    }
    parse(reader);
  } catch (const DecodeError& error) {
    throw InputError(
        fmt::format("{}: the file is damaged or cut off: {}", path.string(), error.what()));
  }
  return file;
}

}  // namespace

RecordWriter::RecordWriter(const std::filesystem::path& directory, std::uint32_t partition_count)
    : directory_(directory),
      packets_file_(create_record_file(directory, kPacketsFileName)),
      open_chunks_(partition_count) {
  std::filesystem::remove(directory / kStoreFileName);
}

void RecordWriter::add_entry(std::uint32_t partition, const Record& record,
                             const Outcome& outcome) {
  write_history_entry(open_chunks_[partition], record, outcome);
  if (open_chunks_[partition].size() >= kChunkBytes) write_chunk(partition);
}

void RecordWriter::flush_packets() {
  for (std::uint32_t partition = 0; partition < open_chunks_.size(); ++partition) {
    if (!open_chunks_[partition].empty()) write_chunk(partition);
  }
  packets_file_.flush();
}

void RecordWriter::write_store(const RecordedStore& store) const {
  OutputFile file = create_record_file(directory_, kStoreFileName);
  file.write(get_text(encode_to_bytes(store).get_view()));
  file.flush();
}

void RecordWriter::write_chunk(std::uint32_t partition) {
  ByteWriter& chunk = open_chunks_[partition];
  packets_file_.write(
      get_text(get_bytes(ChunkHeader{partition, static_cast<std::uint32_t>(chunk.size())})));
  packets_file_.write(get_text(chunk.get_view()));
  chunk.clear();
}

bool has_record(const std::filesystem::path& directory) {
  std::error_code ignored;
  return std::filesystem::exists(directory / kPacketsFileName, ignored);
}

void remove_record(const std::filesystem::path& directory) {
  std::error_code ignored;
  std::filesystem::remove(directory / kPacketsFileName, ignored);
  std::filesystem::remove(directory / kStoreFileName, ignored);
  std::filesystem::remove(directory, ignored);
}

RecordedStore read_recorded_store(const std::filesystem::path& directory) {
  RecordedStore store;
  read_record_file(directory / kStoreFileName,
                   [&](ByteReader& reader) { decode_into(reader, store); });
  return store;
}

VerificationResult verify_record(const std::filesystem::path& directory, const RecordedStore& store,
                                 const LoadedChain& chain, const VerifierOptions& options) {
  // The verifier uses neither the clock mode nor the cluster's ID.
  const ClusterLayout layout =
      make_cluster_layout(chain.config, chain.version, ClockMode::kCapture, 0, store.random_seed);
  std::vector<std::vector<ByteView>> chunks(layout.partition_count);
  const MappedFile file = read_record_file(directory / kPacketsFileName, [&](ByteReader& reader) {
    if (store.history.partitions.size() != chunks.size()) {
      throw DecodeError(fmt::format("{} has {} event logs for {} partitions", kStoreFileName,
                                    store.history.partitions.size(), chunks.size()));
    }
    while (!reader.is_at_end()) {
      const auto header = reader.read<ChunkHeader>();
      if (header.partition >= chunks.size()) {
        throw DecodeError(fmt::format("a chunk names partition {}", header.partition));
      }
      chunks[header.partition].push_back(reader.read_bytes(header.byte_count));
    }
  });
  std::deque<RecordedSource> sources;
  std::vector<PartitionSource*> source_pointers;
  source_pointers.reserve(chunks.size());
  for (std::vector<ByteView>& partition_chunks : chunks) {
    source_pointers.push_back(&sources.emplace_back(std::move(partition_chunks)));
  }
  return verify_history(layout, std::array{&chain}, source_pointers, store.history, options);
}

}  // namespace chainkeeper
